package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The operations that change which copy an instance names, which is rule 8 of docs/internals/volume-objects.md. TakeScanCost
// includes their work.

// maxRemovedCopies is the number of copies that one RemoveVolume deletes.
const maxRemovedCopies = 1 << 15

// MoveAuthority is what the signer of a move may do.
type MoveAuthority struct {
	// Scope must cover all volumes and services of the group.
	Scope spec.Scope
	// Placement must admit the new worker.
	Placement spec.Placement
	// MayAdopt lets the new copies adopt volumes of the worker's engine.
	MayAdopt bool
}

func rejectConflict(format string, arguments ...any) error {
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, format, arguments...)
}

func rejectNotFound(format string, arguments ...any) error {
	return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, format, arguments...)
}

// findChangeableVolume returns the volume with name, unless it does not exist or no volume may change.
func (o objectRules) findChangeableVolume(name string) (*store.VolumeObject, error) {
	if reason := o.store.Catalog.ExplainFreeze(); reason != "" {
		return nil, rejectConflict("no volume can change, because %s", reason)
	}
	v := o.store.Catalog.FindVolume(name)
	if v == nil {
		return nil, rejectNotFound("volume %s does not exist; 'quorate volume ls' lists the volumes", spec.Quote(name))
	}
	return v, nil
}

// checkNotPaused rejects a command that would stop tasks during a pause, in which no successor starts.
func (o objectRules) checkNotPaused() error {
	if o.IsPaused() && !o.store.IsBelowLevel6() {
		return rejectConflict("orchestration is paused, and the command would stop tasks; run 'quorate orchestration resume' first")
	}
	return nil
}

// findInstance returns the instance of v with number or, for 0, the one that lists the copy with copyID.
func (o objectRules) findInstance(v *store.VolumeObject, number uint32, copyID uint64) (*statepb.InstanceRecord, error) {
	c := &o.store.Catalog
	if number != 0 {
		instance := c.GetInstance(store.MakeInstanceKey(v.Id, min(number, spec.MaxInstanceNumber+1)))
		if instance == nil {
			return nil, rejectNotFound("volume %s has no instance %d; 'quorate volume ps' lists its instances", spec.Quote(v.GetName()), number)
		}
		return instance, nil
	}
	if listed := c.GetCopy(copyID); listed != nil {
		// An unnumbered instance has the highest key.
		if key, found := listed.InstanceKeys.SeekLast(store.MakeInstanceKey(v.Id+1, 0)); found && store.GetVolumeID(key) == v.Id {
			return c.GetInstance(key), nil
		}
	}
	return nil, rejectNotFound("volume %s has no copy %s; 'quorate volume ps' lists its copies", spec.Quote(v.GetName()), api.FormatCopyID(copyID))
}

// listKeptCopies returns the copies of instance that may hold data, except for the one with excludedID.
func (o objectRules) listKeptCopies(instance *statepb.InstanceRecord, excludedID uint64) (ids []uint64) {
	for id := range store.ListCopyIDs(instance) {
		isUnused := id == instance.CopyId && store.IsCreating(instance) && !o.store.Catalog.GetCopy(id).Order.GetMayAdopt()
		if id != excludedID && !isUnused && !o.store.Catalog.GetCopy(id).IsForeign {
			ids = append(ids, id)
		}
	}
	return ids
}

// measureWork adds the work since the block had initialCost to the scan cost.
func (o objectRules) measureWork(initialCost int) {
	o.scanCost += 1 + (o.store.Block.Cost+o.store.Block.SearchCost-initialCost)/store.RowsPerScanCost
}

