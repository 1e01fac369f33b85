package transport

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/validity"
)

// Both ends of every stream run in the benchmark's process, so CPU time, memory and goroutines are sums of the two.

const fleetSize = 2000

func benchmarkNetwork(b *testing.B, run func(*testing.B, *network)) {
	run(b, NewNetwork(nil).(*network))
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureOperation reports the latency percentiles of operation, and the CPU time for each of its messages.
func measureOperation(b *testing.B, messageCount int, operation func()) {
	var latencies []time.Duration
	before := getCPUTime(b)
	for b.Loop() {
		start := time.Now()
		operation()
		latencies = append(latencies, time.Since(start))
	}
	b.ReportMetric((getCPUTime(b)-before).Seconds()*1e6/float64(b.N*messageCount), "cpu-us/message")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, workload := range []struct {
		name        string
		size, depth int
	}{{"small", 300, 1}, {"pipelined", 300, 256}, {"large", 4 << 20, 1}} {
		b.Run(workload.name, func(b *testing.B) {
			benchmarkNetwork(b, func(b *testing.B, n *network) {
				stream, message := dialServer(b, n, startServer(b, n, echoMessages)), newMessage(1, workload.size)
				expectEcho(b, stream, 1)
				measureOperation(b, 2*workload.depth, func() {
					for range workload.depth {
						stream.Send(message)
					}
					for range workload.depth {
						expectMessage(b, stream, message)
					}
				})
			})
		})
	}
}

// openFleet returns the accepted ends of fleetSize streams. Each dialed end passes its messages to onMessage.
func openFleet(b *testing.B, n *network, onMessage func(*api.MerkleProof)) []Stream {
	streams := make(chan Stream, 1)
	server := startServer(b, n, func(_ context.Context, _ Channel, stream Stream) {
		if stream.Receive(&api.MerkleProof{}) == nil {
			streams <- stream
			_ = drainStream(stream)
		}
	})
	accepted := make([]Stream, fleetSize)
	for index := range accepted {
		stream := dialServer(b, n, server)
		stream.Send(newMessage(1, 1))
		accepted[index] = waitForValue(b, streams)
		go func() {
			for message := new(api.MerkleProof); stream.Receive(message) == nil; message = new(api.MerkleProof) {
				onMessage(message)
			}
		}()
	}
	return accepted
}

func BenchmarkFanOut(b *testing.B) {
	benchmarkNetwork(b, func(b *testing.B, n *network) {
		var delivered sync.WaitGroup
		expected := newMessage(1, 1500)
		streams := openFleet(b, n, func(message *api.MerkleProof) {
			if !message.EqualVT(expected) {
				b.Errorf("received %v, expected %v", message, expected)
			}
			delivered.Done()
		})
		measureOperation(b, fleetSize, func() {
			delivered.Add(fleetSize)
			for _, stream := range streams {
				stream.Send(expected)
			}
			delivered.Wait()
		})
	})
}

func getLiveBytes() float64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkIdleFleet reports costs per stream. One operation is a keepalive interval, with a keepalive each way.
func BenchmarkIdleFleet(b *testing.B) {
	benchmarkNetwork(b, func(b *testing.B, n *network) {
		liveBytes, goroutineCount, cpuTime := getLiveBytes(), runtime.NumGoroutine(), getCPUTime(b)
		openFleet(b, n, func(*api.MerkleProof) {})
		cpuTime = getCPUTime(b) - cpuTime
		measureOperation(b, 2*fleetSize, func() { time.Sleep(n.limits.keepaliveInterval) })
		b.ReportMetric(cpuTime.Seconds()*1e6/fleetSize, "cpu-us/dial")
		b.ReportMetric((getLiveBytes()-liveBytes)/1024/fleetSize, "KiB/stream")
		b.ReportMetric(float64(runtime.NumGoroutine()-goroutineCount)/fleetSize, "goroutines/stream")
	})
}

// delayedConnection adds delay to all that it writes, and does not limit the bandwidth.
type delayedConnection struct {
	net.Conn
	delay  time.Duration
	writes chan func()
}

func (c delayedConnection) Write(buffer []byte) (int, error) {
	due, data := time.Now().Add(c.delay), slices.Clone(buffer)
	c.writes <- func() {
		time.Sleep(time.Until(due))
		_, _ = c.Conn.Write(data)
	}
	return len(buffer), nil
}

// BenchmarkLongLink opens a stream with a round trip of 60 ms, and echoes one small and one 6 MiB message.
// The least possible is three round trips, since the TCP handshake is not delayed.
func BenchmarkLongLink(b *testing.B) {
	benchmarkNetwork(b, func(b *testing.B, n *network) {
		writes, stopped := make(chan func(), 1<<16), make(chan struct{})
		b.Cleanup(func() { close(stopped) })
		go func() {
			for {
				select {
				case write := <-writes:
					write()
				case <-stopped:
					return
				}
			}
		}()
		dial := n.dial
		n.dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			return delayedConnection{connection, 60 * time.Millisecond, writes}, err
		}
		server, key := startServer(b, n, echoMessages), certificate.GenerateKey()
		measureOperation(b, 4, func() {
			stream, err := n.Dial(b.Context(), server.address, ChannelSync, key)
			if err != nil {
				b.Fatal(err)
			}
			defer stream.Close()
			expectEcho(b, stream, 1)
			expectEcho(b, stream, validity.MaxPayloadBytes)
		})
	})
}
