package orchestrator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file begins and cancels moves with data, and rejects the commands that would interfere with one. volume_moves.go advances them.

// minBandwidthLimit is the lowest MoveVolume.bandwidth_limit besides 0.
const minBandwidthLimit = 64 << 10

func rejectInvalid(format string, arguments ...any) error {
	return rejection.New(api.ResultCode_RESULT_CODE_INVALID, format, arguments...)
}

// checkMoveOptions rejects the options of operation that contradict each other.
func checkMoveOptions(operation *api.MoveVolume) error {
	hasDataOptions := operation.GetBandwidthLimit() != 0 || operation.GetFromWorker() != ""
	switch limit := operation.GetBandwidthLimit(); {
	case operation.GetCancel() && (hasDataOptions || operation.GetWithoutData() || operation.GetWorker() != ""):
		return rejectInvalid("--cancel takes no other option")
	case operation.GetWithoutData() && hasDataOptions:
		return rejectInvalid("a move without data has no bandwidth limit and no from_worker")
	case limit != 0 && limit < minBandwidthLimit:
		return rejectInvalid("the bandwidth limit is %d bytes a second, and must be at least %d", limit, minBandwidthLimit)
	case !operation.GetWithoutData() && operation.GetInstance() == 0:
		return rejectInvalid("an unnumbered instance belongs to its worker; an administrator's 'quorate volume select' gives it a number, with which it can move")
	}
	return nil
}

// moveWithData applies an operation without without_data to instance.
func (o objectRules) moveWithData(commandID certificate.Hash, operation *api.MoveVolume, instance *statepb.InstanceRecord, authority MoveAuthority) error {
	c, g := &o.store.Catalog, o.findMovedGroup(instance.Key)
	if err := o.checkMovableGroup(g, authority.Scope); err != nil {
		return err
	}
	name, sourceStore := c.FormatInstanceName(instance.Key), c.GetStore(c.GetCopy(instance.CopyId).StoreId)
	switch move := c.FindMove(instance.Key); {
	case move != nil:
		return o.changeMove(move, operation, name, authority.Scope)
	case operation.GetCancel():
		return rejectConflict("%s is not moving", name)
	case operation.GetFromWorker() != "" && operation.GetFromWorker() != sourceStore.WorkerName:
		return nil
	case operation.GetWorker() == sourceStore.WorkerName:
		return rejectConflict("%s is already on worker %q", name, sourceStore.WorkerName)
	}
	source := o.store.GetStoreWorker(sourceStore)
	if source == nil || source.Down || !source.HasUsableStore() {
		return rejectConflict("worker %s has the data of %s, and is down or cannot use its store; wait for it, or give up the data with --without-data", sourceStore.WorkerName, name)
	}
	target, err := o.selectMoveTarget(g, source, operation.GetWorker(), authority)
	if err != nil {
		return err
	}
	record := &statepb.MoveRecord{SourceStoreId: source.StoreID, TargetStoreId: target.StoreID, Order: &statepb.MoveOrder{
		SourceWorkerKey: source.Spec.GetKey(), TargetWorkerKey: target.Spec.GetKey(), TargetAddress: target.Spec.GetAddress(), BandwidthLimit: operation.GetBandwidthLimit(),
	}}
	if record.Order.Copies, err = o.listMovedCopies(g, record); err != nil {
		return err
	}
	if err := o.checkMoveLimits(record, source, target); err != nil {
		return err
	}
	o.ensureStore(target)
	record.Cause, record.Order.Id = store.DeferCause(o.acceptCommand(commandID)), o.store.AllocateCopyID()
	for _, moved := range record.Order.Copies {
		moved.Marker.CopyId = o.store.AllocateCopyID()
		o.setMoveFailure(moved.InstanceKey, "")
	}
	o.selectMoveRules().prepareMove(record, g, operation)
	o.store.WriteMove(record)
	return nil
}

// findMovedGroup returns the group of the instance with key. No instance of it may join a copy on the target, because each brings its own data.
func (o objectRules) findMovedGroup(key uint64) *store.VolumeGroup {
	g := o.store.FindMovedGroupOf(key)
	o.store.Block.Cost += g.ReadCount
	for index := range g.Instances {
		g.Instances[index].SharesCopies = false
	}
	return g
}

// changeMove cancels move, or sets its bandwidth limit. name is that of the instance that operation names.
func (o objectRules) changeMove(move *statepb.MoveRecord, operation *api.MoveVolume, name string, scope spec.Scope) error {
	// A scale-down may have divided the group since the move began.
	for _, g := range o.listMovedGroups(move) {
		if err := o.checkMovableGroup(g, scope); err != nil {
			return err
		}
	}
	_, target := o.store.GetMoveWorkers(move)
	switch targetName := target.Spec.GetName(); {
	case operation.GetCancel():
		o.cancelMove(move, "an operator has cancelled it")
	case cmp.Or(operation.GetWorker(), targetName) != targetName:
		return o.rejectMoving(name, move)
	case operation.GetBandwidthLimit() != move.Order.BandwidthLimit:
		o.rewriteMoveOrder(move, func(order *statepb.MoveOrder) { order.BandwidthLimit = operation.GetBandwidthLimit() })
	}
	return nil
}

