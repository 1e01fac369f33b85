package orchestrator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// beginRaise raises s to feature level 5, without finishing the migration.
func (s *simulation) beginRaise() Effects {
	s.t.Helper()
	obstacles := s.fleet.Fork().ListRaiseObstacles()
	s.require(len(obstacles) == 0, "the raise has the obstacles %q", obstacles)
	return s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
}

func (s *simulation) reportStores() Effects {
	return s.runBlock(func(o *Orchestrator) {
		for _, workerSpec := range newReader(s.fleet).ListWorkers() {
			reportStore(o, workerSpec, workerSpec.Name)
		}
	})
}

// raiseWithoutChanges raises the settled fleet, and continues from a snapshot after each block of the migration. It requires that no
// task starts or stops, and that each mounts the directory that it had.
func (s *simulation) raiseWithoutChanges() {
	s.t.Helper()
	planned := s.fleet.Fork().ListAddedMountKeys()
	changes := s.beginRaise().TaskChanges
	for s.fleet.store.Catalog.IsMigrating {
		restored, err := reloadFleet(s.fleet)
		s.requireNoError(err)
		s.requireEqualFleets(restored)
		s.fleet = restored
		changes = append(changes, s.runBlock(nil).TaskChanges...)
	}
	changes = slices.Concat(changes, s.reportStores().TaskChanges, s.runUntilSettled())
	s.require(len(changes) == 0, "the raise has changed the tasks %+v", changes)
	s.require(formatAddedKeys(planned) == s.formatStatedKeys(), "the plan has the keys %q, and the raise has added %q", formatAddedKeys(planned), s.formatStatedKeys())
	for _, w := range s.fleet.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			s.requireLevel4Directories(t)
		}
	}
}

// requireLevel4Directories requires each local mount of t to be the engine's volume or the host path of its source.
func (s *simulation) requireLevel4Directories(t *store.Task) {
	s.t.Helper()
	for _, mount := range t.Volumes.ListMounts() {
		if mount.CopyId != 0 {
			source := t.Template.Data.FindMountAt(mount.Index).GetName(t.Slot)
			s.require(mount.CopyId == statepb.MakeMigratedCopyID(s.fleet.store.GetWorkerOf(t.ID).Spec.Key, source), "task %d has lost the directory %s", t.ID, source)
		}
	}
}

func formatAddedKeys(added []*api.AddedMountKeys) string {
	var parts []string
	for _, keys := range added {
		instance := []string{"", "slot", "worker"}[keys.InstanceMode]
		if keys.Instance != 0 {
			instance = fmt.Sprint(keys.Instance)
		}
		parts = append(parts, keys.Service+"="+keys.Volume+"/"+instance)
	}
	return strings.Join(parts, " ")
}

func (s *simulation) formatStatedKeys() string {
	var stated []*api.AddedMountKeys
	for name, index := range s.fleet.store.ServicesByName.All() {
		for _, mount := range s.fleet.store.Services.Get(index).Config.Spec.GetTask().GetContainer().GetMounts() {
			if mount.StatesVolumeKeys() {
				stated = append(stated, &api.AddedMountKeys{Service: name, Volume: mount.Volume, Instance: mount.Instance, InstanceMode: mount.InstanceMode})
			}
		}
	}
	return formatAddedKeys(stated)
}

func (s *simulation) formatInstances() string {
	var parts []string
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES}
	for _, info := range newReader(s.fleet).Query(query, "").VolumeInstances {
		name := api.FormatInstanceName(info.Volume, info.Number)
		if len(info.Copies) > 0 {
			name += "@" + strings.TrimPrefix(info.Copies[0].Worker, "worker-")
		}
		parts = append(parts, name+map[api.InstanceState]string{api.InstanceState_INSTANCE_STATE_LOST: "(lost)"}[info.State])
	}
	return strings.Join(parts, " ")
}

