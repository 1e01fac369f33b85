package orchestrator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	regionReturn   = api.CauseKind_CAUSE_KIND_REGION_RETURN
	restartProcess = api.OfflineRestart_OFFLINE_RESTART_PROCESS
)

// runSeconds returns the task changes of count steps of one second. It checks the invariants only where a task changes.
func (s *simulation) runSeconds(count int) (changes []TaskChange) {
	isChecked := s.checked
	defer func() { s.checked = isChecked }()
	for range count {
		stepChanges := s.runStep(1000).TaskChanges
		changes, s.checked = append(changes, stepChanges...), isChecked && len(stepChanges) > 0
	}
	return changes
}

// runOutageOfNorth takes the north of 12 workers down for 20 s.
func (s *simulation) runOutageOfNorth() {
	s.setWorkersDown(true, 0, 4, 8)
	s.runSeconds(20)
	s.setWorkersDown(false, 0, 4, 8)
}

func (s *simulation) requireRegionCounts(service string, expected ...int) {
	s.t.Helper()
	counts := s.countTasksBy(service, (*api.WorkerSpec).GetRegion)
	for index, region := range regions {
		s.require(counts[region] == expected[index], "the tasks of %s are %v, expected %v in %v", service, counts, expected, regions)
	}
}

func (s *simulation) listAssignedIDs(service string) (ids []uint64) {
	for _, info := range s.listAssignedTasks(service) {
		ids = append(ids, info.GetId())
	}
	return ids
}

func TestRegionGetsItsReplicasBackAndKeepsItsGlobalTasks(t *testing.T) {
	s := newRegionalSimulation(t, 12)
	s.deployService(makeServiceSpec("web", "v1", 24))
	s.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
	s.runUntilSettled()
	globalIDs := s.listAssignedIDs("agent")
	s.runOutageOfNorth()
	s.runSeconds(298)
	s.requireRegionCounts("web", 0, 8, 8, 8)
	s.require(s.isSettled(), "a postponed return counts as unfinished work")

	var err error
	s.fleet, err = reloadFleet(s.fleet)
	s.requireNoError(err)
	s.requireChanges(s.runSeconds(10), 6, 6, regionReturn)
	s.requireRegionCounts("web", 6, 6, 6, 6)
	s.require(slices.Equal(s.listAssignedIDs("agent"), globalIDs) && s.getService("agent").GetRunningTasks() == 12, "global tasks have changed")
	expected := Event{Action: "service.auto-rebalance", Target: "web", Message: "moving at most 6 replicas back to region north"}
	s.require(slices.ContainsFunc(s.events, func(event Event) bool { return reflect.DeepEqual(event, expected) }), "the events %v lack %v", s.events, expected)

	// The replicas of a second outage return only an hour after those of the first.
	s.runOutageOfNorth()
	s.runSeconds(3550)
	s.requireRegionCounts("web", 0, 8, 8, 8)
	s.runSeconds(40)
	s.requireRegionCounts("web", 6, 6, 6, 6)
}

func TestRegionThatReturnsBeforeTheReplacementsAreReadyGetsItsReplicasBack(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	s.deployAndSettle(makeServiceSpec("web", "v1", 8))
	var exits []*statepb.TaskStatusUpdate
	for task := range s.fleet.store.Workers.Get(0).Tasks.All() {
		exits = append(exits, &statepb.TaskStatusUpdate{TaskId: task.ID, Exited: true, ExitCode: -1})
	}
	s.setWorkersDown(true, 0)
	s.requireChanges(s.passTimeWithoutUpdates(20_000), 2, 0, api.CauseKind_CAUSE_KIND_WORKER_DOWN)
	s.setWorkersDown(false, 0)
	s.applyStatusUpdates(exits...)
	s.runSeconds(350)
	counts := s.countTasksBy("web", (*api.WorkerSpec).GetRegion)
	s.require(counts["north"] == 2, "the regions have %v tasks, expected 2 in each", counts)
}

