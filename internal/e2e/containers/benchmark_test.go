package containers

import (
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// BenchmarkDataPath measures TCP between two containers on different workers.
func BenchmarkDataPath(b *testing.B) {
	dockertest.RequireIsolation(b)
	f, _, machines := startMachines(b, 2, testcluster.Options{})
	f.pushImage("web:1", "1")
	f.expectSuccess("service create --name server --network a --constraint node.hostname==worker2 REGISTRY/web:1", "")
	f.expectSuccess("service create --name client --network a --constraint node.hostname==worker1 REGISTRY/web:1", "")
	client, server := listContainerNetworks(machines[0].engine, "client")[0], listContainerNetworks(machines[1].engine, "server")[0]
	for _, namespace := range []string{server.namespace, machines[1].namespace} {
		serveInNamespace(b, namespace, ":9001", func(connection net.Conn) {
			_, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection})
		})
		serveInNamespace(b, namespace, ":9002", func(connection net.Conn) {
			_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{connection}, make([]byte, 1<<20))
		})
	}
	virtualAddress := client.resolveName("server")[0]
	f.waitUntil("the first connection", func() bool { return canConnect(client.namespace, virtualAddress+":9001") })
	machines[0].measurePath(b, "machines", machines[0].namespace, machines[1].address)
	for _, tunnel := range []string{"wireguard", "vxlan"} {
		f.selectTunnel(tunnel, machines)
		machines[0].measurePath(b, tunnel, client.namespace, virtualAddress)
	}
}

// countLinkBytes returns the bytes that the machine's link has carried in both directions.
func (m *machine) countLinkBytes() uint64 {
	statistics := lo.Must(netlink.LinkByName(filepath.Base(m.namespace))).Attrs().Statistics
	return statistics.RxBytes + statistics.TxBytes
}

func (m *machine) measurePath(b *testing.B, name, namespace, host string) {
	runCase := func(name string, run func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			initialBytes := m.countLinkBytes()
			run(b)
			b.ReportMetric(float64(m.countLinkBytes()-initialBytes)/float64(b.N), "link-B/op")
		})
	}
	exchangeByte := func(connection net.Conn) net.Conn {
		buffer := make([]byte, 1)
		lo.Must(connection.Write(buffer))
		lo.Must(connection.Read(buffer))
		return connection
	}
	runCase(name+"/round-trip", func(b *testing.B) {
		connection := lo.Must(dialInNamespace(namespace, host+":9001", time.Second))
		defer connection.Close()
		for b.Loop() {
			exchangeByte(connection)
		}
	})
	runCase(name+"/connection", func(b *testing.B) {
		require.NoError(b, dockertest.RunInNetworkNamespace(namespace, func() (err error) {
			for index := 0; index < b.N && err == nil; index++ {
				err = exchangeByte(lo.Must(net.Dial("tcp4", host+":9001"))).Close()
			}
			return err
		}))
	})
	runCase(name+"/stream", func(b *testing.B) {
		connection, buffer := lo.Must(dialInNamespace(namespace, host+":9002", time.Second)), make([]byte, 1<<20)
		defer connection.Close()
		b.SetBytes(int64(len(buffer)))
		for b.Loop() {
			lo.Must(connection.Write(buffer))
		}
	})
}
