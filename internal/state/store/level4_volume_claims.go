package store

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Claim is an immutable record of the worker on which one slot uses one volume. It is written when a task may start, and
// outlasts the slot and the service. The claims of a volume thus list all of its copies.
type Claim struct {
	*statepb.VolumeClaimRecord
	Volume VolumeID
	Owner  Owner
	Slot   uint32
}

// Owner identifies the services that succeed each other under one name and mode.
type Owner struct {
	ServiceName string
	IsGlobal    bool
}

// GetOwner returns the owner of the claims that tasks of t make.
func (t *Template) GetOwner() Owner { return Owner{t.ServiceName, t.Global} }

func (o Owner) makeKey() string {
	return string(append([]byte(o.ServiceName), 0, byte(CountIf(o.IsGlobal))))
}

func (o Owner) makeSlotKey(number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(o.makeKey()), number))
}

// newClaim returns a claim that names no worker yet.
func newClaim(volume VolumeID, owner Owner, number uint32) *Claim {
	key := []byte(string(volume) + owner.makeSlotKey(number))
	return &Claim{VolumeClaimRecord: &statepb.VolumeClaimRecord{Key: key}, Volume: volume, Owner: owner, Slot: number}
}

// Clone returns a copy to modify, and to pass to WriteClaim.
func (c *Claim) Clone() *Claim {
	clone := *c
	clone.VolumeClaimRecord = c.CloneVT()
	return &clone
}

// DraftClaim returns the claim that says that the slot with number of template uses mount on w, without storing it.
func (st *Store) DraftClaim(template *Template, number uint32, mount *VolumeMount, w *Worker) *Claim {
	c := newClaim(mount.GetID(number), template.GetOwner(), number)
	if previous := st.FindClaim(c.Volume, c.Owner, number); previous != nil {
		c = previous.Clone()
	}
	if c.IsFencedByUpWorker() && !c.IsOn(w) {
		c.FenceClockMs = st.GetFenceExpiry(c)
	}
	c.SetWorker(w)
	if c.ServiceId != template.ServiceID {
		// A new service may start empty, but keeps the use of a shared volume that a worker has created.
		c.ServiceId, c.IsConfirmed, c.IsAdopted = template.ServiceID, false, c.IsAdopted || (c.IsConfirmed && c.IsShared())
	}
	if string(c.SharedDriverHash) != mount.driverHash {
		c.SharedDriverHash, c.IsConfirmed, c.IsAdopted = []byte(mount.driverHash), false, false
	}
	c.IsWriter, c.IsReleased, c.IsContested, c.TakeoverSequence, c.PatternHash = c.IsWriter || mount.IsWritable, false, false, 0, nil
	c.ProgramHash, c.ReleasedAtMs, c.IsLevel3Location = []byte(template.Data.programHash), 0, false
	if mount.IsPerSlot {
		c.PatternHash = []byte(mount.patternID)
	}
	c.ReservingServiceId, c.ServiceRemovedAtMs = 0, 0
	st.recordLowerSlots(c)
	return c
}

// SetWorker points c at w, and resets what is known about the local volume of another worker.
func (c *Claim) SetWorker(w *Worker) {
	if !c.IsOn(w) && !c.IsShared() {
		c.IsConfirmed, c.IsAdopted = false, false
	}
	if !c.IsOn(w) && c.FenceClockMs >= IndefiniteFenceClockMs {
		// Only an operator's move changes the worker of such a claim, and no command could name the removed one afterwards.
		c.FenceClockMs = 0
	}
	c.WorkerKey, c.WorkerName = w.Spec.GetKey(), w.Spec.GetName()
}

// IsOn reports whether c names w.
func (c *Claim) IsOn(w *Worker) bool { return string(c.WorkerKey) == string(w.Spec.GetKey()) }

// IsShared reports whether the volume had the scope shared at its last use.
func (c *Claim) IsShared() bool { return len(c.SharedDriverHash) > 0 }

// IsSuperseded reports whether another service has used the volume since the slot of c last did.
func (c *Claim) IsSuperseded() bool { return c.IsContested || c.TakeoverSequence != 0 }