// SelectVolume makes an instance name one of its copies, or numbers an unnumbered instance.
func (o *Orchestrator) SelectVolume(commandID certificate.Hash, operation *api.SelectVolume) error {
	rules, c := objectRules{o}, &o.store.Catalog
	defer rules.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	v, err := rules.findChangeableVolume(operation.GetVolume())
	if err != nil {
		return err
	}
	number, copyID := operation.GetInstance(), operation.GetCopyId()
	if number > spec.MaxInstanceNumber {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "instance %d is above %d", number, spec.MaxInstanceNumber)
	}
	owner, err := rules.findInstance(v, 0, copyID)
	if err != nil {
		return err
	}
	instance, selected := c.GetInstance(store.MakeInstanceKey(v.Id, number)), c.GetCopy(copyID)
	isUnnumbered := store.GetInstanceNumber(owner.Key) == 0
	// After a restore, a numbered instance can list the copy of an unnumbered one. A second number would let two slots write it.
	firstKey, _ := selected.InstanceKeys.Seek(store.MakeInstanceKey(v.Id, 0))
	switch {
	case number != 0 && store.GetInstanceNumber(firstKey) != 0 && !store.ListsCopy(instance, copyID):
		return rejectConflict("copy %s belongs to %s; 'quorate volume select %[2]s --copy %[1]s' selects it for that instance, and 'quorate volume rm %[2]s' removes that instance",
			api.FormatCopyID(copyID), c.FormatInstanceName(firstKey))
	case number == 0 && isUnnumbered:
		instance = owner
	case number != 0 && instance == nil && isUnnumbered && owner.CopyId == copyID && !store.IsLost(owner):
		rules.numberInstance(owner, number)
		return nil
	case instance != nil && isUnnumbered && owner.CopyId == copyID && owner.State == api.InstanceState_INSTANCE_STATE_READY:
	case !store.ListsCopy(instance, copyID):
		return rejectConflict("copy %s belongs to %s; an instance can get one of its own copies, or that of a ready unnumbered instance",
			api.FormatCopyID(copyID), c.FormatInstanceName(owner.Key))
	}
	if err := cmp.Or(rules.checkNotPaused(), rules.checkNotMoving(instance.Key), rules.checkUncontested(selected), rules.checkSelectable(v, instance, selected)); err != nil {
		return err
	}
	next := &statepb.InstanceRecord{
		Key: instance.Key, State: api.InstanceState_INSTANCE_STATE_READY, CopyId: copyID, OtherCopyIds: rules.listKeptCopies(instance, copyID),
	}
	// An unnumbered instance ends when its copy gets a number.
	if unnumbered := c.GetInstance(store.MakeUnnumberedKey(v.Id, selected.StoreId)); number != 0 && unnumbered.GetCopyId() == copyID {
		for _, id := range unnumbered.OtherCopyIds {
			if !slices.Contains(next.OtherCopyIds, id) {
				next.OtherCopyIds = append(next.OtherCopyIds, id)
			}
		}
		o.store.DeleteInstance(unnumbered.Key)
	}
	cause := o.acceptCommand(commandID)
	rules.selectForSiblings(instance, selected, cause)
	rules.replaceInstance(next, cause)
	o.store.OrderMarker(copyID, false, false)
	return nil
}

func (o objectRules) checkSelectable(v *store.VolumeObject, instance *statepb.InstanceRecord, selected *store.VolumeCopy) error {
	c := &o.store.Catalog
	name, workerName := c.FormatInstanceName(instance.Key), c.GetStore(selected.StoreId).WorkerName
	switch {
	case instance.CopyId == selected.Id && !store.IsLost(instance):
		return rejectConflict("%s already names copy %s", name, api.FormatCopyID(selected.Id))
	case selected.IsForeign:
		return rejectConflict("copy %s was never created; 'quorate volume move %s --without-data --to %s' adopts the volume there", api.FormatCopyID(selected.Id), name, workerName)
	}
	for other := range c.ListCopiesOn(v, selected.StoreId) {
		for occupant := range c.ListNamingInstances(other) {
			if o.store.Block.Cost++; other.Id != selected.Id && occupant.Key != instance.Key && !store.IsLost(occupant) && !isSelectedWith(occupant, instance, selected) {
				return rejectConflict("worker %s has %s, and holds only one instance of a source; move or remove that one first", workerName, c.FormatInstanceName(occupant.Key))
			}
		}
	}
	return nil
}

// isSelectedWith reports whether the selection of selected for instance applies to other, which names a copy on the same store.
func isSelectedWith(other, instance *statepb.InstanceRecord, selected *store.VolumeCopy) bool {
	return other.Key != instance.Key && other.CopyId == instance.CopyId && !store.IsLost(other) && slices.Contains(other.OtherCopyIds, selected.Id)
}

