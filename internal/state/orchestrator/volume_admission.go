package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Rules 2 to 5 of docs/internals/volume-objects.md judge a command as a whole, so they run after its last operation, and their
// rejection discards the fork on which it has run. They also register the volumes that its services mount.

// The work on the volumes of one command, in units of about 0.05 microseconds. One unit is the comparison of two mounts.
const (
	maxAdmissionCost = 2 << 20
	// mountCheckCost is the lookup of one mount of one slot, groupCheckCost that of a group besides its reads, and
	// registrationCost the write of a volume.
	mountCheckCost   = 6
	groupCheckCost   = 12
	registrationCost = 36
	// admissionCostPerScanCost converts this cost to the scan cost.
	admissionCostPerScanCost = 64

	// maxImmediateInstances is the number of instances after which a command leaves further ones to the reconciliation.
	maxImmediateInstances = 256
	// maxUnforkedMounts is the number of mounts of new slots up to which a scale-up tries to do without a fork.
	maxUnforkedMounts = 16
)

// ServiceChange is a service that a command has deployed, scaled, rolled back or removed.
type ServiceChange struct {
	Name string
	// IsDeploy is set for a deploy. The services that one command deploys may write a volume together.
	IsDeploy bool
	// IsRestore is set for the deploy of a tombstone's spec. RemovedID is the ID that the service had, if that is known.
	IsRestore bool
	RemovedID uint64
	IsRemoval bool
}

// changedService is a service with volumes, and its state before the command.
type changedService struct {
	*store.Service
	isDeploy, isRestore bool
	// removedID is ServiceChange.RemovedID.
	removedID uint64
	// previous is nil for a new service.
	previous         *store.ParsedRevision
	previousReplicas uint32
	// firstSlot is the lowest slot whose mounts or constraints have changed.
	firstSlot uint32
}

// storeDemand describes the groups of one service that have no store yet.
type storeDemand struct {
	service *store.Service
	first   *store.VolumeGroup
	// missingCounts counts, by volume, the instances that need a store of their own.
	missingCounts map[uint32]int
}

// volumeAdmission is the check of one command.
type volumeAdmission struct {
	objectRules
	// before is the store without the command, and scope is that of its signer.
	before   *store.Store
	scope    spec.Scope
	services []changedService
	// touchedIDs lists the volumes whose users and writers must be checked.
	touchedIDs []uint32
	isTouched  map[uint32]bool
	isDeployed map[uint64]bool
	// firstSlots holds changedService.firstSlot by the IDs of services.
	firstSlots map[uint64]uint32
	// isGrouped holds the replicas whose group has been checked with that of another replica.
	isGrouped map[store.GroupMember]bool
	// demands holds the services with groups that have no store, and placedCount is the number of instances that the command has created.
	demands     []storeDemand
	placedCount int
	cost        int
	// hasConvertedClaims is set if the command is the first to mount data of feature level 4.
	hasConvertedClaims bool
}

// AdmitVolumes applies the volume rules to the changes by which one command has led from before to the store of o. After an
// error, o must be discarded. TakeScanCost includes its work.
func (o *Orchestrator) AdmitVolumes(before *store.Store, changes []ServiceChange, scope spec.Scope) error {
	return o.volumes.admitChanges(before, changes, scope)
}

// NeedsVolumeAdmission reports whether AdmitVolumes may reject operation, or has anything to record for it.
func (o *Orchestrator) NeedsVolumeAdmission(operation *api.ScaleService) bool {
	s, replicas := o.store.LookUpService(operation.GetName()), operation.GetReplicas()
	if s == nil || len(s.Config.Bindings) == 0 || replicas <= s.Replicas || s.IsGlobal() {
		return false
	}
	if int(replicas-s.Replicas)*len(s.Config.Bindings) > maxUnforkedMounts || o.store.Catalog.ExplainFreeze() != "" {
		return true
	}
	for slot := s.Replicas + 1; slot <= replicas; slot++ {
		if !o.store.IsSlotUncontested(s, slot) {
			return true
		}
	}
	return false
}

