package store

// The functions of this file read the claims of feature level 4 for the raise to level 5.

// DropLevel4Indexes frees the indexes of tasks that feature level 5 does not maintain.
func (st *Store) DropLevel4Indexes() {
	st.Volumes = volumes{claims: st.Volumes.claims, Scan: st.Volumes.Scan, waiters: st.Volumes.waiters}
}

// GetLevel4VolumeID returns the ID under which the claims on the volume or host path with name are stored.
func GetLevel4VolumeID(name string) VolumeID { return hashVolumeName(name) }

// ListClaims returns all claims on volume, by owner and slot.
func (st *Store) ListClaims(volume VolumeID) []*Claim {
	return listClaims(&st.Volumes.claims.byVolume, string(volume))
}

// SeekOwnedSlot returns the lowest slot number from first on in which owner has a claim, or 0.
func (st *Store) SeekOwnedSlot(owner Owner, first uint32) uint32 {
	if c := seekClaim(&st.Volumes.claims.bySlot, owner.makeKey(), owner.makeSlotKey(first)); c != nil {
		return c.Slot
	}
	return 0
}

// ListSharedFences returns the claims on shared volumes that have a fence.
func (st *Store) ListSharedFences() []*Claim { return listClaims(&st.Volumes.claims.sharedFences, "") }

// ExpandLevel3Claims stores the claims that a raise from feature level 3 has left under an unexpanded name, and that s mounts,
// under their expanded names.
func (st *Store) ExpandLevel3Claims(s *Service) { st.noteVolumeConfig(s) }

// FindMountAt returns the mount with index in ContainerSpec.Mounts, or nil if feature level 4 does not track it.
func (d *DataUse) FindMountAt(index uint32) *VolumeMount {
	for position := range d.Mounts {
		if d.Mounts[position].Index == int(index) {
			return &d.Mounts[position]
		}
	}
	return nil
}