// selectForSiblings makes the instances that share the copy of instance name selected, if both copies are on one store.
// The caller releases their copy.
func (o objectRules) selectForSiblings(instance *statepb.InstanceRecord, selected *store.VolumeCopy, cause *api.Cause) {
	named := o.store.Catalog.GetCopy(instance.CopyId)
	if named == nil || named.Id == selected.Id || named.StoreId != selected.StoreId {
		return
	}
	siblings := slices.DeleteFunc(slices.Collect(o.store.Catalog.ListNamingInstances(named)), func(other *statepb.InstanceRecord) bool {
		return !isSelectedWith(other, instance, selected)
	})
	if len(siblings) > 0 {
		o.stopTasksOfCopy(named, 0, cause)
	}
	var ids []uint64
	for _, sibling := range siblings {
		ids = append(ids, sibling.OtherCopyIds...)
		o.store.WriteInstance(&statepb.InstanceRecord{
			Key: sibling.Key, State: api.InstanceState_INSTANCE_STATE_READY, CopyId: selected.Id, OtherCopyIds: o.listKeptCopies(sibling, selected.Id),
		})
	}
	o.releaseCopies(slices.DeleteFunc(ids, func(id uint64) bool { return id == selected.Id }))
}

// numberInstance gives the unnumbered instance a number. The tasks that mount its copy continue.
func (o objectRules) numberInstance(instance *statepb.InstanceRecord, number uint32) {
	next := instance.CloneVT()
	next.Key = store.MakeInstanceKey(store.GetVolumeID(instance.Key), number)
	o.store.WriteInstance(next)
	o.store.DeleteInstance(instance.Key)
	for id := range store.ListCopyIDs(next) {
		o.store.OrderMarker(id, false, false)
	}
}

// RemoveVolume removes a volume, an instance or a copy.
func (o *Orchestrator) RemoveVolume(operation *api.RemoveVolume) error {
	rules, c := objectRules{o}, &o.store.Catalog
	defer rules.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	v, err := rules.findChangeableVolume(operation.GetVolume())
	if err != nil {
		return err
	}
	var instances []*statepb.InstanceRecord
	if number, copyID := operation.GetInstance(), operation.GetCopyId(); number != 0 || copyID != 0 {
		instance, err := rules.findInstance(v, number, copyID)
		if err != nil {
			return err
		}
		if copyID != 0 && (instance.CopyId != copyID || store.GetInstanceNumber(instance.Key) != 0) {
			return rules.removeCopy(v, instance, copyID)
		}
		instances = append(instances, instance)
	} else if instances, err = rules.listRemovedInstances(v); err != nil {
		return err
	}
	uses := slices.Collect(o.store.ListUses(v, &o.store.Block.Cost))
	if err := rules.checkUnused(v, instances, uses, operation.GetInstance() == 0 && operation.GetCopyId() == 0); err != nil {
		return err
	}
	// A service with 0 replicas keeps the volume, and with it its place in the writer set.
	isMounted := slices.ContainsFunc(uses, func(use store.VolumeUse) bool { return use.Slot == 0 || use.HasReplicas() })
	if v.Definition.IsShared && isMounted {
		return rejectConflict("service %q mounts volume %s; remove that service or its mount first", uses[0].Service.GetName(), spec.Quote(v.GetName()))
	}
	rules.deleteInstances(instances)
	if !isMounted && store.GetVolumeID(c.SeekInstance(store.MakeInstanceKey(v.Id, 0)).GetKey()) != v.Id {
		o.store.WriteVolume(&statepb.VolumeRecord{Id: v.Id})
	}
	return nil
}

func (o objectRules) listRemovedInstances(v *store.VolumeObject) (instances []*statepb.InstanceRecord, err error) {
	copyCount := 0
	for instance := range o.store.Catalog.ListInstances(store.MakeInstanceKey(v.Id, 0)) {
		if copyCount += 1 + len(instance.OtherCopyIds); copyCount > maxRemovedCopies {
			return nil, rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
				"volume %s has more than %d copies, which one operation cannot delete; first remove single instances", spec.Quote(v.GetName()), maxRemovedCopies)
		}
		o.store.Block.Cost++
		instances = append(instances, instance)
	}
	return instances, nil
}

