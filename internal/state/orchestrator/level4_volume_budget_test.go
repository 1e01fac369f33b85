package orchestrator

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// These tests count the work of a block by its heap allocations, which is independent of what the orchestrator charges.
// A service name of more than 32 bytes makes each lookup of a claim allocate its key. They must not call t.Parallel.

const maxBlockAllocations = 2_000_000

// volumeTeam runs services that mount the same two volumes on worker-1.
type volumeTeam struct {
	*simulation
	mount    *api.Mount
	isGlobal bool
}

func newVolumeTeam(t *testing.T, mount *api.Mount) *volumeTeam {
	s := newLevel4Simulation(t, 2)
	s.checked = false
	// The allowance of hundreds of commands would hide unbudgeted work at the size of these tests.
	s.budget = new(blockBudget)
	s.budget.perCommand, s.budget.perFurtherCommand = 0, 0
	return &volumeTeam{simulation: s, mount: mount}
}

func formatMemberName(index int) string {
	return fmt.Sprintf("%s-%04d", strings.Repeat("team", 8), index)
}

func (s *volumeTeam) makeMemberSpec(index int) *api.ServiceSpec {
	second := s.mount.CloneVT()
	second.Source, second.Target = "second", "/second"
	service := makeNamedSpec(formatMemberName(index), s.mount, second)
	service.Task.CpuMillis, service.Task.MemoryMib = 1, 0
	service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-1"}}
	if s.isGlobal {
		service.Global, service.Replicas = true, nil
	}
	return service
}

// runBoundedBlocks runs a block with apply, and then empty ones until no work is left.
func (s *volumeTeam) runBoundedBlocks(apply func(*Orchestrator)) {
	s.t.Helper()
	var before, after runtime.MemStats
	for blockCount := 0; blockCount == 0 || s.fleet.HasWork(); blockCount++ {
		s.require(blockCount < 5000, "work is left after %d blocks", blockCount)
		s.timeMs += 10
		runtime.ReadMemStats(&before)
		s.runBlock(apply)
		runtime.ReadMemStats(&after)
		allocationCount := after.Mallocs - before.Mallocs
		s.require(allocationCount <= maxBlockAllocations, "block %d made %d allocations, expected at most %d", blockCount, allocationCount, maxBlockAllocations)
		apply = nil
	}
}

func (s *volumeTeam) deployMembers(first, count int) {
	s.t.Helper()
	s.runBoundedBlocks(func(o *Orchestrator) {
		for index := range count {
			s.submitDeploy(o, s.makeMemberSpec(first+index))
		}
	})
}

func (s *volumeTeam) changeAvailability(availability api.Availability) {
	s.t.Helper()
	s.runBoundedBlocks(func(o *Orchestrator) { s.submitAvailability(o, "worker-1", availability) })
}

func (s *volumeTeam) reportStatusUpdates() {
	s.t.Helper()
	s.runBoundedBlocks(func(o *Orchestrator) {
		for _, statusUpdate := range s.listStatusUpdates() {
			o.ApplyStatusUpdate(statusUpdate)
		}
	})
}

func (s *volumeTeam) scaleMembers(count int, replicas uint32) {
	s.t.Helper()
	s.runBoundedBlocks(func(o *Orchestrator) {
		for index := range count {
			s.submitScale(o, formatMemberName(index), replicas)
		}
	})
}

func (s *volumeTeam) requireTaskCount(expected int) {
	s.t.Helper()
	actual := len(s.fleet.store.Workers.Get(1).Tasks.Collect())
	s.require(actual == expected, "worker-1 has %d tasks, expected %d", actual, expected)
}

// occupyWorker deploys the service "filler", which reserves cpuMillis on worker-1.
func (s *volumeTeam) occupyWorker(cpuMillis uint32) {
	filler := makeNamedSpec("filler")
	filler.Task.CpuMillis, filler.Placement = cpuMillis, s.makeMemberSpec(0).GetPlacement()
	s.deployService(filler)
}

func (s *volumeTeam) freeWorker() {
	s.t.Helper()
	s.runBoundedBlocks(func(o *Orchestrator) { s.submitScale(o, "filler", 0) })
	s.reportStatusUpdates()
}

func TestFirstPlacementsOnCommonVolumesHaveBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, localMount)
	s.deployMembers(0, 300)
	s.reportStatusUpdates()
	s.requireTaskCount(300)
}