func (o objectRules) rejectMoving(name string, move *statepb.MoveRecord) error {
	return rejectConflict("%s is moving to worker %s; wait for that, or end it with 'quorate volume move %[1]s --cancel'",
		name, o.store.Catalog.GetStore(move.TargetStoreId).WorkerName)
}

// checkNotMoving rejects a command that changes the instance with key during its move.
func (o objectRules) checkNotMoving(key uint64) error {
	if move := o.store.Catalog.FindMove(key); move != nil {
		return o.rejectMoving(o.store.Catalog.FormatInstanceName(key), move)
	}
	return nil
}

// checkMoves rejects a change of the mounts or the constraints of s while one of its volumes moves.
func (a *volumeAdmission) checkMoves(s changedService) error {
	c := &a.store.Catalog
	if c.CountMovingCopies() == 0 || s.keepsMounts() && slices.Equal(s.previous.Spec.GetPlacement().GetConstraints(), s.Config.Spec.GetPlacement().GetConstraints()) {
		return nil
	}
	for _, move := range c.ListMoves() {
		for _, moved := range move.Order.Copies {
			v := c.GetVolume(store.GetVolumeID(moved.InstanceKey))
			if err := a.charge(1 + len(v.Users)); err != nil {
				return err
			}
			if slices.ContainsFunc(v.Users, func(user *statepb.VolumeUser) bool { return user.ServiceId == s.ID }) && !a.returnsToVolume(s, v) {
				return rejectService(s.Service, "its mounts and constraints cannot change while volume %s is moving; wait for that, or end it with 'quorate volume move --cancel'",
					a.nameVolume(v.GetName()))
			}
		}
	}
	return nil
}

// returnsToVolume reports whether s is restored, or is new and v has had no service. From feature level 6, it then joins a move of v
// as it would by a scale-up from 0 replicas.
func (a *volumeAdmission) returnsToVolume(s changedService, v *store.VolumeObject) bool {
	if s.previous != nil || a.store.IsBelowLevel6() {
		return false
	}
	for range a.before.ListUses(a.before.Catalog.GetVolume(v.Id), &a.cost) {
		return s.isRestore
	}
	return true
}

// checkMovingService rejects two changes of s, which may be nil, to next that checkMoves does not: the removal of the last mount during a move, and
// another image while a move has stopped the tasks, which neither worker would pull before it needs it.
func (o objectRules) checkMovingService(s *store.Service, next *api.ServiceSpec) error {
	c := &o.store.Catalog
	if s == nil || len(s.Config.Bindings) == 0 || c.CountMovingCopies() == 0 || o.store.IsBelowLevel6() {
		return nil
	}
	dropsMounts, changesImage := len(store.ListBindings(next)) == 0, next.GetTask().GetImage() != s.Config.Spec.GetTask().GetImage()
	if !dropsMounts && !changesImage {
		return nil
	}
	for _, move := range c.ListMoves() {
		for _, moved := range move.Order.Copies {
			v := c.GetVolume(store.GetVolumeID(moved.InstanceKey))
			o.scanCost += 1 + len(v.Users)/store.RowsPerScanCost
			switch {
			case !slices.ContainsFunc(v.Users, func(user *statepb.VolumeUser) bool { return user.ServiceId == s.ID }):
			case dropsMounts:
				return rejectService(s, "its mounts cannot change while one of its volumes is moving; wait for that, or end it with 'quorate volume move --cancel'")
			case move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING:
				return rejectService(s, "its image cannot change while the move of one of its volumes sends the last changes; repeat the command after that")
			}
		}
	}
	return nil
}

// selectMoveTarget returns the worker with workerName or, if that is empty, the best one. It prefers a worker that takes
// no part in another move, so that the transfers run in parallel. Instances that no service mounts all go to the first suitable worker
// instead, because a removed service may have mounted them together.
func (o objectRules) selectMoveTarget(g *store.VolumeGroup, source *store.Worker, workerName string, authority MoveAuthority) (*store.Worker, error) {
	if workerName != "" {
		target, err := o.selectGroupTarget(g, workerName, authority)
		if err == nil && target.Spec.GetAddress() == "" {
			return nil, rejectConflict("worker %q has no address at which it could receive the data; restart it with --address", workerName)
		}
		return target, err
	}
	isSuitable := func(w *store.Worker) bool {
		return w.Index != source.Index && w.Spec.GetAddress() != "" && authority.Placement.Admits(w.Terms) && o.scheduler.ExplainGroupRefusal(g, w, needsCopyOn(w)) == ""
	}
	isUnused := len(g.Members)+len(g.StoppedMembers) == 0 && !o.store.IsBelowLevel6()
	isIdle := func(w *store.Worker) bool {
		for range o.store.Catalog.ListMovesOf(w.StoreID) {
			if !isUnused {
				return false
			}
		}
		return isSuitable(w)
	}
	for _, accepts := range [...]func(*store.Worker) bool{isIdle, isSuitable} {
		if target := o.findGroupWorker(g, accepts); target != nil {
			return target, nil
		}
	}
	if target := o.findNewWorker(isSuitable); target != nil {
		return target, nil
	}
	return nil, rejectConflict("no other worker can take %s and all replicas that mount it; with --to WORKER the rejection says why",
		o.store.Catalog.FormatInstanceName(g.Instances[0].Key))
}

