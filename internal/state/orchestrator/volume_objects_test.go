package orchestrator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
)

// The mounts of these tests, in the text format of api.Mount and without a target.
const (
	namedText    = `source: "data"`
	readerText   = `source: "data" read_only: true`
	perSlotText  = `source: "data-{{.Task.Slot}}"`
	hostPathText = `type: MOUNT_TYPE_BIND source: "/srv/www"`
	networkText  = `source: "archive" volume_driver: "nfs"`
	bySlotText   = ` instance_mode: INSTANCE_MODE_SLOT`
	byWorkerText = ` instance_mode: INSTANCE_MODE_WORKER`
)

// makeMountingSpec returns a service whose nth mount has the target /mnt/n.
func makeMountingSpec(name string, replicas uint32, mountTexts ...string) *api.ServiceSpec {
	service := makeServiceSpec(name, "v1", replicas)
	service.Task.UnresolvedImage, service.Task.Container = true, &api.ContainerSpec{}
	for index, text := range mountTexts {
		mount := &api.Mount{}
		if err := prototext.Unmarshal([]byte(text), mount); err != nil {
			panic(err)
		}
		mount.Target = fmt.Sprint("/mnt/", index)
		service.Task.Container.Mounts = append(service.Task.Container.Mounts, mount)
	}
	return service
}

func addToStack(stack string, service *api.ServiceSpec) *api.ServiceSpec {
	service.Stack = stack
	return service
}

func constrainToWorker(workerName string, service *api.ServiceSpec) *api.ServiceSpec {
	service.Placement = &api.Placement{Constraints: []string{"node.hostname==" + workerName}}
	return service
}

func convertToGlobal(service *api.ServiceSpec) *api.ServiceSpec {
	service.Global, service.Replicas = true, nil
	return service
}

// runOperation runs one block with operation, and returns its error.
func (s *simulation) runOperation(operation func(*Orchestrator) error) (err error) {
	s.runBlock(func(o *Orchestrator) { err = operation(o) })
	return err
}

func (s *simulation) tryDeploy(services ...*api.ServiceSpec) error {
	return s.runOperation(func(o *Orchestrator) error { return s.runDeploy(o, s.nextCommandID(), services...) })
}

// deployTogether deploys services in one command, and returns the task changes until the fleet has settled.
func (s *simulation) deployTogether(services ...*api.ServiceSpec) []TaskChange {
	s.t.Helper()
	effects := s.runBlock(func(o *Orchestrator) { s.requireNoError(s.runDeploy(o, s.nextCommandID(), services...)) })
	return append(effects.TaskChanges, s.runUntilSettled()...)
}

func (s *simulation) removeNamedService(name string) {
	s.requireNoError(s.runOperation(func(o *Orchestrator) error { return o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: name}) }))
}

func (s *simulation) removeNamedWorker(name string, isForced bool) {
	s.requireNoError(s.runOperation(func(o *Orchestrator) error {
		if operation := (&api.RemoveWorker{Name: name, Force: isForced}); !o.ReleaseRemovedWorker(operation) {
			_, err := o.RemoveWorker(s.nextCommandID(), operation)
			return err
		}
		return nil
	}))
}

func (s *simulation) tryMoveVolume(volume string, number uint32, workerName string, mayAdopt bool) error {
	operation := &api.MoveVolume{Volume: volume, Instance: number, Worker: workerName, WithoutData: true}
	return s.runOperation(func(o *Orchestrator) error {
		return o.MoveVolume(s.nextCommandID(), operation, MoveAuthority{MayAdopt: mayAdopt})
	})
}

func (s *simulation) trySelectVolume(volume string, number uint32, copyID uint64) error {
	return s.runOperation(func(o *Orchestrator) error {
		return o.SelectVolume(s.nextCommandID(), &api.SelectVolume{Volume: volume, Instance: number, CopyId: copyID})
	})
}

func (s *simulation) tryRemoveVolume(volume string, number uint32, copyID uint64) error {
	return s.runOperation(func(o *Orchestrator) error {
		return o.RemoveVolume(&api.RemoveVolume{Volume: volume, Instance: number, CopyId: copyID})
	})
}

// getSlotTask returns the task of a slot, or nil.
func (s *simulation) getSlotTask(service string, number uint32) *store.Task {
	return s.fleet.store.FindTask(s.fleet.store.LookUpService(service).GetSlot(number).TaskID)
}

// locateSlot returns the copy of the first mount of the running task of a slot, and the name of its worker.
func (s *simulation) locateSlot(service string, number uint32) (copyID uint64, workerName string) {
	s.t.Helper()
	t := s.getSlotTask(service, number)
	s.require(t.IsServing(), "slot %d of %s has no running task: %v", number, service, s.getService(service))
	return t.Volumes.ListMounts()[0].CopyId, s.fleet.store.GetWorkerOf(t.ID).Spec.GetName()
}

func (s *simulation) getCopyOfSlot(service string, number uint32) uint64 {
	s.t.Helper()
	copyID, _ := s.locateSlot(service, number)
	return copyID
}

func (s *simulation) getWorkerIndex(name string) uint32 { return s.getWorker(name).GetIndex() }

