package query

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The lengths of the lists in the descriptions of volumes.
const (
	maxVolumeWorkers  = 8
	maxInstanceTasks  = 16
	maxAwaitedWorkers = 100
	// maxPageReads is the number of volumes, mounts, instances and tasks after whose reading a page ends, even if it is empty.
	maxPageReads = 1 << 20
)

// listVolumes iterates from the start of the page over the volumes that the reader may see and that the query selects.
func (p *pageBuilder) listVolumes() iter.Seq[*store.VolumeObject] {
	return func(yield func(*store.VolumeObject) bool) {
		for name, v := range p.store.Catalog.ListVolumes(max(p.start.name, p.query.GetVolume())) {
			if cmp.Or(p.query.GetVolume(), name) != name || !p.reserveReads(pagePosition{name: name}) {
				return
			}
			if p.selectsVolume(v) && !yield(v) {
				return
			}
		}
	}
}

// reserveReads counts one read, and ends the page at position after maxPageReads.
func (p *pageBuilder) reserveReads(position pagePosition) bool {
	if p.readCount++; p.readCount <= maxPageReads {
		return true
	}
	p.remainingItems = 0
	return p.reserve(position)
}

// selectsVolume reports whether the reader may see v, and whether the query's service and stack select it. A stack keeps the
// volumes that it has created.
func (p *pageBuilder) selectsVolume(v *store.VolumeObject) bool {
	stack, service := p.query.GetStack(), p.query.GetService()
	if p.scope.CoversVolume(v.GetName()) && service == "" && cmp.Or(stack, v.Definition.Stack) == v.Definition.Stack {
		return true
	}
	for use := range p.store.ListUses(v, &p.readCount) {
		if p.selects(use.Service) {
			return true
		}
	}
	return false
}

// checkVolumeExists does not tell a volume that the reader may not see from a missing one.
func (p *pageBuilder) checkVolumeExists() error {
	name := p.query.GetVolume()
	if v := p.store.Catalog.FindVolume(name); name != "" && (v == nil || !p.selectsVolume(v)) {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "volume %s does not exist", spec.Quote(name))
	}
	return nil
}

func (p *pageBuilder) addVolumes() error {
	for v := range p.listVolumes() {
		if !p.reserve(pagePosition{name: v.GetName()}) {
			break
		}
		addItem(p, &p.result.Volumes, p.describeVolume(v))
	}
	return p.checkVolumeExists()
}

func (p *pageBuilder) describeVolume(v *store.VolumeObject) *api.VolumeInfo {
	catalog, info := &p.store.Catalog, &api.VolumeInfo{Definition: v.Definition}
	for use := range p.store.ListUses(v, &p.readCount) {
		if name := use.Service.GetName(); p.scope.Covers(name) && !slices.Contains(info.Services, name) {
			if info.Services = append(info.Services, name); v.HasWriter(use.Service.ID) {
				info.Writers = append(info.Writers, name)
			}
		}
	}
	slices.Sort(info.Services)
	slices.Sort(info.Writers)
	if len(info.Services) == 0 && p.scope.Prefix != "" {
		// The options may hold a password of a service outside the prefix.
		info.Definition = v.Definition.CloneVT()
		info.Definition.Options = nil
	}
	for instance := range catalog.ListInstances(store.MakeInstanceKey(v.Id, 0)) {
		p.readCount++
		info.InstanceCount++
		info.CreatingCount += uint32(store.CountIf(store.IsCreating(instance)))
		info.LostCount += uint32(store.CountIf(store.IsLost(instance)))
		if info.InstanceCount > maxVolumeWorkers || instance.CopyId == 0 {
			continue
		}
		if name := catalog.GetStore(catalog.GetCopy(instance.CopyId).StoreId).WorkerName; !slices.Contains(info.Workers, name) {
			info.Workers = append(info.Workers, name)
		}
	}
	return info
}