// IsCurrent reports whether at most jobs have used the volume since the slot of c last did, and none of them another copy in its place.
func (c *Claim) IsCurrent() bool {
	return !c.IsContested && (c.TakeoverSequence == 0 || c.TakeoverSequence == TakeoverByJob)
}

// Matches reports whether c can still decide the worker of a task of template. After a takeover it does so only for the
// services that existed then, such as those of the same deploy, and for the return of its own image.
func (c *Claim) Matches(template *Template) bool {
	return c.TakeoverSequence == 0 || template.ServiceID>>ServiceIndexBits <= c.TakeoverSequence || c.HasImageOf(template)
}

// HasProgramOf reports whether template has the image and the command of the service of c, as it does after a rename.
func (c *Claim) HasProgramOf(template *Template) bool {
	return string(c.ProgramHash) == template.Data.programHash
}

// HasImageOf is HasProgramOf without the command.
func (c *Claim) HasImageOf(template *Template) bool {
	hash := template.Data.programHash
	return hash != "" && strings.HasPrefix(string(c.ProgramHash), hash[:imageHashBytes])
}

// TakeoverOfExistingService is the TakeoverSequence of a claim whose service still existed. That service may yet be renamed, so
// the claim matches all later ones.
const TakeoverOfExistingService = math.MaxUint64

// TakeoverByOtherDeploy replaces TakeoverOfExistingService if no service that has used the volume was created with the claim's.
const TakeoverByOtherDeploy = TakeoverOfExistingService - 1

// TakeoverByJob is the TakeoverSequence if only a job has used the volume, and the services that have returned after it. The
// claim's service may be removed.
const TakeoverByJob = TakeoverOfExistingService - 2

// IsTakenOverByJob reports whether c, which may be nil, is a claim of the service with serviceID and has TakeoverByJob.
func (c *Claim) IsTakenOverByJob(serviceID uint64) bool {
	return c != nil && c.ServiceId == serviceID && c.TakeoverSequence == TakeoverByJob
}

type claimMap = table.Map[string, *Claim]

// claimTable holds the claims of feature level 4.
type claimTable struct {
	byVolume claimMap

	// Derived.

	// byPattern holds the claims with a PatternHash, under that in place of the volume. bySlot has the volume last in its
	// keys, and fenced holds the claims with a FenceClockMs. confirmed holds the confirmed local ones, with the worker's key
	// after the volume.
	byPattern, bySlot, fenced, confirmed claimMap
	// These are subsets of fenced. indefiniteFences has the worker's name first in its keys.
	sharedFences, timedFences, indefiniteFences claimMap
	// fencesByService has the claims of fenced by makeFenceKey.
	fencesByService claimMap
	released        releasedClaims
	// ownerCounts holds the number of owners of each volume.
	ownerCounts table.Map[string, int]
}

func (t *claimTable) fork() claimTable {
	return claimTable{byVolume: t.byVolume.Fork(), byPattern: t.byPattern.Fork(), bySlot: t.bySlot.Fork(),
		fenced: t.fenced.Fork(), confirmed: t.confirmed.Fork(), released: t.released.fork(), ownerCounts: t.ownerCounts.Fork(),
		sharedFences: t.sharedFences.Fork(), timedFences: t.timedFences.Fork(), indefiniteFences: t.indefiniteFences.Fork(),
		fencesByService: t.fencesByService.Fork()}
}

func (t *claimTable) indexClaim(c *Claim, isPresent bool) {
	key := string(c.Key)
	slotKey := key[volumeHashBytes:]
	wasOwner := hasOwner(&t.byVolume, c.Volume, c.Owner)
	setClaim(&t.byVolume, key, c, isPresent)
	count, _ := t.ownerCounts.Get(string(c.Volume))
	if count += CountIf(hasOwner(&t.byVolume, c.Volume, c.Owner)) - CountIf(wasOwner); count == 0 {
		t.ownerCounts.Delete(string(c.Volume))
	} else {
		t.ownerCounts.Set(string(c.Volume), count)
	}
	setClaim(&t.bySlot, slotKey+string(c.Volume), c, isPresent)
	if len(c.PatternHash) > 0 {
		setClaim(&t.byPattern, string(c.PatternHash)+slotKey, c, isPresent)
	}
	if c.IsConfirmed && !c.IsShared() {
		setClaim(&t.confirmed, string(c.Volume)+string(c.WorkerKey)+slotKey, c, isPresent)
	}
	if c.FenceClockMs != 0 {
		t.indexFence(c, isPresent)
	} else if c.IsReleased {
		t.released.indexClaim(c, isPresent)
	}
}

