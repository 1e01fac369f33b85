package worker

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

var volumeSpec = api.Encode(&api.TaskSpec{
	Image: "postgres", Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}},
})

// runWithStore runs test with a container agent in a cluster at featureLevel.
func runWithStore(t *testing.T, featureLevel uint32, test func(*testing.T, *fakeCluster)) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		for _, manager := range c.managers {
			manager.tamper = func(response *workerpb.WorkerResponse) bool {
				if response.Heartbeat != nil {
					response.Heartbeat.FeatureLevel = featureLevel
				}
				return true
			}
		}
		c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER, Volumes: c.driver.Driver.GetTraits().Volumes}
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		advanceClock(time.Second)
		test(t, c)
	})
}

// createVolumeTask returns a task in slot 1 that mounts copy 7.
func createVolumeTask(taskID uint64) []*workerpb.AssignedTask {
	specHash := certificate.HashTaskSpec(volumeSpec)
	return []*workerpb.AssignedTask{{Id: taskID, Service: "db", Slot: 1, SpecHash: specHash[:], CopyIds: []uint64{7}}}
}

// createCopyOrder returns the order that creates the copy with copyID if version is 1, and otherwise activates it.
func createCopyOrder(copyID uint64, version uint32) []*statepb.CopyOrder {
	return []*statepb.CopyOrder{{MayCreate: version == 1, Marker: &statepb.CopyMarker{
		CopyId: copyID, Version: version, IsActive: version > 1, Volumes: []*statepb.MarkedVolume{{Definition: &api.VolumeDefinition{Source: "data"}}},
	}}}
}

func (c *fakeCluster) certifyAssignment(assignment *workerpb.Assignment) *workerpb.AssignmentUpdate {
	c.height++
	key, checkpoint := lo.Must(LoadIdentity(c.directory)).Key.Public(), c.createCheckpoint(c.height)
	assignment.WorkerKey, assignment.ChangeCounter = key[:], c.height
	leaf := api.Encode(assignment)
	checkpoint.AssignmentsRoot = certificate.HashLeaf(leaf)
	update := &workerpb.AssignmentUpdate{Assignment: leaf, Path: &api.MerkleProof{}, Certificate: c.certify(checkpoint)}
	if len(assignment.Tasks) > 0 {
		update.Specs = [][]byte{volumeSpec}
	}
	return update
}

// commitAssignment makes every manager commit and push assignment, and lets the agent send its status.
func (c *fakeCluster) commitAssignment(assignment *workerpb.Assignment) {
	update := c.certifyAssignment(assignment)
	c.configure(func() {
		for _, manager := range c.managers {
			manager.update = update
			manager.send(&workerpb.WorkerResponse{AssignmentUpdate: update})
		}
	})
	advanceClock(100 * time.Millisecond)
}

// startVolumeTask creates and activates copy 7, and runs task 1 with it.
func (c *fakeCluster) startVolumeTask() {
	c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(1), CopyOrders: createCopyOrder(7, 1)})
	c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, MarkerVersion: 1, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE})
	c.expectRunning()
	c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(1), CopyOrders: createCopyOrder(7, 2)})
	c.expectRunning(1)
	c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(1)})
	c.expectVolumeUpdates()
}

func (c *fakeCluster) getVolumeStatus() (newest *workerpb.VolumeStatus) {
	for _, request := range c.listRequests(0) {
		if request.Agent != nil || request.Volumes != nil {
			newest = request.Volumes
		}
	}
	return newest
}

// expectVolumeUpdates ignores messages.
func (c *fakeCluster) expectVolumeUpdates(expected ...*statepb.VolumeUpdate) {
	c.t.Helper()
	actual := &workerpb.VolumeStatus{Updates: c.getVolumeStatus().CloneVT().GetUpdates()}
	for _, update := range actual.Updates {
		update.Message = ""
	}
	require.True(c.t, actual.EqualVT(&workerpb.VolumeStatus{Updates: expected}), "the updates are %v, expected %v", actual, expected)
}

func (c *fakeCluster) getCopyPath(copyID uint64, name string) string {
	return filepath.Join(volumestore.GetDefaultDirectory(c.directory), api.FormatCopyID(copyID), name)
}

func TestAgentCreatesNoStoreBelowLevel5(t *testing.T) {
	runWithStore(t, 4, func(t *testing.T, c *fakeCluster) {
		advanceClock(time.Minute)
		require.NoDirExists(t, volumestore.GetDefaultDirectory(c.directory))
		require.Nil(t, c.getVolumeStatus())
	})
}