// deleteInstances orders each marker once, however many of instances share its copy.
func (o objectRules) deleteInstances(instances []*statepb.InstanceRecord) {
	var ids []uint64
	for _, instance := range instances {
		ids = slices.AppendSeq(ids, store.ListCopyIDs(instance))
		o.store.DeleteInstance(instance.Key)
	}
	o.releaseCopies(ids)
}

// releaseCopies is releaseCopy for each distinct element of ids, which it reorders.
func (o objectRules) releaseCopies(ids []uint64) {
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		o.releaseCopy(id)
	}
}

// checkUnused rejects the removal of instances of v if a slot or a task uses one of them, or with isWhole any instance.
func (o objectRules) checkUnused(v *store.VolumeObject, instances []*statepb.InstanceRecord, uses []store.VolumeUse, isWhole bool) error {
	for _, use := range uses {
		if isWhole && use.HasReplicas() || !isWhole && o.usesInstance(use, instances[0]) {
			remedy := "scale it down"
			if use.Service.IsGlobal() {
				remedy = "exclude the worker of one instance with a constraint, and remove only that"
			}
			return rejectConflict("service %q uses volume %s; remove that service or its mount, or %s", use.Service.GetName(), spec.Quote(v.GetName()), remedy)
		}
	}
	isChecked := map[uint64]bool{}
	for _, instance := range instances {
		if err := o.checkNotMoving(instance.Key); err != nil {
			return err
		}
		if instance.CopyId == 0 {
			for t := range o.store.ListTasksOf(instance) {
				return o.rejectMounted(t, v)
			}
		}
		for id := range store.ListCopyIDs(instance) {
			if !isChecked[id] {
				isChecked[id] = true
				if err := o.checkUnmounted(v, id, instance.Key*uint64(store.CountIf(!isWhole))); err != nil {
					return err
				}
			}
		}
	}
	if !v.Definition.IsShared {
		return nil
	}
	if fence := o.store.FindFence(v, 0, 0, &o.store.Block.Cost); fence != nil {
		return rejectConflict("%s", o.store.DescribeFence(fence, v))
	}
	return nil
}

// usesInstance reports whether a slot that the service of use has or desires would mount instance.
func (o objectRules) usesInstance(use store.VolumeUse, instance *statepb.InstanceRecord) bool {
	number, s := store.GetInstanceNumber(instance.Key), use.Service
	switch {
	case s.IsGlobal() && store.IsLost(instance):
		// No move can replace it if another instance has come to its store.
		return false
	case s.IsGlobal() && instance.CopyId != 0:
		w := o.store.GetCopyWorker(o.store.Catalog.GetCopy(instance.CopyId))
		return w != nil && s.GetSlot(w.Index+1) != nil && use.Revision.Placement.Admits(w.Terms)
	case use.Binding.Instance == 0 && use.Slot == 0:
		return number != 0 && number <= s.Replicas
	}
	return use.HasReplicas() && use.Binding.GetInstanceNumber(use.Slot) == number
}

// checkUnmounted rejects a removal while a task mounts the copy with id. If the copy outlasts the removal, only the tasks
// count that mount it as the instance with key, or for 0 as any instance of v.
func (o objectRules) checkUnmounted(v *store.VolumeObject, id, key uint64) error {
	mounted := o.store.Catalog.GetCopy(id)
	w := o.store.GetCopyWorker(mounted)
	if w != nil {
		o.store.Block.Cost += w.Tasks.Len() / store.RowsPerScanCost
	}
	for t, mount := range w.ListMountsOf(id) {
		if mounted.InstanceKeys.Len() == 1 || mount.InstanceKey == key || key == 0 && store.GetVolumeID(mount.InstanceKey) == v.Id {
			return o.rejectMounted(t, v)
		}
	}
	if fence := o.store.FindCopyFence(id, &o.store.Block.Cost); fence != nil {
		return rejectConflict("%s", o.store.DescribeFence(fence, v))
	}
	return nil
}