func (s *simulation) requirePendingReason(service, expected string) {
	s.t.Helper()
	s.requireContains(s.getService(service).GetPendingReason(), expected)
}

func TestTaskStartsOnlyWithAConfirmedAndActiveCopy(t *testing.T) {
	s := newContainerSimulation(t, 2)
	require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, `type: MOUNT_TYPE_TMPFS`, namedText)))
	getAssignment := func() (*statepb.CopyOrder, []uint64) {
		assignment, _, _ := newReader(s.fleet).GetAssignment(0)
		require.Equal(t, makeStoreKey("worker-0"), assignment.StoreKey)
		return append(assignment.CopyOrders, nil)[0], assignment.Tasks[0].CopyIds
	}
	order, copyIDs := getAssignment()
	require.Equal(t, []uint64{0, order.Marker.CopyId}, copyIDs)
	require.True(t, order.MayCreate && !order.MayAdopt && !order.Marker.IsActive, "the first order is %v", order)
	require.Equal(t, "data", order.Marker.Volumes[0].Definition.Name)

	s.runStep(100)
	order, _ = getAssignment()
	require.True(t, !order.MayCreate && order.Marker.IsActive, "the second order is %v", order)
	s.runStep(100)
	order, _ = getAssignment()
	require.Nil(t, order)
}

func TestMountsResolveToInstances(t *testing.T) {
	for _, test := range []struct {
		name, mount string
		isJob       bool
		expected    []string
	}{
		{"writer", namedText, false, []string{"data/1", "data/2"}},
		{"reader", readerText, false, []string{"data/1", "data/1"}},
		{"job", namedText, true, []string{"data/1", "data/1"}},
		{"reader by slot", readerText + bySlotText, false, []string{"data/1", "data/2"}},
		{"stated number", namedText + ` instance: 7`, false, []string{"data/7", "data/7"}},
		{"name with the slot", perSlotText, false, []string{"data-1/1", "data-2/1"}},
		{"name with the service", `source: "{{.Service.Name}}-x"`, false, []string{"db-x/1", "db-x/2"}},
		{"host path", hostPathText, false, []string{"db:/srv/www/1", "db:/srv/www/2"}},
		{"stated volume", hostPathText + ` volume: "www"`, false, []string{"www/1", "www/2"}},
		{"shared", networkText, false, []string{"archive/1", "archive/1"}},
		{"system path", `type: MOUNT_TYPE_BIND source: "/var/run/app"`, false, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, service := newContainerSimulation(t, 3), makeMountingSpec("db", 2, test.mount)
			if service.Job = test.isJob; test.isJob {
				service.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
			}
			s.deployTogether(service)
			var names []string
			for slot := range uint32(2) {
				require.True(t, s.getSlotTask("db", slot+1).IsServing())
				for _, mount := range s.getSlotTask("db", slot+1).Volumes.ListMounts() {
					names = append(names, s.fleet.store.Catalog.FormatInstanceName(mount.InstanceKey))
				}
			}
			require.Equal(t, test.expected, names)
		})
	}
}