func setClaim(claims *claimMap, key string, c *Claim, isPresent bool) {
	if isPresent {
		claims.Set(key, c)
	} else {
		claims.Delete(key)
	}
}

// seekClaim returns the first claim whose key starts with prefix and is at least first, or nil.
func seekClaim(claims *claimMap, prefix, first string) *Claim {
	if key, c, _ := claims.Seek(first); strings.HasPrefix(key, prefix) {
		return c
	}
	return nil
}

func listClaims(claims *claimMap, prefix string) (found []*Claim) {
	for key, c := range claims.Ascend(prefix) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		found = append(found, c)
	}
	return found
}

// listFirstClaims iterates over the claim with the lowest slot number of each owner of volume.
func listFirstClaims(claims *claimMap, volume VolumeID) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		prefix := string(volume)
		c := seekClaim(claims, prefix, prefix)
		for c != nil && yield(c) {
			c = seekClaim(claims, prefix, prefix+c.Owner.makeKey()+"\xff")
		}
	}
}

// ListFirstClaims returns the claim with the lowest slot number of each owner of volume.
func (st *Store) ListFirstClaims(volume VolumeID) []*Claim {
	return slices.Collect(listFirstClaims(&st.Volumes.claims.byVolume, volume))
}

// FindClaim returns the claim of a slot on volume, or nil.
func (st *Store) FindClaim(volume VolumeID, owner Owner, number uint32) *Claim {
	c, _ := st.Volumes.claims.byVolume.Get(string(volume) + owner.makeSlotKey(number))
	return c
}

// FindFirstClaim returns the claim of owner on volume with the lowest slot number, or nil.
func (st *Store) FindFirstClaim(volume VolumeID, owner Owner) *Claim {
	prefix := string(volume) + owner.makeKey()
	return seekClaim(&st.Volumes.claims.byVolume, prefix, prefix)
}

// HasHigherClaimedSlot reports whether the owner of c has a claim with a higher slot number, on any volume.
func (st *Store) HasHigherClaimedSlot(c *Claim) bool {
	return seekClaim(&st.Volumes.claims.bySlot, c.Owner.makeKey(), c.Owner.makeSlotKey(c.Slot+1)) != nil
}

// ListActiveWriterClaims returns the claims whose slots are meant to write volume. Of each service it reads
// the claim of the slot with number, the first claim, and those of its lowest slot and of one assigned writer.
func (st *Store) ListActiveWriterClaims(volume VolumeID, number uint32, includesTakenOver bool) (active []*Claim) {
	for first := range listFirstClaims(&st.Volumes.claims.byVolume, volume) {
		numbers := []uint32{number, first.Slot}
		if s := st.LookUpService(first.Owner.ServiceName); s != nil {
			lowestIndex, _ := s.Slots.Seek(0)
			numbers = append(numbers, lowestIndex+1, st.findAssignedWriterSlot(volume, s.ID, nil))
		}
		for _, slotNumber := range slices.Compact(numbers) {
			c := st.FindClaim(volume, first.Owner, slotNumber)
			if c != nil && c.IsWriter && (c.TakeoverSequence == 0 || includesTakenOver) && !st.IsIdle(c) {
				active = append(active, c)
			}
		}
	}
	return active
}

// maxPredecessorCandidates bounds the owners that a search for a predecessor or an origin compares for one mount, outside any budget.
const maxPredecessorCandidates = 32

// FindPredecessorService returns Service.PredecessorServiceID for a new service with template: the newest such service, or 0.
func (st *Store) FindPredecessorService(template *Template) (serviceID uint64) {
	for _, mount := range template.Data.Mounts {
		index, readCount := &st.Volumes.claims.byVolume, 0
		if mount.IsPerSlot {
			index = &st.Volumes.claims.byPattern
		}
		for c := range listFirstClaims(index, mount.patternID) {
			if readCount++; !mount.IsShared || readCount > maxPredecessorCandidates {
				break
			}
			if s := st.LookUpService(c.Owner.ServiceName); s != nil && s.ID != template.ServiceID && !s.IsGlobal() && s.Replicas == 0 &&
				s.Config.Template.Data.programHash == template.Data.programHash {
				serviceID = max(serviceID, s.ID)
			}
		}
	}
	return serviceID
}

