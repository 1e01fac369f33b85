package orchestrator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Each test of this file fails at feature level 3, unless it is about the raise or about a behavior that must stay.

func makeNamedSpec(name string, mounts ...*api.Mount) *api.ServiceSpec {
	service := makeDatabaseSpec(name, 1, mounts...)
	service.Name = name
	return service
}

func makeJobSpec(mount *api.Mount) *api.ServiceSpec {
	job := makeNamedSpec("job", mount)
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	return job
}

func makeGlobalSpec(name, worker string, mount *api.Mount) *api.ServiceSpec {
	service := makeNamedSpec(name, mount)
	service.Global, service.Replicas, service.Placement = true, nil, &api.Placement{Constraints: []string{"node.hostname==" + worker}}
	return service
}

func (s *simulation) deployAndSettle(service *api.ServiceSpec) {
	s.deployService(service)
	s.runUntilSettled()
}

// replaceService removes the service oldName and creates next, in one block.
func (s *simulation) replaceService(oldName string, next *api.ServiceSpec) {
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: oldName}))
		s.submitDeploy(o, next)
	})
}

func (s *simulation) moveService(name, worker string) {
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: name, Slot: 1, Worker: worker}))
	})
	s.runUntilSettled()
}

// requireWorker checks that service has one assigned task, on worker, and returns it.
func (s *simulation) requireWorker(service, worker string) *store.Task {
	s.t.Helper()
	tasks := s.listAssignedTasks(service)
	s.require(len(tasks) == 1 && tasks[0].GetWorker() == worker, "%s has the tasks %v, expected one on %s", service, s.listTasks(service), worker)
	return s.fleet.store.FindTask(tasks[0].GetId())
}

// requirePending checks that service has no assigned task, and says why.
func (s *simulation) requirePending(service, expected string) {
	s.t.Helper()
	s.require(len(s.listAssignedTasks(service)) == 0, "%s has the tasks %v, expected none", service, s.listAssignedTasks(service))
	s.requireContains(s.getService(service).GetPendingReason(), expected)
}

func (s *simulation) exitTask(t *store.Task, exitCode int32) {
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true, ExitCode: exitCode})
}

func TestRenameKeepsTheVolumeThatAnotherServiceMountedFirst(t *testing.T) {
	for name, first := range map[string]*api.ServiceSpec{
		"backup": makeNamedSpec("backup", readOnlyMount), "job": makeJobSpec(localMount), "second database": makeNamedSpec("other", localMount),
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 3)
			s.deployAndSettle(first)
			if first.Job {
				s.exitTask(s.requireWorker("job", "worker-0"), 0)
			}
			s.deployAndSettle(makeNamedSpec("db", localMount))
			expected := "worker-0"
			if first.Name == "other" {
				expected = "worker-1"
				s.requirePending("db", "another service writes volume data")
				s.moveService("db", expected)
				s.runUntilSettled()
			}
			s.requireWorker("db", expected)
			s.replaceService("db", makeNamedSpec("postgres", localMount))
			s.requirePending("postgres", "has not stopped yet on worker "+expected)
			s.runUntilSettled()
			s.requireWorker("postgres", expected)
		})
	}
}

func TestRenameWaitsForTheWriterOfASharedVolume(t *testing.T) {
	t.Run("after another user", func(t *testing.T) {
		s := newDatabaseSimulation(t, sharedMount)
		s.scaleService("db", 0)
		s.runUntilSettled()
		s.deployAndSettle(makeNamedSpec("db2", sharedMount))
		s.replaceService("db2", makeNamedSpec("postgres", sharedMount))
		s.requirePending("postgres", "has not stopped yet")
	})
	t.Run("before a confirmed start", func(t *testing.T) {
		s := newLevel4Simulation(t, 3)
		s.deployService(makeNamedSpec("db", sharedMount))
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		s.replaceService("db", makeNamedSpec("postgres", sharedMount))
		s.requirePending("postgres", "'node rm worker-0' releases them")
	})
}