func TestAmbiguousCommandsAreRejectedWithTheirRemedy(t *testing.T) {
	mount := makeMountingSpec
	imagePath := func(name, keys string) *api.ServiceSpec {
		return addToStack("shop", mount(name, 1, fmt.Sprintf(`source: %q %s`, api.FormatImageVolumeName(name, "/mnt/0"), keys)))
	}
	type specs = []*api.ServiceSpec
	for _, test := range []struct {
		name string
		// existing is deployed first, and the service "old" is then removed.
		existing, rejected specs
		message            string
		accepted           specs
	}{
		{
			"several writers beside a reader", specs{mount("db", 1, namedText), mount("backup", 1, readerText)}, specs{mount("db", 3, namedText)},
			"each mount must state its instance", specs{mount("db", 3, namedText+bySlotText), mount("backup", 1, readerText+` instance: 1`)},
		},
		{"omitted instance", specs{mount("db", 1, namedText+` instance: 2`)}, specs{mount("db", 1, namedText)}, "state 'instance: 2' to keep their data", specs{mount("db", 1, namedText+` instance: 1`)}},
		{"writers become readers", specs{mount("db", 2, namedText)}, specs{mount("db", 2, readerText)}, "state 'instance: slot'", specs{mount("db", 2, readerText+bySlotText)}},
		{"unnumbered instances", specs{convertToGlobal(mount("old", 0, namedText))}, specs{mount("db", 1, namedText)}, "'quorate volume select data/1 --copy ", nil},
		{
			"host path of another stack", specs{addToStack("shop", mount("old", 1, hostPathText))}, specs{addToStack("store", mount("php", 1, hostPathText))},
			`could mean volume "shop:/srv/www"`, specs{addToStack("store", mount("php", 1, hostPathText+` volume: "shop:/srv/www"`))},
		},
		{
			"VOLUME path of a renamed service", specs{imagePath("old", "")}, specs{imagePath("new", "")},
			`could mean volume "old.{{.Task.Slot}}.`, specs{imagePath("new", fmt.Sprintf("volume: %q", api.FormatImageVolumeName("old", "/mnt/0")))},
		},
		{"VOLUME path of a second service", specs{imagePath("db", "")}, specs{imagePath("new", "")}, `could mean volume "db.`, specs{imagePath("db", ""), imagePath("new", "")}},
		{"second writer", specs{mount("db", 1, namedText)}, specs{mount("new", 1, namedText)}, `service "db" writes volume "data"`, specs{mount("db", 1, namedText), mount("new", 1, namedText)}},
		{"second writer of a shared volume", specs{mount("db", 1, networkText)}, specs{mount("new", 1, networkText)}, "'sharing: all'", specs{mount("new", 1, networkText+` sharing_all: true`)}},
		{"second writer of one slot's volume", specs{mount("db", 2, perSlotText)}, specs{mount("new", 1, `source: "data-2"`)}, `writes volume "data-2"`, specs{mount("new", 1, `source: "data-3"`)}},
		{"other options", specs{mount("old", 1, networkText)}, specs{mount("db", 1, networkText+` volume_options {key: "o" value: "ro"}`)}, "other driver options", nil},
		{"other scope", specs{mount("old", 1, namedText)}, specs{mount("db", 1, namedText+` scope: MOUNT_SCOPE_SHARED`)}, "has the scope local", nil},
		{"other host path", specs{mount("old", 1, hostPathText)}, specs{mount("db", 1, `type: MOUNT_TYPE_BIND source: "/a" volume: "old:/srv/www"`)}, "has another source", nil},
		{"more replicas than workers", nil, specs{mount("db", 4, namedText)}, "needs 4 new instances", specs{mount("db", 4, namedText+byWorkerText)}},
		{"constraint against the data", specs{constrainToWorker("worker-0", mount("db", 1, namedText))}, specs{constrainToWorker("worker-1", mount("db", 1, namedText))}, "exclude worker worker-0", nil},
		{
			"constraints against each other", nil, specs{constrainToWorker("worker-0", mount("db", 1, namedText)), constrainToWorker("worker-1", mount("backup", 1, readerText))},
			"no worker satisfies the constraints of all services", nil,
		},
		{
			"volumes of two workers", specs{constrainToWorker("worker-0", mount("a", 1, namedText)), constrainToWorker("worker-1", mount("b", 1, `source: "logs"`))},
			specs{mount("backup", 1, readerText, `source: "logs" read_only: true`)}, "are on the workers worker-0 and worker-1", nil,
		},
		{"two instances of a source in one group", nil, specs{mount("db", 2, namedText, `source: "logs" read_only: true`)}, "must be on one worker", nil},
		{"group above the limit", nil, specs{mount("db", store.MaxGroupInstances, perSlotText, `source: "logs" read_only: true`)}, "limit of 256 instances", nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newContainerSimulation(t, 3)
			s.deployTogether(test.existing...)
			if s.fleet.store.LookUpService("old") != nil {
				s.removeNamedService("old")
			}
			s.requireRejection(s.tryDeploy(test.rejected...), api.ResultCode_RESULT_CODE_CONFLICT, test.message)
			s.deployTogether(test.accepted...)
			for _, service := range test.accepted {
				require.Equal(t, service.GetReplicas(), s.getService(service.Name).GetRunningTasks(), service.Name)
			}
		})
	}
}

func TestUpdateCannotDropAStatedVolume(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 1, `source: "first"`))
	copyID := s.getCopyOfSlot("db", 1)
	s.deployTogether(makeMountingSpec("db", 1, namedText+` volume: "first"`))
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	s.requireRejection(s.tryDeploy(makeMountingSpec("db", 1, namedText)), api.ResultCode_RESULT_CODE_CONFLICT, `could mean volume "first"`)
}

func TestStatingAKeyThatAppliesRestartsNothing(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	for _, keys := range []string{bySlotText, ` instance: 1`, ` volume: "data" sharing_all: true`, ``} {
		require.Empty(t, s.deployTogether(makeMountingSpec("db", 1, namedText+keys)), keys)
	}
	copyID := s.getCopyOfSlot("db", 1)
	require.Len(t, s.deployTogether(makeMountingSpec("db", 1, namedText+` instance: 2`)), 2)
	require.NotEqual(t, copyID, s.getCopyOfSlot("db", 1))
}

func TestScalingReturnsToTheSameCopies(t *testing.T) {
	for _, mount := range []string{namedText, perSlotText, namedText + byWorkerText} {
		s := newContainerSimulation(t, 3)
		s.deployTogether(makeMountingSpec("db", 3, mount))
		expected := []uint64{s.getCopyOfSlot("db", 1), s.getCopyOfSlot("db", 2), s.getCopyOfSlot("db", 3)}
		for _, replicas := range []uint32{1, 0, 3} {
			s.scaleService("db", replicas)
			s.runUntilSettled()
			for slot := range replicas {
				require.Equal(t, expected[slot], s.getCopyOfSlot("db", slot+1), mount)
			}
		}
	}
}