// HasOtherWriterClaim reports whether a slot other than that of owner with number has written volume. It reads the first claim of
// each owner, and ignores the jobs and the provisional claims on w.
func (st *Store) HasOtherWriterClaim(volume VolumeID, owner Owner, number uint32, w *Worker) bool {
	for c := range listFirstClaims(&st.Volumes.claims.byVolume, volume) {
		isIgnored := c.IsOn(w) && (c.IsJob || c.ProvisionalTaskId != 0)
		if c.IsWriter && !isIgnored && (c.Owner != owner || c.Slot != number) {
			return true
		}
	}
	return false
}

// ListSlotClaims returns the claims of a slot on all volumes.
func (st *Store) ListSlotClaims(owner Owner, number uint32) []*Claim {
	return listClaims(&st.Volumes.claims.bySlot, owner.makeSlotKey(number))
}

// ListConfirmedClaims iterates over the claims whose tasks have run with the local volume on w.
func (st *Store) ListConfirmedClaims(volume VolumeID, w *Worker) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		prefix := string(volume) + string(w.Spec.GetKey())
		for key, c := range st.Volumes.claims.confirmed.Ascend(prefix) {
			if !strings.HasPrefix(key, prefix) || !yield(c) {
				return
			}
		}
	}
}

// IsVolumeRequired reports whether volume has held data on w for a service that still exists. No task may then create it again:
// that service would take the empty volume for its own. Deleting a volume after its services is deliberate.
func (st *Store) IsVolumeRequired(volume VolumeID, w *Worker) bool {
	for c := range st.ListConfirmedClaims(volume, w) {
		if st.HasService(c.ServiceId) {
			return true
		}
	}
	return false
}

// IsVolumeAdopted reports whether the volume of mount in the slot with number belongs to the cluster on w, even if w has not
// created it. It reads one claim of each service, and the slot's own.
func (st *Store) IsVolumeAdopted(number uint32, mount *VolumeMount, w *Worker) bool {
	isAdopted := func(c *Claim) bool {
		if c == nil || string(c.SharedDriverHash) != mount.driverHash {
			return false
		}
		return (c.IsShared() && (c.IsConfirmed || c.IsAdopted)) || (c.IsAdopted && c.IsOn(w))
	}
	for first := range listFirstClaims(&st.Volumes.claims.byVolume, mount.GetID(number)) {
		if isAdopted(first) || isAdopted(st.FindClaim(first.Volume, first.Owner, number)) {
			return true
		}
	}
	return false
}

// ListCounterparts returns the claims of other slots whose data the slot with number of template may be meant to get
// through mount.
//
// The counterpart of a slot is the one with its number. Slot numbers differ between services, so the first slot of a service
// falls back to the other's first, as does any slot for a volume of its own. Further replicas are never drawn to one copy.
func (st *Store) ListCounterparts(template *Template, number uint32, mount *VolumeMount) (counterparts []*Claim) {
	volume, claims := mount.GetID(number), &st.Volumes.claims.byVolume
	s := st.FindService(template.ServiceID)
	lowestIndex, lowest := s.Slots.Seek(0)
	isFirst := template.Global || mount.IsPerSlot || lowest == nil || number <= lowestIndex+1
	for first := range listFirstClaims(claims, volume) {
		same := st.FindClaim(volume, first.Owner, number)
		// A scale-up must not release a slot that waits for the copy of a lower slot of its service.
		isRenumbered := first.ServiceId == s.ID && first.Slot < number && !template.Global && !mount.IsPerSlot && !mount.IsShared
		switch {
		case first.Owner == template.GetOwner() && (same != nil || (s.Replicas != 1 && !isRenumbered)):
		case first.Owner.IsGlobal == template.Global && same != nil:
			counterparts = append(counterparts, same)
			if isFirst && !template.Global && first.ServiceId > same.ServiceId && !same.IsCurrent() {
				// An earlier service of that name has left same, and the later one has used other slot numbers.
				counterparts = append(counterparts, first)
			} else if isFirst {
				if successor := st.findRenumberedClaim(same); successor != nil {
					counterparts = append(counterparts, successor)
				}
			}
		case !isFirst || (first.Owner.IsGlobal && template.Global):
		case !first.Owner.IsGlobal:
			counterparts = append(counterparts, first)
		case !st.KeepsVolume(first) || st.FindService(first.ServiceId).Slots.Len() == 1:
			// The copies of a global service that runs on several workers concern no other service.
			counterparts = append(counterparts, listClaims(claims, string(volume)+first.Owner.makeKey())...)
		}
	}
	return counterparts
}