func (o objectRules) rejectMounted(t *store.Task, v *store.VolumeObject) error {
	return rejectConflict("task %d of service %q still mounts volume %s on worker %s; wait for its exit or, if that machine is off, remove the worker",
		t.ID, t.Template.ServiceName, spec.Quote(v.GetName()), o.store.GetWorkerOf(t.ID).Spec.GetName())
}

// removeCopy removes the copy with id from the instances of v that list it without naming it. instance is one that must list it.
func (o objectRules) removeCopy(v *store.VolumeObject, instance *statepb.InstanceRecord, id uint64) error {
	c := &o.store.Catalog
	if !store.ListsCopy(instance, id) {
		return rejectNotFound("%s has no copy %s; 'quorate volume ps' lists its copies", c.FormatInstanceName(instance.Key), api.FormatCopyID(id))
	}
	if err := o.checkNotMoving(instance.Key); err != nil && !o.store.IsBelowLevel6() {
		return err
	}
	removed := c.GetCopy(id)
	for naming := range c.ListNamingInstances(removed) {
		return rejectConflict("%s names copy %s; remove that instance, or select another copy first", c.FormatInstanceName(naming.Key), api.FormatCopyID(id))
	}
	if err := o.checkUnmounted(v, id, 0); err != nil {
		return err
	}
	for _, key := range slices.Collect(removed.InstanceKeys.Ascend(0)) {
		if store.GetVolumeID(key) == v.Id {
			next := c.GetInstance(key).CloneVT()
			next.OtherCopyIds = slices.DeleteFunc(next.OtherCopyIds, func(other uint64) bool { return other == id })
			o.store.WriteInstance(next)
		}
	}
	o.releaseCopy(id)
	return nil
}

// MoveVolume gives the group of an instance new copies on a worker.
func (o *Orchestrator) MoveVolume(commandID certificate.Hash, operation *api.MoveVolume, authority MoveAuthority) error {
	rules := objectRules{o}
	defer rules.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	v, err := rules.findChangeableVolume(operation.GetVolume())
	switch {
	case err != nil:
		return err
	case v.Definition.IsShared:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "volume %s is shared, so it is on no worker; a drain or a rebalance moves its tasks", spec.Quote(v.GetName()))
	}
	if err := checkMoveOptions(operation); err != nil {
		return err
	}
	var instance *statepb.InstanceRecord
	if operation.GetInstance() != 0 {
		instance, err = rules.findInstance(v, operation.GetInstance(), 0)
	} else {
		instance, err = rules.findLostUnnumberedInstance(v, operation.GetWorker())
	}
	if err != nil {
		return err
	}
	if !operation.GetWithoutData() {
		return rules.moveWithData(commandID, operation, instance, authority)
	}
	return rules.moveGroup(commandID, o.store.FindGroupOf(instance.Key), operation.GetWorker(), authority)
}

func (o objectRules) findLostUnnumberedInstance(v *store.VolumeObject, workerName string) (*statepb.InstanceRecord, error) {
	if w, _ := o.store.FindWorkerByName(workerName); w != nil {
		if instance := o.store.Catalog.GetInstance(store.MakeUnnumberedKey(v.Id, w.StoreID)); store.IsLost(instance) {
			return instance, nil
		}
	}
	return nil, rejectNotFound("volume %s has no lost unnumbered instance on worker %s; name an instance, as in %s",
		spec.Quote(v.GetName()), spec.Quote(workerName), api.FormatInstanceName(v.GetName(), 1))
}

// moveTask is MoveVolume for the group that a slot mounts.
func (o objectRules) moveTask(commandID certificate.Hash, operation *api.MoveTask, authority MoveAuthority) error {
	defer o.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	s, err := o.findReplicatedService(operation.GetService(), "moved")
	if err != nil {
		return err
	}
	number := operation.GetSlot()
	if number == 0 || s.GetSlot(number) == nil {
		return rejectNotFound("service %q has no slot %d", s.GetName(), number)
	}
	if reason := o.store.Catalog.ExplainFreeze(); reason != "" {
		return rejectConflict("no volume can change, because %s", reason)
	}
	g := o.store.FindGroup(s, s.GetSlotRevision(s.GetSlot(number)), number)
	if len(g.Instances) == 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q has no local volume; a drain or a rebalance moves its tasks", s.GetName())
	}
	return o.moveGroup(commandID, g, operation.GetWorker(), authority)
}

