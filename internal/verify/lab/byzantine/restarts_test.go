package byzantine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// crashTasks crashes every task, waits 20 s, and returns those of their IDs that run again.
func (f *fixture) crashTasks() (restartedIDs []uint64) {
	var crashedIDs []uint64
	for _, worker := range f.Workers {
		crashedIDs = append(crashedIDs, worker.Driver.CrashTasks()...)
	}
	require.NotEmpty(f.t, crashedIDs)
	time.Sleep(20 * time.Second)
	for _, worker := range f.Workers {
		restartedIDs = append(restartedIDs, worker.Driver.ListRunning()...)
	}
	slices.Sort(restartedIDs)
	return slices.DeleteFunc(restartedIDs, func(id uint64) bool { return !slices.Contains(crashedIDs, id) })
}

func TestFaultyManagerCausesNoOfflineRestart(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := startFixture(t, start, 1)
		spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web"}, OfflineRestart: api.OfflineRestart_OFFLINE_RESTART_PROCESS}
		f.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
		f.setBehavior(byzantine.Behavior{Name: byzantine.ForgeRestarts})
		time.Sleep(10 * time.Second)
		require.Empty(t, f.crashTasks(), "tasks restarted in place although three honest managers give a lease")
		f.WaitForService("web", 3)
		f.WaitForService("stable", stableReplicas)
		_, permittedIDs := f.listTasks("web")

		// The workers now hear only the faulty manager.
		for offset := 1; offset < certificate.ManagerCount; offset++ {
			f.Managers[(f.faultyIndex+offset)%certificate.ManagerCount].Stop()
		}
		before := f.faulty.GetCounts()
		require.Equal(t, permittedIDs, f.crashTasks(), "exactly the tasks of the service that asks for it must restart")
		require.NoError(t, f.checkActions(before, byzantine.ForgedRestarts))
	})
}
