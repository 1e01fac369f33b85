package store

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// FindMovedGroupOf is FindGroupOf for a move with data. From feature level 6, the group also has the ready instances on the same store
// that a replica above the replica count would mount with it, so that the service can be scaled up afterwards.
func (st *Store) FindMovedGroupOf(key uint64) *VolumeGroup {
	g := &VolumeGroup{store: st, includesStoppedMembers: !st.IsBelowLevel6()}
	g.addInstance(st.Catalog.GetVolume(GetVolumeID(key)), key, false)
	g.expand()
	return g
}

// addStoppedReplicas adds the replicas of member, which has the current revision, that are above the replica count and have instances.
func (g *VolumeGroup) addStoppedReplicas(member GroupMember) {
	if member.Slot != 0 {
		if member.Slot > member.Service.Replicas {
			g.addStoppedReplica(member)
		}
		return
	}
	for member.Slot = member.Service.Replicas + 1; !g.IsTooLarge && g.addStoppedReplica(member); member.Slot++ {
		g.IsTooLarge = g.ReadCount > maxGroupReads
	}
}

// addStoppedReplica reports whether the slot of member has an instance that the other slots do not mount.
func (g *VolumeGroup) addStoppedReplica(member GroupMember) (hasOwnInstance bool) {
	g.ReadCount += len(g.StoppedMembers)
	if !slices.ContainsFunc(g.StoppedMembers, func(other GroupMember) bool { return other.Service == member.Service }) {
		g.StoppedMembers = append(g.StoppedMembers, member)
	}
	for index := range member.Revision.Bindings {
		b := &member.Revision.Bindings[index]
		g.ReadCount += mountLookupReads
		mount := g.store.ResolveMount(member.Revision, b, member.Slot)
		if mount.Copy == nil {
			continue
		}
		hasOwnInstance = hasOwnInstance || b.DependsOnSlot()
		if first := g.Instances[0].Copy; first != nil && mount.Copy.StoreId == first.StoreId && mount.Instance.State == api.InstanceState_INSTANCE_STATE_READY {
			g.addInstance(mount.Volume, mount.Key, false)
		}
	}
	return hasOwnInstance
}
