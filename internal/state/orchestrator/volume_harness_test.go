package orchestrator

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// runCommand applies the operations of one command, which change the given services, as package state does: on a fork that
// replaces o unless an operation or the volume rules reject it.
func runCommand(o *Orchestrator, changes []ServiceChange, apply func(*Orchestrator) error) error {
	if o.store.IsBelowLevel5() {
		return apply(o)
	}
	trial := o.Fork()
	if err := apply(trial); err != nil {
		return err
	}
	if err := trial.AdmitVolumes(o.store, changes, spec.Scope{}); err != nil {
		return err
	}
	*o = *trial
	o.connectControllers()
	return nil
}

func makeStoreKey(name string) []byte {
	key := sha256.Sum256([]byte("store of " + name))
	return key[:]
}

// reportStore has the container worker with workerSpec state the store with storeName, from feature level 5.
func reportStore(o *Orchestrator, workerSpec *api.WorkerSpec, storeName string) {
	if workerSpec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && !o.store.IsBelowLevel5() {
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: workerSpec.GetKey(), VolumeStore: &api.VolumeStoreStatus{Key: makeStoreKey(storeName)}})
	}
}

func makeVolumeUpdate(st *store.Store, c *store.VolumeCopy, outcome statepb.CopyOutcome) *statepb.VolumeUpdate {
	return &statepb.VolumeUpdate{
		WorkerIndex: st.GetCopyWorker(c).Index, StoreKeyPrefix: binary.BigEndian.Uint64(st.Catalog.GetStore(c.StoreId).Key),
		CopyId: c.Id, MarkerVersion: c.Order.GetMarker().GetVersion(), Outcome: outcome, Message: "no such directory",
	}
}

// listVolumeUpdates returns the outcomes of the orders of the workers that are up. A creation has the outcome in s.creationOutcomes.
func (s *simulation) listVolumeUpdates() (updates []*statepb.VolumeUpdate) {
	st := s.fleet.store
	if st.Catalog.CountCopies() == 0 {
		return nil
	}
	for _, w := range st.Workers.Ascend(0) {
		assignment, _, _ := newReader(s.fleet).GetAssignment(w.Index)
		for _, order := range assignment.GetCopyOrders() {
			if w.Down || len(assignment.StoreKey) == 0 {
				break
			}
			outcome := statepb.CopyOutcome_COPY_OUTCOME_DONE
			if order.MayCreate && !order.MayAdopt {
				outcome = cmp.Or(s.creationOutcomes[w.Spec.GetName()], outcome)
			}
			if update := makeVolumeUpdate(st, st.Catalog.GetCopy(order.Marker.CopyId), outcome); st.NeedsVolumeUpdate(update) {
				updates = append(updates, update)
			}
		}
	}
	return updates
}

// awaitsCopy reports whether a copy of t lacks the active marker without which its worker does not start it.
func (s *simulation) awaitsCopy(t *store.Task) bool {
	return !t.Started && slices.ContainsFunc(t.Volumes.ListMounts(), func(mount *statepb.TaskMountRecord) bool {
		return mount.CopyId != 0 && !s.fleet.store.Catalog.GetCopy(mount.CopyId).IsActive
	})
}

// checkMounts checks that each assigned task of w mounts, on the store of w, the copies that its instances name.
func (s *simulation) checkMounts(w *store.Worker) {
	c := &s.fleet.store.Catalog
	for t := range w.Tasks.All() {
		if t.IsStopping() || s.fleet.store.IsBelowLevel5() || c.IsMigrating {
			continue
		}
		if t.IsStandby() {
			s.require(t.Volumes == nil && !s.fleet.store.ClassifyData(t.Template).IsPinned, "standby task %d has mounts of instances", t.ID)
			continue
		}
		s.require(t.Volumes != nil || !s.fleet.store.ClassifyData(t.Template).IsStateful(), "task %d has no mounts", t.ID)
		for _, mount := range t.Volumes.ListMounts() {
			if mount.CopyId != 0 {
				s.require(c.GetCopy(mount.CopyId).StoreId == w.StoreID, "task %d mounts a copy of another store", t.ID)
				s.require(t.Template.Global || c.GetInstance(mount.InstanceKey).GetCopyId() == mount.CopyId, "task %d mounts an earlier copy", t.ID)
			}
		}
	}
}