func TestTaskStartsOnceItsCopyIsActive(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		status := c.getVolumeStatus()
		require.True(t, certificate.VerifyPossession(status.Store.Key, c.trust.ClusterID(), workerKey.Public(), status.PossessionProof))
		c.startVolumeTask()
		require.Equal(t, []string{"data.0000000000000007"}, c.agent.tasks[1].WritableSources)
	})
}

func TestOrderNeedsACertificateALeaseAndItsOwnStore(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		c.startVolumeTask()
		deletion := []*statepb.CopyOrder{{Deletes: true, Marker: &statepb.CopyMarker{CopyId: 7, Version: 3}}}
		forged := c.certifyAssignment(&workerpb.Assignment{CopyOrders: deletion})
		forged.Certificate.Signatures = forged.Certificate.Signatures[:2]
		c.pushFromFaulty(forged)
		require.DirExists(t, c.getCopyPath(7, "data"))

		otherKey := otherWorkerKey.Public()
		c.commitAssignment(&workerpb.Assignment{StoreKey: otherKey[:], CopyOrders: deletion, Tasks: createVolumeTask(2)})
		c.expectRunning()
		c.expectVolumeUpdates()

		c.setReachable(false, 0, 1)
		advanceClock(time.Minute)
		c.commitAssignment(&workerpb.Assignment{CopyOrders: deletion})
		require.DirExists(t, c.getCopyPath(7, "data"))
		c.setReachable(true, 0, 1)
		advanceClock(time.Minute)
		require.NoDirExists(t, c.getCopyPath(7, ""))
		c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, MarkerVersion: 3, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE})
	})
}

func TestTaskWithAMissingCopyWaitsAndIsReported(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		c.startVolumeTask()
		require.NoError(t, os.Remove(c.getCopyPath(7, "data")))
		c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(2)})
		advanceClock(time.Minute)
		c.expectRunning()
		require.Nil(t, c.getStatusUpdate(0, 2))
		c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, Outcome: statepb.CopyOutcome_COPY_OUTCOME_MISSING})

		require.NoError(t, os.Mkdir(c.getCopyPath(7, "data"), 0o700))
		advanceClock(2 * volumeRetryInterval)
		c.expectRunning(2)
		c.expectVolumeUpdates()
	})
}

func TestFailedOrderIsRetriedAndKeepsItsMessage(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, os.WriteFile(c.getCopyPath(7, ""), nil, 0o600))
		c.commitAssignment(&workerpb.Assignment{CopyOrders: createCopyOrder(7, 1)})
		c.expectVolumeUpdates()
		advanceClock(firstOrderRetryDelay)
		c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, MarkerVersion: 1, Outcome: statepb.CopyOutcome_COPY_OUTCOME_FAILED})
		status := c.getVolumeStatus()
		advanceClock(time.Minute)
		require.Same(t, status, c.getVolumeStatus())
		require.NoError(t, os.Remove(c.getCopyPath(7, "")))
		advanceClock(2 * volumeRetryInterval)
		c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, MarkerVersion: 1, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE})
	})
}

func TestCancelledMoveRestartsItsTaskIfTheSourceCannotWrite(t *testing.T) {
	for _, hasStopMarker := range []bool{false, true} {
		var mountErr error
		runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
			c.startVolumeTask()
			stopOrders := createCopyOrder(7, 3)
			stopOrders[0].Marker.IsActive, stopOrders[0].Marker.IsMoving = false, true
			if hasStopMarker {
				c.commitAssignment(&workerpb.Assignment{CopyOrders: stopOrders})
			}
			directory := c.getCopyPath(7, "")
			if mountErr = unix.Mount(directory, directory, "", unix.MS_BIND, ""); mountErr != nil {
				return
			}
			defer func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }()
			require.NoError(t, unix.Mount("", directory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
			c.commitAssignment(&workerpb.Assignment{CopyOrders: stopOrders})
			c.expectRunning()
			c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(2), CopyOrders: createCopyOrder(7, 4)})
			advanceClock(time.Minute)
			c.expectVolumeUpdates(&statepb.VolumeUpdate{CopyId: 7, MarkerVersion: 4, Outcome: statepb.CopyOutcome_COPY_OUTCOME_FAILED})
			c.expectRunning(2)

			// A restore would not find an instance that the marker lacks.
			joinOrders := createCopyOrder(7, 5)
			joinOrders[0].Marker.Volumes[0].Numbers = []uint32{1, 2}
			c.commitAssignment(&workerpb.Assignment{CopyOrders: joinOrders})
			c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(3), CopyOrders: joinOrders})
			advanceClock(time.Minute)
			c.expectRunning()
		})
		if mountErr != nil {
			prerequisite.SkipMissing(t, "a bind mount needs root")
		}
	}
}