func (o objectRules) admitChanges(before *store.Store, changes []ServiceChange, scope spec.Scope) error {
	var services []changedService
	for _, change := range changes {
		if s := o.store.LookUpService(change.Name); s != nil && len(s.Config.Bindings) > 0 && !change.IsRemoval {
			changed := changedService{Service: s, isDeploy: change.IsDeploy, isRestore: change.IsRestore, removedID: change.RemovedID}
			if previous := before.FindService(s.ID); previous != nil {
				changed.previous, changed.previousReplicas = previous.Config.ParsedRevision, previous.Replicas
			}
			services = append(services, changed)
		}
	}
	if err := o.admitServices(before, services, scope); err != nil {
		return err
	}
	return o.checkSuccessors(before, changes, scope)
}

func (o objectRules) admitServices(before *store.Store, services []changedService, scope spec.Scope) error {
	if len(services) == 0 {
		return nil
	}
	a := &volumeAdmission{
		objectRules: o, before: before, scope: scope,
		isTouched: map[uint32]bool{}, isDeployed: map[uint64]bool{}, firstSlots: map[uint64]uint32{}, isGrouped: map[store.GroupMember]bool{},
	}
	for _, s := range services {
		if a.isDeployed[s.ID] = a.isDeployed[s.ID] || s.isDeploy; a.firstSlots[s.ID] == 0 {
			s.firstSlot = s.findFirstChangedSlot()
			a.services, a.firstSlots[s.ID] = append(a.services, s), s.firstSlot
		}
	}
	// The command's own budget covers the writes.
	blockCost := o.store.Block.Cost
	defer func() { o.scanCost, o.store.Block.Cost = o.scanCost+a.cost/admissionCostPerScanCost, blockCost }()
	if reason := o.store.Catalog.ExplainFreeze(); reason != "" {
		return a.checkFreeze(reason)
	}
	return a.explainConversion(a.runChecks())
}

func (a *volumeAdmission) runChecks() error {
	for _, step := range [...]func(changedService) error{a.convertClaims, a.checkKeys, a.registerVolumes, a.checkIdentities, a.checkMoves} {
		for _, s := range a.services {
			if err := step(s); err != nil {
				return err
			}
		}
	}
	for _, id := range a.touchedIDs {
		if err := a.checkUsers(id); err != nil {
			return err
		}
	}
	for _, s := range a.services {
		if err := a.checkPlacement(s); err != nil {
			return err
		}
	}
	for _, demand := range a.demands {
		if err := a.checkFreeStores(demand); err != nil {
			return err
		}
	}
	return nil
}

func (s changedService) keepsMounts() bool {
	return s.previous != nil && slices.EqualFunc(s.previous.Bindings, s.Config.Bindings, func(a, b store.Binding) bool {
		return a.Pattern == b.Pattern && a.Instance == b.Instance && a.IsWriter == b.IsWriter && a.Mount.EqualVT(b.Mount)
	})
}

func (s changedService) findFirstChangedSlot() uint32 {
	if s.keepsMounts() && slices.Equal(s.previous.Spec.GetPlacement().GetConstraints(), s.Config.Spec.GetPlacement().GetConstraints()) {
		return s.previousReplicas + 1
	}
	return 1
}

func rejectService(s *store.Service, format string, arguments ...any) error {
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q: "+format, append([]any{s.GetName()}, arguments...)...)
}

// charge adds cost to the work of the command, and rejects it above maxAdmissionCost.
func (a *volumeAdmission) charge(cost int) error {
	if a.cost += cost; a.cost > maxAdmissionCost {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"the command changes the volumes of too many replicas at once: deploy fewer services or replicas, and add the others with further commands")
	}
	return nil
}

// nameVolume returns name, unless the signer may not see that volume.
func (a *volumeAdmission) nameVolume(name string) string {
	if !a.scope.CoversVolume(name) {
		return "outside the key's prefix"
	}
	return spec.Quote(name)
}

// checkFreeze rejects a command that would start a task with volumes while none may start.
func (a *volumeAdmission) checkFreeze(reason string) error {
	for _, s := range a.services {
		if s.previous == nil || s.Replicas > s.previousReplicas || !s.keepsMounts() || store.ReplacesTasks(s.previous.Spec, s.Config.Spec) {
			return rejectService(s.Service, "it has volumes, and %s", reason)
		}
	}
	return nil
}