// HasLeftVolume reports whether the slot with number of the service with serviceID is no longer meant to mount volume, or
// to write it if isWriter is set.
func (st *Store) HasLeftVolume(serviceID uint64, number uint32, volume VolumeID, isWriter bool) bool {
	s := st.FindService(serviceID)
	if s == nil || s.Removed || s.GetSlot(number) == nil || (s.hasExcessSlots() && number > s.Replicas) {
		return true
	}
	mount := s.Config.Template.Data.FindMount(volume, number)
	return mount == nil || (isWriter && !mount.IsWritable)
}

// IsCreatedWith reports whether one command has created both s and other with volumes.
func (s *Service) IsCreatedWith(other *Service) bool {
	return len(s.CreationCommandID) > 0 && string(s.CreationCommandID) == string(other.CreationCommandID)
}

func (s *Service) hasExcessSlots() bool { return !s.IsGlobal() && s.Slots.Len() > int(s.Replicas) }

// KeepsVolume reports whether the service of c is meant to have slots with the mount of c, whether or not that of c is one.
func (st *Store) KeepsVolume(c *Claim) bool {
	s := st.FindService(c.ServiceId)
	return s != nil && !s.Removed && (s.Replicas > 0 || (s.IsGlobal() && s.Slots.Len() > 0)) &&
		s.Config.Template.Data.FindMount(c.Volume, c.Slot) != nil
}

// IsIdle reports whether the slot of c starts no further task that uses the volume as c says, unless a command changes it.
func (st *Store) IsIdle(c *Claim) bool {
	return st.HasLeftVolume(c.ServiceId, c.Slot, c.Volume, c.IsWriter) ||
		st.FindService(c.ServiceId).GetSlot(c.Slot).Phase == PhaseFinished
}

// FindClaimedWorker returns the worker of c, or nil if it has been removed.
func (st *Store) FindClaimedWorker(c *Claim) *Worker {
	if index, found := st.WorkersByKey.Get(string(c.WorkerKey)); found {
		return st.Workers.Get(index)
	}
	return nil
}

// AdmitsClaim reports whether the constraints of r admit the worker of claim. If not, they show that another volume is meant.
// Of a removed worker only the name is known.
func (st *Store) AdmitsClaim(r *ParsedRevision, claim *Claim) bool {
	if w := st.FindClaimedWorker(claim); w != nil {
		return r.Placement.Admits(w.Terms)
	}
	terms := spec.ListWorkerTerms(&api.WorkerSpec{Name: claim.WorkerName})
	isOtherAttribute := func(constraint spec.Constraint) bool {
		return !strings.HasPrefix(constraint.Term, spec.GetValuePrefix("node.hostname"))
	}
	byName := spec.Placement{Constraints: slices.DeleteFunc(slices.Clone(r.Placement.Constraints), isOtherAttribute)}
	return byName.Admits(terms)
}