func TestVolumePassesBetweenExistingServices(t *testing.T) {
	for name, mount := range map[string]*api.Mount{"local": localMount, "shared": sharedMount} {
		t.Run(name, func(t *testing.T) {
			s, green := newDatabaseSimulation(t, mount), makeNamedSpec("green", mount)
			green.Replicas = new(uint32(0))
			s.deployService(green)
			for _, names := range [][2]string{{"db", "green"}, {"green", "db"}, {"db", "green"}} {
				s.runBlock(func(o *Orchestrator) {
					s.submitScale(o, names[1], 1)
					s.submitScale(o, names[0], 0)
				})
				s.requirePending(names[1], "has not stopped yet")
				s.runUntilSettled()
				s.requireWorker(names[1], "worker-0")
			}
		})
	}
}

func TestServicesThatShareAVolumeDoNotWaitForEachOther(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.deployAndSettle(makeNamedSpec("web", sharedMount))
	s.runBlock(func(o *Orchestrator) {
		o.SetWorkerDown(0)
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
	})
	s.exitTask(s.requireWorker("web", "worker-1"), 1)
	s.runFor(10)
	s.requireWorker("web", "worker-1")
	s.scaleService("web", 2)
	s.require(len(s.listAssignedTasks("web")) == 2, "web has the tasks %v, expected two", s.listTasks("web"))
}

func TestBackupAndJobFindTheVolumeOfARunningService(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	for _, service := range []*api.ServiceSpec{makeNamedSpec("backup", readOnlyMount), makeJobSpec(localMount)} {
		s.deployService(service)
		s.requireWorker(service.Name, "worker-0")
	}
}

func TestHostPathOfARemovedServiceMatchesOnlyItsSuccessor(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.removeServiceAndSettle("db")
	s.deployAndSettle(makeNamedSpec("successor", bindMount))
	s.requireWorker("successor", "worker-0")
	s.deployAndSettle(makeNamedSpec("unrelated", bindMount))
	s.requireWorker("unrelated", "worker-1")
}

func TestRenameFindsTheVolumeOfAnySlotAndSpelling(t *testing.T) {
	for _, sources := range [][2]string{
		{"data", "data"}, {"data-{{.Task.Slot}}", "data-{{ .Task.Slot }}"}, {"data-{{.Task.Slot}}", "data-2"}, {"{{.Service.Name}}-data", "db-data"},
	} {
		t.Run(sources[0]+" to "+sources[1], func(t *testing.T) {
			s := newDatabaseSimulation(t)
			s.scaleService("db", 2)
			s.runUntilSettled()
			s.scaleService("db", 1)
			s.deployAndSettle(makeDatabaseSpec("v1", 1, &api.Mount{Source: sources[0], Target: "/data"}))
			s.requirePlacement("2@1")
			s.removeServiceAndSettle("db")
			s.deployService(makeNamedSpec("postgres", &api.Mount{Source: sources[1], Target: "/data"}))
			slot := s.requireWorker("postgres", "worker-1").Slot
			s.require(slot == 2, "postgres has slot %d, expected 2", slot)
		})
	}
}

func TestRenameToAnEarlierNameFindsTheMovedVolume(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.renameService("db", "postgres", localMount)
	s.runUntilSettled()
	s.moveService("postgres", "worker-2")
	s.renameService("postgres", "db", localMount)
	s.runUntilSettled()
	s.requireWorker("db", "worker-2")
}

func TestOperatorSelectsAmongDifferentCopies(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.renameService("db", "postgres", localMount, "node.hostname==worker-2")
	s.runUntilSettled()
	s.renameService("postgres", "db", localMount)
	s.runUntilSettled()
	s.requirePending("db", "volume data has different copies on the workers worker-2 and worker-0; 'service move db.1")
	s.moveService("db", "worker-2")
	s.requireWorker("db", "worker-2")
}

