package witness

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// scannedFleet is a witness of workers whose agents all have instance ID 5.
type scannedFleet struct {
	*Witness
	t     *testing.T
	chain *managertest.Chain
	keys  []certificate.PublicKey
	now   time.Time
}

func newScannedFleet(t *testing.T, workerCount int) *scannedFleet {
	return newScannedFleetAtLevel(t, workerCount, state.FeatureLevel)
}

func newScannedFleetAtLevel(t *testing.T, workerCount int, featureLevel uint32) *scannedFleet {
	f := &scannedFleet{Witness: New(), t: t, chain: managertest.NewChainAtLevel(t, featureLevel), now: time.Now()}
	for index := range workerCount {
		f.keys = append(f.keys, addWorker(f.chain, fmt.Sprint("north-", index)))
		require.NoError(t, f.BindAgent(f.keys[index], &workerpb.AgentDescription{InstanceId: 5}, f.now))
	}
	return f
}

// runSecond records the heartbeats that getHeartbeat returns, and scans.
func (f *scannedFleet) runSecond(getHeartbeat func(index int) *workerpb.Heartbeat) Liveness {
	f.now = f.now.Add(time.Second)
	for index, key := range f.keys {
		if heartbeat := getHeartbeat(index); heartbeat != nil {
			require.NoError(f.t, f.RecordHeartbeat(key, 5, heartbeat, f.now))
		}
	}
	f.ScanWorkers(f.chain.State, f.now)
	return f.GetLiveness(f.now)
}

// executeReports runs a block, one second later, in which the first signerCount managers report conditions.
func (f *scannedFleet) executeReports(signerCount int, conditions []*statepb.WorkerCondition) {
	var reports []state.Report
	for signer := range signerCount {
		committed := f.chain.State
		reports = append(reports, state.Report{Signer: signer, Body: &statepb.Report{
			Sequence: committed.Height() + 1, Height: committed.Height(), ClockMs: committed.TimeMs() + 1000, WorkerConditions: conditions,
		}})
	}
	f.chain.Execute(state.Block{Reports: reports})
}

func TestLateRepliesExtendTheHeartbeatTimeoutOnlyWhereTheyExplainIt(t *testing.T) {
	for _, test := range []struct {
		// The workers from firstLate to lastLate, of 16, report late replies. Worker 0 sends only one heartbeat.
		firstLate, lastLate         int
		lateDuration, expectedDelay time.Duration
	}{
		{0, 0, time.Hour, streampb.HeartbeatTimeout},
		{1, 2, time.Hour, streampb.HeartbeatTimeout},
		{1, 8, time.Hour, streampb.HeartbeatTimeout},
		{0, 1, time.Hour, lateGroupHeartbeatTimeout},
		{1, 9, time.Minute, time.Minute + streampb.HeartbeatTimeout},
		{1, 9, time.Hour, overloadHeartbeatTimeout},
	} {
		f := newScannedFleet(t, 16)
		for delay := time.Duration(0); delay <= test.expectedDelay; delay += time.Second {
			unresponsive := f.runSecond(func(index int) *workerpb.Heartbeat {
				switch {
				case index == 0 && delay > 0:
					return nil
				case test.firstLate <= index && index <= test.lastLate && delay <= test.lateDuration:
					return &workerpb.Heartbeat{ReplyDelayMs: 1000}
				}
				return &workerpb.Heartbeat{ReplyDelayMs: 999}
			}).UnresponsiveWorkers
			if slices.Equal(unresponsive, []uint32{0}) != (delay == test.expectedDelay) {
				t.Fatalf("%+v: workers %v are unresponsive after %v", test, unresponsive, delay)
			}
		}
	}
}

func TestWorkerWithoutALeaseIsExcludedAndUnresponsiveOnlyIfTheMissingManagersReport(t *testing.T) {
	for reporterCount, expectedUnresponsiveCount := range map[int]int{4: 1, 3: 0} {
		f := newScannedFleet(t, 1)
		var liveness Liveness
		for range 12 {
			f.executeReports(reporterCount, liveness.Conditions)
			liveness = f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{UnresponsiveManagers: 0b1100} })
		}
		isSchedulable := f.chain.State.Fleet().NeedsCondition(0, &statepb.WorkerCondition{LacksLease: true})
		if len(liveness.UnresponsiveWorkers) != expectedUnresponsiveCount || isSchedulable != (expectedUnresponsiveCount == 0) {
			t.Errorf("with %d reporting managers, workers %v are unresponsive, and isSchedulable is %v", reporterCount, liveness.UnresponsiveWorkers, isSchedulable)
		}
	}
}