func TestInstancesOfOneWorkerShareACopy(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 6, namedText+byWorkerText))
	require.Equal(t, 2, s.fleet.store.Catalog.CountCopies())
	copyID, workerName := s.locateSlot("db", 1)

	// Each slot stays with its data, and a move takes only its own instance.
	s.setAvailability(workerName, drain)
	s.runUntilSettled()
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	require.NoError(t, s.tryMoveVolume("data", 1, "", false))
	s.runUntilSettled()
	require.Equal(t, s.getCopyOfSlot("db", 2), s.getCopyOfSlot("db", 1))
	require.Equal(t, copyID, s.getCopyOfSlot("db", 3))
}

func TestFirstVolumeRenumbersTheSlots(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeMountingSpec("db", 5))
	s.runBlock(func(o *Orchestrator) {
		current := o.store.EditService(o.store.LookUpService("db").GetIndex())
		o.tasks.removeSlot(current, 1, &api.Cause{}, reasonCanceled)
		o.tasks.removeSlot(current, 3, &api.Cause{}, reasonCanceled)
		o.revisions.setReplicas(current, 3, &api.Cause{})
	})
	s.deployTogether(makeMountingSpec("db", 3, namedText))
	for slot := range uint32(3) {
		require.Equal(t, slot+1, store.GetInstanceNumber(s.getSlotTask("db", slot+1).Volumes.ListMounts()[0].InstanceKey))
	}
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, s.getService("db").GetRolloutState())
	require.Equal(t, 3, s.fleet.store.Catalog.CountInstances())
}

func TestGroupIsPlacedWhereAllItsReplicasFit(t *testing.T) {
	s := newContainerSimulation(t, 4)
	db, backup := makeMountingSpec("db", 1, namedText), constrainToWorker("worker-2", makeMountingSpec("backup", 1, readerText))
	s.deployTogether(db, backup, convertToGlobal(makeMountingSpec("shipper", 0, readerText)))
	copyID, workerName := s.locateSlot("db", 1)
	require.Equal(t, "worker-2", workerName)
	require.Equal(t, copyID, s.getCopyOfSlot("backup", 1))
	require.Equal(t, copyID, s.getCopyOfSlot("shipper", 3))
	require.Equal(t, 4, s.fleet.store.Catalog.CountInstances())

	writer, reader := makeMountingSpec("writer", 1, `source: "logs"`), makeMountingSpec("reader", 1, `source: "logs" read_only: true`)
	capacity := s.getWorker("worker-0").GetSpec().GetCpuMillis()
	writer.Task.CpuMillis, reader.Task.CpuMillis = capacity/2, capacity/2+1
	s.deployTogether(writer, reader)
	s.requirePendingReason("writer", "for volume logs/1 and all replicas that mount it: insufficient CPU on 4")
	reader.Task.CpuMillis = 1
	s.deployTogether(reader)
	require.Equal(t, s.getCopyOfSlot("writer", 1), s.getCopyOfSlot("reader", 1))
}

func TestReplicaThatGainsAVolumeKeepsItsHostPort(t *testing.T) {
	s, service := newContainerSimulation(t, 1), makeMountingSpec("db", 1)
	service.Task.Ports = []*api.Port{{Target: 80, Published: 8080}}
	reader := makeMountingSpec("backup", 0, readerText)
	s.deployTogether(service, reader)
	service.Task.Container = makeMountingSpec("db", 1, namedText).Task.Container
	s.deployTogether(service)
	require.NotZero(t, s.getCopyOfSlot("db", 1))
}

func TestFailedCreationIsPlacedAgain(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.creationOutcomes = map[string]statepb.CopyOutcome{"worker-0": statepb.CopyOutcome_COPY_OUTCOME_FAILED, "worker-1": statepb.CopyOutcome_COPY_OUTCOME_FAILED}
	s.deployTogether(makeMountingSpec("web", 1, hostPathText))
	_, workerName := s.locateSlot("web", 1)
	require.Equal(t, "worker-2", workerName)
	require.Equal(t, 1, s.fleet.store.Catalog.CountCopies())

	s.creationOutcomes["worker-2"] = statepb.CopyOutcome_COPY_OUTCOME_FAILED
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.requirePendingReason("db", "cannot prepare its copy: no such directory")
	s.creationOutcomes = nil
	s.runUntilSettled()
	require.NotZero(t, s.getCopyOfSlot("db", 1))
}

func TestCreationOnAnUnresponsiveWorkerIsPlacedAgain(t *testing.T) {
	for _, isDown := range []bool{true, false} {
		s := newContainerSimulation(t, 3)
		s.creationOutcomes = map[string]statepb.CopyOutcome{"worker-0": -1}
		require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)))
		if isDown {
			s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		}
		startMs := s.timeMs
		s.runUntil(maxClockStepMs, func() bool { return s.getService("db").GetRunningTasks() == 1 })
		require.Equal(t, isDown, s.timeMs-startMs < creationTimeoutMs)
	}
}

func TestMissingCopyIsNeverCreatedAgain(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	copyID, workerName := s.locateSlot("db", 1)
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(copyID), statepb.CopyOutcome_COPY_OUTCOME_MISSING))
	})
	s.runUntilSettled()
	s.requirePendingReason("db", "volume data/1: worker worker-0 lacks the copy")
	require.True(t, slices.ContainsFunc(s.events, func(event Event) bool { return event.Action == "volume.lost" && event.Target == "data" }))

	// The administrator has put the directory back.
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.runUntilSettled()
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	s.requireRejection(s.tryMoveVolume("data", 1, workerName, true), api.ResultCode_RESULT_CODE_CONFLICT, "is already on worker")
}