func TestChangeOfModeKeepsTheVolumeAndWaitsForItsWriter(t *testing.T) {
	for _, names := range [][2]string{{"db", "db"}, {"postgres", "database"}} {
		s := newLevel4Simulation(t, 3)
		s.deployAndSettle(makeGlobalSpec("db", "worker-2", localMount))
		s.replaceService("db", makeNamedSpec(names[0], localMount))
		s.requirePending(names[0], "has not stopped yet on worker worker-2")
		s.runUntilSettled()
		s.requireWorker(names[0], "worker-2")
		s.replaceService(names[0], makeGlobalSpec(names[1], "worker-2", localMount))
		s.requirePending(names[1], "has not stopped yet on worker worker-2")
		s.runUntilSettled()
		s.requireWorker(names[1], "worker-2")
	}
}

func TestRemovalOfAWorkerReleasesNoRecreatedService(t *testing.T) {
	for _, name := range []string{"db", "postgres"} {
		s := newDatabaseSimulation(t, localMount)
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		s.replaceService("db", makeNamedSpec(name, localMount))
		s.removeWorker("worker-0")
		s.runFor(30)
		s.requirePending(name, "is on worker worker-0, which has been removed")
		s.moveService(name, "worker-2")
		s.requireWorker(name, "worker-2")
	}
}

