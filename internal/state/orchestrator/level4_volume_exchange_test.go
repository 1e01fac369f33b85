package orchestrator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestServicesExchangeTheirVolumes(t *testing.T) {
	s, otherMount := newDatabaseSimulation(t, sharedMount), sharedMount.CloneVT()
	otherMount.Source += "-other"
	s.deployAndSettle(makeNamedSpec("staging", otherMount))
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeDatabaseSpec("v1", 1, otherMount))
		s.submitDeploy(o, makeNamedSpec("staging", sharedMount))
	})
	s.runFor(60)
	for _, name := range []string{"db", "staging"} {
		info := s.getService(name)
		s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED, "%s is %v, expected a completed update", name, info)
	}
}

func TestServicesWithSeveralReplicasExchangeTheirVolumes(t *testing.T) {
	perSlotMount := sharedMount.CloneVT()
	perSlotMount.Source += "-{{.Task.Slot}}"
	for name, mount := range map[string]*api.Mount{"shared": sharedMount, "global": sharedMount, "per slot": perSlotMount, "local": localMount} {
		for _, serviceCount := range []int{2, 3} {
			t.Run(fmt.Sprint(name, " ", serviceCount), func(t *testing.T) {
				s := newLevel4Simulation(t, 3)
				for shift := range 2 {
					var services []*api.ServiceSpec
					for index := range serviceCount {
						service := makeDatabaseSpec(fmt.Sprint("image-", index), 3, mount.CloneVT())
						service.Name = fmt.Sprint("service-", index)
						service.Task.Container.Mounts[0].Source += fmt.Sprint("-", (index+shift)%serviceCount)
						switch name {
						case "global":
							service.Global, service.Replicas = true, nil
						case "local":
							service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
						}
						services = append(services, service)
					}
					s.deployServices(services...)
					s.runFor(120)
				}
				for index := range serviceCount {
					info := s.getService(fmt.Sprint("service-", index))
					s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED && info.GetUpdatedTasks() == 3,
						"the service is %v, expected a completed update", info)
				}
			})
		}
	}
}

func TestExchangeOfVolumesWithANewImage(t *testing.T) {
	s, db := exchangeVolumesAndImages(t, "v2")
	knownissue.ExpectFailure(t, "TASK-37", s.checkTasks(db.GetUpdatedTasks() == 3, "three updated tasks of db"))
}

// deployVolumeCycle deploys one service of three tasks for each of images. The service with index i mounts volume i+shift.
func (s *simulation) deployVolumeCycle(layout string, shift int, images ...string) {
	var services []*api.ServiceSpec
	for index, image := range images {
		mount := sharedMount.CloneVT()
		if strings.HasPrefix(layout, "local") {
			mount = localMount.CloneVT()
		}
		mount.Source += fmt.Sprint("-", (index+shift)%len(images))
		service := makeDatabaseSpec(image, 3, mount)
		service.Name = fmt.Sprint("service-", index)
		switch layout {
		case "global", "local global":
			service.Global, service.Replicas = true, nil
			service.Task.Ports = []*api.Port{{Target: 80, Published: uint32(8000 + index)}}
		case "per slot", "local per slot":
			mount.Source += "-{{.Task.Slot}}"
		case "local on one worker":
			service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
		case "local on two workers":
			service.Placement = &api.Placement{Constraints: []string{fmt.Sprint("node.hostname==worker-", (index+shift)%len(images))}}
		case "start first":
			service.Update = &api.UpdatePolicy{StartFirst: true}
		case "continue":
			service.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE}
		case "rollback":
			service.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
		}
		services = append(services, service)
	}
	s.deployServices(services...)
}

// requireExchangeCompletes restores a snapshot before each block, and requires that the services of deployVolumeCycle complete.
func (s *simulation) requireExchangeCompletes(serviceCount int) {
	s.t.Helper()
	for range 120 {
		restored, err := reloadFleet(s.fleet)
		s.requireNoError(err)
		s.fleet = restored
		s.runFor(1)
	}
	for index := range serviceCount {
		info := s.getService(fmt.Sprint("service-", index))
		s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED && info.GetUpdatedTasks() == 3,
			"the service is %v, expected a completed update", info)
	}
}

var exchangeLayouts = []string{
	"shared", "global", "per slot", "local", "local global", "local per slot", "local on one worker", "start first", "continue", "rollback",
	"local on two workers",
}

func TestExchangeOfVolumesCompletesInEachLayout(t *testing.T) {
	for _, layout := range exchangeLayouts {
		for _, images := range [][]string{{"a1", "b1"}, {"a1", "b1", "c1"}} {
			t.Run(fmt.Sprint(layout, images), func(t *testing.T) {
				s := newLevel4Simulation(t, 3)
				s.deployVolumeCycle(layout, 0, images...)
				s.runFor(60)
				s.deployVolumeCycle(layout, 1, images...)
				s.requireExchangeCompletes(len(images))
			})
		}
	}
}

func TestExchangeWithOneMissingImageKeepsItsParallelismUntilItIsCorrected(t *testing.T) {
	for _, layout := range exchangeLayouts {
		for _, images := range [][]string{{"missing", "b1"}, {"a1", "missing"}, {"missing", "b2"}, {"a2", "missing"}} {
			t.Run(fmt.Sprint(layout, images), func(t *testing.T) {
				s := newLevel4Simulation(t, 3)
				s.deployVolumeCycle(layout, 0, "a1", "b1")
				s.runFor(60)
				s.deployVolumeCycle(layout, 1, images...)
				for range 120 {
					s.runFor(1)
					s.requireExchangeParallelism()
				}
				s.deployVolumeCycle(layout, 1, "a1", "b1")
				s.requireExchangeCompletes(2)
			})
		}
	}
}

