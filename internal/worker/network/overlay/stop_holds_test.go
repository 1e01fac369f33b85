package overlay

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestStopIsHeldUntilAnIdleSenderHasLearnedOfIt(t *testing.T) {
	dockertest.RequireIsolation(t)
	address, clientAddress := getTaskAddress(1, 9), getTaskAddress(1, 10)
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address})
	routers := openRouters(t, view)
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))
	startTask(t, routers[1], uint64(clientAddress), clientAddress, "red")
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	group.Go(func() { routers[1].stopHolds.run(ctx) })
	learnOfStop := func(index int) {
		leaving := &workerpb.DirectoryEndpoint{Address: address, IsFallback: true, IsLeaving: true}
		next := setService(view, "red", 1, leaving)
		delete(next, ingressSelection)
		routers[index].ApplyView(getWorkerKey(index), next)
		require.NoError(t, routers[index].update(ctx, false))
		routers[index].path.flows.deleteRequestedFlows()
		require.NoError(t, routers[index].update(ctx, false))
	}

	routers[1].WaitUntilUnused(ctx, uint64(clientAddress), time.Now())
	require.Empty(t, routers[1].stopHolds.added, "a task without a listening socket is not held")

	learnOfStop(1)
	released := make(chan struct{})
	group.Go(func() {
		defer close(released)
		routers[1].WaitUntilUnused(ctx, uint64(address), time.Time{})
	})
	select {
	case <-released:
		t.Fatal("the hold has ended while the sender uses the task")
	case <-time.After(2 * confirmationMargin):
	}
	learnOfStop(0)
	<-released
	require.NoError(t, ctx.Err())
}

func TestStopHoldNeedsTheConfirmationOfEverySender(t *testing.T) {
	const unknown, leaving, inUse = resolver.EndpointUnknown, resolver.EndpointLeaving, resolver.EndpointInUse
	now, id := time.Now(), peering.WorkerID{1}
	senders := senderSet{isComplete: true, byGateway: map[netip.Addr]peering.WorkerID{netip.MustParseAddr("10.0.4.1"): id}}
	for name, test := range map[string]struct {
		age        time.Duration
		own        resolver.EndpointState
		responses  []resolver.EndpointState
		isReleased bool
	}{
		"sender has learned":               {0, leaving, []resolver.EndpointState{inUse, leaving}, true},
		"sender has dropped a new task":    {0, leaving, []resolver.EndpointState{inUse, unknown}, true},
		"unrelated sender":                 {maxViewDelay, leaving, []resolver.EndpointState{unknown}, true},
		"sender may yet learn of the task": {maxViewDelay - 1, leaving, []resolver.EndpointState{unknown}, false},
		"sender awaits a first copy":       {time.Hour, leaving, []resolver.EndpointState{unknown, inUse}, false},
		"silent sender":                    {time.Hour, leaving, nil, false},
		"own worker is late":               {time.Hour, inUse, []resolver.EndpointState{leaving}, false},
	} {
		hold := newStopHold(netip.MustParseAddr("10.0.0.9"), now.Add(-test.age))
		hold.recordState(ownSender, test.own, now)
		for _, state := range test.responses {
			hold.recordState(id, state, now)
		}
		require.False(t, hold.checkRelease(senders, now), name)
		require.False(t, hold.checkRelease(senders, now.Add(confirmationMargin-1)), name)
		require.Equal(t, test.isReleased, hold.checkRelease(senders, now.Add(confirmationMargin)), name)
		require.False(t, hold.checkRelease(senderSet{}, now.Add(time.Hour)), name)
	}
}

func TestSendersAreKnownOnlyInASmallFullMesh(t *testing.T) {
	ps := &peerSet{own: makeRemoteRoute(0), bySubnet: map[netip.Prefix]*peer{}}
	for index := range maxQueriedSenders {
		ps.addPeer(&peer{}, makeRemoteRoute(1+index))
	}
	ps.ordered[0].route.IsDown = true
	require.True(t, ps.listSenders().isComplete)
	require.Len(t, ps.listSenders().byGateway, maxQueriedSenders-1)
	ps.settings = &api.NetworkSettings{HasRoutesOnDemand: true}
	require.False(t, ps.listSenders().isComplete)
	ps.settings = nil
	ps.addPeer(&peer{}, makeRemoteRoute(1+maxQueriedSenders))
	require.False(t, ps.listSenders().isComplete)
}