// getStoredSpec returns the spec of a service with its replica count.
func (s *simulation) getStoredSpec(name string) *api.ServiceSpec {
	current := s.fleet.store.LookUpService(name)
	service := current.Config.Spec.CloneVT()
	if !service.Global {
		service.Replicas = new(current.Replicas)
	}
	return service
}

// requireUpdatesInPlace updates each service by itself, and requires every new task to use a directory of feature level 4 on the worker of its slot.
func (s *simulation) requireUpdatesInPlace() {
	s.t.Helper()
	for name := range s.fleet.store.ServicesByName.All() {
		before, next := s.listAssignedTasks(name), s.getStoredSpec(name)
		next.Task.Env = append(next.Task.Env, "UPDATED=1")
		s.deployTogether(next)
		after := s.listAssignedTasks(name)
		s.require(len(before) == len(after), "service %s had %d tasks, and has %d: %v", name, len(before), len(after), s.getService(name))
		for index, info := range after {
			t := s.fleet.store.FindTask(info.Id)
			s.require(t.IsReady() && info.Id != before[index].Id, "task %v has not been replaced", info)
			s.require(info.Worker == before[index].Worker || !s.fleet.store.ClassifyData(t.Template).IsPinned, "task %v has left %s", info, before[index].Worker)
			s.requireLevel4Directories(t)
		}
	}
}

func setImage(image string, service *api.ServiceSpec) *api.ServiceSpec {
	service.Task.Image = image
	return service
}

func TestRaiseKeepsEveryDirectoryAndRestartsNoTask(t *testing.T) {
	mount := makeMountingSpec
	type specs = []*api.ServiceSpec
	for _, test := range []struct {
		name string
		// Each element of deploys is one command.
		deploys         []specs
		keys, instances string
	}{
		{"one replica", []specs{{mount("db", 1, namedText)}}, "", "data/1@0"},
		{"a worker for each replica", []specs{{mount("db", 3, namedText)}}, "", "data/1@0 data/2@1 data/3@2"},
		{"more replicas than workers", []specs{{mount("db", 4, namedText)}}, "db=/worker", "data/1@0 data/2@1 data/3@2 data/4@0"},
		{"a volume for each slot", []specs{{mount("db", 2, perSlotText)}}, "", "data-1/1@0 data-2/1@1"},
		{"shared", []specs{{mount("db", 2, networkText)}}, "", "archive/1"},
		{"system path", []specs{{mount("db", 2, `type: MOUNT_TYPE_BIND source: "/var/run/app"`)}}, "", ""},
		{"global", []specs{{convertToGlobal(mount("agent", 1, hostPathText))}}, "", "agent:/srv/www/unnumbered@0 agent:/srv/www/unnumbered@1 agent:/srv/www/unnumbered@2"},
		{"reader of one replica", []specs{{mount("backup", 1, readerText), mount("db", 1, namedText)}}, "", "data/1@0"},
		{"reader of several replicas", []specs{{mount("db", 2, namedText)}, {mount("backup", 1, readerText)}}, "backup=/1 db=/slot", "data/1@0 data/2@1"},
		{
			"reader of the second replica", []specs{{mount("db", 2, namedText)}, {constrainToWorker("worker-1", mount("backup", 1, readerText))}},
			"backup=/2 db=/slot", "data/1@0 data/2@1",
		},
		{"a reader for each replica", []specs{{mount("db", 2, namedText)}, {mount("backup", 2, readerText)}}, "backup=/slot db=/slot", "data/1@0 data/2@1"},
		{"a writer that also reads", []specs{{mount("db", 2, namedText, readerText)}}, "db=/slot db=/slot", "data/1@0 data/2@1"},
		{
			"two databases and a reader", []specs{
				{constrainToWorker("worker-0", mount("db", 1, namedText))}, {constrainToWorker("worker-1", mount("other", 1, namedText))},
				{constrainToWorker("worker-1", mount("backup", 1, readerText))},
			}, "backup=data@other/1 other=data@other/", "data/1@0 data@other/1@1",
		},
		{
			"two databases with a volume for each slot",
			[]specs{{constrainToWorker("worker-0", mount("db", 1, perSlotText))}, {constrainToWorker("worker-1", mount("other", 1, perSlotText))}},
			"other=data-{{.Task.Slot}}@other/", "data-1/1@0 data-1@other/1@1",
		},
		{
			"writers of two deploys",
			[]specs{{constrainToWorker("worker-2", mount("php", 1, namedText))}, {setImage("nginx", constrainToWorker("worker-2", mount("nginx", 1, namedText)))}},
			"", "data/1@2",
		},
		{
			"one host path in two stacks",
			[]specs{{constrainToWorker("worker-2", mount("php", 1, hostPathText))}, {setImage("nginx", constrainToWorker("worker-2", mount("nginx", 1, hostPathText)))}},
			"", "nginx:/srv/www/1@2 php:/srv/www/1@2",
		},
		{
			"one name with two scopes", []specs{{mount("db", 1, `source: "archive"`)}, {setImage("other", mount("other", 1, networkText))}},
			"other=archive@other/", "archive/1@0 archive@other/1",
		},
		{
			"global reader", []specs{{mount("db", 1, namedText)}, {convertToGlobal(mount("agent", 1, readerText))}},
			"", "data/1@0 data/unnumbered@1 data/unnumbered@2",
		},
	} {
		for _, available := range []*budget{&blockBudget, &tinyBudget} {
			t.Run(test.name, func(t *testing.T) {
				s := newLevel4Simulation(t, 3)
				for _, services := range test.deploys {
					s.deployTogether(services...)
				}
				s.budget = available
				s.raiseWithoutChanges()
				require.Equal(t, test.keys, s.formatStatedKeys())
				require.Equal(t, test.instances, s.formatInstances())
				s.requireUpdatesInPlace()
				require.Equal(t, test.instances, s.formatInstances())
			})
		}
	}
}