func TestOnlyAnAdministratorAdoptsAForeignVolume(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.creationOutcomes = map[string]statepb.CopyOutcome{"worker-0": statepb.CopyOutcome_COPY_OUTCOME_FOREIGN}
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	for _, mayAdopt := range []bool{false, true} {
		s.requirePendingReason("db", "'quorate volume move data/1 --without-data --to worker-0' adopts that volume")
		require.NoError(t, s.tryMoveVolume("data", 1, "worker-0", mayAdopt))
		s.runUntilSettled()
	}
	require.NotZero(t, s.getCopyOfSlot("db", 1))
	require.Equal(t, 1, s.fleet.store.Catalog.CountCopies())
}

func TestRenamedWriterWaitsForTheExitOfTheOldOne(t *testing.T) {
	for _, mount := range []string{namedText, networkText} {
		s := newContainerSimulation(t, 3)
		s.deployTogether(makeMountingSpec("old", 1, mount))
		copyID, workerName := s.locateSlot("old", 1)
		index := s.getWorkerIndex(workerName)
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(index) })
		s.removeNamedService("old")
		s.deployTogether(makeMountingSpec("new", 1, mount))
		s.requirePendingReason("new", "may still write its volumes on worker "+workerName)
		s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(index) })
		require.Nil(t, s.getSlotTask("new", 1))
		s.runUntilSettled()
		require.Equal(t, copyID, s.getCopyOfSlot("new", 1))
	}
}

func TestWritersExchangeTheirInstances(t *testing.T) {
	for _, keys := range []string{"", ` volume_driver: "nfs"`} {
		s, first, second := newContainerSimulation(t, 2), `source: "first"`+keys, `source: "second"`+keys
		s.deployTogether(makeMountingSpec("a", 1, first), makeMountingSpec("b", 1, second))
		firstID, secondID := s.getCopyOfSlot("a", 1), s.getCopyOfSlot("b", 1)
		s.deployTogether(makeMountingSpec("a", 1, second), makeMountingSpec("b", 1, first))
		require.Equal(t, []uint64{secondID, firstID}, []uint64{s.getCopyOfSlot("a", 1), s.getCopyOfSlot("b", 1)})
		require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, s.getService("a").GetRolloutState())
	}
}

func TestReplicasStopSharingAnInstanceBeforeOneOwnsIt(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeMountingSpec("db", 3, namedText+` instance: 1`))
	copyID := s.getCopyOfSlot("db", 3)
	require.NoError(t, s.tryDeploy(makeMountingSpec("db", 3, namedText+bySlotText)))
	s.runUntil(100, func() bool {
		if own := s.getSlotTask("db", 1); own != nil && own.Revision == 2 && !own.Held {
			for other := range s.fleet.store.Workers.Get(0).ListMountsOf(copyID) {
				require.EqualValues(t, 1, other.Slot, "another slot still mounts the instance of slot 1")
			}
		}
		return s.isSettled()
	})
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	require.Equal(t, 3, s.fleet.store.Catalog.CountCopies())
}

func TestAutomaticRollbackPausesIfAnotherServiceWritesItsVolume(t *testing.T) {
	for _, isTaken := range []bool{false, true} {
		s, update := newContainerSimulation(t, 2), makeMountingSpec("db", 1, `source: "logs"`)
		s.deployTogether(makeMountingSpec("db", 1, namedText))
		copyID := s.getCopyOfSlot("db", 1)
		update.Task.Image, update.Update = "crash", &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
		require.NoError(t, s.tryDeploy(update, makeMountingSpec("new", uint32(store.CountIf(isTaken)), namedText)))
		s.runUntil(100, func() bool { return !s.fleet.store.LookUpService("db").Rollout.IsActive() })
		if !isTaken {
			require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
			continue
		}
		s.runStep(100)
		s.requireContains(s.getService("db").GetRolloutMessage(), "it cannot return to revision 1")
		require.Equal(t, copyID, s.getCopyOfSlot("new", 1))
	}
}

func TestLocalVolumeWaitsForItsStoreAndNotForAName(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	copyID, workerName := s.locateSlot("db", 1)
	s.removeNamedWorker(workerName, true)
	join := func(number int, name, storeName string) {
		s.runBlock(func(o *Orchestrator) {
			worker := makeWorkerSpec(number)
			worker.Name, worker.Runtime = name, api.Runtime_RUNTIME_CONTAINER
			_, err := o.AddWorker(s.nextCommandID(), worker)
			s.requireNoError(err)
			reportStore(o, worker, storeName)
		})
		s.runUntilSettled()
	}
	join(10, workerName, "empty disk")
	s.requirePendingReason("db", "its store was last on worker "+workerName)
	join(11, "successor", workerName)
	join(12, "clone", workerName)
	actualID, actualName := s.locateSlot("db", 1)
	require.Equal(t, []any{copyID, "successor"}, []any{actualID, actualName})
	s.requireContains(s.fleet.store.Workers.Get(s.getWorkerIndex("clone")).StoreStatus.GetProblem(), "worker successor has this store")
}