// checkKeys rejects the mounts of s that could mean another instance or volume than the one that they resolve to.
func (a *volumeAdmission) checkKeys(s changedService) error {
	if s.keepsMounts() {
		return nil
	}
	var previous []store.Binding
	if s.previous != nil {
		previous = s.previous.Bindings
	}
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		err := a.charge(len(previous) + len(s.Config.Bindings))
		if slices.ContainsFunc(previous, func(earlier store.Binding) bool { return earlier.Pattern == b.Pattern }) {
			err = cmp.Or(err, checkOmittedInstance(s, b, previous))
		} else if b.Mount.GetVolume() == "" && !s.isRestore {
			err = cmp.Or(err, a.checkGainedVolume(s, b, previous))
		}
		for _, other := range s.Config.Bindings[:index] {
			isOtherInstance := other.Pattern != b.Pattern || b.Instance != 0 && other.Instance != 0 && b.Instance != other.Instance
			if !b.IsShared && !other.IsShared && isOtherInstance && other.GetSource(1) == b.GetSource(1) {
				err = cmp.Or(err, rejectService(s.Service, "the mounts at %s and %s use two instances of one source, which no worker can hold together",
					spec.Quote(other.Mount.GetTarget()), spec.Quote(b.Mount.GetTarget())))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkOmittedInstance rejects an update that gives a slot another instance of a volume without stating it.
func checkOmittedInstance(s changedService, b *store.Binding, previous []store.Binding) error {
	if b.Mount.StatesInstance() || b.IsShared || s.IsGlobal() {
		return nil
	}
	var changed *store.Binding
	for index, earlier := range previous {
		if earlier.Pattern != b.Pattern {
			continue
		}
		if earlier.Instance == b.Instance || max(s.Replicas, s.previousReplicas) <= 1 && earlier.GetInstanceNumber(1) == b.GetInstanceNumber(1) {
			return nil
		}
		changed = &previous[index]
	}
	return rejectService(s.Service, "the mount at %s states no instance, which would give replicas another instance of volume %s; "+
		"state 'instance: %s' to keep their data, or 'instance: %s' to change it",
		spec.Quote(b.Mount.GetTarget()), spec.Quote(b.Pattern), changed.FormatInstance(), b.FormatInstance())
}

// checkGainedVolume is rule 3, for the mount b that states no volume, and whose volume the previous spec did not use.
func (a *volumeAdmission) checkGainedVolume(s changedService, b *store.Binding, previous []store.Binding) error {
	reject := func(other, relation string) error { return a.rejectAmbiguousMount(s.Service, b, other, relation) }
	for _, earlier := range previous {
		if earlier.Mount.GetVolume() != "" && earlier.Mount.GetTarget() == b.Mount.GetTarget() && earlier.Mount.GetSource() == b.Mount.GetSource() {
			return reject(earlier.Pattern, "it has stated so far")
		}
	}
	if a.isRollbackToVolume(s, b) {
		return nil
	}
	for slot := uint32(1); slot == 1 || b.IsPerSlot && slot <= s.Replicas && a.before.Catalog.HasAliases(); slot++ {
		if err := a.charge(mountCheckCost); err != nil {
			return err
		}
		for other := range a.before.Catalog.ListAliases(b.GetSource(slot)) {
			if other != b.Pattern {
				return reject(other, "has the same source")
			}
		}
	}
	if b.Origin == "" {
		return nil
	}
	for other := range a.before.Catalog.ListPatterns(b.Stack, b.Origin) {
		if !a.isMountedByCommand(other) && other != b.Pattern {
			return reject(other, "comes from "+spec.Quote(b.Origin)+" too")
		}
		if err := a.charge(1); err != nil {
			return err
		}
	}
	return nil
}

// rejectAmbiguousMount rejects the mount b of s, which could also mean the volume with the pattern other.
func (a *volumeAdmission) rejectAmbiguousMount(s *store.Service, b *store.Binding, other, relation string) error {
	return rejectService(s, "the mount at %s could mean volume %s, which %s; state 'volume: NAME' in the mount, with that name to keep the data, or with %s",
		spec.Quote(b.Mount.GetTarget()), a.nameVolume(other), relation, spec.Quote(b.Pattern))
}

// isRollbackToVolume reports whether a rollback gives s the mount b of an existing volume. It takes no key, and its target has used that volume.
func (a *volumeAdmission) isRollbackToVolume(s changedService, b *store.Binding) bool {
	return !s.isDeploy && !a.store.IsBelowLevel6() && a.before.Catalog.FindVolume(b.GetVolumeName(1)) != nil
}

// isMountedByCommand reports whether one of the command's services has replicas, and mounts the volume with pattern.
func (a *volumeAdmission) isMountedByCommand(pattern string) bool {
	return slices.ContainsFunc(a.services, func(changed changedService) bool {
		a.cost += len(changed.Config.Bindings)
		return (changed.Replicas > 0 || changed.IsGlobal()) &&
			slices.ContainsFunc(changed.Config.Bindings, func(binding store.Binding) bool { return binding.Pattern == pattern })
	})
}

// registerVolumes creates the volumes that s mounts and that do not exist, and makes s a user of the others.
func (a *volumeAdmission) registerVolumes(s changedService) error {
	firstSlot := s.firstSlot
	if s.isDeploy && (s.PhaseCounts[store.PhaseUnplaced] > 0 || s.QueuePosition != 0) {
		// The slots may wait for this command to add the service to a writer set.
		firstSlot = 1
	}
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		first, last := uint32(1), uint32(1)
		if b.IsPerSlot {
			first, last = firstSlot, s.Replicas
		}
		for slot := first; slot <= last; slot++ {
			if err := cmp.Or(a.registerVolume(s, b, slot), a.charge(mountCheckCost)); err != nil {
				return err
			}
		}
	}
	return nil
}

// inheritWriter gives the restored service s the place of the removed one in the writer set of v, and returns the volume.
func (a *volumeAdmission) inheritWriter(s changedService, v *store.VolumeObject) *store.VolumeObject {
	if v == nil || s.removedID == 0 || len(v.WriterServiceIds) == 1 || !v.HasWriter(s.removedID) {
		return v
	}
	next := v.CloneRecord()
	next.WriterServiceIds = append(slices.DeleteFunc(slices.Clone(v.WriterServiceIds), func(id uint64) bool { return id == s.removedID }), s.ID)
	slices.Sort(next.WriterServiceIds)
	a.cost += registrationCost
	return a.store.WriteVolume(next)
}

func (a *volumeAdmission) registerVolume(changed changedService, b *store.Binding, slot uint32) error {
	s, v := changed.Service, a.inheritWriter(changed, a.store.Catalog.FindVolume(b.GetVolumeName(slot)))
	if v == nil {
		return a.createVolume(s, b, slot)
	}
	if difference := b.DescribeDifference(v.Definition, slot); difference != "" {
		return rejectService(s, "volume %s %s; correct the mount at %s, or state 'volume: NAME' in it with a new name",
			spec.Quote(v.GetName()), difference, spec.Quote(b.Mount.GetTarget()))
	}
	if v.IsReported && !selectsSameData(v.Definition, b.MakeDefinition(slot)) {
		return rejectService(s, "volume %s is known only from a worker's marker, with the source %s, and the mount at %s differs from that in its source, "+
			"driver, options or 'external'; first deploy the service that has created the volume, "+
			"or state the same in this mount; if the marker is false, 'quorate volume rm' deletes the volume and its data", spec.Quote(v.GetName()), spec.Quote(v.Definition.Source), spec.Quote(b.Mount.GetTarget()))
	}
	isUser := v.HasUser(s.ID, b.GetUserSlot(slot))
	if isUser && len(v.Users) == 1 && (!b.IsWriter || v.HasWriter(s.ID)) {
		// No other service is concerned.
		return nil
	}
	if isUser {
		a.markTouched(v.Id)
		return nil
	}
	next := v.CloneRecord()
	// A deployer has now stated the definition.
	next.Users, next.IsReported = nil, false
	for use := range a.store.ListUses(v, &a.cost) {
		if count := len(next.Users); count == 0 || next.Users[count-1].ServiceId != use.Service.ID || next.Users[count-1].Slot != use.Slot {
			next.Users = append(next.Users, &statepb.VolumeUser{ServiceId: use.Service.ID, Slot: use.Slot})
		}
	}
	if len(next.Users) >= store.MaxVolumeServices {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "service %q: volume %s is mounted by %d services, which is the limit; "+
			"state 'volume: NAME' with a new name, or the scope disposable if it holds no data", s.GetName(), spec.Quote(v.GetName()), len(next.Users))
	}
	if next.Users = append(next.Users, &statepb.VolumeUser{ServiceId: s.ID, Slot: b.GetUserSlot(slot)}); len(next.Users) > 1 {
		a.markTouched(v.Id)
	} else if b.IsWriter && (!changed.isRestore || !v.HasWriter(s.ID)) {
		next.WriterServiceIds = []uint64{s.ID}
	}
	a.store.WriteVolume(next)
	a.cost += registrationCost
	return nil
}

func (a *volumeAdmission) markTouched(id uint32) {
	if !a.isTouched[id] {
		a.isTouched[id], a.touchedIDs = true, append(a.touchedIDs, id)
	}
}

func (a *volumeAdmission) createVolume(s *store.Service, b *store.Binding, slot uint32) error {
	if c := &a.store.Catalog; c.CountVolumes() >= store.MaxVolumes {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d volumes, which is the limit; remove unused ones with 'quorate volume rm'", c.CountVolumes())
	}
	record := &statepb.VolumeRecord{
		Id: a.store.Catalog.AllocateVolumeID(), Definition: b.MakeDefinition(slot), Users: []*statepb.VolumeUser{{ServiceId: s.ID, Slot: b.GetUserSlot(slot)}},
	}
	if size := (&api.VolumeDefinition{Options: record.Definition.Options}).SizeVT(); size > store.MaxVolumeOptionBytes {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q: the driver options of the mount at %s have %d bytes, and the limit is %d",
			s.GetName(), spec.Quote(b.Mount.GetTarget()), size, store.MaxVolumeOptionBytes)
	}
	if err := spec.CheckDefinitionContent(record.Definition); err != nil && !a.store.IsBelowLevel6() {
		// The cluster would not accept the volume's markers after a restore.
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q: the mount at %s is invalid once its placeholders are expanded: %s",
			s.GetName(), spec.Quote(b.Mount.GetTarget()), err.Error())
	}
	if b.IsWriter {
		record.WriterServiceIds = []uint64{s.ID}
	}
	a.store.WriteVolume(record)
	a.cost += registrationCost + record.Definition.SizeVT()>>6
	if b.IsShared {
		a.store.WriteInstance(&statepb.InstanceRecord{Key: store.MakeInstanceKey(record.Id, 1), State: api.InstanceState_INSTANCE_STATE_READY})
		a.cost += mountCheckCost
	}
	return nil
}

