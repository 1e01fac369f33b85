package orchestrator

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A generated volume stays with the name of its service. A command that passes what identifies one service to another may be an exchange
// of their names, so it must say which volume each gets.

// checkExchanges rejects such a command if both services have a generated volume at one path.
func (a *volumeAdmission) checkExchanges(transitions []serviceTransition) error {
	if len(transitions) < 2 {
		return nil
	}
	previousPrograms, nextPrograms, previousCounts := make([]string, len(transitions)), make([]string, len(transitions)), map[string]int{}
	departed := map[string]*store.Service{}
	for index, t := range transitions {
		previousPrograms[index], nextPrograms[index] = a.formatProgram(t.previous), a.formatProgram(t.next)
		if previousCounts[previousPrograms[index]]++; previousPrograms[index] != nextPrograms[index] {
			departed[previousPrograms[index]] = t.previous
		}
	}
	for index, t := range transitions {
		if program := nextPrograms[index]; program != "" && program != previousPrograms[index] && departed[program] != nil {
			if err := a.checkPredecessor(t.next, departed[program], "this image, command and environment"); err != nil {
				return err
			}
		}
	}
	// Only their other settings distinguish the services with one program.
	twins := map[string][]serviceTransition{}
	var twinPrograms []string
	for index, t := range transitions {
		program := previousPrograms[index]
		if t.previous == nil {
			program = nextPrograms[index]
		}
		if program != "" && previousCounts[program] > 0 {
			if twins[program] = append(twins[program], t); len(twins[program]) == 2 {
				twinPrograms = append(twinPrograms, program)
			}
		}
	}
	for _, program := range twinPrograms {
		if err := a.checkPassedSettings(twins[program]); err != nil {
			return err
		}
	}
	return a.charge(0)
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

// checkPassedSettings rejects twins, which have had one program, if one of them gains a setting that another loses.
func (a *volumeAdmission) checkPassedSettings(twins []serviceTransition) error {
	previousOwners, gained := map[specSetting]*store.Service{}, make([][]specSetting, len(twins))
	for index, t := range twins {
		previous, next := a.listSettings(t.previous), a.listSettings(t.next)
		for _, lost := range subtractSettings(previous, next) {
			previousOwners[lost] = t.previous
		}
		gained[index] = subtractSettings(next, previous)
		if err := a.charge(0); err != nil {
			return err
		}
	}
	for index, t := range twins {
		for _, setting := range gained[index] {
			if predecessor := previousOwners[setting]; predecessor != nil {
				if err := a.checkPredecessor(t.next, predecessor, "this program and another of these settings"); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkPredecessor rejects s if it does not say whether it continues with a generated volume of predecessor, from which it takes passed.
func (a *volumeAdmission) checkPredecessor(s, predecessor *store.Service, passed string) error {
	for _, b := range s.Config.Bindings {
		for _, earlier := range predecessor.Config.Bindings {
			if a.cost++; b.Origin != "" && b.Origin == earlier.Origin && b.Mount.GetVolume() == "" && b.Pattern != earlier.Pattern && a.hadInstances(earlier.Pattern) {
				return a.rejectAmbiguousMount(s, &b, earlier.Pattern, "service "+spec.Quote(predecessor.GetName())+" has used with "+passed)
			}
		}
	}
	return a.charge(0)
}

// specSetting is the encoding of a field of a service's spec, or of one element of that field.
type specSetting struct {
	// messageIndex tells the messages of listSettings apart.
	messageIndex int
	encoding     string
}

// listSettings returns all that the spec of s sets, except for the replica count, which ordinary scaling passes between services. It is
// empty if s is nil or has no volume that is named after it.
func (a *volumeAdmission) listSettings(s *store.Service) []specSetting {
	if s == nil || !hasOrigin(s) {
		return nil
	}
	service := s.Config.Spec.CloneVT()
	task, placement := service.Task, service.GetPlacement()
	container := task.GetContainer()
	service.Replicas, service.Task, service.Placement, task.Container = nil, nil, nil, nil
	// A stack file gives each attachment the name of its service as an alias.
	for _, attachment := range task.Networks {
		for _, alias := range attachment.Aliases {
			task.Networks = append(task.Networks, &api.NetworkAttachment{Name: attachment.Name, Aliases: []string{alias}})
		}
		attachment.Aliases = nil
	}
	var settings []specSetting
	for index, message := range []api.Message{service, task, placement, container} {
		for encoded := api.Encode(message); len(encoded) > 0; {
			_, _, size := protowire.ConsumeField(encoded)
			settings, encoded = append(settings, specSetting{index, string(encoded[:size])}), encoded[size:]
			a.cost += 1 + size>>6
		}
	}
	a.cost += registrationCost
	return settings
}

func hasOrigin(s *store.Service) bool {
	return slices.ContainsFunc(s.Config.Bindings, func(b store.Binding) bool { return b.Origin != "" })
}

// subtractSettings returns the elements of minuend that subtrahend lacks.
func subtractSettings(minuend, subtrahend []specSetting) []specSetting {
	isSubtracted := make(map[specSetting]bool, len(subtrahend))
	for _, setting := range subtrahend {
		isSubtracted[setting] = true
	}
	return slices.DeleteFunc(slices.Clone(minuend), func(setting specSetting) bool { return isSubtracted[setting] })
}
