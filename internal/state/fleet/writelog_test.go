package fleet

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// A block holds its writes in memory, so small operations must not each copy a large stored spec into them.
func TestSmallDeployDoesNotLogALargeFallbackAgain(t *testing.T) {
	f := New(newestFeatureLevel).Fork()
	f.BeginBlock(1, 1)
	deployTask := func(task *api.TaskSpec) {
		if _, err := f.DeployService(certificate.Hash{1}, &api.DeployService{Spec: &api.ServiceSpec{Name: "web", Task: task}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	deployTask(&api.TaskSpec{Image: "large", Env: []string{"A=" + strings.Repeat("x", 100<<10)}})
	before := len(f.block.writes)
	deployTask(&api.TaskSpec{Image: "small"})
	if written := len(f.block.writes) - before; written > 1<<10 {
		t.Errorf("the deploy logged %d bytes, expected at most 1 KiB", written)
	}
}
