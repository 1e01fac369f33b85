package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// listHistoryEvents returns the entries of the task history for changes.
func listHistoryEvents(changes []TaskChange) (events []*api.Event) {
	reused := &api.Event{}
	for _, change := range changes {
		if change.FillEvent(reused) {
			events = append(events, reused.CloneVT())
		}
	}
	return events
}

func TestEndOfTaskNamesReasonAndReplacement(t *testing.T) {
	deployVariant := func(configure func(*api.ServiceSpec)) func(*simulation, *api.TaskInfo) Effects {
		return func(s *simulation, _ *api.TaskInfo) Effects {
			service := s.getService("web").GetSpec().CloneVT()
			configure(service)
			return s.deployService(service)
		}
	}
	for _, test := range []struct {
		name       string
		apply      func(s *simulation, target *api.TaskInfo) Effects
		reason     api.EndReason
		action     string
		isReplaced bool
	}{
		{"scale", func(s *simulation, _ *api.TaskInfo) Effects { return s.scaleService("web", 0) }, api.EndReason_END_REASON_SCALED_DOWN, "task.stopped", false},
		{"service removal", func(s *simulation, _ *api.TaskInfo) Effects {
			return s.runBlock(func(o *Orchestrator) {
				s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
			})
		}, api.EndReason_END_REASON_SERVICE_REMOVED, "task.stopped", false},
		{"stop-first update", deployVariant(func(service *api.ServiceSpec) { service.Task.Image = "v2" }), reasonUpdated, "task.stopped", true},
		{"start-first update", deployVariant(func(service *api.ServiceSpec) {
			service.Task.Image, service.Update = "v2", &api.UpdatePolicy{StartFirst: true}
		}), reasonUpdated, "task.stopped", true},
		{"drain", func(s *simulation, target *api.TaskInfo) Effects {
			return s.setAvailability(target.Worker, drain)
		}, api.EndReason_END_REASON_DRAINED, "task.stopped", true},
		{"drain that ends during the move", func(s *simulation, target *api.TaskInfo) Effects {
			s.setAvailability(target.Worker, drain)
			return s.setAvailability(target.Worker, active)
		}, api.EndReason_END_REASON_MOVED, "task.stopped", true},
		{"eviction", func(s *simulation, target *api.TaskInfo) Effects {
			return s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(store.GetWorkerIndex(target.Id)) })
		}, api.EndReason_END_REASON_EVICTED, "task.evicted", true},
		{"worker removal", func(s *simulation, target *api.TaskInfo) Effects {
			return s.runBlock(func(o *Orchestrator) {
				_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: target.Worker, Force: true})
				s.requireNoError(err)
			})
		}, api.EndReason_END_REASON_WORKER_REMOVED, "task.stopped", true},
		{"label", func(s *simulation, target *api.TaskInfo) Effects {
			return s.updateWorker(&api.UpdateWorker{Name: target.Worker, AddLabels: []*api.Label{{Key: "disk", Value: "bad"}}})
		}, api.EndReason_END_REASON_CONSTRAINT_VIOLATED, "task.stopped", true},
		{"crash", func(s *simulation, target *api.TaskInfo) Effects {
			return s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: target.Id, Exited: true, ExitCode: 137})
		}, api.EndReason_END_REASON_EXITED, "task.exited", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", 1)
			service.Placement = &api.Placement{Constraints: []string{"node.labels.disk!=bad"}}
			s.deployService(service)
			s.runUntilSettled()
			target := s.listTasks("web")[0]

			events := listHistoryEvents(append(test.apply(s, target).TaskChanges, s.runUntilSettled()...))
			s.require(len(events) > 0, "the task history is empty")
			end, link := events[0], events[len(events)-1].Task
			s.require(end.Action == test.action && end.Target == "web" && slices.Equal(end.Workers, []string{target.Worker}) && end.Task.Id == target.Id &&
				end.Task.Reason == test.reason && end.Task.Image == "v1" && end.Task.StartedAtMs == target.UpdatedAtMs, "the end of %v is %v", target, end)
			expected := &api.TaskInfo{}
			if test.isReplaced {
				expected = s.listAssignedTasks("web")[0]
			}
			s.require(link.Id == target.Id && link.ReplacementId == expected.Id && link.ReplacementWorker == expected.Worker,
				"the events are %v, expected the replacement %v", events, expected)
			isEvictionEvent := func(event Event) bool {
				return event == Event{Action: "worker.evicted", Target: target.Worker, Message: "assigned tasks: 1"}
			}
			s.require(slices.ContainsFunc(s.events, isEvictionEvent) == (test.action == "task.evicted"), "the events are %v", s.events)
		})
	}
}

