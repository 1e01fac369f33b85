package overlay

import (
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestOwnNameIsResolvedAgainWhileAPeerIsUnreachable(t *testing.T) {
	dockertest.RequireIsolation(t)
	routers := openRouters(t, discovery.View{})
	require.NoError(t, routers[1].RemoveAll(t.Context()))
	peers := routers[0].path.peers
	peers.own.Address = "own.test"
	peers.lookups.hosts["own.test"] = &hostState{Address: netip.MustParseAddr("127.0.0.1"), attemptedAt: time.Now()}
	for range maxMissedProbes + 1 {
		routers[0].path.probePeers(t.Context())
	}
	require.Equal(t, []string{"own.test"}, peers.lookups.listDueHosts(time.Now().Add(minSuspectLookupInterval)))
}

func TestExitedTaskLosesItsTrafficBeforeTheDriverRemovesIt(t *testing.T) {
	dockertest.RequireIsolation(t)
	exited, running := getTaskAddress(0, 2), getTaskAddress(0, 3)
	router := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: exited}, &workerpb.DirectoryEndpoint{Address: running}))[0]
	startTask(t, router, 1, exited, "red")
	startTask(t, router, 2, running, "red")
	service := router.path.planner.balancers.byKey[balancerKey{serviceID: 1}]
	require.Len(t, service.targets, 2)

	pid := router.tasks[1].process.pid
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	_, err := syscall.Wait4(pid, nil, 0, nil)
	require.NoError(t, err)
	require.NoError(t, router.update(t.Context(), true))
	require.Equal(t, []netip.Addr{ConvertAddress(running)}, service.targets)
	require.False(t, router.path.planner.reportTasks().contains(ConvertAddress(exited)), "the response to probes lists the task")
}