func TestReplicasThatShareAVolumeStillScaleAfterTheRaise(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(makeMountingSpec("web", 5, namedText))
	s.deployTogether(setImage("v2", makeMountingSpec("web", 3, namedText)))
	s.raiseWithoutChanges()
	for _, replicas := range []uint32{9, 0, 4} {
		s.scaleService("web", replicas)
		s.runUntilSettled()
		require.Equal(t, replicas, s.getService("web").RunningTasks)
		require.Equal(t, 2, s.fleet.store.Catalog.CountCopies())
	}
	// The earlier revision has got the key too.
	require.NoError(t, s.runOperation(func(o *Orchestrator) error {
		return runCommand(o, []ServiceChange{{Name: "web"}}, func(o *Orchestrator) error {
			_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: 1}, s.resolveSecret)
			return err
		})
	}))
	s.runUntilSettled()
	require.Equal(t, "web=/worker", s.formatStatedKeys())
	require.EqualValues(t, 4, s.getService("web").UpdatedTasks)
	require.Zero(t, s.fleet.store.CountClaims())
}

func TestRaiseConvertsALimitedNumberOfClaimsInEachBlock(t *testing.T) {
	const replicaCount = 12_000
	s := newLevel4Simulation(t, 20)
	s.checked = false
	s.deployTogether(makeLargeSpec("db", "v1", replicaCount, &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data"}))
	countWork := func() int {
		count := s.fleet.store.Catalog.CountInstances()
		for _, w := range s.fleet.store.Workers.Ascend(0) {
			count += int(w.CountTasks(func(t *store.Task) bool { return t.Volumes != nil }))
		}
		return count
	}
	s.beginRaise()
	for previous := 0; previous < 2*replicaCount; s.runBlock(nil) {
		require.True(t, countWork() > previous && countWork() <= previous+4096, "a block has converted %d claims and tasks", countWork()-previous)
		previous = countWork()
	}
	require.False(t, s.fleet.store.Catalog.IsMigrating)
	require.Zero(t, s.fleet.store.CountClaims())
}

func TestNothingWithVolumesStartsOrIsFencedDuringTheRaise(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 2, namedText, networkText))
	s.budget = &tinyBudget
	s.beginRaise()
	s.reportStores()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("db", 2).ID, Exited: true, ExitCode: 1})
	require.ErrorContains(t, s.tryDeploy(makeMountingSpec("other", 1, namedText)), "still converting")
	require.ErrorContains(t, s.runOperation(func(o *Orchestrator) error {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
		return err
	}), "still converting")
	for s.fleet.store.Catalog.IsMigrating {
		require.Nil(t, s.getSlotTask("db", 2))
		s.runStep(1000)
	}
	s.runUntilSettled()
	s.requireLevel4Directories(s.getSlotTask("db", 2))
	require.Equal(t, "archive/1 data/1@0 data/2@1", s.formatInstances())
}