func TestActivationWakesAllUsersOfCommonVolumesInBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, localMount)
	s.deployMembers(0, 300)
	s.scaleMembers(300, 0)
	s.reportStatusUpdates()
	s.changeAvailability(drain)
	s.deployMembers(300, 300)
	s.require(s.fleet.store.CountTasksAwaitingData() == 300, "%d slots wait, expected 300", s.fleet.store.CountTasksAwaitingData())
	s.changeAvailability(active)
	s.requireTaskCount(300)
}

// The exit of a task without volumes requests no scan by itself.
func TestFreedCapacityWakesAllUsersOfCommonVolumesInBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, localMount)
	s.deployMembers(0, 300)
	s.scaleMembers(300, 0)
	s.reportStatusUpdates()
	s.occupyWorker(32000)
	s.runBoundedBlocks(func(o *Orchestrator) {
		for index := range 300 {
			oversized := s.makeMemberSpec(300 + index)
			oversized.Task.CpuMillis = 33000
			s.submitDeploy(o, oversized)
		}
	})
	s.deployMembers(600, 1)
	s.freeWorker()
	s.require(len(s.listAssignedTasks(formatMemberName(600))) == 1, "the last waiter has no task")
}

func TestBlockedUsersOfCommonVolumesHaveBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, sharedMount)
	s.deployMembers(0, 300)
	s.changeAvailability(pause)
	s.deployMembers(300, 500)
	s.changeAvailability(active)
	s.requireTaskCount(800)
}

func TestGlobalUsersOfCommonVolumesHaveBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, sharedMount)
	s.deployMembers(0, 300)
	s.occupyWorker(32000 - 300)
	s.changeAvailability(pause)
	s.isGlobal = true
	s.deployMembers(300, 250)
	s.changeAvailability(active)
	s.requireTaskCount(301)
	s.freeWorker()
	s.requireTaskCount(550)
}

func TestScanOfGlobalSlotsContinuesWithinAService(t *testing.T) {
	s := newVolumeTeam(t, sharedMount)
	s.deployMembers(0, 300)
	s.addWorkers(2, 300, func(number int, worker *api.WorkerSpec) {
		worker.Runtime, worker.CpuMillis = api.Runtime_RUNTIME_CONTAINER, uint32(32000+number)
	})
	s.runBlock((*Orchestrator).PrepareRestore)
	s.isGlobal = true
	// Only the last worker has room, so the scan must pass 301 slots that stay unplaced.
	service := s.makeMemberSpec(300)
	service.Placement, service.Task.CpuMillis = nil, 32301
	s.runBoundedBlocks(func(o *Orchestrator) { s.submitDeploy(o, service) })
	s.require(len(s.listAssignedTasks(service.GetName())) == 0, "a task started during the grace period of the restore")
	for s.fleet.store.IsInRestoreGrace() {
		s.timeMs += maxClockStepMs
		s.runBoundedBlocks(nil)
	}
	s.require(len(s.listAssignedTasks(service.GetName())) == 1, "the last worker has no task")
}

func TestPinnedSlotsBehindABlockedSlotHaveBoundedBlocks(t *testing.T) {
	s := newVolumeTeam(t, sharedMount)
	s.deployMembers(0, 300)
	service := s.makeMemberSpec(300)
	service.Replicas = new(uint32(150))
	service.Task.Container.Mounts = append(service.Task.Container.Mounts, &api.Mount{Source: "own-{{.Task.Slot}}", Target: "/own"})
	s.runBoundedBlocks(func(o *Orchestrator) { s.submitDeploy(o, service) })
	// Slot 1 fails before it has a process, so no claim pins it, and the paused worker refuses it.
	s.changeAvailability(pause)
	s.runBoundedBlocks(func(o *Orchestrator) {
		for _, info := range s.listAssignedTasks(service.GetName()) {
			o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: info.GetId(), Started: info.GetSlot() > 1, Exited: true, ExitCode: -1})
		}
	})
	s.requireTaskCount(300)
	for range 200 {
		s.timeMs += maxClockStepMs
		startCount := len(s.runBlock(nil).TaskChanges)
		s.require(startCount <= 20, "a block started %d tasks with 600 owners each, expected at most 20", startCount)
	}
	s.requireTaskCount(449)
}