func TestRegionGetsItsReplicasBackIfTheirFirstReplacementsFail(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	s.deployAndSettle(makeServiceSpec("web", "v1", 8))
	s.setWorkersDown(true, 0)
	var exits []*statepb.TaskStatusUpdate
	for _, change := range s.passTimeWithoutUpdates(20_000) {
		exits = append(exits, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Exited: true, ExitCode: 1})
	}
	s.requireChanges(append(s.applyStatusUpdates(exits...).TaskChanges, s.passTimeWithoutUpdates(20_000)...), 2, 2, api.CauseKind_CAUSE_KIND_TASK_EXIT)
	s.setWorkersDown(false, 0)
	var err error
	s.fleet, err = reloadFleet(s.fleet)
	s.requireNoError(err)
	s.runSeconds(10)
	s.require(s.countTasksBy("web", (*api.WorkerSpec).GetRegion)["north"] == 0, "the replacements have not taken over")
	s.runSeconds(340)
	s.requireRegionCounts("web", 2, 2, 2, 2)
}

func TestRegionGetsNoMoreReplicasThanItLost(t *testing.T) {
	s := newRegionalSimulation(t, 12)
	s.deployService(makeServiceSpec("web", "v1", 4))
	s.runUntilSettled()
	s.setWorkersDown(true, 0, 4, 8)
	s.runSeconds(20)
	s.scaleService("web", 24)
	s.runSeconds(700)
	s.setWorkersDown(false, 0, 4, 8)
	s.runSeconds(295)
	s.requireRegionCounts("web", 0, 8, 8, 8)
	s.runSeconds(400)
	s.require(s.countTasksBy("web", (*api.WorkerSpec).GetRegion)["north"] == 1, "the north has not exactly its one replica")
}

func TestServicesThatDoNotMoveBack(t *testing.T) {
	for name, configure := range map[string]func(*api.ServiceSpec){
		"disabled":   func(service *api.ServiceSpec) { service.AutoRebalance = new(false) },
		"stop-first": func(service *api.ServiceSpec) { service.Update = &api.UpdatePolicy{StopFirst: true} },
		"job": func(service *api.ServiceSpec) {
			service.Job, service.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
		},
		"level 4": func(*api.ServiceSpec) {},
	} {
		t.Run(name, func(t *testing.T) {
			var levelReporter reporter = t
			if name == "level 4" {
				levelReporter = level4Reporter{t}
			}
			s, service := newRegionalSimulation(levelReporter, 12), makeServiceSpec("web", "v1", 24)
			configure(service)
			s.deployService(service)
			s.runSeconds(2)
			s.runOutageOfNorth()
			s.runSeconds(620)
			s.requireRegionCounts("web", 0, 8, 8, 8)
		})
	}
}

// listOfflinePolicies returns the policy of each assigned task, as its worker decodes it.
func (s *simulation) listOfflinePolicies() map[uint64]*api.RestartPolicy {
	policies := map[uint64]*api.RestartPolicy{}
	for index := range s.fleet.store.Workers.Ascend(0) {
		assignment, _, _ := newReader(s.fleet).GetAssignment(index)
		for _, assigned := range assignment.GetTasks() {
			policies[assigned.GetId()] = assigned.GetOfflineRestart()
		}
	}
	return policies
}

func TestOfflineRestartPolicyFollowsTheSpecWithoutReplacingTasks(t *testing.T) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", 40)
	s.budget = &tinyBudget
	s.deployService(service)
	s.runUntilSettled()
	onFailure, never := api.RestartCondition_RESTART_CONDITION_ON_FAILURE, api.RestartCondition_RESTART_CONDITION_NONE
	for index, step := range []struct {
		mode              api.OfflineRestart
		restart, expected *api.RestartPolicy
	}{
		{restartProcess, nil, &api.RestartPolicy{DelayMs: new(uint32(5000))}},
		{restartProcess, &api.RestartPolicy{MaxAttempts: 3}, nil},
		{restartProcess, &api.RestartPolicy{Condition: onFailure, DelayMs: new(uint32(0))}, &api.RestartPolicy{Condition: onFailure, DelayMs: new(uint32(0))}},
		{restartProcess, &api.RestartPolicy{Condition: never}, nil},
		{restartProcess, nil, &api.RestartPolicy{DelayMs: new(uint32(5000))}},
		{api.OfflineRestart_OFFLINE_RESTART_NONE, nil, nil},
	} {
		service.OfflineRestart, service.Restart = step.mode, step.restart
		s.requireChanges(append(s.deployService(service).TaskChanges, s.runUntilSettled()...), 0, 0, byCommand)
		for id, policy := range s.listOfflinePolicies() {
			s.require(policy.EqualVT(step.expected), "step %d: task %d has the policy %v, expected %v", index, id, policy, step.expected)
		}
	}
}