func TestWorkerThatHasNotReportedItsStoreGetsNoTaskWithACopy(t *testing.T) {
	s := newLevel4Simulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.beginRaise()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("db", 1).ID, Exited: true, ExitCode: 1})
	require.NoError(t, s.tryDeploy(makeMountingSpec("other", 1, perSlotText)))
	s.runFor(10)
	require.Empty(t, s.fleet.store.Workers.Get(0).Tasks.Collect())
	s.reportStores()
	s.runUntilSettled()
	require.Len(t, s.fleet.store.Workers.Get(0).Tasks.Collect(), 2)
}

func TestOnlyAVolumeThatLevel4WouldCreateMayBeCreatedByTheRaise(t *testing.T) {
	s := newLevel4Simulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.NoError(t, s.tryDeploy(makeMountingSpec("starting", 1, perSlotText)))
	s.beginRaise()
	assignment, _, _ := newReader(s.fleet).GetAssignment(0)
	require.Empty(t, assignment.CopyOrders, "orders before the store has a key")
	s.reportStores()
	assignment, _, _ = newReader(s.fleet).GetAssignment(0)
	require.Len(t, assignment.CopyOrders, 2)
	for _, order := range assignment.CopyOrders {
		require.True(t, order.MayAdopt && order.Marker.IsActive)
		require.Equal(t, order.Marker.Volumes[0].Definition.Name == "data-1", order.MayCreate)
	}
}

// newRaisedSimulationWithout runs services at feature level 4 on the last workers of three, removes them, and raises the level.
func newRaisedSimulationWithout(t *testing.T, services ...*api.ServiceSpec) *simulation {
	s := newLevel4Simulation(t, 3)
	s.setAvailability("worker-0", drain)
	for _, service := range services {
		s.deployTogether(service)
	}
	for _, service := range services {
		s.removeNamedService(service.Name)
	}
	s.setAvailability("worker-0", active)
	s.runUntilSettled()
	s.raiseWithoutChanges()
	require.Empty(t, s.formatInstances())
	return s
}

func TestServiceThatWasRemovedBeforeTheRaiseFindsItsData(t *testing.T) {
	for _, text := range []string{namedText, perSlotText, hostPathText, `source: "{{.Service.Name}}-data"`} {
		service := addToStack("shop", makeMountingSpec("shop_db", 2, text))
		s := newRaisedSimulationWithout(t, service)
		s.deployTogether(service)
		for slot := uint32(1); slot <= 2; slot++ {
			_, workerName := s.locateSlot("shop_db", slot)
			require.Equal(t, fmt.Sprint("worker-", slot), workerName)
			s.requireLevel4Directories(s.getSlotTask("shop_db", slot))
		}
		require.Zero(t, s.fleet.store.CountClaims())
	}
}

func TestHostPathOfAnotherRemovedStackMustBeStated(t *testing.T) {
	for _, name := range []string{":/srv/www", "shop:/srv/www"} {
		s := newRaisedSimulationWithout(t, addToStack("shop", makeMountingSpec("shop_web", 1, hostPathText)))
		require.ErrorContains(t, s.tryDeploy(addToStack("store", makeMountingSpec("store_web", 1, hostPathText))), `with ":/srv/www" to keep the data`)
		s.deployTogether(addToStack("store", makeMountingSpec("store_web", 1, fmt.Sprintf("%s volume: %q", hostPathText, name))))
		require.Equal(t, name+"/1@1", s.formatInstances())
	}
}