func TestReplicaWithoutAUsableStoreIsToldHowToKeepItsData(t *testing.T) {
	s := newContainerSimulation(t, 2)
	service := makeMountingSpec("db", 1, namedText)
	s.deployTogether(service)
	_, workerName := s.locateSlot("db", 1)
	s.runBlock(func(o *Orchestrator) {
		key := o.store.Workers.Get(s.getWorkerIndex(workerName)).Spec.GetKey()
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: key, VolumeStore: &api.VolumeStoreStatus{Problem: "the disk is unmounted"}})
	})
	service = service.CloneVT()
	service.Task.Image += "-next"
	s.deployTogether(service)
	s.requirePendingReason("db", "to keep the data, correct the problem that 'quorate node ls' describes")
}

func TestForcedRemovalFencesASharedVolume(t *testing.T) {
	for name, release := range map[string]func(*simulation){
		"removal without force": func(s *simulation) { s.removeNamedWorker("worker-0", false) },
		"confirmed stop": func(s *simulation) {
			s.runBlock(func(o *Orchestrator) {
				o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: makeWorkerSpec(0).Key, HasStopped: true})
			})
		},
		"same store": func(s *simulation) {
			s.runBlock(func(o *Orchestrator) { reportStore(o, o.store.Workers.Get(1).Spec, "worker-0") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newContainerSimulation(t, 2)
			s.deployTogether(makeMountingSpec("db", 1, networkText))
			s.removeNamedWorker("worker-0", true)
			s.runUntilSettled()
			s.requirePendingReason("db", "the removed worker worker-0 may still write volume archive")
			release(s)
			s.runUntilSettled()
			require.True(t, s.getSlotTask("db", 1).IsServing())
		})
	}
}