func TestJobsAndWritersOfSharedMountsGetNoOfflineRestartPolicy(t *testing.T) {
	for name, isExpected := range map[string]bool{"job": false, "shared": false, "local": true} {
		s, service := newContainerSimulation(t, 2), makeServiceSpec(name, "v1", 1)
		service.OfflineRestart, service.Task.UnresolvedImage = restartProcess, true
		mount := &api.Mount{Source: "data", Target: "/data"}
		service.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{mount}}
		switch name {
		case "job":
			service.Job, service.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
		case "shared":
			mount.Scope = api.MountScope_MOUNT_SCOPE_SHARED
		}
		s.deployService(service)
		s.runSeconds(3)
		policies := slices.Collect(maps.Values(s.listOfflinePolicies()))
		s.require(len(policies) == 1 && (policies[0] != nil) == isExpected, "%s: the policies are %v", name, policies)
	}
}

// returnHistory checks random outages from outside the fleet. It reads only task changes, assignments and query results.
type returnHistory struct {
	*simulation
	random *rand.Rand
	web    *api.ServiceSpec
	// lostCounts holds the evicted replicas of each region that have not moved back.
	lostCounts map[string]int
	// upSinceMs holds the time of each worker's last return.
	upSinceMs map[string]int64
	moveCount int
}

func (h *returnHistory) applyRandomEvent(o *Orchestrator) {
	index := h.random.Uint32N(12)
	switch h.random.IntN(8) {
	case 0:
		o.SetWorkerDown(index)
	case 1:
		for member := index % 4; member < 12; member += 4 {
			o.SetWorkerDown(member)
		}
	case 2, 3, 4:
		for member, w := range o.store.Workers.Ascend(0) {
			if w.Down && h.random.IntN(8) > 0 {
				h.upSinceMs[w.Spec.GetName()] = o.store.ClockMs
				o.SetWorkerUp(member)
			}
		}
	case 5:
		h.submitScale(o, "web", 4+h.random.Uint32N(30))
	case 6:
		h.web.Replicas, h.web.Task.Image = nil, fmt.Sprint("v", h.height)
		h.submitDeploy(o, h.web)
	default:
		h.web.Replicas, h.web.OfflineRestart = nil, restartProcess-h.web.OfflineRestart
		h.submitDeploy(o, h.web)
	}
}

func (h *returnHistory) checkChanges(changes []TaskChange) {
	for _, change := range changes {
		region := h.getWorker(change.Worker).GetSpec().GetRegion()
		h.require(change.Service == "web" || change.Start, "the global task %d has stopped", change.TaskID)
		h.lostCounts[region] += store.CountIf(!change.Start && change.reason == api.EndReason_END_REASON_EVICTED)
		if !change.Start || change.Cause.GetKind() != regionReturn {
			continue
		}
		h.moveCount++
		h.lostCounts[region]--
		h.require(h.lostCounts[region] >= 0, "more replicas have moved to %s than it has lost", region)
		h.require(h.fleet.store.ClockMs-h.upSinceMs[change.Worker] >= 300_000, "a replica has moved to %s too soon after its return", change.Worker)
		info := h.getService("web")
		h.require(info.GetRunningTasks()+info.GetLostTasks() > 0 && h.fleet.store.LookUpService("web").GetSlot(change.task.Slot).PredecessorID != 0,
			"task %d has started after its predecessor's stop", change.TaskID)
	}
	if len(changes) == 0 || !h.isSettled() {
		return
	}
	for _, id := range h.listAssignedIDs("web") {
		h.require((h.listOfflinePolicies()[id] != nil) == (h.web.OfflineRestart == restartProcess), "task %d has an outdated policy", id)
	}
}