func TestRemovedServicesThatLeaveSeveralDirectoriesNeedASelection(t *testing.T) {
	for name, services := range map[string][]*api.ServiceSpec{
		"global":        {convertToGlobal(makeMountingSpec("db", 1, namedText))},
		"two databases": {constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText)), constrainToWorker("worker-2", makeMountingSpec("other", 1, namedText))},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRaisedSimulationWithout(t, services...)
			require.ErrorContains(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)), "first deploy with 0 replicas")
			s.deployTogether(makeMountingSpec("db", 0, namedText))
			require.NoError(t, s.trySelectVolume("data", 1, statepb.MakeMigratedCopyID(makeWorkerSpec(2).Key, "data")))
			s.deployTogether(makeMountingSpec("db", 1, namedText))
			require.Equal(t, "data/1@2 data/unnumbered@1", s.formatInstances())
		})
	}
}

func TestRollbackAfterTheRaiseReturnsToADroppedVolume(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.setAvailability("worker-0", drain)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.deployTogether(makeMountingSpec("db", 1))
	s.setAvailability("worker-0", active)
	s.setAvailability("worker-1", drain)
	s.runUntilSettled()
	s.setAvailability("worker-1", active)
	s.raiseWithoutChanges()
	require.NoError(t, s.runOperation(func(o *Orchestrator) error { return s.runRollback(o, s.nextCommandID(), "db") }))
	s.runUntilSettled()
	require.Equal(t, "data/1@1", s.formatInstances())
	s.requireLevel4Directories(s.getSlotTask("db", 1))
}

func TestSuccessorWaitsForAWriterThatWasStoppingDuringTheRaise(t *testing.T) {
	for _, text := range []string{namedText, networkText} {
		s := newLevel4Simulation(t, 2)
		s.deployTogether(makeMountingSpec("old", 1, text))
		s.removeNamedService("old")
		s.beginRaise()
		s.reportStores()
		require.NoError(t, s.tryDeploy(makeMountingSpec("new", 1, text)))
		s.requirePendingReason("new", "has not stopped yet on worker worker-0")
		s.runUntilSettled()
		s.requireLevel4Directories(s.getSlotTask("new", 1))
	}
}

func TestRaiseListsWhatItCannotConvertUntilTheRemedyIsApplied(t *testing.T) {
	for name, test := range map[string]struct {
		expected        string
		prepare, remedy func(*simulation)
	}{
		"unfinished update": {
			"unfinished update of its volumes",
			func(s *simulation) {
				s.deployTogether(makeMountingSpec("db", 2, namedText))
				s.requireNoError(s.tryDeploy(makeMountingSpec("db", 2, perSlotText)))
			},
			func(*simulation) {},
		},
		"fence": {
			"'quorate node rm worker-0'",
			func(s *simulation) {
				s.deployTogether(makeMountingSpec("db", 1, networkText))
				s.removeNamedWorker("worker-0", true)
			},
			func(s *simulation) {
				s.removeNamedWorker("worker-0", false)
				s.runFor(60)
			},
		},
		"apparent rename": {
			"remove that service to transfer the volume",
			func(s *simulation) {
				s.deployTogether(makeMountingSpec("db", 1, namedText))
				s.deployTogether(makeMountingSpec("new", 1, namedText))
			},
			func(s *simulation) { s.removeNamedService("db") },
		},
		"gap": {
			"has slot 2 but not slot 1, and level 5 numbers the slots of a service with volumes from 1: scale it to 0",
			func(s *simulation) {
				s.deployTogether(makeMountingSpec("db", 2))
				s.deployTogether(makeMountingSpec("db", 1))
				s.deployTogether(makeMountingSpec("db", 1, namedText))
			},
			func(s *simulation) { s.scaleService("db", 0) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 3)
			test.prepare(s)
			require.Contains(t, strings.Join(s.fleet.Fork().ListRaiseObstacles(), "\n"), test.expected)
			test.remedy(s)
			s.runUntilSettled()
			s.raiseWithoutChanges()
			if name == "gap" {
				// The data of slot 2 is offered to slot 1, and not replaced by an empty instance.
				require.ErrorContains(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)), "'quorate volume select data/1 --copy")
			}
		})
	}
}