func TestTaskWaitsForAnUnmountedDisk(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
			c.startVolumeTask()
			directory, key := volumestore.GetDefaultDirectory(c.directory), c.getVolumeStatus().Store.Key
			require.NoError(t, os.Rename(directory, directory+".disk"))
			if restartsAgent {
				c.startAgent()
			}
			c.commitAssignment(&workerpb.Assignment{StoreKey: key, Tasks: createVolumeTask(2)})
			advanceClock(time.Minute)
			c.expectRunning()
			require.Nil(t, c.getStatusUpdate(0, 2))
			require.Contains(t, c.getVolumeStatus().Store.Problem, "--new-store")
			c.expectVolumeUpdates()

			require.NoError(t, os.Rename(directory+".disk", directory))
			advanceClock(3 * storeCheckInterval)
			require.Equal(t, key, c.getVolumeStatus().Store.Key)
			c.expectRunning(2)
		})
	}
}

func TestNewWorkerStatesAStoreOnlyAfterTheExitOfItsEarlierWriters(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		c.startVolumeTask()
		key := c.getVolumeStatus().Store.Key
		c.stopAgent()
		require.NoError(t, os.RemoveAll(c.directory))
		require.NoError(t, SaveIdentity(c.directory, Identity{Name: "worker", Key: otherWorkerKey, Trust: c.trust}))
		c.driver.ignoresStop = true
		c.commitAssignment(&workerpb.Assignment{})
		c.startAgent()
		advanceClock(time.Minute)
		require.NoError(t, c.agent.CheckReady())
		require.Nil(t, c.getVolumeStatus())
		c.driver.ExitTask(1, 0, "")
		advanceClock(100 * time.Millisecond)
		require.Equal(t, key, c.getVolumeStatus().GetStore().GetKey())
	})
}

func TestInventoryFollowsTheExitOfUnassignedTasks(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		c.startVolumeTask()
		c.driver.ignoresStop = true
		c.commitAssignment(&workerpb.Assignment{RestoreId: 9, Tasks: createVolumeTask(2), CopyOrders: createCopyOrder(8, 1)})
		advanceClock(time.Minute)
		c.expectVolumeUpdates()
		c.driver.ExitTask(1, 0, "")
		advanceClock(time.Minute)
		c.expectVolumeUpdates(
			&statepb.VolumeUpdate{RestoreId: 9, CopyId: 7, Marker: createCopyOrder(7, 2)[0].Marker, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE},
			&statepb.VolumeUpdate{RestoreId: 9, MarkerCount: 1})
		c.expectRunning()
		require.NoDirExists(t, c.getCopyPath(8, ""))

		c.commitAssignment(&workerpb.Assignment{Tasks: createVolumeTask(2)})
		c.expectRunning(2)
		c.expectVolumeUpdates()
	})
}

func TestLargeInventoryIsSentInPagesUntilTheRestoreEnds(t *testing.T) {
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		const copyCount = 5000
		entries := make([]volumestore.Entry, copyCount)
		for index := range entries {
			entries[index].Marker = createCopyOrder(uint64(index+1), 2)[0].Marker
			entries[index].Marker.Volumes[0].Definition.Name = strings.Repeat("n", 100)
		}
		c.commitAssignment(&workerpb.Assignment{RestoreId: 9})
		c.agent.mutex.Lock()
		c.agent.inventory.pages = splitInventory(9, entries)
		c.agent.requestReconcile()
		c.agent.mutex.Unlock()
		advanceClock(20 * time.Second)
		sendCounts := map[uint64]int{}
		for _, request := range c.listRequests(0) {
			require.LessOrEqual(t, request.Volumes.SizeVT(), workerpb.MaxVolumeStatusBytes)
			for _, update := range request.Volumes.GetUpdates() {
				sendCounts[update.CopyId]++
			}
		}
		require.Len(t, sendCounts, copyCount+1)
		require.GreaterOrEqual(t, lo.Min(lo.Values(sendCounts)), 2)
	})
}
