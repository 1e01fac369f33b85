package witness

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestOnlyRepeatedlyLateHeartbeatsExtendAWorkersTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		gapSeconds      []int
		expectedTimeout time.Duration
	}{
		"timely":           {[]int{2, 2, 2}, streampb.HeartbeatTimeout},
		"one pause":        {[]int{2, 9, 2}, streampb.HeartbeatTimeout},
		"overloaded":       {[]int{3, 2, 3, 2}, overloadedWorkerTimeout},
		"later long gaps":  {[]int{3, 3, 9, 9, 2}, overloadedWorkerTimeout},
		"one outage":       {[]int{3, 3, 20, 2}, streampb.HeartbeatTimeout},
		"recent outage":    {slices.Concat([]int{3, 3, 10}, slices.Repeat([]int{3}, 199)), streampb.HeartbeatTimeout},
		"earlier outage":   {slices.Concat([]int{3, 3, 10}, slices.Repeat([]int{3}, 200)), overloadedWorkerTimeout},
		"earlier overload": {append([]int{3, 3}, slices.Repeat([]int{2}, 14)...), streampb.HeartbeatTimeout},
	} {
		f := newScannedFleet(t, 1)
		for _, gapSeconds := range append([]int{2}, test.gapSeconds...) {
			for range gapSeconds - 1 {
				require.Empty(t, f.runSecond(func(int) *workerpb.Heartbeat { return nil }).UnresponsiveWorkers, name)
			}
			f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} })
		}
		lastHeartbeatAt := f.now
		for len(f.runSecond(func(int) *workerpb.Heartbeat { return nil }).UnresponsiveWorkers) == 0 {
			continue
		}
		require.Equal(t, test.expectedTimeout, f.now.Sub(lastHeartbeatAt), name)
	}
}

func TestMostlyUnreachableWorkerIsReportedInEachOutageAfterTheFirst(t *testing.T) {
	for name, gapSeconds := range map[string][]int{"timely between outages": {21, 2, 2}, "late between outages": {21, 3, 3}} {
		f := newScannedFleet(t, 1)
		var reportDelays []time.Duration
		for _, gap := range slices.Concat([]int{2, 4, 4}, slices.Repeat(gapSeconds, 4)) {
			lastHeartbeatAt, isReported := f.now, false
			for range gap - 1 {
				if len(f.runSecond(func(int) *workerpb.Heartbeat { return nil }).UnresponsiveWorkers) > 0 && !isReported {
					reportDelays, isReported = append(reportDelays, f.now.Sub(lastHeartbeatAt)), true
				}
			}
			f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} })
		}
		require.Equal(t, slices.Repeat([]time.Duration{streampb.HeartbeatTimeout}, 3), reportDelays, name)
	}
}

// measureLeaseTimeouts returns when each worker is first reported. All reach only two managers, and heartbeat is sent every intervalSeconds.
func (f *scannedFleet) measureLeaseTimeouts(heartbeat *workerpb.Heartbeat, intervalSeconds int) map[uint32]time.Duration {
	heartbeat.UnresponsiveManagers = 0b1100
	startedAt, timeouts := f.now.Add(time.Second), map[uint32]time.Duration{}
	for second := 0; len(timeouts) < len(f.keys); second++ {
		f.executeReports(certificate.ManagerCount, nil)
		for _, index := range f.runSecond(func(int) *workerpb.Heartbeat { return lo.Ternary(second%intervalSeconds == 0, heartbeat, nil) }).UnresponsiveWorkers {
			timeouts[index] = cmp.Or(timeouts[index], f.now.Sub(startedAt))
		}
	}
	return timeouts
}

func TestForwarderThatDelaysHeartbeatsExtendsNoTimeout(t *testing.T) {
	for isForwarded, expectedTimeout := range map[bool]time.Duration{false: overloadHeartbeatTimeout, true: streampb.HeartbeatTimeout} {
		timeouts := newScannedFleet(t, 1).measureLeaseTimeouts(&workerpb.Heartbeat{IsForwarded: isForwarded}, 3)
		require.Equal(t, expectedTimeout, timeouts[0], "isForwarded=%t", isForwarded)
	}
}

func TestOneForwardingRefusalExtendsOnlyTheRefusedWorkersTimeoutToAMinute(t *testing.T) {
	f := newScannedFleet(t, 2)
	f.RecordForwardingBacklog(f.keys[0], f.now.Add(time.Second))
	require.Equal(t, map[uint32]time.Duration{0: forwardingLeaseTimeout, 1: streampb.HeartbeatTimeout}, f.measureLeaseTimeouts(&workerpb.Heartbeat{}, 2))
}

// The lease of each heartbeat has expired when the worker sends the next one.
func TestWorkerThatIsTooSlowForALeaseKeepsItsTasksForTheOverloadTimeout(t *testing.T) {
	f := newScannedFleet(t, 1)
	startedAt := f.now
	for second := 0; ; second++ {
		f.executeReports(certificate.ManagerCount, nil)
		liveness := f.runSecond(func(int) *workerpb.Heartbeat {
			switch {
			case second%7 != 0:
				return nil
			case second == 0:
				return &workerpb.Heartbeat{}
			}
			return &workerpb.Heartbeat{UnresponsiveManagers: 0b1111}
		})
		if len(liveness.UnresponsiveWorkers) > 0 {
			break
		}
	}
	require.WithinDuration(t, startedAt.Add(overloadHeartbeatTimeout), f.now, streampb.HeartbeatTimeout)
}

func TestManagersOwnPausesExtendNoTimeout(t *testing.T) {
	f := newScannedFleet(t, 1)
	for range 3 {
		f.now = f.now.Add(5 * time.Second)
		f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} })
	}
	require.Zero(t, f.observations[f.keys[0]].lateHeartbeatsAt)
}

func TestForwardingBacklogPostponesOnlyTheTimeoutOfWorkersThatAreHeard(t *testing.T) {
	f := newScannedFleet(t, 2)
	startedAt, timeouts := f.now.Add(time.Second), map[uint32]time.Duration{}
	for len(timeouts) < 2 {
		f.executeReports(certificate.ManagerCount, nil)
		f.RecordForwardingBacklog(certificate.PublicKey{}, f.now)
		for _, index := range f.runSecond(func(index int) *workerpb.Heartbeat {
			return lo.Ternary(index == 0, &workerpb.Heartbeat{UnresponsiveManagers: 0b1100}, nil)
		}).UnresponsiveWorkers {
			timeouts[index] = cmp.Or(timeouts[index], f.now.Sub(startedAt))
		}
	}
	require.Equal(t, map[uint32]time.Duration{0: forwardingLeaseTimeout, 1: streampb.HeartbeatTimeout}, timeouts)
}