func TestUpdateOfOnlyTheImageContinuesAcrossTheRaise(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 4, namedText))
	require.NoError(t, s.tryDeploy(setImage("v2", makeMountingSpec("db", 4, namedText))))
	s.runStep(1000)
	s.beginRaise()
	s.reportStores()
	s.runUntilSettled()
	require.EqualValues(t, 4, s.getService("db").UpdatedTasks)
	require.Equal(t, "data/1@0 data/2@1 data/3@0 data/4@1", s.formatInstances())
}

func TestRaiseFromEachEarlierLevelKeepsTheVolumes(t *testing.T) {
	for _, start := range []reporter{level2Reporter{t}, level3Reporter{t}} {
		s := newContainerSimulation(start, 2)
		s.deployTogether(makeMountingSpec("db", 3, namedText, perSlotText))
		s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
		s.reportStores()
		require.Empty(t, s.runUntilSettled())
		require.Equal(t, "data/1@0 data/2@1 data/3@0 data-1/1@0 data-2/1@1 data-3/1@0", s.formatInstances())
		s.requireUpdatesInPlace()
	}
}

func TestTaskThatAnUpdateOfItsVolumesHasLeftRunningIsAnObstacle(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	const otherText = `source: "other"`
	s.deployTogether(makeMountingSpec("db", 1, namedText, otherText))
	s.setAvailability("worker-0", drain)
	s.deployTogether(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText, otherText)))
	s.deployTogether(constrainToWorker("worker-1", makeMountingSpec("db", 1, otherText)))
	s.scaleService("db", 2)
	s.runFor(60)
	require.Contains(t, strings.Join(s.fleet.Fork().ListRaiseObstacles(), "\n"), "volumes of an earlier revision on worker worker-0")
}

func TestReadOnlyVolumeDrawsNoPendingReplicaToTheWorkerOfAnother(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.setAvailability("worker-1", drain)
	service := makeMountingSpec("db", 2, namedText, `source: "config" read_only: true`)
	service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployTogether(service)
	s.raiseWithoutChanges()
	s.setAvailability("worker-1", active)
	s.runUntilSettled()
	require.Len(t, s.listAssignedTasks("db"), 2)
}

func TestUnusedDirectoryThatAnotherVolumeHasTakenSinceTheRaiseIsLost(t *testing.T) {
	s := newRaisedSimulationWithout(t, makeMountingSpec("db", 1, namedText))
	s.deployTogether(constrainToWorker("worker-1", makeMountingSpec("other", 1, namedText+` volume: "other"`)))
	s.deployTogether(makeMountingSpec("db", 1, namedText+` volume: "data"`))
	s.requirePendingReason("db", "other/1 has used its source on worker worker-1")
}

func TestHostPathOfATaskThatIsStoppingDuringTheRaiseGetsACopy(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(constrainToWorker("worker-1", addToStack("shop", makeMountingSpec("web", 1, hostPathText))))
	s.deployTogether(addToStack("shop", setImage("other", makeMountingSpec("shop_web", 0, hostPathText))))
	stoppingID := s.getSlotTask("web", 1).ID
	s.removeNamedService("web")
	s.beginRaise()
	s.reportStores()
	mount := s.fleet.store.FindTask(stoppingID).Volumes.ListMounts()[0]
	require.NotNil(t, s.fleet.store.Catalog.GetCopy(mount.CopyId), "the copy of the stopping task")
}