// checkUsers applies the first case of rule 2, and rule 4, to the volume with id.
func (a *volumeAdmission) checkUsers(id uint32) error {
	v := a.store.Catalog.GetVolume(id)
	var numbered, writers []store.VolumeUse
	for use := range a.store.ListUses(v, &a.cost) {
		if use.IsCurrent() && !use.Service.IsGlobal() && !use.Binding.IsShared && !use.Binding.IsPerSlot {
			numbered = append(numbered, use)
		}
		if use.IsCurrent() && use.Binding.IsWriter {
			writers = append(writers, use)
		}
	}
	err := cmp.Or(a.charge(mountCheckCost), checkUnstatedInstances(v, numbered), a.admitWriters(id, writers, func(id uint64) bool { return a.isDeployed[id] }))
	for _, writer := range writers {
		if own := writer.Service.ID; err == nil && a.firstSlots[own] != 0 && !a.isDeployed[own] {
			err = a.admitWriters(id, writers, func(id uint64) bool { return id == own })
		}
	}
	return err
}

// checkUnstatedInstances rejects uses, the mounts of v by replicated services, if it is unclear which instances they share.
func checkUnstatedInstances(v *store.VolumeObject, uses []store.VolumeUse) error {
	writer := slices.IndexFunc(uses, func(use store.VolumeUse) bool {
		return use.Binding.IsWritable && !use.Revision.Spec.GetJob() && use.Service.Replicas > 1
	})
	unstated := slices.IndexFunc(uses, func(use store.VolumeUse) bool { return !use.Binding.Mount.StatesInstance() })
	if writer < 0 || unstated < 0 {
		return nil
	}
	other := slices.IndexFunc(uses, func(use store.VolumeUse) bool { return use.Service != uses[writer].Service })
	if other < 0 {
		return nil
	}
	return rejectService(uses[writer].Service, "it has several replicas, and shares volume %s with service %q, so each mount must state its instance, and service %q does not; "+
		"state 'instance: 1' for one set of data on one worker, or 'instance: slot' for one set for each replica",
		spec.Quote(v.GetName()), uses[other].Service.GetName(), uses[unstated].Service.GetName())
}

