package orchestrator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// updateHistory drives three services of containers whose updates change what their tasks need, on workers that are
// nearly full. It checks the promises that the histories of one fixed spec cannot break.
type updateHistory struct {
	*simulation
	random     *rand.Rand
	imageCount int
	// completedSlots holds the image with which each slot of the global job has completed.
	completedSlots map[uint32]string
}

const updateHistoryWorkerCount = 3

var updateHistoryServices = []string{"web", "api", "job"}

func (h *updateHistory) makeSpec(name string) *api.ServiceSpec {
	h.imageCount++
	service := makeDatabaseSpec(pickOne(h.random, fmt.Sprintf("v%d", h.imageCount), "v0", "v0", "crash"), h.random.Uint32N(6))
	service.Name, service.Task.CpuMillis = name, pickOne[uint32](h.random, 2000, 2000, 9000, 20_000)
	service.Task.Secrets = []*api.SecretReference{{Name: "key"}}
	service.Task.Ports = pickOne(h.random, nil, nil, []*api.Port{ingressPort}, []*api.Port{hostPort})
	service.Placement = &api.Placement{Constraints: pickOne(h.random, nil, nil, []string{"node.labels.disk!=none"}, []string{"node.hostname==worker-0"})}
	service.Update = &api.UpdatePolicy{
		Parallelism: new(h.random.Uint32N(3)), StartFirst: h.random.IntN(4) == 0, ProgressDeadlineMs: 8000,
		FailureAction: pickOne(h.random, actionRollback, api.FailureAction_FAILURE_ACTION_PAUSE),
	}
	if service.Global = name == "job"; service.Global {
		// Each image is new, so that a completed slot may run again exactly if its image changes.
		service.Replicas, service.Task.Secrets, service.Task.Image = nil, nil, fmt.Sprintf("v%d", h.imageCount)
		service.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	} else {
		service.Placement.MaxReplicasPerWorker = pickOne[uint32](h.random, 0, 0, 1, 2)
	}
	return service
}

// submitCommand ignores rejections, which conflicts of ports cause.
func (h *updateHistory) submitCommand(o *Orchestrator) {
	name, index := pickOne(h.random, updateHistoryServices...), h.random.Uint32N(updateHistoryWorkerCount)
	worker, existing := fmt.Sprintf("worker-%d", index), o.store.LookUpService(name)
	switch command := h.random.IntN(9); {
	case command < 2 || existing == nil:
		_, _ = o.DeployService(h.nextCommandID(), &api.DeployService{Spec: h.makeSpec(name)}, h.resolveSecret)
	case command == 2:
		labeled := existing.Config.Spec.CloneVT()
		labeled.Labels = []*api.Label{{Key: "note", Value: fmt.Sprint(h.height)}}
		h.submitDeploy(o, labeled)
		h.require(o.store.LookUpService(name).Config.Spec.EqualVT(labeled), "a new label has changed more of service %s", name)
	case command == 3:
		_, _ = o.RollbackService(h.nextCommandID(), &api.RollbackService{Name: name}, h.resolveSecret)
	case command == 4:
		h.secretVersions["key"]++
		version, digest, _ := h.resolveSecret("key")
		o.RollSecret(h.nextCommandID(), "key", version, digest)
	case command == 5:
		labels := []*api.Label{{Key: "disk", Value: pickOne(h.random, "none", "ssd")}}
		h.requireNoError(o.UpdateWorker(h.nextCommandID(), &api.UpdateWorker{Name: worker, AddLabels: labels}))
	case command == 6:
		o.SetWorkerDown(index)
	default:
		o.SetWorkerUp(index)
	}
}

// completeJobTask lets the ready task of the job on one worker exit with code 0.
func (h *updateHistory) completeJobTask(o *Orchestrator) {
	w := o.store.Workers.Get(h.random.Uint32N(updateHistoryWorkerCount))
	for _, t := range w.Tasks.Collect() {
		if t.Template.Global && t.IsReady() && !t.IsStopping() && t.Template.RunsLike(o.store.LookUpService("job").Config.Template) {
			o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true})
			h.completedSlots[t.Slot] = t.Template.Spec.GetImage()
		}
	}
}

func (h *updateHistory) checkChanges(changes []TaskChange) {
	st := h.fleet.store
	for _, change := range changes {
		t := change.task
		if change.Start && t.Template.Global {
			h.require(h.completedSlots[t.Slot] != t.Template.Spec.GetImage(), "the job runs again on %s", change.Worker)
		}
		if change.Start || change.reason != reasonUpdated || !t.IsServing() {
			continue
		}
		// A successor that has failed in the same block has had a worker too.
		sl := st.FindService(t.Template.ServiceID).GetSlot(t.Slot)
		hasSuccessor := sl == nil || sl.TaskID != 0 || st.LocateNewestTask(sl).ID > t.ID
		h.require(hasSuccessor, "an update has stopped task %d of %s without a successor: %+v", t.ID, change.Service, sl)
	}
	// A completion counts only for as long as the job keeps that task spec.
	if job := st.LookUpService("job"); job != nil {
		for slot, image := range h.completedSlots {
			if image != job.Config.Template.Spec.GetImage() {
				delete(h.completedSlots, slot)
			}
		}
	}
}

// checkPorts requires that no other service publishes the port of the owner of an ingress port.
func (h *updateHistory) checkPorts() {
	owners, hasIngress := map[string]bool{}, false
	for _, service := range h.fleet.store.Services.Ascend(0) {
		for _, port := range service.Config.Spec.GetTask().GetPorts() {
			owners[service.GetName()], hasIngress = true, hasIngress || port.GetIngress() != 0
		}
	}
	h.require(!hasIngress || len(owners) == 1, "the services %v publish one port, which is an ingress port", owners)
}

func TestRandomUpdatesKeepContainersPortsSecretsAndCompletions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*historyCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &updateHistory{
				simulation: newContainerSimulation(t, updateHistoryWorkerCount), random: rand.New(rand.NewPCG(seed, 1)), completedSlots: map[uint32]string{},
			}
			h.secretVersions["key"] = 1
			for range blocksPerHistory {
				h.timeMs += pickOne[int64](h.random, 100, maxClockStepMs)
				statusUpdates := h.listStatusUpdates()
				h.checkChanges(h.runBlock(func(o *Orchestrator) {
					for _, statusUpdate := range statusUpdates {
						if h.random.IntN(4) > 0 {
							o.ApplyStatusUpdate(statusUpdate)
						}
					}
					if h.random.IntN(10) == 0 {
						h.completeJobTask(o)
					}
					if h.random.IntN(3) == 0 {
						h.submitCommand(o)
					}
				}).TaskChanges)
				h.checkPorts()
			}
			restored, err := decodeSnapshot(encodeSnapshot(h.fleet))
			h.requireNoError(err)
			h.require(restored.store.Totals == h.fleet.store.Totals, "a snapshot has the totals %+v, expected %+v", restored.store.Totals, h.fleet.store.Totals)
		})
	}
}