func TestRandomOutagesKeepTheRulesOfReturns(t *testing.T) {
	moveCount := 0
	for seed := *firstSeed; seed < *firstSeed+*historyCount/15; seed++ {
		h := &returnHistory{
			simulation: newRegionalSimulation(t, 12), random: rand.New(rand.NewPCG(seed, 1)), web: makeServiceSpec("web", "v1", 24),
			lostCounts: map[string]int{}, upSinceMs: map[string]int64{},
		}
		if h.web.Update = (&api.UpdatePolicy{Parallelism: new(uint32(4))}); seed%3 == 0 {
			h.budget = &tinyBudget
		}
		h.deployService(h.web)
		h.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
		for range 16 {
			h.checked = true
			h.checkChanges(h.runBlock(h.applyRandomEvent).TaskChanges)
			for range pickOne(h.random, 1, 8, 25, 320) {
				changes := h.runStep(1000).TaskChanges
				h.checkChanges(changes)
				h.checked = len(changes) > 0
			}
		}
		moveCount += h.moveCount
	}
	if moveCount == 0 {
		t.Error("no history has moved a replica back")
	}
}

func TestReturnOfOneWorkerCancelsItsPeersEvictionsWithinABudget(t *testing.T) {
	s := newSimulation(t)
	s.checked = false
	s.addWorkers(0, 4000, nil)
	s.setWorkersDown(true, listIndexes(1000, 4)...)
	s.runUntilSettled()
	s.setWorkersDown(false, 0)
	previousCount := 0
	for s.fleet.store.EvictionQueue.Len() < 999 {
		count := s.fleet.store.EvictionQueue.Len()
		s.require(count > previousCount && count-previousCount <= 256, "a block has cancelled %d evictions", count-previousCount)
		var err error
		s.fleet, err = reloadFleet(s.fleet)
		s.requireNoError(err)
		s.require(s.fleet.HasWork(), "the unfinished scan is no work")
		previousCount = count
		s.runStep(0)
	}
	s.require(previousCount > 0, "one block has cancelled all evictions")
}

// BenchmarkReturnOfLargeRegion times the blocks after 25,000 of 100,000 workers return. They return over 2 s, as
// their heartbeats do, and their 25,000 replicas move back 5 minutes later.
func BenchmarkReturnOfLargeRegion(b *testing.B) {
	const workerCount, serviceCount = 100_000, 100
	s := newSimulation(b)
	s.checked = false
	s.addWorkers(0, workerCount, nil)
	for index := range serviceCount {
		s.deployService(makeServiceSpec(fmt.Sprint("web-", index), "v1", workerCount/serviceCount))
	}
	s.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
	s.runUntilSettled()
	north := listIndexes(workerCount/4, 4)
	s.setWorkersDown(true, north...)
	s.runUntilSettled()
	evicted, evictedAtMs := s.fleet, s.timeMs
	blockTimes := map[string][]time.Duration{}
	runTimedBlock := func(phase string, apply func(*Orchestrator)) {
		startedAt := time.Now()
		if effects := s.runBlock(apply); apply != nil || len(effects.TaskChanges) > 0 {
			blockTimes[phase] = append(blockTimes[phase], time.Since(startedAt))
		}
	}
	for b.Loop() {
		s.fleet, s.timeMs = evicted, evictedAtMs
		for returning := range slices.Chunk(north, len(north)/200) {
			s.timeMs += 10
			runTimedBlock("return", func(o *Orchestrator) {
				for _, index := range returning {
					o.SetWorkerUp(index)
				}
			})
		}
		s.runUntilSettled()
		for range 400 {
			for s.timeMs += 1000; ; {
				if runTimedBlock("move", nil); !s.fleet.HasWork() {
					break
				}
			}
			s.runStep(0)
		}
		s.requireRegionCounts("web-0", 250, 250, 250, 250)
	}
	for phase, times := range blockTimes {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, phase+"-median-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1000, phase+"-max-ms")
	}
}