// SeekClaimedSlot returns the lowest slot number from first on under which a task of r finds data, or 0. That is a
// slot of its own name or else one of another service, whose replica then keeps its number in a rename. A volume for each slot
// also counts while it is in use: a slot cannot change its number once that use has ended.
func (st *Store) SeekClaimedSlot(r *ParsedRevision, first uint32) (number uint32) {
	template := r.Template
	claims, owner := &st.Volumes.claims, template.GetOwner()
	own := seekClaim(&claims.bySlot, owner.makeKey(), owner.makeSlotKey(first))
	if own != nil {
		number = own.Slot
	}
	// A volume that all slots mount does not lead a replica away from the volume that its number selects.
	numbered := st.findPerSlotClaim(template, number)
	keepsNumber := numbered != nil
	hasCurrentData := keepsNumber && numbered.ServiceId == template.ServiceID && numbered.IsWriter && numbered.IsCurrent()
	// The other volumes of an earlier service with this name do not select among the volumes for each slot.
	mayYield := own != nil && own.ServiceId != template.ServiceID && !keepsNumber &&
		slices.ContainsFunc(template.Data.Mounts, func(mount VolumeMount) bool { return mount.IsPerSlot })
	if number == first && !mayYield {
		return number
	}
	var candidates, resumed []*Claim
	for _, mount := range template.Data.Mounts {
		index := &claims.byVolume
		if mount.IsPerSlot {
			index = &claims.byPattern
		} else if mount.IsShared {
			continue
		}
		prefix := string(mount.patternID)
		var eligible, inherited []*Claim
		for other := range listFirstClaims(index, mount.patternID) {
			c := seekClaim(index, prefix+other.Owner.makeKey(), prefix+other.Owner.makeSlotKey(first))
			if c != nil && !c.Matches(template) {
				c = st.findRenumberedClaim(c)
			}
			if c == nil || !c.mayNumberSlots(template, &mount) {
				continue
			}
			eligible = append(eligible, c)
			isInherited := st.IsIdle(c)
			if mount.IsPerSlot {
				isInherited = isInherited || (c.IsWriter && !hasCurrentData)
			} else if own != nil {
				if st.wasPendingFor(r, own.Slot, c) {
					resumed = append(resumed, c)
				}
				isInherited = (isInherited || c.HasProgramOf(template)) && !keepsNumber && (own.IsSuperseded() || st.hasPassedOn(c.Owner, own))
			}
			if isInherited {
				inherited = append(inherited, c)
			}
		}
		if mount.IsPerSlot {
			origins := slices.DeleteFunc(st.listOriginClaims(r, inherited), func(c *Claim) bool { return first > 1 && !c.mayHaveHadSlot(first-1) })
			inherited, resumed = st.filterByOriginSlots(template, inherited, origins), append(resumed, st.listResumedClaims(r, eligible, origins)...)
		}
		candidates = append(candidates, inherited...)
	}
	if own != nil {
		candidates = append(candidates, own)
	}
	// The volumes that another image has for each slot do not lead away from those of this name or image.
	isUnrelated := func(c *Claim) bool { return len(c.PatternHash) > 0 && c.Owner != owner && !c.HasImageOf(template) }
	if slices.ContainsFunc(candidates, func(c *Claim) bool { return len(c.PatternHash) > 0 && c.HasImageOf(template) }) {
		candidates = slices.DeleteFunc(candidates, isUnrelated)
	} else if own != nil {
		candidates = slices.DeleteFunc(candidates, func(c *Claim) bool { return isUnrelated(c) && !st.IsIdle(c) })
	}
	if mayYield && slices.ContainsFunc(candidates, func(c *Claim) bool { return c != own }) {
		candidates, number = slices.DeleteFunc(candidates, func(c *Claim) bool { return c == own }), 0
	}
	preferred := PreferSameProgram(candidates, template)
	// A rename that changes the command may leave lower slots whose volumes the new command has not used yet.
	// A service that runs, or has run beside this one, is no earlier name.
	sameImage := slices.DeleteFunc(slices.Clone(candidates), func(c *Claim) bool {
		isConcurrent := st.KeepsVolume(c) || (hasCurrentData && st.GetReleaseTimeMs(c) > st.FindService(template.ServiceID).CreatedAtMs)
		return len(c.PatternHash) == 0 || !c.HasImageOf(template) || isConcurrent || !st.mayMountCopy(r, c)
	})
	for _, c := range slices.Concat(preferred, sameImage, resumed) {
		if number == 0 || c.Slot < number {
			number = c.Slot
		}
	}
	return number
}

// findPerSlotClaim returns a claim of the slot with number on a volume of template that no other slot mounts, or nil.
func (st *Store) findPerSlotClaim(template *Template, number uint32) *Claim {
	for _, mount := range template.Data.Mounts {
		if c := st.FindClaim(mount.GetID(number), template.GetOwner(), number); mount.IsPerSlot && c != nil {
			return c
		}
	}
	return nil
}

