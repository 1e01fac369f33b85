package orchestrator

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
)

// A block holds its writes in memory, so small operations must not each copy a large stored spec into them.
func TestSmallDeployDoesNotLogALargeFallbackAgain(t *testing.T) {
	o := New(store.New(newestFeatureLevel)).Fork()
	o.BeginBlock(1, 1)
	deployTask := func(task *api.TaskSpec) {
		if _, err := o.DeployService(certificate.Hash{1}, &api.DeployService{Spec: &api.ServiceSpec{Name: "web", Task: task}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	deployTask(&api.TaskSpec{Image: "large", Env: []string{"A=" + strings.Repeat("x", 100<<10)}})
	o.EndBlock(nil, io.Discard)
	o = o.Fork()
	o.BeginBlock(2, 1)
	deployTask(&api.TaskSpec{Image: "small"})
	var written bytes.Buffer
	if o.EndBlock(nil, &written); written.Len() > 1<<10 {
		t.Errorf("the block of the deploy logged %d bytes, expected at most 1 KiB", written.Len())
	}
}
