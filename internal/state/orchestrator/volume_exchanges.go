package orchestrator

import (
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
	task := s.Config.Spec.GetTask()
	program := string(api.Encode(&api.TaskSpec{Image: task.GetRepository(), Command: task.GetCommand(), Env: task.GetEnv()}))
	a.cost += mountCheckCost + len(program)>>6
	return program
}
