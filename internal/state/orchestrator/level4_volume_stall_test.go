package orchestrator

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
)

// maxBlockCPUTime is a fraction of what each history of this file takes if a check reads records that no budget counts.
const maxBlockCPUTime = 1500 * time.Millisecond

func newUncheckedLevel4Simulation(t *testing.T, workerCount int) *simulation {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector multiplies the CPU time that this test limits")
	}
	s := newLevel4Simulation(t, workerCount)
	s.checked = false
	return s
}

// requireShortBlocks runs a block with apply, and up to five more while the fleet has work. It limits the CPU time of each.
func requireShortBlocks(t *testing.T, s *simulation, apply func(*Orchestrator)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getCPUTime := func() time.Duration {
		var usage unix.Rusage
		s.requireNoError(unix.Getrusage(unix.RUSAGE_THREAD, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	for index := 0; index == 0 || (index < 6 && s.fleet.HasWork()); index, apply = index+1, nil {
		start := getCPUTime()
		s.runBlock(apply)
		elapsed := getCPUTime() - start
		t.Logf("block %d took %v", index, elapsed)
		s.require(elapsed < maxBlockCPUTime, "block %d took %v of CPU time, limit %v", index, elapsed, maxBlockCPUTime)
	}
}

func makeLargeSpec(name, image string, replicas uint32, mounts ...*api.Mount) *api.ServiceSpec {
	service := makeDatabaseSpec(image+"@sha256:"+strings.Repeat("a", 64), replicas, mounts...)
	service.Task.UnresolvedImage = false
	service.Name, service.Task.CpuMillis, service.Task.MemoryMib = name, 0, 0
	service.Update = &api.UpdatePolicy{Parallelism: new(uint32(0))}
	return service
}

func TestManyServicesWithTheSameVolumesForEachSlotStallNoBlock(t *testing.T) {
	var mounts []*api.Mount
	for index := range 64 {
		mounts = append(mounts, &api.Mount{Source: fmt.Sprint(strings.Repeat("x", 200), index, "-{{.Task.Slot}}"), Target: fmt.Sprint("/data", index)})
	}
	s := newUncheckedLevel4Simulation(t, 2)
	requireShortBlocks(t, s, func(o *Orchestrator) {
		for index := range 110 {
			s.submitDeploy(o, makeLargeSpec(fmt.Sprint("shop_", index), "v1", 4, mounts...))
		}
	})
}

func TestForcedRemovalOfManyWritersStallsNoBlock(t *testing.T) {
	for _, scope := range []api.MountScope{api.MountScope_MOUNT_SCOPE_LOCAL, api.MountScope_MOUNT_SCOPE_SHARED} {
		s := newUncheckedLevel4Simulation(t, 24)
		s.deployService(makeLargeSpec("db", "v1", 16_000, &api.Mount{Source: "data", Target: "/data", Scope: scope}))
		s.runUntilSettled()
		requireShortBlocks(t, s, func(o *Orchestrator) {
			for index := range 12 {
				_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: fmt.Sprint("worker-", index), Force: true})
				s.requireNoError(err)
			}
		})
	}
}

func TestScaleUpBesideStoppingWritersStallsNoBlock(t *testing.T) {
	for _, scaledName := range []string{"db", "other"} {
		s, mount := newUncheckedLevel4Simulation(t, 60), &api.Mount{Source: "data", Target: "/data"}
		s.runBlock(func(o *Orchestrator) {
			s.submitDeploy(o, makeLargeSpec("db", "v1", 16_000, mount))
			s.submitDeploy(o, makeLargeSpec("other", "other", 0, mount))
		})
		s.runUntilSettled()
		next := makeLargeSpec("db", "v1", 16_000, mount)
		next.Task.Env = []string{"A=1"}
		s.deployService(next)
		for blockCount := 0; s.fleet.store.Totals.Tasks.Stopping < 16_000; blockCount++ {
			s.require(blockCount < 1000, "only %d tasks are stopping", s.fleet.store.Totals.Tasks.Stopping)
			s.runBlock(nil)
		}
		requireShortBlocks(t, s, func(o *Orchestrator) {
			for count := range uint32(200) {
				s.submitScale(o, scaledName, 22_000+count)
			}
		})
	}
}

func TestScaleUpBesideManyFencesStallsNoBlock(t *testing.T) {
	for _, remainingCount := range []uint32{8000, 7999} {
		s := newUncheckedLevel4Simulation(t, 12)
		s.deployService(makeLargeSpec("db", "v1", 8000, &api.Mount{Source: "data", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_SHARED}))
		s.deployService(makeLargeSpec("other", "other", 0, &api.Mount{Source: "data", Target: "/data"}))
		s.runUntilSettled()
		for index := range 12 {
			s.removeNamedWorker(fmt.Sprint("worker-", index), true)
		}
		s.scaleService("db", remainingCount)
		s.addWorkers(100, 12, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
		requireShortBlocks(t, s, func(o *Orchestrator) {
			for count := range uint32(200) {
				s.submitScale(o, "other", 11_000+count)
			}
		})
	}
}