func (objectRules) measureMove(*store.Service, uint32) int { return 0 }

// moveGroup gives a new copy to each instance of g that is not usable on the worker with workerName, or on the best other worker.
func (o objectRules) moveGroup(commandID certificate.Hash, g *store.VolumeGroup, workerName string, authority MoveAuthority) error {
	o.store.Block.Cost += g.ReadCount
	if err := cmp.Or(o.checkMovableGroup(g, authority.Scope), o.checkNotPaused()); err != nil {
		return err
	}
	for _, instance := range g.Instances {
		if err := o.checkNotMoving(instance.Key); err != nil {
			return err
		}
	}
	w, err := o.selectGroupTarget(g, workerName, authority)
	if err == nil {
		err = o.checkStoreIsNew(w)
	}
	if err != nil {
		return err
	}
	for index := range g.Instances {
		for _, sibling := range o.listUnusableSiblings(&g.Instances[index], w) {
			if !g.Includes(sibling) && !authority.Scope.CoversVolume(o.store.Catalog.GetVolume(store.GetVolumeID(sibling.Key)).GetName()) {
				return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "the move would also affect a volume outside the key's prefix")
			}
		}
	}
	o.ensureStore(w)
	cause := o.acceptCommand(commandID)
	// The instances that name one copy go on sharing their data.
	movedByCopyID := map[uint64]*statepb.InstanceRecord{}
	for index, instance := range g.Instances {
		if !needsCopyOn(w)(&g.Instances[index]) || o.store.Catalog.GetInstance(instance.Key) != instance.Record {
			continue
		}
		next := &statepb.InstanceRecord{Key: instance.Key, OtherCopyIds: o.listKeptCopies(instance.Record, 0)}
		if moved := movedByCopyID[instance.Record.GetCopyId()]; moved != nil && instance.Copy != nil {
			next.State, next.CopyId, next.OtherCopyIds = moved.State, moved.CopyId, o.listKeptCopies(instance.Record, moved.CopyId)
			o.replaceInstance(next, cause)
			o.store.OrderMarker(next.CopyId, false, false)
			continue
		}
		movedByCopyID[instance.Record.GetCopyId()] = next
		// An engine volume that a copy covers holds outdated data.
		mayAdopt := authority.MayAdopt
		for other := range o.store.Catalog.ListCopiesOn(instance.Volume, w.StoreID) {
			mayAdopt = mayAdopt && other.IsMissing
		}
		o.createInstance(next, o.store.Workers.Get(w.Index), instance.SharesCopies, mayAdopt, cause)
		o.moveSiblings(o.listUnusableSiblings(&g.Instances[index], w), next)
	}
	return nil
}

// listUnusableSiblings returns the other instances for which instance.SharesUnusableCopy holds.
func (o objectRules) listUnusableSiblings(instance *store.GroupInstance, w *store.Worker) (siblings []*statepb.InstanceRecord) {
	if instance.Copy == nil || instance.Copy.StoreId != w.StoreID || o.store.Catalog.GetCopy(instance.Copy.Id) == nil || !needsCopyOn(w)(instance) {
		return nil
	}
	for other := range o.store.Catalog.ListNamingInstances(o.store.Catalog.GetCopy(instance.Copy.Id)) {
		if o.store.Block.Cost++; other.Key != instance.Key && instance.SharesUnusableCopy(other, w) {
			siblings = append(siblings, other)
		}
	}
	return siblings
}

// moveSiblings makes siblings name the new copy of moved. They have no task that is not stopping.
func (o objectRules) moveSiblings(siblings []*statepb.InstanceRecord, moved *statepb.InstanceRecord) {
	if len(siblings) == 0 {
		return
	}
	ids := []uint64{moved.CopyId}
	for _, sibling := range siblings {
		ids = slices.AppendSeq(ids, store.ListCopyIDs(sibling))
		o.store.WriteInstance(&statepb.InstanceRecord{Key: sibling.Key, State: moved.State, CopyId: moved.CopyId, OtherCopyIds: o.listKeptCopies(sibling, moved.CopyId)})
	}
	o.releaseCopies(ids)
}

