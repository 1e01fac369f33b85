package state

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A removed service depends on secret versions and volumes. The secrets keep the versions that its tombstone names, and the
// removal of a volume is recorded in the tombstone. The indexes exist at every feature level, and are read from level 6.

// removedMount is a mount of a removed service.
type removedMount struct {
	// key is that of the service's tombstone.
	key     string
	binding *store.Binding
	// lastSlot is the highest slot whose data the service needs.
	lastSlot uint32
	isGlobal bool
}

// encodeMountPrefix returns the start of the keys of the mounts whose volume has the name text or, with isPerSlot, a name that
// continues with the slot's number after text.
func encodeMountPrefix(text string, isPerSlot bool) string {
	return encodeRankedKey(uint64(2*len(text)+store.CountIf(isPerSlot)), text)
}

func encodeMountKey(key string, b *store.Binding) string {
	text := b.Pattern
	if b.IsPerSlot {
		text, _, _ = strings.Cut(text, "{{.Task.Slot}}")
	}
	return encodeMountPrefix(text, b.IsPerSlot) + encodeRankedKey(uint64(b.Index), key)
}

func encodeSecretUseKey(name string, version uint64, digest []byte) string {
	return encodeRankedKey(version, string(digest)+name)
}

// indexDependencies adds the tombstone with key to byStack, secretUses and mounts, or takes it out of them.
func (t *tombstoneStore) indexDependencies(key string, row *statepb.StoredTombstone, isAdded bool) {
	if stack := getTombstoneStack(row); stack != "" && isAdded {
		t.byStack.Set(encodeMemberKey(stack, key, row), row.RemovalNumber)
	} else if stack != "" {
		t.byStack.Delete(encodeMemberKey(stack, key, row))
	}
	for _, reference := range row.Service.GetTask().GetSecrets() {
		useKey := encodeSecretUseKey(reference.GetName(), reference.GetVersion(), reference.GetDigest())
		count, _ := t.secretUses.Get(useKey)
		if count += 2*store.CountIf(isAdded) - 1; count == 0 {
			t.secretUses.Delete(useKey)
		} else {
			t.secretUses.Set(useKey, count)
		}
	}
	// A service with 0 replicas is stopped, and may have had any number of them.
	bindings, lastSlot := store.ListBindings(row.Service), cmp.Or(row.Replicas, math.MaxUint32)
	for index := range bindings {
		if b := &bindings[index]; isAdded {
			t.mounts.Set(encodeMountKey(key, b), removedMount{key: key, binding: b, lastSlot: lastSlot, isGlobal: row.Service.Global})
		} else {
			t.mounts.Delete(encodeMountKey(key, b))
		}
	}
}

// isNamedByTombstone reports whether the restore of a removed service needs version of the secret name.
func (c secretController) isNamedByTombstone(name string, version *statepb.SecretVersion) bool {
	return !c.IsBelowLevel6() && c.tombstones.secretUses.Has(encodeSecretUseKey(name, version.Version, version.Digest))
}

// instanceUse is the instances of one volume, with the numbers first to last, that the removed service with key has mounted.
type instanceUse struct {
	key         string
	first, last uint32
}

// findUse returns the instances of volume that m has mounted. slot is the number in the name of volume if that has one for each slot.
func (m removedMount) findUse(volume string, slot uint32) (_ instanceUse, found bool) {
	switch b := m.binding; {
	case !b.HasName(slot, volume):
		return instanceUse{}, false
	case m.isGlobal:
		return instanceUse{m.key, 0, math.MaxUint32}, true
	case b.IsPerSlot:
		return instanceUse{m.key, b.GetInstanceNumber(slot), b.GetInstanceNumber(slot)}, slot <= m.lastSlot
	default:
		return instanceUse{m.key, b.GetInstanceNumber(1), b.GetInstanceNumber(m.lastSlot)}, true
	}
}

// listInstanceUses returns the uses of volume by removed services, and the number of mounts that it has read.
func (t *tombstoneStore) listInstanceUses(volume string) (uses []instanceUse, readCount int) {
	addUses := func(prefix string, slot uint32) {
		for key, mount := range t.mounts.Ascend(prefix) {
			if readCount++; !strings.HasPrefix(key, prefix) {
				break
			}
			if use, found := mount.findUse(volume, slot); found {
				uses = append(uses, use)
			}
		}
	}
	addUses(encodeMountPrefix(volume, false), 1)
	// Any sequence of digits in the name may be the number of a slot.
	for start := range len(volume) {
		for end := start + 1; end <= len(volume) && volume[start] != '0'; end++ {
			slot, err := strconv.ParseUint(volume[start:end], 10, store.SlotNumberBits)
			if err != nil {
				break
			}
			addUses(encodeMountPrefix(volume[:start], true), uint32(slot))
		}
	}
	return uses, readCount
}

// listInstances returns the instance of v with number or, for 0, all of them.
func (s *State) listInstances(v *store.VolumeObject, number uint32) (instances []*statepb.InstanceRecord) {
	for instance := range s.getStore().Catalog.ListInstances(store.MakeInstanceKey(v.Id, number)) {
		if instances = append(instances, instance); number != 0 {
			break
		}
	}
	return instances
}

func (s *State) removeVolume(r *request, removal *api.RemoveVolume) error {
	return s.recordVolumeLosses(r, removal.Volume, removal.Instance, func() error { return s.orchestrator.RemoveVolume(removal) })
}

func (s *State) moveVolume(r *request, move *api.MoveVolume) error {
	applyMove := func() error { return s.orchestrator.MoveVolume(r.command.ID, move, s.getMoveAuthority(r)) }
	if !move.WithoutData {
		return s.chargeScanCost(r, applyMove())
	}
	// The move also affects the instances that share the copy of move.Instance.
	return s.recordVolumeLosses(r, move.Volume, 0, applyMove)
}

// recordVolumeLosses calls apply, which may delete or empty the instance of volume with number or, for 0, any instance. It writes
// volume to the tombstones of the services that have mounted such an instance.
func (s *State) recordVolumeLosses(r *request, volume string, number uint32, apply func() error) error {
	var uses []instanceUse
	var instances []*statepb.InstanceRecord
	if v := s.getStore().Catalog.FindVolume(volume); v != nil && !s.IsBelowLevel6() {
		var readCount int
		if uses, readCount = s.tombstones.listInstanceUses(volume); len(uses) > 0 {
			instances = s.listInstances(v, number)
		}
		r.scanCost += (readCount + len(instances)) / store.RowsPerScanCost
	}
	if err := s.chargeScanCost(r, apply()); err != nil {
		return err
	}
	var lostNumbers []uint32
	for _, before := range instances {
		if after := s.getStore().Catalog.GetInstance(before.Key); after == nil || before.CopyId != 0 && after.CopyId != before.CopyId {
			lostNumbers = append(lostNumbers, store.GetInstanceNumber(before.Key))
		}
	}
	slices.Sort(lostNumbers)
	for _, use := range uses {
		if index, _ := slices.BinarySearch(lostNumbers, use.first); index == len(lostNumbers) || lostNumbers[index] > use.last {
			continue
		}
		if row, _ := s.tombstones.rows.Get(use.key); len(row.LostNames) < maxLostVolumes && !slices.Contains(row.LostNames, volume) {
			row = row.CloneVT()
			row.LostNames = append(row.LostNames, volume)
			s.tombstones.rows.Set(use.key, row)
			r.scanCost += int(row.ChargedBytes >> 10)
		}
	}
	return nil
}