func TestEveryEndedTaskHasOneReasonAndAtMostOneReplacement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		started, ended, replaced := map[uint64]TaskChange{}, map[uint64]bool{}, map[uint64]bool{}
		runRandomBlocks(t, rapid.IntRange(1, 8).Draw(t, "worker count"), func(s *simulation, operations []func(*Orchestrator)) {
			s.checked = false
			for _, w := range s.fleet.store.Workers.Ascend(0) {
				for current := range w.Tasks.All() {
					started[current.ID] = TaskChange{Worker: w.Spec.GetName(), task: current}
				}
			}
			changes := s.runBlock(func(o *Orchestrator) {
				for _, operation := range operations {
					operation(o)
				}
			}).TaskChanges
			for _, change := range changes {
				if change.Start {
					started[change.TaskID] = change
				}
			}
			for _, event := range listHistoryEvents(changes) {
				details, isEnd := event.Task, event.Action != "task.replaced"
				s.require(event.Workers[0] == started[details.Id].Worker, "the event %v has a wrong worker", event)
				s.require(ended[details.Id] != isEnd && (details.Reason != reasonOfWorker) == isEnd, "the event %v is out of order or lacks a reason", event)
				if ended[details.Id] = true; details.ReplacementId != 0 {
					old, replacement := started[details.Id].task, started[details.ReplacementId]
					s.require(!replaced[details.Id] && details.ReplacementId > details.Id && replacement.Worker == details.ReplacementWorker &&
						replacement.task.Slot == old.Slot && replacement.task.Template.ServiceID == old.Template.ServiceID, "the event %v has a wrong replacement", event)
					replaced[details.Id] = true
				}
			}
		})
	})
}

func TestLastFailureEndsWhenTheReplicaRunsAgain(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	s.deployService(makeServiceSpec("web", "v1", 2))
	s.runUntilSettled()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listTasks("web")[0].Id, Exited: true, ExitCode: 137})
	s.runUntil(100, func() bool {
		info := s.getService("web")
		s.require((info.LastFailure == "") == (info.RunningTasks == 2), "the service is %v", info)
		return info.RunningTasks == 2
	})

	// Replicas that are missing for other reasons do not bring the failure back.
	s.scaleService("web", 5)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(store.GetWorkerIndex(s.listTasks("web")[0].Id)) })
	s.runUntil(100, func() bool {
		s.require(s.getService("web").LastFailure == "", "the service is %v", s.getService("web"))
		return s.isSettled()
	})
}

func TestEndNamesTheDrainAlthoughAnotherDrainStoppedTheFirstReplacement(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	s.deployService(makeServiceSpec("web", "v1", 1))
	s.runUntilSettled()
	var changes []TaskChange
	for _, signer := range []string{"alice", "bob"} {
		changes = append(changes, s.runBlock(func(o *Orchestrator) {
			o.BeginCommand(signer)
			s.submitAvailability(o, s.listTasks("web")[0].Worker, drain)
		}).TaskChanges...)
	}
	var signers []string
	for _, event := range listHistoryEvents(append(changes, s.runUntilSettled()...)) {
		if event.Task.Reason == api.EndReason_END_REASON_DRAINED {
			signers = append(signers, event.Signer)
		}
	}
	s.require(slices.Equal(signers, []string{"bob", "alice"}), "the signers of the ends are %v", signers)
}