// admitWriters is rule 4 for the writers of the volume with id. isIncluded selects the services that are checked together.
func (a *volumeAdmission) admitWriters(id uint32, writers []store.VolumeUse, isIncluded func(serviceID uint64) bool) error {
	v := a.store.Catalog.GetVolume(id)
	var includedIDs []uint64
	var newcomer, omitted *store.Service
	hasNewcomer := false
	for _, writer := range writers {
		switch s := writer.Service; {
		case !isIncluded(s.ID):
			if writer.HasReplicas() {
				omitted = s
			}
			continue
		case !v.HasWriter(s.ID):
			if hasNewcomer = true; writer.HasReplicas() {
				newcomer = s
			}
		}
		includedIDs = append(includedIDs, writer.Service.ID)
	}
	a.cost += len(writers)
	switch {
	case hasNewcomer && omitted == nil:
		next := v.CloneRecord()
		slices.Sort(includedIDs)
		next.WriterServiceIds = slices.Compact(includedIDs)
		a.store.WriteVolume(next)
		a.cost += registrationCost
	case newcomer != nil:
		return rejectService(newcomer, "service %q writes volume %s; if this service replaces it, remove it, scale it to 0 or deploy with --prune; "+
			"to let both write, deploy them in one stack, or state 'sharing: all' in this mount; to only read, make the mount read-only",
			omitted.GetName(), spec.Quote(v.GetName()))
	}
	return nil
}

