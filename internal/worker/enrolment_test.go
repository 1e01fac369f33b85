package worker

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestOnlyACertifiedRemovalStopsTheTasksAndTheAgent(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.expectedRunError = ErrRemoved
		c.startAgent()
		commit, key := c.commit(1, 2).Certificate, workerKey.Public()
		leaf := api.Encode(&workerpb.Assignment{WorkerKey: key[:], ChangeCounter: math.MaxUint64, Removed: true})
		c.pushFromFaulty(&workerpb.AssignmentUpdate{Assignment: leaf, Path: &api.MerkleProof{}, Certificate: commit})
		advanceClock(2 * invalidUpdatePenalty)
		c.expectRunning(1, 2)

		checkpoint := c.createCheckpoint(c.height + 1)
		checkpoint.AssignmentsRoot = certificate.HashLeaf(leaf)
		c.pushFromFaulty(&workerpb.AssignmentUpdate{Assignment: leaf, Path: &api.MerkleProof{}, Certificate: c.certify(checkpoint)})
		c.expectRunning()
	})
}

func TestAgentExitsOnlyIfTwoManagersKeepRefusingItAsADuplicate(t *testing.T) {
	for _, test := range []struct {
		managerCount int
		duration     time.Duration
		expected     error
	}{{1, time.Minute, nil}, {4, streampb.HeartbeatTimeout, nil}, {2, time.Minute, ErrDuplicateAgent}} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			deadline := time.Now().Add(test.duration)
			for _, manager := range c.managers[:test.managerCount] {
				manager.tamper = func(response *workerpb.WorkerResponse) bool {
					response.IsDuplicateAgent = time.Now().Before(deadline)
					return true
				}
			}
			c.expectedRunError = test.expected
			c.startAgent()
			advanceClock(5 * time.Second)
			if err := c.agent.CheckReady(); test.managerCount > 1 && (err == nil || !strings.Contains(err.Error(), "another agent")) {
				t.Errorf("%+v: readiness is %v, expected the refusal", test, err)
			}
			if err := c.agent.CheckReady(); err != nil && strings.Contains(err.Error(), identityFileName) {
				t.Errorf("%+v: readiness is %v, which advises a deletion before a reboot is ruled out", test, err)
			}
			advanceClock(test.duration)
			if err := c.agent.CheckReady(); (err == nil) != (test.expected == nil) {
				t.Errorf("%+v: readiness after the refusals is %v", test, err)
			}
		})
	}
}

func TestTaskThatTwoManagersKnowAsStartedIsNotStartedAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.commit(1, 2)
		for index, startedIDs := range [][]uint64{{1}, {1}, {1}, {1, 2}} {
			c.managers[index].tamper = func(response *workerpb.WorkerResponse) bool {
				response.StartedTaskIds = startedIDs
				return true
			}
		}
		c.startAgent()
		c.expectStarts(2)
		if statusUpdate := c.getStatusUpdate(0, 1); !statusUpdate.GetExited() || !strings.Contains(statusUpdate.GetMessage(), "no record") {
			t.Errorf("the status update of task 1 is %v, expected a failure", statusUpdate)
		}
	})
}

func TestInstanceIDDependsOnTheDirectoryAndNotOnItsSpelling(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(directory, filepath.Join(other, "link")))
	id := lo.Must(GetInstanceID(directory))
	if linked, copied := lo.Must(GetInstanceID(filepath.Join(other, "link"))), lo.Must(GetInstanceID(other)); linked != id || copied == id {
		t.Errorf("the instance ID is %x, that through a link %x, and that of another directory %x", id, linked, copied)
	}
}

func TestOnlyATaskThatServesAPortHasAStopDelay(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		tasks, ports := createTasks(1, 2, 3, 4), []*api.Port{{Target: 80}}
		tasks[1].spec = api.Encode(&api.TaskSpec{Ports: ports, StopDelayMs: new(uint32(0))})
		tasks[2].spec = api.Encode(&api.TaskSpec{Ports: ports})
		tasks[3].spec = api.Encode(&api.TaskSpec{StopDelayMs: new(uint32(5000))})
		c.commitTasks(tasks, 0, 1, 2, 3)
		c.commit()
		c.expectRunning(3, 4)
		advanceClock(2*time.Second - 1)
		c.commit()
		c.expectRunning(3, 4)
		advanceClock(1)
		c.expectRunning(4)
		advanceClock(3 * time.Second)
		c.expectRunning()
	})
}