// hasPassedOn reports whether heir has taken over a claim of owner. The other slots of owner then belong to the same service
// under its earlier name, and not to one that uses another copy of the volume.
func (st *Store) hasPassedOn(owner Owner, heir *Claim) bool {
	c := st.FindClaim(heir.Volume, owner, heir.Slot)
	return c != nil && c.IsSuperseded()
}

// PreferSameProgram returns those of claims that have the program of template, or all if there is none or one is contested.
func PreferSameProgram(claims []*Claim, template *Template) []*Claim {
	isOther := func(c *Claim) bool { return !c.HasProgramOf(template) }
	same := slices.DeleteFunc(slices.Clone(claims), isOther)
	if len(same) == 0 || slices.ContainsFunc(same, func(c *Claim) bool { return c.IsContested }) {
		return claims
	}
	return same
}

// WriteClaim stores next in place of the claim with its key.
func (st *Store) WriteClaim(next *Claim) {
	previous, _ := st.Volumes.claims.byVolume.Get(string(next.Key))
	if previous != nil {
		if previous.EqualVT(next.VolumeClaimRecord) {
			return
		}
		st.Volumes.claims.indexClaim(previous, false)
	}
	st.Volumes.claims.indexClaim(next, true)
	st.logClaim(next.VolumeClaimRecord)
}

// DeleteClaim deletes the stored claim c.
func (st *Store) DeleteClaim(c *Claim) {
	st.Volumes.claims.indexClaim(c, false)
	st.logClaim(&statepb.VolumeClaimRecord{Key: c.Key})
}

func (st *Store) logClaim(record *statepb.VolumeClaimRecord) {
	st.Block.HasAffinityChange = true
	st.Block.SearchCost += SlotWriteCost
	st.Log.logRecord(recordVolumeClaim, record)
}

// FenceVolume records that a task of template in the slot with number, on w, may write mount until endClockMs.
func (st *Store) FenceVolume(template *Template, number uint32, mount *VolumeMount, w *Worker, endClockMs int64) {
	next := st.DraftClaim(template, number, mount, w)
	next.IsReleased = true
	if previous := st.FindClaim(next.Volume, next.Owner, number); previous != nil {
		next = previous.Clone()
	}
	next.FenceClockMs = max(next.FenceClockMs, endClockMs)
	st.WriteClaim(next)
}

// IndefiniteFenceClockMs plus the stop time of its task is the FenceClockMs of a fence that time does not end.
const IndefiniteFenceClockMs int64 = 1 << 62

// ExpireFences ends the fences whose time has come.
func (st *Store) ExpireFences() {
	isRunning := func(c *Claim) bool { return c.FenceClockMs > st.ClockMs }
	for _, c := range slices.DeleteFunc(listClaims(&st.Volumes.claims.timedFences, ""), isRunning) {
		next := c.Clone()
		next.FenceClockMs = 0
		st.WriteClaim(next)
	}
}

func (t *claimTable) writeSnapshot(writer *table.Writer) {
	for _, c := range t.byVolume.All() {
		writer.WriteMessage(c.VolumeClaimRecord)
	}
}

func (t *claimTable) readSnapshot(reader *table.Reader, count uint64) {
	const suffixBytes = 1 + 4
	for ; count > 0 && reader.Err() == nil; count-- {
		record := new(statepb.VolumeClaimRecord)
		reader.ReadMessage(record)
		key := string(record.GetKey())
		name, suffix, _ := strings.Cut(key[min(len(key), volumeHashBytes):], "\x00")
		isPatternValid := len(record.PatternHash) == 0 || len(record.PatternHash) == volumeHashBytes
		if name == "" || len(suffix) != suffixBytes || suffix[0] > 1 || suffix[1] != 0 || !isPatternValid || t.byVolume.Has(key) {
			reader.Fail(errors.New("the key of a volume claim is malformed or repeated"))
			return
		}
		t.indexClaim(&Claim{VolumeClaimRecord: record, Volume: VolumeID(key[:volumeHashBytes]), Owner: Owner{name, suffix[0] == 1},
			Slot: binary.BigEndian.Uint32([]byte(suffix[1:]))}, true)
	}
}