// findGroupWorker is SelectGroupWorker also for a group that no replica mounts.
func (o objectRules) findGroupWorker(g *store.VolumeGroup, accepts func(*store.Worker) bool) *store.Worker {
	if len(g.Members) > 0 {
		return o.scheduler.SelectGroupWorker(g, accepts)
	}
	for _, w := range o.store.Workers.Ascend(0) {
		if o.store.Block.SearchCost++; accepts(w) {
			return w
		}
	}
	return nil
}

// listMovedCopies returns the transfers of move for the instances of g, without the IDs of the new copies.
func (o objectRules) listMovedCopies(g *store.VolumeGroup, move *statepb.MoveRecord) (copies []*statepb.MovedCopy, _ error) {
	for index := range g.Instances {
		instance := &g.Instances[index]
		if instance.Copy == nil || instance.Copy.StoreId == move.TargetStoreId && instance.Record.State == api.InstanceState_INSTANCE_STATE_READY {
			continue
		}
		if err := o.checkNotMoving(instance.Key); err != nil {
			return nil, err
		}
		if reason := o.explainUncopyable(instance, move.SourceStoreId); reason != "" {
			return nil, rejectConflict("%s cannot move with its data: %s", o.store.Catalog.FormatInstanceName(instance.Key), reason)
		}
		marked := &statepb.MarkedVolume{Definition: instance.Volume.Definition, Numbers: []uint32{store.GetInstanceNumber(instance.Key)}}
		copies = append(copies, &statepb.MovedCopy{
			InstanceKey: instance.Key, SourceCopyId: instance.Copy.Id, Marker: &statepb.CopyMarker{Version: 1, IsMoving: true, Volumes: []*statepb.MarkedVolume{marked}},
		})
	}
	return copies, nil
}

// explainUncopyable says why the data of instance, which has a copy, cannot be copied from the store with storeID, or returns "".
func (o objectRules) explainUncopyable(instance *store.GroupInstance, storeID uint32) string {
	const manualRemedy = "; copy the data yourself, and use --without-data"
	namingCount := 0
	for range o.store.Catalog.ListNamingInstances(instance.Copy) {
		namingCount++
	}
	o.store.Block.Cost += instance.Copy.InstanceKeys.Len()
	switch {
	case !scheduler.IsCopyable(instance.Volume.Definition):
		return "a host path, an external volume, or one with a plugin or options is not the cluster's to copy" + manualRemedy
	case instance.Record.State != api.InstanceState_INSTANCE_STATE_READY:
		return "it is not ready, and 'quorate volume ps' says why"
	case instance.Copy.StoreId != storeID:
		return "it is mounted together with an instance on another worker, so first move one of them to the other"
	case namingCount > 1:
		return "other instances share its copy" + manualRemedy
	}
	for use := range o.store.ListUses(instance.Volume, &o.store.Block.Cost) {
		if use.Service.IsGlobal() {
			return "a global service mounts the volume, and would continue with an empty copy" + manualRemedy
		}
	}
	return ""
}

func (o objectRules) checkMoveLimits(next *statepb.MoveRecord, source, target *store.Worker) error {
	c := &o.store.Catalog
	rejectExcess := func(format string, arguments ...any) error {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "%s; repeat the command when other moves have ended", fmt.Sprintf(format, arguments...))
	}
	if c.CountMovingCopies()+len(next.Order.Copies) > store.MaxMovingCopies || c.CountCopies()+store.MaxMovingCopies > store.MaxCopies {
		return rejectExcess("at most %d instances can move at once, and the cluster can have %d copies", store.MaxMovingCopies, store.MaxCopies)
	}
	for _, w := range [...]*store.Worker{source, target} {
		copyCount, byteCount := len(next.Order.Copies), next.Order.SizeVT()
		for move := range c.ListMovesOf(w.StoreID) {
			copyCount, byteCount = copyCount+len(move.Order.Copies), byteCount+move.Order.SizeVT()
		}
		if o.store.Block.Cost += copyCount; copyCount > store.MaxStoreMovingCopies || byteCount > store.MaxStoreMoveBytes {
			return rejectExcess("at most %d instances, whose names take %d bytes, can move from or to worker %s at once",
				store.MaxStoreMovingCopies, store.MaxStoreMoveBytes, w.Spec.GetName())
		}
	}
	return nil
}