func TestMoveKeepsTheOldCopyUntilItIsRemoved(t *testing.T) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "logs"`), makeMountingSpec("backup", 1, readerText))
	oldID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryMoveVolume("logs", 1, "", false))
	s.runUntilSettled()
	newID, workerName := s.locateSlot("backup", 1)
	require.Equal(t, []any{newID, "worker-1", false}, []any{s.getCopyOfSlot("db", 1), workerName, s.fleet.store.Catalog.GetCopy(oldID).IsActive})

	// One selection separates the group, and the second joins it again.
	require.NoError(t, s.trySelectVolume("data", 1, oldID))
	s.runUntilSettled()
	s.requirePendingReason("db", "are mounted together, but are on the workers worker-0 and worker-1")
	logs := s.fleet.store.Catalog.GetInstance(store.MakeInstanceKey(s.fleet.store.Catalog.FindVolume("logs").Id, 1))
	require.NoError(t, s.trySelectVolume("logs", 1, logs.OtherCopyIds[0]))
	s.runUntilSettled()
	require.Equal(t, oldID, s.getCopyOfSlot("db", 1))

	s.requireRejection(s.tryRemoveVolume("data", 0, oldID), conflict, "data/1 names copy")
	s.requireRejection(s.tryRemoveVolume("data", 1, 0), conflict, `service "db" uses volume "data"`)
	require.NoError(t, s.tryRemoveVolume("data", 0, newID))
	s.removeNamedService("db")
	s.removeNamedService("backup")
	s.requireRejection(s.tryRemoveVolume("data", 0, 0), conflict, "still mounts volume")
	s.runUntilSettled()
	require.NoError(t, s.tryRemoveVolume("data", 0, 0))
	require.NoError(t, s.tryRemoveVolume("logs", 1, 0))
	s.runUntilSettled()
	c := &s.fleet.store.Catalog
	require.Zero(t, c.CountVolumes()+c.CountInstances()+c.CountCopies())
}

func TestSelectionNumbersTheCopyOfAGlobalService(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(convertToGlobal(makeMountingSpec("old", 0, namedText)))
	copyID := s.getCopyOfSlot("old", 2)
	s.removeNamedService("old")
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
}

func TestOnlyNewTaskSpecsCheckImageVolumes(t *testing.T) {
	s, service := newContainerSimulation(level4Reporter{t}, 1), makeMountingSpec("db", 1)
	s.deployTogether(service)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
	service.Task.Image = "v2"
	s.deployTogether(service)
	require.True(t, s.getSlotTask("db", 1).ChecksImageVolumes)
	require.NoError(t, s.runOperation(func(o *Orchestrator) error { return s.runRollback(o, s.nextCommandID(), "db") }))
	s.runUntilSettled()
	require.False(t, s.getSlotTask("db", 1).ChecksImageVolumes)
}

func TestReplicasOfOneRevisionNeverPreemptEachOther(t *testing.T) {
	s := newContainerSimulation(t, 1)
	require.Len(t, s.deployTogether(makeMountingSpec("db", 3, namedText+byWorkerText, namedText+` instance: 1`)), 3)
}

func TestInstancesOfALostSharedCopyGetANewOneTogether(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 2, namedText+byWorkerText))
	copyID := s.getCopyOfSlot("db", 1)
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(copyID), statepb.CopyOutcome_COPY_OUTCOME_MISSING))
	})
	s.scaleService("db", 0)
	s.runUntilSettled()
	require.NoError(t, s.tryMoveVolume("data", 2, "worker-0", false))
	s.scaleService("db", 2)
	s.runUntilSettled()
	require.NotEqual(t, copyID, s.getCopyOfSlot("db", 1))
	require.Equal(t, s.getCopyOfSlot("db", 1), s.getCopyOfSlot("db", 2))
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.runUntilSettled()
	require.Equal(t, []uint64{copyID, copyID}, []uint64{s.getCopyOfSlot("db", 1), s.getCopyOfSlot("db", 2)})
}

func TestReplicasWriteOneCopyOnlyIfTheirMountStatesIt(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 2, namedText+byWorkerText))
	s.requireRejection(s.tryDeploy(makeMountingSpec("db", 2, namedText)), api.ResultCode_RESULT_CODE_CONFLICT, "data/1 and data/2 have one copy")
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.True(t, s.fleet.NeedsVolumeAdmission(&api.ScaleService{Name: "db", Replicas: 2}))
	s.removeNamedService("db")
	s.requireRejection(s.tryDeploy(makeMountingSpec("new", 2, namedText+bySlotText)), api.ResultCode_RESULT_CODE_CONFLICT, "have one copy")
	s.requireRejection(s.tryDeploy(makeMountingSpec("one", 1, namedText+" instance: 1"), makeMountingSpec("two", 1, namedText+" instance: 2")),
		api.ResultCode_RESULT_CODE_CONFLICT, "have one copy")
}

func TestRemovalOfANamesakeReleasesNoFence(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, networkText))
	s.removeNamedWorker("worker-0", true)
	addNamesake := func(number int) {
		s.addWorkers(number, 1, func(_ int, worker *api.WorkerSpec) { worker.Name = "worker-0" })
	}
	addNamesake(10)
	s.removeNamedWorker("worker-0", false)
	addNamesake(11)
	s.runUntilSettled()
	alias := fmt.Sprintf("worker-0@%x", makeWorkerSpec(0).Key[:8])
	s.requirePendingReason("db", "'quorate node rm "+alias+"' releases it")
	s.removeNamedWorker(alias, false)
	s.runUntilSettled()
	require.True(t, s.getSlotTask("db", 1).IsServing())
}

func TestNewWriterStopsTheTasksFromBeforeAServiceBecameAJob(t *testing.T) {
	for _, mount := range []string{namedText + ` instance: 1`, networkText} {
		s, job := newContainerSimulation(t, 1), makeMountingSpec("old", 2, mount)
		s.deployTogether(makeMountingSpec("old", 2, mount))
		writerID := s.getSlotTask("old", 2).ID
		job.Job, job.Task.Image, job.Restart = true, "hang", &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		require.NoError(t, s.tryDeploy(job))
		require.NoError(t, s.tryDeploy(makeMountingSpec("new", 1, mount)))
		s.runUntil(100, func() bool { return s.getSlotTask("new", 1) != nil })
		require.Nil(t, s.fleet.store.FindTask(writerID), mount)
	}
}

func TestReplicaGetsANewWorkerBeforeAGlobalTaskWithItsSource(t *testing.T) {
	s, pending := newContainerSimulation(t, 1), constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText+` volume: "other"`))
	s.deployTogether(convertToGlobal(makeMountingSpec("agent", 0, namedText)), pending)
	s.addWorkers(1, 1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.runUntilSettled()
	require.NotZero(t, s.getCopyOfSlot("db", 1))
	s.requirePendingReason("agent", "other/1 is there and has the same source")
}

func TestGroupWithAStoreGetsItsInstancesBeforeTheOthers(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(constrainToWorker("worker-0", makeMountingSpec("old", 1, `source: "data-2"`)))
	s.removeNamedService("old")
	s.runUntilSettled()
	s.deployTogether(makeMountingSpec("db", 2, perSlotText, `source: "logs"`))
	require.EqualValues(t, 2, s.getService("db").GetRunningTasks())
}

func TestEarlierRevisionCreatesNoInstanceThatTheCurrentOneLacks(t *testing.T) {
	s, update := newContainerSimulation(t, 3), makeMountingSpec("db", 1, namedText+` instance: 1`)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	update.Task.Image = "crash"
	require.NoError(t, s.tryDeploy(update))
	s.runUntil(100, func() bool { return s.fleet.store.LookUpService("db").Rollout.IsPaused() })
	s.scaleService("db", 3)
	s.runUntil(100, func() bool { return s.getService("db").GetPendingTasks() == 0 })
	require.Equal(t, 1, s.fleet.store.Catalog.CountInstances())
}

func TestUpdateSeparatesVolumesThatASelectionHasSeparated(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "logs"`))
	copyID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryMoveVolume("data", 1, "", false))
	s.runUntilSettled()
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "cache"`))
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
}

func TestServicesWithSeveralReplicasExchangeTheirVolumesAndImages(t *testing.T) {
	s, first, second := newContainerSimulation(t, 3), `source: "first"`, `source: "second"`
	s.deployTogether(makeMountingSpec("a", 3, first), makeMountingSpec("b", 3, second))
	expected, a, b := s.getCopyOfSlot("b", 3), makeMountingSpec("a", 3, second+bySlotText), makeMountingSpec("b", 3, first+bySlotText)
	a.Task.Image = "v2"
	s.deployTogether(a, b)
	require.Equal(t, expected, s.getCopyOfSlot("a", 3))
	for _, name := range []string{"a", "b"} {
		require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, s.getService(name).GetRolloutState())
	}
}

func TestEachReplicaOfABackupReadsItsDatabase(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeMountingSpec("backup", 2, readerText, `source: "logs" instance: 1`))
	copyID, workerName := s.locateSlot("backup", 2)
	other := map[bool]string{true: "worker-1", false: "worker-0"}[workerName == "worker-0"]
	s.requireRejection(s.tryDeploy(constrainToWorker(other, makeMountingSpec("db", 1, namedText))), api.ResultCode_RESULT_CODE_CONFLICT, "exclude worker "+workerName)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.Equal(t, []uint64{copyID, copyID}, []uint64{s.getCopyOfSlot("db", 1), s.getCopyOfSlot("backup", 1)})
}

func TestServiceThatRegainsItsMountReturnsToItsCopies(t *testing.T) {
	s := newContainerSimulation(t, 4)
	s.deployTogether(makeMountingSpec("db", 2, namedText))
	expected := s.getCopyOfSlot("db", 1)
	for _, replicas := range []uint32{2, 4, 1} {
		s.deployTogether(makeMountingSpec("db", replicas))
	}
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.Equal(t, expected, s.getCopyOfSlot("db", 1))
}

func TestWriterOfOneDeployScalesUpBesideTheOther(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("a", 1, namedText), makeMountingSpec("b", 0, namedText))
	require.NoError(t, s.tryMoveVolume("data", 1, "", false))
	s.scaleService("b", 1)
	s.runUntilSettled()
	require.Equal(t, s.getCopyOfSlot("a", 1), s.getCopyOfSlot("b", 1))
}

func TestGlobalSlotKeepsOnlyAnUnnumberedInstanceThatIsNotLost(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployTogether(convertToGlobal(makeMountingSpec("agent", 0, namedText)))
	copyID := s.getCopyOfSlot("agent", 1)
	s.requireRejection(s.tryRemoveVolume("data", 0, copyID), api.ResultCode_RESULT_CODE_CONFLICT, `service "agent" uses volume`)
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(copyID), statepb.CopyOutcome_COPY_OUTCOME_MISSING))
	})
	s.runUntilSettled()
	s.requirePendingReason("agent", "'quorate volume rm data --copy "+api.FormatCopyID(copyID)+"'")
	require.NoError(t, s.tryRemoveVolume("data", 0, copyID))
	s.runUntilSettled()
	require.NotEqual(t, copyID, s.getCopyOfSlot("agent", 1))
}

func TestSlotOfAPausedUpdateFollowsAMoveWithTheCurrentRevision(t *testing.T) {
	s, update := newContainerSimulation(t, 3), makeMountingSpec("db", 2, namedText)
	stable := makeMountingSpec("db", 2, namedText)
	stable.Placement, update.Task.Image = &api.Placement{Constraints: []string{"node.hostname!=worker-2"}}, "crash"
	s.deployTogether(stable)
	require.NoError(t, s.tryDeploy(update))
	s.runUntil(100, func() bool { return s.fleet.store.LookUpService("db").Rollout.IsPaused() })
	require.NoError(t, s.tryMoveVolume("data", 2, "worker-2", false))
	s.runUntil(100, func() bool { return s.getSlotTask("db", 2) != nil })
	require.EqualValues(t, 2, s.getSlotTask("db", 2).Revision)
}

func TestRevisionThatHasNeverRunJoinsNoInstances(t *testing.T) {
	s := newContainerSimulation(level4Reporter{t}, 2)
	s.deployTogether(constrainToWorker("absent", makeMountingSpec("db", 2, `source: "logs"`, readerText)))
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
	s.runBlock(func(o *Orchestrator) {
		for number := range 2 {
			reportStore(o, o.store.Workers.Get(uint32(number)).Spec, fmt.Sprint("worker-", number))
		}
	})
	s.runUntilSettled()
	s.deployTogether(makeMountingSpec("db", 2, `source: "logs"`, readerText+bySlotText))
	require.EqualValues(t, 2, s.getService("db").GetRunningTasks())
}

func TestInstanceTakesTheCopyOfAGlobalTaskIfNoWorkerIsFree(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText), convertToGlobal(makeMountingSpec("agent", 0, readerText)))
	copyID := s.getCopyOfSlot("agent", 2)
	s.removeNamedWorker("worker-0", true)
	s.requireRejection(s.tryMoveVolume("data", 1, "worker-1", true), api.ResultCode_RESULT_CODE_CONFLICT, "'quorate volume select data/1 --copy "+api.FormatCopyID(copyID))
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.runUntilSettled()
	require.Equal(t, []uint64{copyID, copyID}, []uint64{s.getCopyOfSlot("db", 1), s.getCopyOfSlot("agent", 2)})
	require.Equal(t, 1, s.fleet.store.Catalog.CountInstances())
}
