package witness

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func addWorker(chain *managertest.Chain, name string) certificate.PublicKey {
	key := certificate.GenerateKey().Public()
	spec := &api.WorkerSpec{Name: name, Key: key[:], Region: "north", CpuMillis: 1000, MemoryMib: 1000}
	chain.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
	return key
}

func deployService(chain *managertest.Chain, replicas uint32) *state.Effects {
	spec := &api.ServiceSpec{Name: "web", Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx"}}
	return chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
}

func recordStatus(t *testing.T, witness *Witness, key certificate.PublicKey, changeCounter uint64, statusUpdates ...*statepb.TaskStatusUpdate) {
	t.Helper()
	if err := witness.RecordStatus(key, &workerpb.WorkerStatus{ChangeCounter: changeCounter, StatusUpdates: statusUpdates}); err != nil {
		t.Fatal(err)
	}
}

func TestExitIsInferredOnlyForARemovedTaskThatDoesNotRun(t *testing.T) {
	chain, witness := managertest.NewChain(t), New()
	key := addWorker(chain, "north-0")
	changes := deployService(chain, 2).TaskChanges
	running, neverSeen := changes[0].TaskID, changes[1].TaskID
	recordStatus(t, witness, key, chain.State.Fleet().GetChangeCounter(0), &statepb.TaskStatusUpdate{TaskId: running, Started: true})
	deployService(chain, 0)
	listExits := func() (taskIDs []uint64) {
		statusUpdates := witness.CollectStatusUpdates(Draft{Committed: chain.State, Sequence: 2})
		for _, statusUpdate := range statusUpdates {
			if statusUpdate.Exited {
				taskIDs = append(taskIDs, statusUpdate.TaskId)
			}
		}
		return taskIDs
	}
	if exits := listExits(); len(exits) != 0 {
		t.Errorf("got exits %v before the worker saw the removal", exits)
	}
	recordStatus(t, witness, key, chain.State.Fleet().GetChangeCounter(0))
	if exits := listExits(); !slices.Equal(exits, []uint64{neverSeen}) {
		t.Errorf("got exits %v, expected only %d", exits, neverSeen)
	}
}

func TestOversizedStatusChangesNothing(t *testing.T) {
	for name, statusUpdates := range map[string][]*statepb.TaskStatusUpdate{
		"long message":   {{Message: strings.Repeat("x", statepb.MaxStatusUpdateMessageBytes+1)}},
		"too many tasks": slices.Repeat([]*statepb.TaskStatusUpdate{{}}, maxWorkerTasks+1),
	} {
		witness := New()
		if err := witness.RecordStatus(certificate.PublicKey{}, &workerpb.WorkerStatus{StatusUpdates: statusUpdates}); err == nil || witness.HasUnsettledWorkers() {
			t.Errorf("%s: got error %v, expected a refusal that stores nothing", name, err)
		}
	}
}

func TestHeartbeatTimeoutIsReportedOnlyAfterTheManagersOwnGracePeriod(t *testing.T) {
	chain, witness := managertest.NewChain(t), New()
	responsive := addWorker(chain, "north-0")
	addWorker(chain, "north-1")
	now := time.Now()
	scanFor := func(duration time.Duration) []uint32 {
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(time.Second)
			require.NoError(t, witness.RecordHeartbeat(responsive, 0, nil, now))
			witness.ScanWorkers(chain.State, now)
		}
		return witness.GetLiveness(now).UnresponsiveWorkers
	}
	for _, phase := range []string{"start", "pause"} {
		if unresponsive := scanFor(streampb.HeartbeatTimeout); len(unresponsive) != 0 {
			t.Errorf("after a %s: workers %v are unresponsive within the grace period", phase, unresponsive)
		}
		if unresponsive := scanFor(time.Second); !slices.Equal(unresponsive, []uint32{1}) {
			t.Errorf("after a %s: workers %v are unresponsive, expected only 1", phase, unresponsive)
		}
		now = now.Add(time.Minute)
		if unresponsive := witness.GetLiveness(now).UnresponsiveWorkers; len(unresponsive) != 0 {
			t.Errorf("an outdated scan still claims workers %v", unresponsive)
		}
	}
}
