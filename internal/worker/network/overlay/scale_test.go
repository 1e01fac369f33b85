package overlay

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestMain(m *testing.M) { os.Exit(dockertest.RunIsolated(m.Run)) }

// buildFleetRoutes lists workerCount workers, of which the first has ownKey and ownTunnel.
func buildFleetRoutes(
	workerCount int,
	ownKey certificate.PublicKey,
	ownTunnel *api.WorkerTunnel,
) (routes *directory.Node) {
	for _, indexes := range lo.Chunk(lo.Range(workerCount), 32) {
		group := &workerpb.DirectoryRoutes{
			Settings: &api.NetworkSettings{AddressRange: testRange, Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD},
		}
		for _, index := range indexes {
			key := certificate.HashTagged("test", binary.AppendUvarint(nil, uint64(index)))
			route := &workerpb.DirectoryRoute{
				Subnet: getTaskAddress(index, 0), Address: ConvertAddress(127<<24 | 1<<16 + uint32(index)).String(),
				KeyPrefix: key[:directory.KeyPrefixLength], Tunnel: &api.WorkerTunnel{PublicKey: key[:], Port: 9},
			}
			if index == 0 {
				route.KeyPrefix, route.Tunnel = ownKey[:directory.KeyPrefixLength], ownTunnel
			}
			group.Routes = append(group.Routes, route)
		}
		routes = routes.Set(directory.EncodeID(uint64(indexes[0])), api.Encode(group), nil)
	}
	routes.Seal(0)
	return routes
}

// getProcessorTime includes the programs that this process has run.
func getProcessorTime() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		lo.Must(0, syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// BenchmarkLargestFleet runs one router with 2,000 workers, 30,000 endpoints behind 2,000 ingress ports and on the
// networks of its tasks, and 1,000 tasks. The other workers do not exist.
func BenchmarkLargestFleet(b *testing.B) {
	dockertest.RequireIsolation(b)
	router := lo.Must(Open(Config{Owner: "0123456789ab", Directory: b.TempDir(), Logger: slog.Default()}))
	ctx, cancel := context.WithCancel(b.Context())
	var background sync.WaitGroup
	background.Go(func() { router.Run(ctx) })
	defer func() {
		cancel()
		background.Wait()
		require.NoError(b, router.RemoveAll(context.Background()))
	}()
	workerKey, view := certificate.PublicKey{1}, buildFleetView(2000)
	view[routesSelection] = buildFleetRoutes(2000, workerKey, router.GetTunnel())
	applyView := func() {
		router.ApplyView(workerKey, view)
		require.NoError(b, router.update(ctx, false))
	}
	runCase := func(name string, count int, run func(index int)) {
		startedAt, initialTime := time.Now(), getProcessorTime()
		for index := range count {
			run(index)
		}
		b.ReportMetric(time.Since(startedAt).Seconds()*1000/float64(count), name+"-ms")
		b.ReportMetric((getProcessorTime()-initialTime).Seconds()*1000/float64(count), name+"-cpu-ms")
	}
	runCase("first-write", 1, func(int) { applyView() })

	const taskCount = 1000
	processes := make([]*exec.Cmd, taskCount)
	for index := range processes {
		processes[index] = exec.Command("sleep", "1h")
		processes[index].SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		require.NoError(b, processes[index].Start())
		b.Cleanup(func() { _, _ = processes[index].Process.Kill(), processes[index].Wait() })
	}
	runCase("connect-task", taskCount, func(index int) {
		attachment := &Attachment{
			Address:  ConvertAddress(getTaskAddress(0, 2+index)),
			Networks: []string{getFleetNetwork(index)},
		}
		require.NoError(
			b,
			router.ConnectTask(
				ctx,
				uint64(index),
				router.AddTask(uint64(index), attachment),
				processes[index].Process.Pid,
			),
		)
	})
	runCase("change-endpoint", 100, func(index int) {
		view = setService(view, getFleetNetwork(1+index), 1+index, listFleetEndpoints(1 + index)[1:]...)
		applyView()
	})
	runCase("add-worker", 10, func(index int) {
		view = lo.Assign(
			view,
			map[directory.Selection]*directory.Node{
				routesSelection: buildFleetRoutes(2001+index, workerKey, router.GetTunnel()),
			},
		)
		applyView()
	})
	for name, script := range map[string]string{
		"table":   "nft flush ruleset",
		"records": "mv " + router.site.getPath("records-v1") + " $(mktemp -d -p /run)",
		"tunnel":  "ip link del " + router.site.getWireGuardName(),
		"routes":  fmt.Sprintf("ip route flush table %d; ip route flush table %d", tasksTable, peersTable),
	} {
		// Only the update below may repair. The periodic check would start up to checkInterval later.
		router.pathMutex.Lock()
		require.NoError(b, router.site.router.Run(exec.Command("sh", "-ec", script).Run))
		runCase("repair-"+name, 1, func(int) { require.NoError(b, router.path.update(ctx, inputs{}, true)) })
		router.pathMutex.Unlock()
	}
	// Each task reaches the next one on its network. Nothing listens, so the connection is refused.
	runCase("connection", taskCount-20, func(index int) {
		require.ErrorIs(
			b,
			dockertest.RunInNetworkNamespace(
				fmt.Sprintf("/proc/%d/ns/net", processes[index].Process.Pid),
				func() error {
					_, err := net.DialTimeout(
						"tcp4",
						ConvertAddress(getTaskAddress(0, 22+index)).String()+":80",
						time.Minute,
					)
					return err
				},
			),
			syscall.ECONNREFUSED,
		)
	})
	time.Sleep(10 * time.Second)
	runCase("idle-second", 5, func(int) { time.Sleep(time.Second) })
}
