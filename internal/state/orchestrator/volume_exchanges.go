package orchestrator

import (
	"crypto/sha256"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A generated volume stays with the name of its service. A command that passes the program of one service to another may be an exchange
// of their names, so it must say which volume each gets. Other settings do not count, because ordinary updates pass tags and limits.

// checkExchanges rejects such a command if both services have a generated volume at one path.
func (a *volumeAdmission) checkExchanges(transitions []serviceTransition) error {
	if len(transitions) < 2 {
		return nil
	}
	departed, nextPrograms := map[string]*store.Service{}, make([]string, len(transitions))
	for index, t := range transitions {
		if previous, next := a.formatProgram(t.previous), a.formatProgram(t.next); previous != next {
			departed[previous], nextPrograms[index] = t.previous, next
		}
	}
	for index, t := range transitions {
		predecessor := departed[nextPrograms[index]]
		if nextPrograms[index] == "" || predecessor == nil {
			continue
		}
		for _, b := range t.next.Config.Bindings {
			for _, earlier := range predecessor.Config.Bindings {
				if a.cost++; b.Origin != "" && b.Origin == earlier.Origin && b.Mount.GetVolume() == "" && b.Pattern != earlier.Pattern && a.hadInstances(earlier.Pattern) {
					return a.rejectExchange(t.next, &b, earlier.Pattern, "service "+spec.Quote(predecessor.GetName()))
				}
			}
		}
	}
	return a.charge(0)
}

// programChange has the program hashes of the removed and the new user of a generated volume for the path origin.
type programChange struct{ origin, previousHash, nextHash string }

// recreatedMount is a new service's mount of a generated volume that a removed service with another program has left.
type recreatedMount struct {
	service *store.Service
	binding *store.Binding
	programChange
}

// checkRecreatedServices rejects a command that creates two removed services again, each with the other's program.
func (a *volumeAdmission) checkRecreatedServices(created []*store.Service) error {
	if len(created) < 2 {
		return nil
	}
	var mounts []recreatedMount
	mountsByChange := map[programChange]recreatedMount{}
	for _, s := range created {
		nextHash := string(hashProgram(a.formatProgram(s)))
		for index := range s.Config.Bindings {
			b := &s.Config.Bindings[index]
			a.cost += mountCheckCost
			if v := a.before.Catalog.FindFirstVolume(b.Pattern); a.before.Catalog.HasInstances(v) && len(v.LastProgramHash) > 0 && string(v.LastProgramHash) != nextHash {
				mount := recreatedMount{s, b, programChange{v.Definition.Origin, string(v.LastProgramHash), nextHash}}
				mounts, mountsByChange[mount.programChange] = append(mounts, mount), mount
			}
		}
		if err := a.charge(0); err != nil {
			return err
		}
	}
	for _, mount := range mounts {
		if other, isExchanged := mountsByChange[programChange{mount.origin, mount.nextHash, mount.previousHash}]; isExchanged && mount.binding.Mount.GetVolume() == "" {
			return a.rejectExchange(mount.service, mount.binding, other.binding.Pattern, "the removed service "+spec.Quote(other.service.GetName()))
		}
	}
	return nil
}

// rejectExchange rejects the mount b of s, because predecessor has used the volume with the pattern other, and the program of s.
func (a *volumeAdmission) rejectExchange(s *store.Service, b *store.Binding, other, predecessor string) error {
	return rejectService(s, "the mount at %s could mean volume %s, which %s has used with this image, command and environment; "+
		"state 'volume: NAME' in the mount, with %s for this service's own volume, or with the other name if this is that service under a new name",
		spec.Quote(b.Mount.GetTarget()), a.nameVolume(other), predecessor, spec.Quote(b.Pattern))
}

// formatProgram returns the image without its tag, the command and the environment of s, or "" if s is nil or has no volume.
func (a *volumeAdmission) formatProgram(s *store.Service) string {
	if s == nil || len(s.Config.Bindings) == 0 {
		return ""
	}
	program := encodeProgram(s)
	a.cost += mountCheckCost + len(program)>>6
	return program
}

func encodeProgram(s *store.Service) string {
	task := s.Config.Spec.GetTask()
	return string(api.Encode(&api.TaskSpec{Image: task.GetRepository(), Command: task.GetCommand(), Env: task.GetEnv()}))
}

func hashProgram(program string) []byte {
	hash := sha256.Sum256([]byte(program))
	return hash[:]
}