func TestScaleDownKeepsTheFirstSharedVolume(t *testing.T) {
	s := newDatabaseSimulation(t, &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data", VolumeDriver: "nfs"})
	s.scaleService("db", 2)
	s.runUntilSettled()
	s.scaleService("db", 1)
	s.requirePlacement("1@0")
}

func TestTaskWhoseStartIsNeverReportedPinsItsSlot(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployService(makeDatabaseSpec("v1", 1, localMount))
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.deployAndSettle(makeNamedSpec("web"))
	s.scaleService("db", 1)
	s.requirePlacement("1@0")
}

func makeMountsAfterCaches(scope api.MountScope) (mounts []*api.Mount) {
	for index := range 63 {
		mounts = append(mounts, &api.Mount{Source: fmt.Sprint("cache", index), Target: fmt.Sprint("/cache", index), Scope: scope})
	}
	return append(mounts, localMount)
}

func TestLastOfAllMountsPinsItsSlot(t *testing.T) {
	for _, start := range []reporter{t, level3Reporter{t}} {
		s := newDatabaseSimulation(start, makeMountsAfterCaches(api.MountScope_MOUNT_SCOPE_LOCAL)...)
		s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
		s.scaleService("db", 0)
		s.runUntilSettled()
		s.setAvailability("worker-0", drain)
		s.deployAndSettle(makeDatabaseSpec("v1", 1, makeMountsAfterCaches(api.MountScope_MOUNT_SCOPE_DISPOSABLE)...))
		s.requirePending("db", "volume data is on worker worker-0, which is draining")
	}
}

func TestVolumeNameIsNoPath(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.removeServiceAndSettle("db")
	s.deployAndSettle(makeNamedSpec("shop", &api.Mount{Source: "shop-{{.Task.Slot}}/../data", Target: "/data"}))
	s.moveService("shop", "worker-1")
	s.removeServiceAndSettle("shop")
	s.deployService(makeNamedSpec("postgres", localMount))
	s.requireWorker("postgres", "worker-0")
}

// listDelayedCommands returns commands that follow an event which delays the writers of the shared volume of db, and the name
// that the service has after each.
func listDelayedCommands(mounts ...*api.Mount) map[string]func(*simulation) string {
	return map[string]func(*simulation) string{
		"update": func(s *simulation) string {
			s.deployService(makeDatabaseSpec("v2", 1, mounts...))
			return "db"
		},
		"scale": func(s *simulation) string {
			s.scaleService("db", 0)
			s.scaleService("db", 1)
			return "db"
		},
		"rename": func(s *simulation) string {
			s.replaceService("db", makeNamedSpec("postgres", mounts...))
			return "postgres"
		},
		"global": func(s *simulation) string {
			s.replaceService("db", makeGlobalSpec("db", "worker-1", sharedMount))
			return "db"
		},
	}
}

func TestNoCommandEndsTheWaitAfterAForcedRemoval(t *testing.T) {
	commands := listDelayedCommands(sharedMount)
	commands["move"] = func(s *simulation) string {
		s.moveService("db", "worker-1")
		return "db"
	}
	for name, runCommand := range commands {
		for _, level := range []int{3, 4} {
			t.Run(fmt.Sprint(name, " from level ", level), func(t *testing.T) {
				mounts, start := []*api.Mount{sharedMount, localMount}, map[int]reporter{3: level3Reporter{t}, 4: t}[level]
				s := newDatabaseSimulation(start, mounts[:1+store.CountIf(name == "move")]...)
				s.removeWorker("worker-0")
				endMs := s.timeMs + 22_000
				s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
				service := runCommand(s)
				s.runFor(int(endMs-s.timeMs)/1000 - 1)
				s.requirePending(service, "a task on the removed worker worker-0 may still write volume archive; the wait ends in 1s")
				s.runFor(1)
				s.requireWorker(service, "worker-1")
			})
		}
	}
}

func TestNoCommandEndsTheGraceOfARestore(t *testing.T) {
	for name, runCommand := range listDelayedCommands(sharedMount) {
		t.Run(name, func(t *testing.T) {
			s := newDatabaseSimulation(t, sharedMount)
			s.runBlock((*Orchestrator).PrepareRestore)
			s.exitTask(s.requireWorker("db", "worker-0"), -1)
			service := runCommand(s)
			s.runFor(restoreGraceMs/1000 - 1)
			s.requirePending(service, "before the restore may still write volume archive")
			s.runFor(1)
			s.require(len(s.listAssignedTasks(service)) == 1, "%s has not started after the grace period", service)
		})
	}
}

func TestUpdateKeepsItsTaskInTheGraceOfARestore(t *testing.T) {
	s, service := newDatabaseSimulation(t, sharedMount), makeDatabaseSpec("v1", 1, sharedMount)
	s.runBlock((*Orchestrator).PrepareRestore)
	service.Task.Env = []string{"VERSION=2"}
	changes := slices.Concat(s.deployService(service).TaskChanges, s.runFor(restoreGraceMs/1000-1))
	s.require(len(changes) == 0, "the update changed %v", changes)
	s.runFor(30)
	s.require(s.getService("db").GetUpdatedTasks() == 1, "the update has not continued: %v", s.getService("db"))
}

func TestAssignmentSaysWhichVolumesMustExist(t *testing.T) {
	mounts := []*api.Mount{bindMount.CloneVT(), sharedMount, localMount}
	mounts[0].Target = "/host"
	s := newDatabaseSimulation(t, mounts...)
	requireMasks := func(required, adopted uint64) {
		t.Helper()
		assignment, _, _ := newReader(s.fleet).GetAssignment(0)
		task := assignment.GetTasks()[0]
		s.require(task.GetRequiredVolumeMask() == required && task.GetAdoptedVolumeMask() == adopted,
			"the task is {%v}, expected the masks %b and %b", task, required, adopted)
	}
	requireMasks(0, 0)
	for _, exitCode := range []int32{1, -1} {
		s.exitTask(s.requireWorker("db", "worker-0"), exitCode)
		s.runUntil(1000, func() bool { return len(s.listAssignedTasks("db")) == 1 })
		requireMasks(0b100, 0b010)
	}
	s.exitTask(s.requireWorker("db", "worker-0"), -1)
	s.moveService("db", "worker-0")
	requireMasks(0, 0b010)

	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTaskAndAdoptVolumes(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: 1, Worker: "worker-0"}))
	})
	s.runUntilSettled()
	requireMasks(0, 0b110)
	// A new service may follow a deliberate deletion of the volume.
	s.replaceService("db", makeNamedSpec("postgres", mounts...))
	s.runUntilSettled()
	requireMasks(0, 0b110)
}