func TestOnlyAHeartbeatAfterTheTimeoutShowsAMissingLease(t *testing.T) {
	f := newScannedFleet(t, 1)
	f.executeReports(certificate.ManagerCount, nil)
	for second := range 5 {
		conditions := f.runSecond(func(int) *workerpb.Heartbeat {
			if second%2 == 1 {
				return nil
			}
			return &workerpb.Heartbeat{UnresponsiveManagers: 0b1100}
		}).Conditions
		if lacksLease := slices.ContainsFunc(conditions, (*statepb.WorkerCondition).GetLacksLease); lacksLease != (second == 4) {
			t.Errorf("after %d s, lacksLease is %v", second, lacksLease)
		}
	}
}

func TestWorkerHasTimeToReconnectToAReturningManager(t *testing.T) {
	const returnSecond = 10
	f := newScannedFleet(t, 1)
	for second := range returnSecond + 3 {
		f.executeReports(min(certificate.Quorum+second/returnSecond, certificate.ManagerCount), nil)
		conditions := f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{UnresponsiveManagers: 0b1010} }).Conditions
		if lacksLease := slices.ContainsFunc(conditions, (*statepb.WorkerCondition).GetLacksLease); lacksLease != (second == returnSecond+2) {
			t.Errorf("after %d s, lacksLease is %v", second, lacksLease)
		}
	}
}

func TestCapacityNeedsTwoWitnesses(t *testing.T) {
	f := newScannedFleet(t, 1)
	require.NoError(t, f.BindAgent(f.keys[0], &workerpb.AgentDescription{InstanceId: 5, MemoryMib: 8192}, f.now))
	for signerCount, expected := range []uint32{1000, 1000, 8192} {
		f.executeReports(signerCount, f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} }).Conditions)
		if spec := f.chain.State.Fleet().GetWorkerSpec(0); spec.MemoryMib != expected || spec.CpuMillis != 1000 {
			t.Errorf("after %d reports the spec is %v, expected %d MiB", signerCount, spec, expected)
		}
	}
}

func TestSecondAgentIsAdmittedOnlyAfterTheFirstOnesLeaseHasExpired(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		heartbeat     *workerpb.Heartbeat
		instanceID    uint64
		expectedDelay time.Duration
		isDuplicate   bool
	}{
		"restart":                 {nil, 5, time.Second, false},
		"reboot":                  {nil, 9, agentTakeoverDelay, false},
		"copy":                    {&workerpb.Heartbeat{}, 1, never, true},
		"tie, with the higher ID": {&workerpb.Heartbeat{UnresponsiveManagers: 0b1100}, 9, never, true},
		"tie, with the lower ID":  {&workerpb.Heartbeat{UnresponsiveManagers: 0b1100}, 1, time.Second + missingLeaseTimeout + streampb.LeaseDuration, true},
	} {
		f, delay := newScannedFleet(t, 1), time.Second
		for confirmedAt := f.now; delay < never; delay += time.Second {
			now := f.now.Add(delay)
			if test.heartbeat != nil && f.RecordHeartbeat(f.keys[0], 5, test.heartbeat, now) == nil {
				confirmedAt = now
			}
			if err := f.BindAgent(f.keys[0], &workerpb.AgentDescription{InstanceId: test.instanceID}, now); !errors.Is(err, ErrDuplicateAgent) {
				if test.instanceID != 5 && now.Sub(confirmedAt) < streampb.LeaseDuration {
					t.Errorf("%s: admitted %v after the last confirmation of the first agent", name, now.Sub(confirmedAt))
				}
				break
			}
		}
		if isDuplicate := !f.observations[f.keys[0]].duplicateSeenAt.IsZero(); delay != test.expectedDelay || isDuplicate != test.isDuplicate {
			t.Errorf("%s: admitted after %v, expected %v; isDuplicate is %v", name, delay, test.expectedDelay, isDuplicate)
		}
	}
}
