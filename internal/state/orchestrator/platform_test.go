package orchestrator

import (
	"maps"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newTwoArchitectureSimulation has two container workers, of which worker-0 has stated arm64, and worker-1 amd64.
func newTwoArchitectureSimulation(t *testing.T) *simulation {
	s := newSimulation(t)
	s.addWorkers(0, 2, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.runBlock(func(o *Orchestrator) {
		for index, architecture := range []string{"arm64", "amd64"} {
			o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: makeWorkerSpec(index).GetKey(), Architecture: architecture})
		}
	})
	return s
}

func (s *simulation) requireWorkerCounts(expected map[string]int) {
	s.t.Helper()
	counts := s.countTasksBy("web", (*api.WorkerSpec).GetName)
	s.require(maps.Equal(counts, expected), "the tasks are on %v, expected %v", counts, expected)
}

func TestPlacementHonorsArchitectures(t *testing.T) {
	digest := "sha256:" + strings.Repeat("a", 64)
	describeImage := func(digest string, architectures ...string) *api.Placement {
		return &api.Placement{ImagePlatforms: &api.ImagePlatforms{Digest: digest, Architectures: architectures}}
	}
	for name, test := range map[string]struct {
		placement *api.Placement
		expected  map[string]int
	}{
		"one build":          {describeImage(digest, "amd64"), map[string]int{"worker-1": 2}},
		"32-bit build":       {describeImage(digest, "arm"), map[string]int{"worker-0": 2}},
		"both builds":        {describeImage(digest, "amd64", "arm64"), map[string]int{"worker-0": 1, "worker-1": 1}},
		"no build":           {describeImage(digest, "s390x"), map[string]int{}},
		"another image":      {describeImage("sha256:b", "s390x"), map[string]int{"worker-0": 1, "worker-1": 1}},
		"name of the kernel": {&api.Placement{Constraints: []string{"node.platform.arch==x86_64", "node.platform.os==linux"}}, map[string]int{"worker-1": 2}},
		"negation":           {&api.Placement{Constraints: []string{"node.platform.arch != AMD64"}}, map[string]int{"worker-0": 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s, web := newTwoArchitectureSimulation(t), makeServiceSpec("web", "web@"+digest, 2)
			s.checked, web.Placement = false, test.placement
			s.deployService(web)
			if s.requireWorkerCounts(test.expected); len(test.expected) == 0 {
				s.requireContains(s.getService("web").GetPendingReason(), `"the image has a build for linux/arm64" not satisfied on 1`)
			}
			s.require(len(s.events) == 0, "the first statement of an architecture has caused the events %v", s.events)
		})
	}
}

func TestArchitectureConstraintIsValidatedByFeatureLevel(t *testing.T) {
	for expected, s := range map[string]*simulation{
		`unknown attribute "node.platform.arch"`: newSimulation(level4Reporter{t}), `unknown architecture "z80"`: newSimulation(t),
	} {
		web := makeServiceSpec("web", "v1", 1)
		web.Placement = &api.Placement{Constraints: []string{"node.platform.arch==z80"}}
		s.runBlock(func(o *Orchestrator) {
			_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: web}, s.resolveSecret)
			s.requireRejection(err, api.ResultCode_RESULT_CODE_INVALID, expected)
		})
	}
}

func TestSuspectedWorkerGetsTasksWithNetworksLast(t *testing.T) {
	s, web := newTwoArchitectureSimulation(t), makeQuarterSpec("web", 3)
	s.setCondition(&statepb.WorkerCondition{Problem: &api.WorkerProblem{Message: "the peer does not respond", IsSuspected: true}})
	web.Task.UnresolvedImage, web.Task.Networks = true, []*api.NetworkAttachment{{Name: "backend"}}
	s.deployService(web)
	s.requireWorkerCounts(map[string]int{"worker-1": 3})
	s.scaleService("web", 6)
	s.requireWorkerCounts(map[string]int{"worker-0": 2, "worker-1": 4})
}
