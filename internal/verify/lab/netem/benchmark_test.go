package netem

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/packetnet"
)

const benchmarkRoundTrip = 40 * time.Millisecond

func startUserSpacePath(b *testing.B) (dial func() net.Conn) {
	_, address := startEchoLink(b, 0)
	var emulator Emulator
	b.Cleanup(emulator.Close)
	return func() net.Conn {
		link, err := emulator.NewLink(benchmarkRoundTrip)
		require.NoError(b, err)
		return dialLink(b, link, address)
	}
}

func startPacketPath(b *testing.B) (dial func() net.Conn) {
	network, err := packetnet.New(packetnet.Conditions{CongestionControl: "cubic"}, func(_, _ *packetnet.Host) (time.Duration, bool) { return benchmarkRoundTrip, true })
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, network.Close()) })
	client, err := network.AddHost(0)
	require.NoError(b, err)
	server, err := network.AddHost(0)
	require.NoError(b, err)
	var listener net.Listener
	require.NoError(b, server.Run(func() (err error) {
		listener, err = net.Listen("tcp", server.Address.String()+":0")
		return err
	}))
	b.Cleanup(func() { _ = listener.Close() })
	go serveEchoes(listener)
	return func() (opened net.Conn) {
		require.NoError(b, client.Run(func() (err error) {
			opened, err = net.Dial("tcp", listener.Addr().String())
			return err
		}))
		b.Cleanup(func() { _ = opened.Close() })
		return opened
	}
}

// BenchmarkDelayError reports by how much round trips exceed 40 ms in both emulators, from application to
// application. 500 connections carry about as many messages as a run at peak load.
func BenchmarkDelayError(b *testing.B) {
	for name, startPath := range map[string]func(*testing.B) func() net.Conn{"user-space": startUserSpacePath, "packets": startPacketPath} {
		for _, connectionCount := range []int{1, 500} {
			b.Run(fmt.Sprint(name, "/", connectionCount), func(b *testing.B) { measureExcess(b, startPath(b), connectionCount) })
		}
	}
}

func measureExcess(b *testing.B, dial func() net.Conn, connectionCount int) {
	var clients sync.WaitGroup
	excesses := make([][]time.Duration, connectionCount)
	for i := range connectionCount {
		clients.Go(func() {
			time.Sleep(time.Duration(i) * 11 * benchmarkRoundTrip / time.Duration(connectionCount))
			opened := dial()
			for range b.N {
				elapsed, err := measureRoundTrip(opened)
				if err != nil {
					b.Error(err)
				}
				excesses[i] = append(excesses[i], elapsed-benchmarkRoundTrip)
			}
		})
	}
	clients.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(excesses...)))
	b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), "p50-excess-us")
	b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), "p99-excess-us")
}
