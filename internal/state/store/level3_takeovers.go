package store

import "encoding/binary"

// volumeCopy identifies one copy of a volume. workerKey is empty for a shared volume.
type volumeCopy struct {
	volume    VolumeID
	workerKey string
}

// MigrateLevel3Takeovers derives the relations between existing services that feature level 3 has not recorded. It runs once all
// tasks have their claims.
func (st *Store) MigrateLevel3Takeovers() {
	st.migrateLevel3Creations()
	var abandoned []*Claim
	writers := map[volumeCopy]*Service{}
	for _, c := range listClaims(&st.Volumes.claims.byVolume, "") {
		switch {
		case !c.IsWriter || c.IsJob || !st.HasService(c.ServiceId):
		case !st.IsIdle(c):
			writers[c.getCopy()] = st.FindService(c.ServiceId)
		case !st.KeepsVolume(c) && !st.HasAssignedWriter(c.Volume, c.ServiceId, nil):
			abandoned = append(abandoned, c)
		}
	}
	// A service that has left a copy to another one may also have shared it with that one. In doubt, its return waits.
	for _, c := range abandoned {
		if writer := writers[c.getCopy()]; writer != nil && writer.ID != c.ServiceId {
			next := c.Clone()
			if next.TakeoverSequence = TakeoverByOtherDeploy; writer.IsCreatedWith(st.FindService(c.ServiceId)) {
				next.TakeoverSequence = TakeoverOfExistingService
			}
			st.WriteClaim(next)
		}
	}
}

func (c *Claim) getCopy() volumeCopy {
	if c.IsShared() {
		return volumeCopy{volume: c.Volume}
	}
	return volumeCopy{c.Volume, string(c.WorkerKey)}
}

// migrateLevel3Creations sets what level 4 records at the creation of a service. The services of one block count as those of one
// command. FindPredecessorService cannot be used, because a service without replicas has no claim on a shared volume.
func (st *Store) migrateLevel3Creations() {
	var services []*Service
	for _, s := range st.Services.Ascend(0) {
		if !s.Removed && s.HasVolumes() {
			services = append(services, s)
		}
	}
	// The keys are a volume's pattern and a program hash.
	stoppedServiceIDs := map[string]uint64{}
	for _, s := range services {
		data := &s.Config.Template.Data
		for _, mount := range data.Mounts {
			if key := string(mount.patternID) + data.programHash; mount.IsShared && mount.IsWritable && !s.IsGlobal() && s.Replicas == 0 {
				stoppedServiceIDs[key] = max(stoppedServiceIDs[key], s.ID)
			}
		}
	}
	for _, s := range services {
		s = st.EditService(s.GetIndex())
		s.CreationCommandID = binary.BigEndian.AppendUint64(nil, uint64(s.CreatedAtMs))
		data := &s.Config.Template.Data
		for _, mount := range data.Mounts {
			if id := stoppedServiceIDs[string(mount.patternID)+data.programHash]; mount.IsShared && id < s.ID {
				s.PredecessorServiceID = max(s.PredecessorServiceID, id)
			}
		}
	}
}