// checkPlacement is rule 5, and the last case of rule 2, for the changed slots of s.
func (a *volumeAdmission) checkPlacement(s changedService) error {
	r := s.Config.ParsedRevision
	if s.IsGlobal() || !slices.ContainsFunc(r.Bindings, func(b store.Binding) bool { return !b.IsShared }) {
		return nil
	}
	lastSlot := s.Replicas
	if !slices.ContainsFunc(r.Bindings, func(b store.Binding) bool { return !b.IsShared && b.DependsOnSlot() }) {
		// All slots are in one group.
		lastSlot = min(lastSlot, s.firstSlot)
	}
	demand := storeDemand{service: s.Service, missingCounts: map[uint32]int{}}
	for slot := s.firstSlot; slot <= lastSlot; slot++ {
		if err := a.charge(mountCheckCost * len(r.Bindings)); err != nil {
			return err
		}
		if a.store.IsSlotUncontested(s.Service, slot) {
			continue
		}
		if err := a.checkOwnCopies(s.Service, slot); err != nil {
			return err
		}
		if a.isGrouped[store.GroupMember{Service: s.Service, Revision: r, Slot: slot}] {
			continue
		}
		g := a.store.FindGroup(s.Service, r, slot)
		if err := cmp.Or(a.checkGroup(s.Service, g), a.charge(groupCheckCost+g.ReadCount+len(g.Instances)*len(g.Instances)/store.RowsPerScanCost)); err != nil {
			return err
		}
		for _, member := range g.Members[1:] {
			a.isGrouped[member] = true
		}
		if anchor, _ := g.FindAnchors(); anchor != nil {
			a.completeGroup(g, anchor)
			continue
		}
		demand.first = cmp.Or(demand.first, g)
		for _, instance := range g.Instances {
			if instance.Copy == nil && !instance.SharesCopies && (store.GetInstanceNumber(instance.Key) == slot || g == demand.first) {
				demand.missingCounts[instance.Volume.Id]++
			}
		}
	}
	if demand.first != nil {
		a.demands = append(a.demands, demand)
	}
	return nil
}

// checkOwnCopies rejects the slot with number if it would write a copy that a replica writes as another instance, unless one of
// their mounts states "instance: worker".
func (a *volumeAdmission) checkOwnCopies(s *store.Service, number uint32) error {
	c, r := &a.store.Catalog, s.Config.ParsedRevision
	for index := range r.Bindings {
		b := &r.Bindings[index]
		if !b.NeedsOwnCopy() {
			continue
		}
		mount := a.store.ResolveMount(r, b, number)
		if mount.Copy == nil || mount.Copy.InstanceKeys.Len() == 1 {
			continue
		}
		for use := range a.store.ListUses(mount.Volume, &a.cost) {
			if key := a.findSharingInstance(mount, use); key != 0 {
				return rejectService(s, "%s and %s have one copy, so two replicas would write one directory; state 'instance: worker' in the mount at %s to let them, "+
					"or give one an empty copy with 'quorate volume move %s --without-data --to WORKER'",
					c.FormatInstanceName(mount.Key), c.FormatInstanceName(key), spec.Quote(b.Mount.GetTarget()), c.FormatInstanceName(key))
			}
		}
	}
	return nil
}

