package store

import (
	"cmp"
	"encoding/binary"
	"strings"
)

// volumeCopy identifies one copy of a volume, and optionally a program that writes it. workerKey is empty for a shared volume.
type volumeCopy struct {
	volume                 VolumeID
	workerKey, programHash string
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
			s := st.FindService(c.ServiceId)
			writers[c.getCopy(c.ProgramHash)] = s
			if !s.Config.Template.Data.FindMount(c.Volume, c.Slot).IsBind {
				writers[c.getCopy(nil)] = s
			}
		case !st.KeepsVolume(c) && !st.HasAssignedWriter(c.Volume, c.ServiceId, nil):
			abandoned = append(abandoned, c)
		}
	}
	// A service that has left a copy to another one may also have shared it with that one. In doubt, its return waits.
	for _, c := range abandoned {
		writer := writers[c.getCopy(c.ProgramHash)]
		// Another program counts only if it writes a named volume that has left the spec of the claim's service.
		if writer == nil && st.FindService(c.ServiceId).Config.Template.Data.FindMount(c.Volume, c.Slot) == nil {
			writer = writers[c.getCopy(nil)]
		}
		if writer != nil && writer.ID != c.ServiceId {
			next := c.Clone()
			if next.TakeoverSequence = TakeoverByOtherDeploy; writer.IsCreatedWith(st.FindService(c.ServiceId)) {
				next.TakeoverSequence = TakeoverOfExistingService
			}
			st.WriteClaim(next)
		}
	}
}

func (c *Claim) getCopy(programHash []byte) volumeCopy {
	if c.IsShared() {
		return volumeCopy{volume: c.Volume, programHash: string(programHash)}
	}
	return volumeCopy{c.Volume, string(c.WorkerKey), string(programHash)}
}

// sharedUse describes how a service uses a shared volume.
type sharedUse struct {
	patternID                VolumeID
	programHash, environment string
	hasReplicas              bool
}

// anyEnvironment is the sharedUse.environment that matches all services. No list of variables has this text.
const anyEnvironment = "="

func (t *Template) formatEnvironment() string { return strings.Join(t.listSortedVariables(), "\x00") }

// migrateLevel3Creations sets what level 4 records at the creation of a service. The services of one block count as those of one
// command. FindPredecessorService cannot be used, because a service without replicas has no claim on a shared volume.
func (st *Store) migrateLevel3Creations() {
	var services []*Service
	newestServiceIDs := map[sharedUse]uint64{}
	for _, s := range st.Services.Ascend(0) {
		if s.Removed || !s.HasVolumes() {
			continue
		}
		services = append(services, s)
		template := s.Config.Template
		for _, environment := range []string{template.formatEnvironment(), anyEnvironment} {
			for _, mount := range template.Data.Mounts {
				if key := (sharedUse{mount.patternID, template.Data.programHash, environment, s.Replicas > 0}); mount.IsShared && !s.IsGlobal() {
					newestServiceIDs[key] = max(newestServiceIDs[key], s.ID)
				}
			}
		}
	}
	for _, s := range services {
		s = st.EditService(s.GetIndex())
		s.CreationCommandID = binary.BigEndian.AppendUint64(nil, uint64(s.CreatedAtMs))
		if s.PredecessorServiceID = s.findLevel3Predecessor(newestServiceIDs, s.Config.Template.formatEnvironment()); s.PredecessorServiceID == 0 {
			// An update may yet make the environments equal.
			s.PredecessorServiceID = s.findLevel3Predecessor(newestServiceIDs, anyEnvironment)
		}
		if s.PredecessorServiceID != 0 && s.Replicas == 0 && !s.IsGlobal() && s.Stopped.Len() > 0 {
			// A service of its own deploy may have taken over, which no claim shows.
			s.CreationCommandID = nil
		}
	}
}

// findLevel3Predecessor returns another service with the program and a shared volume of s, or 0. At least one of the two has no
// replicas. The relation holds in both directions.
func (s *Service) findLevel3Predecessor(newestServiceIDs map[sharedUse]uint64, environment string) (serviceID uint64) {
	data := &s.Config.Template.Data
	for _, mount := range data.Mounts {
		id := newestServiceIDs[sharedUse{mount.patternID, data.programHash, environment, false}]
		if s.Replicas == 0 && !s.IsGlobal() {
			id = cmp.Or(newestServiceIDs[sharedUse{mount.patternID, data.programHash, environment, true}], id)
		}
		if mount.IsShared && id != s.ID {
			serviceID = max(serviceID, id)
		}
	}
	return serviceID
}