// checkUnplacedSlots checks that no slot of the settled service current has missed its wakeup.
func (s *simulation) checkUnplacedSlots(current *store.Service) {
	o := s.fleet.Fork()
	for index, sl := range current.Slots.Ascend(0) {
		if sl.Phase == store.PhaseUnplaced && !o.store.IsBelowLevel5() {
			reason, r := o.scheduler.ExplainSlot(current, index+1), current.GetSlotRevision(sl)
			if current.IsGlobal() {
				r = current.GetGlobalSlotRevision(o.store, sl, o.store.Workers.Get(index))
			}
			s.require(reason != "waiting for the scheduler" && !o.volumes.canPrepareSlot(current, r, index+1),
				"slot %d of %s could proceed, and its reason is: %s", index+1, current.GetName(), reason)
		}
	}
}

// drawMounts returns mounts with the keys of feature level 5.
func drawMounts(t *rapid.T) (mounts []*api.Mount) {
	for index := range drawOne(t, "mount count", 1, 1, 2, 0) {
		mount := drawOne(t, "mount", &api.Mount{Source: "data"}, &api.Mount{Source: "logs"}, &api.Mount{Source: "own-{{.Service.Name}}-{{.Task.Slot}}"},
			&api.Mount{Source: "part-{{.Task.Slot}}"}, &api.Mount{Source: "part-1"}, sharedMount.CloneVT(), bindMount.CloneVT())
		mount.Target, mount.SharingAll = fmt.Sprint("/mnt/", index), drawOne(t, "sharing", false, false, true)
		mount.ReadOnly = mount.Type == api.MountType_MOUNT_TYPE_VOLUME && drawOne(t, "read-only", false, false, true)
		if mount.InstanceMode = api.InstanceMode(drawOne[int32](t, "instance mode", 0, 0, 1, 2, 2)); mount.InstanceMode == 0 {
			mount.Instance = drawOne[uint32](t, "instance", 0, 0, 1, 2)
		}
		mounts = append(mounts, mount)
	}
	return mounts
}

// drawVolumeOperation returns an operation on an instance, or a statement of an agent about its store.
func (s *simulation) drawVolumeOperation(t *rapid.T, workerName string) func(*Orchestrator) {
	id, c := s.nextCommandID(), &s.fleet.store.Catalog
	var instances []*statepb.InstanceRecord
	for instance := c.SeekInstance(0); instance != nil; instance = c.SeekInstance(instance.Key + 1) {
		instances = append(instances, instance)
	}
	action := drawOne(t, "volume operation", "move with data", "move with data", "move with data", "move", "select", "remove", "remove copy", "remove volume", "outcome", "outcome", "store")
	if action == "store" || len(instances) == 0 {
		storeName := drawOne(t, "store", workerName, "worker-0", "spare")
		return func(o *Orchestrator) {
			if w, err := o.store.FindWorkerByName(workerName); err == nil {
				reportStore(o, w.Spec, storeName)
			}
		}
	}
	instance := drawOne(t, "instance", instances...)
	name, number := c.GetVolume(store.GetVolumeID(instance.Key)).GetName(), store.GetInstanceNumber(instance.Key)
	copyID := drawOne(t, "copy", append(slices.Clone(instance.OtherCopyIds), instance.CopyId)...)
	switch action {
	case "move with data":
		return s.drawMoveOperation(t, &api.MoveVolume{Volume: name, Instance: number}, instance.Key)
	case "move":
		operation := &api.MoveVolume{Volume: name, Instance: number, Worker: drawOne(t, "target", "", workerName), WithoutData: true}
		return func(o *Orchestrator) { _ = o.MoveVolume(id, operation, MoveAuthority{MayAdopt: true}) }
	case "select":
		operation := &api.SelectVolume{Volume: name, Instance: drawOne(t, "number", number, 1), CopyId: copyID}
		return func(o *Orchestrator) { _ = o.SelectVolume(id, operation) }
	case "remove":
		return func(o *Orchestrator) { _ = o.RemoveVolume(&api.RemoveVolume{Volume: name, Instance: number}) }
	case "remove copy":
		return func(o *Orchestrator) { _ = o.RemoveVolume(&api.RemoveVolume{Volume: name, CopyId: copyID}) }
	case "remove volume":
		return func(o *Orchestrator) { _ = o.RemoveVolume(&api.RemoveVolume{Volume: name}) }
	}
	outcome := statepb.CopyOutcome(rapid.Int32Range(1, 4).Draw(t, "outcome"))
	return func(o *Orchestrator) {
		if reported := o.store.Catalog.GetCopy(copyID); reported != nil && o.store.GetCopyWorker(reported) != nil {
			o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, reported, outcome))
		}
	}
}