func TestExchangeContinuesAfterTheReturnOfItsWorker(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployVolumeCycle("local on one worker", 0, "a1", "b1")
	s.runFor(60)
	s.deployVolumeCycle("local on one worker", 1, "a1", "b1")
	s.setWorkersDown(true, 0)
	s.runFor(10)
	s.setWorkersDown(false, 0)
	s.requireExchangeCompletes(2)
}

func TestExchangeOfGlobalServicesCompletesWithBatchesOnDifferentWorkers(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployVolumeCycle("local global", 0, "a1", "b1")
	s.runFor(60)
	s.deployVolumeCycle("local global", 1, "a1", "b1")
	s.runFor(2)
	s.setAvailability("worker-0", drain)
	s.runFor(3)
	s.setAvailability("worker-0", active)
	s.requireExchangeCompletes(2)
}

func beginExchangeInAHigherSlot(t *testing.T) *simulation {
	s := newLevel4Simulation(t, 3)
	s.deployVolumeCycle("global", 0, "a1", "b1")
	s.runFor(20)
	s.deployVolumeCycle("global", 1, "a1", "b1")
	// Slot 2 of service-1 takes the volume over during the restart delay of slot 3 of service-0.
	for index, number := range []uint32{3, 2} {
		s.runFor(1)
		s.failTask(s.fleet.store.LookUpService(fmt.Sprint("service-", index)).GetSlot(number).TaskID)
	}
	return s
}

// runWithExclusiveVolumes is runFor, and requires that no two services have tasks that may write one volume.
func (s *simulation) runWithExclusiveVolumes(seconds int) {
	for second := range seconds + 1 {
		s.runFor(min(second, 1))
		writers := map[string]string{}
		for _, w := range s.fleet.store.Workers.Ascend(0) {
			for task := range w.Tasks.All() {
				if volume, name := task.Template.Data.Mounts[0].GetName(task.Slot), task.Template.ServiceName; !task.Held {
					s.require(writers[volume] == "" || writers[volume] == name, "%s and %s both write volume %s", writers[volume], name, volume)
					writers[volume] = name
				}
			}
		}
	}
}

func TestRevertedExchangeWaitsForAHigherSlotThatHasTakenOver(t *testing.T) {
	for seconds := range 8 {
		s := beginExchangeInAHigherSlot(t)
		s.runWithExclusiveVolumes(seconds)
		s.deployVolumeCycle("global", 0, "a1", "b1")
		s.runWithExclusiveVolumes(30)
		s.requireExchangeCompletes(2)
	}
}

func TestRestartDoesNotReturnToAVolumeThatAHigherSlotHasTakenOver(t *testing.T) {
	s := beginExchangeInAHigherSlot(t)
	s.runWithExclusiveVolumes(30)
	s.requireExchangeCompletes(2)
}

func TestExchangeKeepsItsParallelismIfAPulledImageFails(t *testing.T) {
	for name, isFailing := range map[string]func(*store.Task) bool{
		"pull on worker-2": func(task *store.Task) bool { return store.GetWorkerIndex(task.ID) == 2 },
		"start":            func(task *store.Task) bool { return !task.Held },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 3)
			s.deployVolumeCycle("shared", 0, "a1", "b1")
			s.runFor(60)
			s.deployVolumeCycle("shared", 1, "v2", "v2")
			for range 60 {
				statusUpdates := s.listStatusUpdates()
				for index, statusUpdate := range statusUpdates {
					if task := s.fleet.store.FindTask(statusUpdate.TaskId); task.Template.Spec.GetImage() == "v2" && isFailing(task) {
						statusUpdates[index] = &statepb.TaskStatusUpdate{TaskId: task.ID, Exited: true, ExitCode: -1}
					}
				}
				s.timeMs += 1000
				s.applyStatusUpdates(statusUpdates...)
				s.requireExchangeParallelism()
			}
		})
	}
}

func (s *simulation) requireExchangeParallelism() {
	s.t.Helper()
	for _, name := range []string{"service-0", "service-1"} {
		s.require(s.getService(name).GetRunningTasks() >= 2, "%s has the tasks %v, expected two running ones", name, s.listTasks(name))
	}
}

func TestRevertedExchangeWaitsForASlotThatHasNoCounterpart(t *testing.T) {
	s, otherMount := newLevel4Simulation(t, 3), sharedMount.CloneVT()
	otherMount.Source = "other"
	deployBoth := func(smallMount, largeMount *api.Mount) {
		s.deployServices(makeNamedSpec("small", smallMount), makeDatabaseSpec("v1", 3, largeMount))
	}
	deployBoth(sharedMount, otherMount)
	s.runFor(20)
	s.failTask(s.fleet.store.LookUpService("db").GetSlot(3).TaskID)
	deployBoth(otherMount, sharedMount)
	hasMoved := func() bool {
		task := s.fleet.store.FindTask(s.fleet.store.LookUpService("db").GetSlot(3).TaskID)
		return task != nil && task.Started && task.Template.Data.Mounts[0].GetName(3) == sharedMount.Source
	}
	for second := 0; !hasMoved(); second++ {
		s.require(second < 30, "db has the tasks %v, expected an updated slot 3", s.listTasks("db"))
		s.runWithExclusiveVolumes(1)
	}
	deployBoth(sharedMount, otherMount)
	s.runWithExclusiveVolumes(60)
	s.require(s.getService("small").GetRunningTasks() == 1 && s.getService("db").GetRunningTasks() == 3, "the tasks are %v, expected 4 running", s.listTasks(""))
}