// needsCopyOn returns the test for the instances that get a new copy in a move to w.
func needsCopyOn(w *store.Worker) func(*store.GroupInstance) bool {
	return func(instance *store.GroupInstance) bool {
		return instance.Copy == nil || instance.Copy.StoreId != w.StoreID || store.IsLost(instance.Record) || store.HasFailedCreation(instance.Record)
	}
}

func (o objectRules) checkMovableGroup(g *store.VolumeGroup, scope spec.Scope) error {
	name := o.store.Catalog.FormatInstanceName(g.Instances[0].Key)
	if g.IsTooLarge {
		return rejectConflict("%s", o.scheduler.ExplainGroupConflict(g))
	}
	isForeign := slices.ContainsFunc(slices.Concat(g.Members, g.StoppedMembers), func(member store.GroupMember) bool { return !scope.Covers(member.Service.GetName()) })
	for _, instance := range g.Instances {
		// A key that covers all services of a volume decides over its data anyway.
		isForeign = isForeign || len(g.Members) == 0 && !scope.CoversVolume(instance.Volume.GetName())
		if len(instance.Record.GetOtherCopyIds()) >= store.MaxInstanceCopies-1 {
			return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "%s has %d copies, which is the limit; delete earlier ones with 'quorate volume rm --copy'",
				o.store.Catalog.FormatInstanceName(instance.Key), store.MaxInstanceCopies)
		}
	}
	if isForeign {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "the move of %s would also affect a service outside the key's prefix", name)
	}
	return nil
}

func (o objectRules) selectGroupTarget(g *store.VolumeGroup, workerName string, authority MoveAuthority) (w *store.Worker, err error) {
	name := o.store.Catalog.FormatInstanceName(g.Instances[0].Key)
	explainRefusal := func(w *store.Worker) string {
		if !authority.Placement.Admits(w.Terms) {
			return "the constraints of the signer's key are not satisfied"
		}
		if first, _ := g.FindSourceClash(needsCopyOn(w), true); first != nil {
			return "two instances of the group have the same source; state 'instance: worker' to let them share a copy"
		}
		return o.scheduler.ExplainGroupRefusal(g, w, needsCopyOn(w))
	}
	if workerName == "" {
		if len(g.Members) == 0 {
			return nil, rejection.New(api.ResultCode_RESULT_CODE_INVALID, "no replica mounts %s, so the scheduler cannot choose its worker; name one with --to", name)
		}
		if w = o.scheduler.SelectGroupWorker(g, func(w *store.Worker) bool {
			isCurrent := slices.ContainsFunc(g.Instances, func(instance store.GroupInstance) bool {
				return instance.Copy != nil && instance.Copy.StoreId == w.StoreID
			})
			return !isCurrent && explainRefusal(w) == ""
		}); w == nil {
			return nil, rejectConflict("no other worker can take %s and all replicas that mount it; with --to WORKER the rejection says why", name)
		}
		return w, nil
	}
	if w, err = o.store.FindWorkerByName(workerName); err != nil {
		return nil, err
	}
	if w = o.assumeStore(w); !slices.ContainsFunc(g.Instances, func(instance store.GroupInstance) bool { return needsCopyOn(w)(&instance) }) {
		return nil, rejectConflict("%s is already on worker %q", name, workerName)
	}
	if reason := explainRefusal(w); reason != "" {
		if blocked, occupant := o.scheduler.FindOccupiedInstance(g, w, needsCopyOn(w)); blocked != nil {
			reason = o.scheduler.DescribeOccupant(blocked.Key, occupant)
		}
		return nil, rejectConflict("worker %q cannot take %s: %s", workerName, name, cmp.Or(o.explainLingeringTask(g, w), reason))
	}
	return w, nil
}

// explainLingeringTask names a stopping task that still mounts a copy of g on w, or returns "".
func (o objectRules) explainLingeringTask(g *store.VolumeGroup, w *store.Worker) string {
	for _, instance := range g.Instances {
		for id := range store.ListCopyIDs(instance.Record) {
			for t := range w.ListMountsOf(id) {
				if t.IsStopping() {
					return "a task that mounts its earlier copy has not stopped yet; repeat the command after its exit"
				}
			}
		}
	}
	return ""
}