func TestRaiseKeepsTheVolumesOfRemovedAndGlobalServices(t *testing.T) {
	for _, source := range []string{"data", "data-{{.Task.Slot}}", "{{.Service.Name}}-data"} {
		mount := &api.Mount{Source: source, Target: "/data"}
		s := newDatabaseSimulation(level3Reporter{t}, mount)
		s.deployAndSettle(makeGlobalSpec("agent", "worker-2", bindMount))
		s.removeServiceAndSettle("db")
		s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
		s.setAvailability("worker-0", pause)
		s.deployService(makeDatabaseSpec("v2", 1, mount))
		s.requirePlacement("1@0")
		s.replaceService("agent", makeNamedSpec("successor", bindMount))
		s.runUntilSettled()
		s.requireWorker("successor", "worker-2")
	}
}

func TestRaiseKeepsTheNumberOfASharedSlotBetweenTwoTasks(t *testing.T) {
	mount := &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data", VolumeDriver: "nfs"}
	s := newDatabaseSimulation(level3Reporter{t}, mount)
	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
	s.scaleService("db", 2)
	s.replaceService("db", makeNamedSpec("postgres", mount))
	s.runUntilSettled()
	slot := s.listAssignedTasks("postgres")[0].GetSlot()
	s.require(slot == 1, "postgres has slot %d, expected 1", slot)
}

func TestOneTenantEvictsOnlyItsOwnClaims(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.checked = false
	s.removeServiceAndSettle("db")
	s.addWorkers(3, 2, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	mounts := makeMountsAfterCaches(api.MountScope_MOUNT_SCOPE_LOCAL)[:63]
	flood := makeNamedSpec("shop-flood", mounts...)
	flood.Replicas, flood.Task.CpuMillis, flood.Task.MemoryMib = new(uint32(store.MaxReleasedClaims/len(mounts)+20)), 0, 0
	s.deployAndSettle(flood)
	s.scaleService(flood.Name, 0)
	s.runUntilSettled()
	count := s.fleet.store.CountClaims()
	s.require(count == store.MaxReleasedClaims, "%d claims are left without a task, expected %d", count, store.MaxReleasedClaims)
	s.setAvailability("worker-0", pause)
	s.deployService(makeNamedSpec("postgres", localMount))
	s.requireWorker("postgres", "worker-0")
}

func TestPinnedSlotKeepsItsResourcesInTheRestartDelay(t *testing.T) {
	for name, demand := range map[string]func(*api.TaskSpec){
		"memory": func(task *api.TaskSpec) { task.MemoryMib = makeWorkerSpec(0).MemoryMib - 1 },
		"port":   func(task *api.TaskSpec) { task.Ports = []*api.Port{{Target: 80, Published: 80}} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 1)
			for _, service := range []*api.ServiceSpec{makeNamedSpec("db", localMount), makeNamedSpec("web")} {
				demand(service.Task)
				s.deployAndSettle(service)
			}
			s.exitTask(s.requireWorker("db", "worker-0"), 1)
			restored, err := reloadFleet(s.fleet)
			s.requireNoError(err)
			s.fleet = restored
			s.runUntilSettled()
			s.exitTask(s.requireWorker("db", "worker-0"), 1)
			s.scaleService("db", 0)
			s.requireWorker("web", "worker-0")
		})
	}
}

