package manager_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// The workers are stopped, so that the blocks hold almost no bytes.
func TestSmallCommandThatPlacesManyTasksLeadsToASnapshot(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(_ *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 6})
		for _, worker := range cluster.Workers {
			worker.Stop()
		}
		cluster.Apply(newDeployOperation(20_000))
		cluster.WaitUntil(func(context.Context) error {
			// The first snapshot is that of height 1.
			paths, err := filepath.Glob(filepath.Join(cluster.Managers[0].DataDirectory, "replica", "snapshots", "*.snapshot"))
			if err == nil && len(paths) < 2 {
				err = fmt.Errorf("the snapshots are %q, expected a second one", paths)
			}
			return err
		})
	})
}