// findSharingInstance returns the key of another instance that names the copy of mount, and that use needs for itself, or 0.
func (a *volumeAdmission) findSharingInstance(mount store.ResolvedMount, use store.VolumeUse) uint64 {
	if !use.IsCurrent() || use.Service.IsGlobal() || !use.HasReplicas() || !use.Binding.NeedsOwnCopy() {
		return 0
	}
	lastKey := store.MakeInstanceKey(mount.Volume.Id, use.Binding.GetInstanceNumber(use.Service.Replicas))
	for key := range mount.Copy.InstanceKeys.Ascend(store.MakeInstanceKey(mount.Volume.Id, use.Binding.GetInstanceNumber(1))) {
		if a.cost += mountCheckCost; key > lastKey {
			break
		}
		if key != mount.Key && a.store.Catalog.GetInstance(key).CopyId == mount.Copy.Id {
			return key
		}
	}
	return 0
}

// completeGroup creates the missing instances of g beside anchor at once, so that no group with a free choice takes that store first.
// The reconciliation creates those beyond maxImmediateInstances.
func (a *volumeAdmission) completeGroup(g *store.VolumeGroup, anchor *store.GroupInstance) {
	w := a.store.GetCopyWorker(anchor.Copy)
	if w == nil || !w.CanAct() || !w.HasUsableStore() || store.IsLost(anchor.Record) || a.placedCount >= maxImmediateInstances || a.store.Catalog.FindAbsentStore() != nil {
		return
	}
	for _, instance := range g.Instances {
		if instance.Copy == nil {
			a.createInstance(&statepb.InstanceRecord{Key: instance.Key}, w, instance.SharesCopies, false, nil)
			a.placedCount, a.cost = a.placedCount+1, a.cost+4*registrationCost
		}
	}
}

func (a *volumeAdmission) checkGroup(s *store.Service, g *store.VolumeGroup) error {
	c := &a.store.Catalog
	for _, instance := range g.Instances {
		if instance.Record != nil {
			continue
		}
		if unnumbered := c.FindUnnumberedInstance(instance.Volume.Id); unnumbered != nil {
			name, copyID := c.FormatInstanceName(instance.Key), api.FormatCopyID(unnumbered.CopyId)
			return rejectService(s, "it needs the new instance %s, but a global service or the raise has left an unnumbered one on worker %s; "+
				"'quorate volume select %s --copy %s' uses that, and 'quorate volume rm %s --copy %s' deletes it",
				name, c.GetStore(c.GetCopy(unnumbered.CopyId).StoreId).WorkerName, name, copyID, instance.Volume.GetName(), copyID)
		}
	}
	if conflict := a.scheduler.ExplainGroupConflict(g); conflict != "" {
		return rejectService(s, "%s", conflict)
	}
	if c.CountCopies() >= store.MaxCopies && slices.ContainsFunc(g.Instances, func(instance store.GroupInstance) bool { return instance.Record == nil }) {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d copies of volumes, which is the limit; remove unused ones with 'quorate volume rm'", c.CountCopies())
	}
	anchor, _ := g.FindAnchors()
	if anchor == nil || store.IsLost(anchor.Record) {
		return nil
	}
	w := a.store.GetCopyWorker(anchor.Copy)
	for _, member := range g.Members {
		// A label that the worker has lost concerns only the replicas that the command changes.
		firstSlot, isChanged := a.firstSlots[member.Service.ID]
		isChanged = isChanged && member.Revision == member.Service.Config.ParsedRevision && cmp.Or(member.Slot, member.Service.Replicas) >= firstSlot
		if isChanged && w != nil && !member.Revision.Placement.Admits(w.Terms) {
			name := c.FormatInstanceName(anchor.Key)
			if !a.store.IsBelowLevel6() && a.scheduler.CanMoveWithData(anchor.Key) {
				return rejectService(member.Service, "its constraints exclude worker %s, which has volume %s; keep admitting that worker, or else take the data along: "+
					"admit both workers, run 'quorate volume move %s --to WORKER', and then deploy this", w.Spec.GetName(), name, name)
			}
			return rejectService(member.Service, "its constraints exclude worker %s, which has volume %s; keep admitting that worker, or else give up the data: "+
				"admit both workers, run 'quorate volume move %s --without-data --to WORKER', and then deploy this", w.Spec.GetName(), name, name)
		}
	}
	return nil
}