// addInstances lists instances, optionally only those with a copy on selected.
func (p *pageBuilder) addInstances(selected *store.Worker) error {
	for v := range p.listVolumes() {
		first := store.MakeInstanceKey(v.Id, uint32(p.start.key)*uint32(store.CountIf(v.GetName() == p.start.name)))
		for instance := range p.store.Catalog.ListInstances(first) {
			position := pagePosition{name: v.GetName(), key: uint64(uint32(instance.Key))}
			isSelected := (!p.query.GetOnlyLost() || store.IsLost(instance)) && (selected == nil || p.hasCopyOn(instance, selected))
			if !p.reserveReads(position) || isSelected && !p.reserve(position) {
				return nil
			}
			if isSelected {
				addItem(p, &p.result.VolumeInstances, p.describeInstance(v, instance))
			}
		}
	}
	return p.checkVolumeExists()
}

func (p *pageBuilder) hasCopyOn(instance *statepb.InstanceRecord, w *store.Worker) bool {
	for id := range store.ListCopyIDs(instance) {
		listed := p.store.Catalog.GetCopy(id)
		isOnWorker := listed.StoreId == w.StoreID
		for _, claimant := range p.store.Catalog.ListAttachedClaims(listed) {
			isOnWorker = isOnWorker || claimant.Id == w.StoreID
		}
		if isOnWorker {
			return true
		}
	}
	return false
}

func (p *pageBuilder) describeInstance(v *store.VolumeObject, instance *statepb.InstanceRecord) *api.VolumeInstanceInfo {
	catalog := &p.store.Catalog
	info := &api.VolumeInstanceInfo{
		Volume: v.GetName(), Number: store.GetInstanceNumber(instance.Key), State: instance.State,
		Message: p.scheduler.ExplainInstance(instance), CopyId: instance.CopyId,
		Move: p.scheduler.DescribeMove(instance.Key), MoveFailure: instance.MoveFailure,
	}
	for id := range store.ListCopyIDs(instance) {
		listed := catalog.GetCopy(id)
		vs := catalog.GetStore(listed.StoreId)
		info.Copies = append(info.Copies, &api.VolumeCopyInfo{
			Id: id, StoreKey: vs.Key, Worker: vs.WorkerName, IsDetached: vs.IsDetached, IsActive: listed.IsActive, IsMissing: listed.IsMissing,
		})
		for claim, claimant := range catalog.ListAttachedClaims(listed) {
			p.readCount++
			info.Copies = append(info.Copies, &api.VolumeCopyInfo{
				Id: id, StoreKey: claimant.Key, Worker: claimant.WorkerName, IsActive: claim.Marker.IsActive, IsMissing: claim.IsMissing,
			})
		}
		if w := p.store.GetStoreWorker(vs); w != nil && id == instance.CopyId {
			p.readCount += w.Tasks.Len()
		}
	}
	for t := range p.store.ListTasksOf(instance) {
		p.readCount++
		name := fmt.Sprintf("%s.%d", t.Template.ServiceName, t.Slot)
		if t.Template.Global {
			name = t.Template.ServiceName + "." + p.store.GetWorkerOf(t.ID).Spec.GetName()
		}
		// Other instances may name the same copy.
		isMounted := t.Template.Global || slices.ContainsFunc(t.Volumes.ListMounts(), func(mount *statepb.TaskMountRecord) bool { return mount.InstanceKey == instance.Key })
		if isMounted && p.scope.Covers(t.Template.ServiceName) && !slices.Contains(info.Tasks, name) {
			if info.Tasks = append(info.Tasks, name); len(info.Tasks) == maxInstanceTasks {
				break
			}
		}
	}
	return info
}

// DescribeVolumeCluster returns api.ClusterInfo.Volumes, which is nil below feature level 5.
func (q *Reader) DescribeVolumeCluster() *api.VolumeClusterInfo {
	if q.store.IsBelowLevel5() {
		return nil
	}
	catalog := &q.store.Catalog
	info := &api.VolumeClusterInfo{
		IsRestoring: catalog.GetRestoreID() != 0 && !catalog.IsFinishingRestore, IsConverting: catalog.IsMigrating || catalog.IsFinishingRestore,
	}
	if !info.IsRestoring {
		return info
	}
	for name, index := range q.store.WorkersByName.All() {
		if q.store.AwaitsInventory(q.store.Workers.Get(index)) {
			if info.AwaitedWorkerCount++; len(info.AwaitedWorkers) < maxAwaitedWorkers {
				info.AwaitedWorkers = append(info.AwaitedWorkers, name)
			}
		}
	}
	return info
}
