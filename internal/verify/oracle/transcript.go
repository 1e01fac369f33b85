package oracle

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// logStep adds a line about the operator or a fault to the transcript.
func (w *world) logStep(format string, arguments ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, format+"\n", arguments...)
	}
}

// logEvent adds a line about an agent to the transcript.
func (w *world) logEvent(format string, arguments ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, "        "+format+"\n", arguments...)
	}
}

func (w *world) logCommand(operations []*api.Operation, result *api.Result) {
	if w.transcript == nil {
		return
	}
	var lines []string
	for _, operation := range operations {
		lines = append(lines, formatOperation(operation))
	}
	if w.logStep("$ %s", strings.Join(lines, "\n  + ")); !isApplied(result) {
		w.logStep("  rejected: %s", result.Message)
	}
}

func formatOperation(operation *api.Operation) string {
	switch kind := operation.Kind.(type) {
	case *api.Operation_DeployService:
		return "deploy " + formatSpec(kind.DeployService.Spec)
	case *api.Operation_AddWorker:
		return "add worker " + kind.AddWorker.Spec.Name
	case *api.Operation_SelectVolume:
		return fmt.Sprintf("volume select %s --copy %x", api.FormatInstanceName(kind.SelectVolume.Volume, kind.SelectVolume.Instance), kind.SelectVolume.CopyId)
	case *api.Operation_RemoveVolume:
		return fmt.Sprintf("volume rm %s instance=%d copy=%x", kind.RemoveVolume.Volume, kind.RemoveVolume.Instance, kind.RemoveVolume.CopyId)
	}
	return operation.String()
}

// printableOrder defers the formatting of an order until a transcript needs it.
type printableOrder struct{ order *statepb.CopyOrder }

func (p printableOrder) String() string {
	text := fmt.Sprintf("copy %x", p.order.Marker.CopyId)
	for _, volume := range p.order.Marker.Volumes {
		text += fmt.Sprintf(" %s%v", volume.Definition.Name, volume.Numbers)
	}
	for _, flag := range []struct {
		name  string
		isSet bool
	}{{"active", p.order.Marker.IsActive}, {"create", p.order.MayCreate}, {"adopt", p.order.MayAdopt}, {"delete", p.order.Deletes}} {
		if flag.isSet {
			text += " " + flag.name
		}
	}
	return text
}

// logState ends a transcript with what the operator can see.
func (w *world) logState() {
	for _, service := range w.cluster.listServices() {
		w.logStep("= service %d: %s: %v %s", service.Id, formatSpec(service.Spec), service.RolloutState, service.RolloutMessage)
	}
	for _, info := range w.cluster.listTasks() {
		if info.Assigned || info.State == api.TaskState_TASK_STATE_PENDING || info.State == api.TaskState_TASK_STATE_STOPPING {
			w.logStep("= task %d %s.%d revision %d on %q: %v %s", info.Id, info.Service, info.Slot, info.Revision, info.Worker, info.State, info.Message)
		}
	}
	for _, instance := range w.cluster.listInstances() {
		var locations []string
		for _, info := range instance.Copies {
			locations = append(locations, strings.TrimLeft(info.FormatLocation(), "0"))
		}
		w.logStep("= instance %s: %v %q", api.FormatInstanceName(instance.Volume, instance.Number), instance.State, locations)
	}
}