// checkFreeStores rejects demand if the workers that the constraints of its first group admit cannot hold the new instances. If the
// service's own constraints admit no worker, its replicas are pending like any others.
func (a *volumeAdmission) checkFreeStores(demand storeDemand) error {
	s, g := demand.service, demand.first
	var arena bitmap.Arena
	admitted := a.scheduler.ListAdmittedWorkers(g, &arena)
	if err := a.charge(len(a.store.WorkerSets.All) * len(g.Members) / store.RowsPerScanCost); err != nil {
		return err
	}
	name := a.store.Catalog.FormatInstanceName(g.Instances[0].Key)
	if len(admitted) == 0 {
		if len(a.store.WorkerSets.FilterByConstraints(&arena, a.store.WorkerSets.All, s.Config.ParsedRevision)) == 0 {
			return nil
		}
		return rejectService(s, "no worker satisfies the constraints of all services that must be with volume %s; relax their constraints", name)
	}
	for index := range g.Instances {
		instance, freeCount := &g.Instances[index], 0
		neededCount := demand.missingCounts[instance.Volume.Id]
		for workerIndex := range admitted.All() {
			if freeCount += store.CountIf(g.FindOccupant(instance, a.store.Workers.Get(workerIndex)) == 0); freeCount >= neededCount {
				break
			}
			if err := a.charge(mountCheckCost); err != nil {
				return err
			}
		}
		if freeCount < neededCount {
			return rejectService(s, "volume %s needs %d new instances, and a worker holds only one instance of a source, which leaves %d of %d admitted workers; add workers, "+
				"use {{.Task.Slot}} in the name, mount it read-only, state 'instance: 1' or 'instance: worker' to share the data, or remove unused instances with 'quorate volume rm'",
				spec.Quote(instance.Volume.GetName()), neededCount, freeCount, admitted.Count())
		}
	}
	return nil
}

func (o objectRules) checkDeploy(existing *store.Service, next *api.ServiceSpec, _ uint32, _ *api.DeployService) error {
	if err := o.checkMovingService(existing, next); err != nil {
		return err
	}
	var previous *api.ServiceSpec
	if existing != nil {
		previous = existing.Config.Spec
	}
	return rejection.WrapInvalid(cmp.Or(spec.CheckContradictions(next.Task), spec.CheckVolumeNames(previous, next)))
}

func (objectRules) checkScale(*store.Service, uint32) error { return nil }

func (objectRules) measureRollback(*store.Service, *api.ServiceSpec) int { return 0 }

// checkRollback tries an automatic rollback on a fork. AdmitVolumes checks a manual one.
func (o objectRules) checkRollback(s *store.Service, target *api.ServiceSpec, isAutomatic bool) error {
	if !isAutomatic || len(store.ListBindings(target)) == 0 {
		return o.checkMovingService(s, target)
	}
	trial := o.Fork()
	cause := store.DeferCause(s.Rollout.Cause)
	trial.revisions.rollBack(trial.store.EditService(s.GetIndex()), target, cause)
	err := trial.volumes.admitChanges(o.store, []ServiceChange{{Name: s.GetName()}}, spec.Scope{Prefix: s.GetName()})
	o.store.Block.Cost += 2 * trial.scanCost * store.RowsPerScanCost
	return err
}

// recordAutomaticRollback registers the volumes of a rollback that checkRollback has allowed.
func (o objectRules) recordAutomaticRollback(s *store.Service, previous *store.ParsedRevision, previousReplicas uint32) {
	if len(s.Config.Bindings) > 0 {
		scanCost := o.scanCost
		_ = o.admitServices(o.store, []changedService{{Service: s, previous: previous, previousReplicas: previousReplicas}}, spec.Scope{})
		o.scanCost = scanCost
	}
}

func (objectRules) recordCreation(*store.Service, *api.Cause) {}

func (objectRules) recordDesiredState(*store.Service, *api.Cause) {}

func (o objectRules) recordRemoval(s *store.Service) {
	o.stopStandbyTasksOf(s)
	o.recordLastWriter(s)
}
