package progress

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// portReportingDriver adds driver.PortReporter to a driver.
type portReportingDriver struct {
	inprocess.Driver
	ports   atomic.Pointer[[]*api.UnservedPort]
	changed wait.Signal
}

func (d *portReportingDriver) ListUnservedPorts() ([]*api.UnservedPort, <-chan struct{}) {
	return *d.ports.Load(), d.changed
}

func (d *portReportingDriver) setPorts(ports ...*api.UnservedPort) {
	d.ports.Store(&ports)
	d.changed.Notify()
}

func TestWaitWarnsOfPortsThatAWorkerDoesNotServe(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		var drivers []*portReportingDriver
		for _, name := range []string{"busy", "idle"} {
			worker := cluster.AddContainerWorker(name)
			worker.Stop()
			reporter := &portReportingDriver{Driver: worker.Driver, changed: wait.NewSignal()}
			reporter.setPorts()
			worker.Driver, drivers = reporter, append(drivers, reporter)
			worker.Start()
		}
		spec := &api.ServiceSpec{
			Name: "web", Placement: &api.Placement{Constraints: []string{"node.hostname==busy"}},
			Task: &api.TaskSpec{
				Image: "web@sha256:" + strings.Repeat("a", 64), Container: &api.ContainerSpec{},
				Ports: []*api.Port{{Target: 80, Ingress: 8080}, {Target: 53, Published: 5353, Protocol: "udp"}},
			},
		}
		require.NoError(t, cluster.Client.DeployService(t.Context(), spec).Err)
		conn := &app.Connection{App: &app.App{Timeout: testcluster.Timeout}, Client: cluster.Client}
		requireWarnings := func(step string, expected ...string) {
			t.Helper()
			display := newProgressDisplay(io.Discard)
			require.NoError(t, followGoals(t.Context(), []Observer{ObserveDeploy(conn, "web")}, display, DefaultProgressTimeout), step)
			require.Equal(t, expected, display.warnings, step)
		}
		requireWarnings("all ports are served")

		hostPort := &api.UnservedPort{Number: 5353, IsUdp: true}
		drivers[0].setPorts(hostPort)
		drivers[1].setPorts(hostPort, &api.UnservedPort{Number: 8080, IsHeld: true}, &api.UnservedPort{Number: 8080, IsUdp: true}, &api.UnservedPort{Number: 9090})
		const ingressClause = "port 8080/tcp of service web is not served on idle, where it is held for up to 30 s for the restart of the process that has closed it"
		const hostClause = "port 5353/udp of service web is not served on busy, where another process listens on it"
		requireWarnings("both workers have conflicts", ingressClause+"; "+hostClause)

		for _, manager := range cluster.Managers {
			manager.Stop()
			manager.Start()
			time.Sleep(5 * time.Second)
		}
		requireWarnings("the managers have restarted", ingressClause+"; "+hostClause)

		drivers[0].setPorts()
		requireWarnings("the host port is free", ingressClause)
		cluster.Workers[1].Stop()
		requireWarnings("the stream of the other worker has ended")
	})
}
