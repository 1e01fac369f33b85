package orchestrator

import (
	"maps"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
)

// listServingAddresses returns the addresses of the serving tasks with image, by task ID.
func (s *simulation) listServingAddresses(image string) map[uint64]uint32 {
	addresses := map[uint64]uint32{}
	for w := range s.fleet.store.ListContainerWorkers() {
		for task := range w.Tasks.All() {
			if task.IsServing() && task.Template.Spec.GetImage() == image {
				addresses[task.ID] = task.Address
			}
		}
	}
	return addresses
}

func TestTasksArePublishedOnTheirOwnNetworksAndPorts(t *testing.T) {
	for _, replicaCount := range []uint32{3, 100} {
		s := newContainerSimulation(t, 4)
		first, second := makeNetworkedSpec("web", "v1", replicaCount, 8080), makeNetworkedSpec("web", "v2", replicaCount, 8081)
		second.Task.Networks[0].Name = "public"
		s.deployService(first)
		s.runUntilSettled()
		s.deployService(second)
		for range 20 {
			for name, owner := range map[[2]string]*api.ServiceSpec{
				{"backend", "web"}: first, {"backend", "alias"}: first, {directory.IngressScope, "8080/tcp"}: first,
				{"public", "web"}: second, {"public", "alias"}: second, {directory.IngressScope, "8081/tcp"}: second,
			} {
				actual, expected := s.listEndpointAddresses(name[0], name[1]), s.listServingAddresses(owner.Task.Image)
				s.require(maps.Equal(actual, expected), "%s has the endpoints %v, expected %v", name, actual, expected)
			}
			loaded, err := decodeSnapshot(encodeSnapshot(s.fleet))
			s.requireNoError(err)
			s.require(loaded.store.Trees.AssignmentsRoot() == s.fleet.store.Trees.AssignmentsRoot(), "a snapshot changes the assignments root")
			s.runStep(1000)
		}
		s.runUntilSettled()
		root := s.fleet.store.Trees.Directory
		s.require(root.FindNested("backend") == nil && root.FindNested(directory.IngressScope).Len() == 1, "the old names outlast the update")
	}
}

func TestStoppingTaskKeepsItsNamesAfterTheUpdateHasCompleted(t *testing.T) {
	s, second := newContainerSimulation(t, 1), makeNetworkedSpec("web", "v2", 0, 0)
	second.Task.Networks[0].Name = "public"
	s.deployService(makeNetworkedSpec("web", "v1", 1, 0))
	s.runUntilSettled()
	s.deployService(second)
	o := s.fleet.Fork()
	service := o.store.EditServiceOf(o.store.Workers.Get(0).Tasks.Collect()[0])
	completed := *service.Config
	completed.Retained, completed.Fallback = nil, nil
	o.store.SetConfig(service, &completed)
	o.store.PublishService(service)
	s.require(o.store.Trees.Directory.FindNested("backend").Len() == 2, "the stopping task has lost its name or its alias")
}

func TestTaskWhoseReplacementHasFailedKeepsItsNamesAndPorts(t *testing.T) {
	s, second := newContainerSimulation(t, 1), makeNetworkedSpec("web", "missing", 2, 8081)
	second.Task.Networks[0].Name, second.Update = "public", &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE}
	s.deployService(makeNetworkedSpec("web", "v1", 2, 8080))
	s.runUntilSettled()
	s.deployService(second)
	for range 100 {
		s.runStep(250)
		s.requireDirectoryOfServingTasks()
	}
	s.require(s.getService("web").RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED, "the service is %v", s.getService("web"))
	s.require(len(s.listServingAddresses("v1")) == 2, "an old task has stopped")
	s.runBlock(func(o *Orchestrator) {
		_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: makeNetworkedSpec("other", "v1", 1, 8080)}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `ingress port 8080/tcp of service "web"`)
	})
	s.deployService(makeNetworkedSpec("web", "v3", 2, 8081))
	s.runUntilSettled()
	s.deployService(makeNetworkedSpec("other", "v1", 1, 8080))
}