func TestOutageOfTheManagersDoesNotEndTheWaitForAStop(t *testing.T) {
	s, service := newLevel4Simulation(t, 2), makeDatabaseSpec("v1", 1)
	service.Update = &api.UpdatePolicy{StopFirst: true}
	s.deployAndSettle(service)
	s.setAvailability("worker-0", drain)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(1, "v1(held)"), Prepared: true})
	s.timeMs += 3_600_000
	for range 2 * timeoutPeriodMs / 1000 {
		s.timeMs += 1000
		s.runBlock(nil)
	}
	s.requireAssigned(1, "v1(held)")
}

func TestManyWaitingSlotsWakeOverSeveralBlocks(t *testing.T) {
	s := newLevel4Simulation(t, 40)
	s.checked = false
	service := makeNamedSpec("db", sharedMount)
	service.Replicas, service.Task.CpuMillis, service.Task.MemoryMib = new(uint32(maxScannedMounts)), 0, 0
	s.runBlock((*Orchestrator).PrepareRestore)
	s.deployAndSettle(service)
	s.runUntil(1000, func() bool { return !s.fleet.store.IsInRestoreGrace() })
	waitingCount := s.fleet.store.CountTasksAwaitingData()
	s.require(waitingCount >= maxScannedMounts/2 && s.fleet.HasWork(), "%d slots still wait after one block", waitingCount)
	s.runUntilSettled()
	s.require(s.getService("db").GetRunningTasks() == maxScannedMounts, "the service is %v", s.getService("db"))
}

func TestScaleDownOfAnotherServiceDoesNotPinAHostPath(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.scaleService("db", 2)
	s.runUntilSettled()
	s.scaleService("db", 1)
	s.runUntilSettled()
	s.removeWorker("worker-1")
	other := makeNamedSpec("other", bindMount)
	other.Replicas = new(uint32(2))
	s.deployService(other)
	s.require(len(s.listAssignedTasks("other")) == 2, "other has the tasks %v, expected two", s.listTasks("other"))
}

func TestServiceBeyondTheLimitOfAVolumeWaitsForARemoval(t *testing.T) {
	s := newLevel4Simulation(t, 1)
	s.checked = false
	s.runBlock(func(o *Orchestrator) {
		for index := range store.MaxVolumeOwners {
			service := makeNamedSpec(fmt.Sprint("s", index), sharedMount)
			service.Replicas = new(uint32(0))
			s.submitDeploy(o, service)
			template := o.store.LookUpService(service.Name).Config.Template
			o.store.WriteClaim(o.store.DraftClaim(template, 1, &template.Data.Mounts[0], o.store.Workers.Get(0)))
		}
	})
	s.deployAndSettle(makeNamedSpec("last", sharedMount))
	s.requirePending("last", "volume archive has its limit of 4096 services")
	s.removeServiceAndSettle("s7")
	s.requireWorker("last", "worker-0")
	count := s.fleet.store.CountClaims()
	s.require(count == store.MaxVolumeOwners, "the volume has %d claims, expected %d", count, store.MaxVolumeOwners)
}

func TestNoOtherServiceCreatesAMissingVolumeAgain(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployService(makeNamedSpec("backup", readOnlyMount))
	s.require(s.requireWorker("backup", "worker-0").RequiredVolumeMask == 1, "backup may create the volume of db")
	s.runUntilSettled()
	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.moveService("db", "worker-0")
	s.require(s.requireWorker("db", "worker-0").RequiredVolumeMask == 0, "db may not create its volume after a move")
}

func TestWriterThatHadNotStartedInTheBackupWaitsForTheGrace(t *testing.T) {
	for _, service := range []*api.ServiceSpec{makeNamedSpec("db", sharedMount), makeGlobalSpec("db", "worker-0", sharedMount)} {
		s := newLevel4Simulation(t, 2)
		s.deployService(service)
		s.runBlock((*Orchestrator).PrepareRestore)
		s.runFor(restoreGraceMs/1000 - 1)
		s.requirePending("db", "before the restore may still write volume archive")
		s.runFor(1)
		s.requireWorker("db", "worker-0")
	}
}
