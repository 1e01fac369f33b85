package compose

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
)

// ApplySwarmRules gives service, which stack files or flags have described, the meaning that it has in Swarm.
// current is its task spec until now, or nil. A task spec that equals it is left alone, so that no task is replaced.
func ApplySwarmRules(service *api.ServiceSpec, current *api.TaskSpec) (notices []string, err error) {
	for _, policy := range []*api.UpdatePolicy{service.Update, service.Rollback} {
		if policy != nil && policy.GetMonitorMs() == 0 {
			policy.MonitorMs = nil
		}
	}
	if service.Rollback.GetFailureAction() == api.FailureAction_FAILURE_ACTION_ROLLBACK {
		// Swarm does not roll a rollback back.
		service.Rollback.FailureAction = api.FailureAction_FAILURE_ACTION_PAUSE
	}
	if service.Placement != nil {
		service.Placement.Constraints = slices.DeleteFunc(service.Placement.Constraints, IsAlwaysSatisfied)
	}
	task := service.Task
	if normalizeTask(task); current != nil && task.EqualVT(normalizeTask(current.CloneVT())) {
		service.Task = current.CloneVT()
		return nil, nil
	}
	for _, field := range taskspec.ListTemplates(task) {
		bound := bindLabels(*field, service)
		if _, err := taskspec.ExpandText(bound, taskspec.Identity{}); err == nil {
			*field = bound
		} else {
			notices = []string{"values with a {{...}} that is not a supported placeholder are passed unexpanded"}
		}
	}
	signal, err := taskspec.ParseSignal(task.StopSignal)
	if strings.Contains(task.StopSignal, "+") {
		// Every release of the managers and workers accepts the number.
		task.StopSignal = strconv.Itoa(signal)
	}
	return notices, err
}

// normalizeTask removes the differences of form between flags, stack files and other clients, and returns task.
func normalizeTask(task *api.TaskSpec) *api.TaskSpec {
	if task.Container.SizeVT() == 0 {
		task.Container = nil
	}
	if check := task.HealthCheck; check != nil {
		check.ImageCommand = !check.Disabled && len(check.Command) == 0 && check.HttpPort == 0 && check.TcpPort == 0
	}
	return task
}

// IsAlwaysSatisfied reports whether a constraint only asks for Linux, which every worker runs. A spec does not store it.
func IsAlwaysSatisfied(constraint string) bool {
	compact := strings.ToLower(strings.Join(strings.Fields(constraint), ""))
	return compact == "node.platform.os==linux" || compact == "node.platform.os!=windows"
}

var labelPlaceholderPattern = regexp.MustCompile(`\{\{ *(?:index +\.Service\.Labels +"([^"\\]*)"|\.Service\.Labels\.(\w+)) *\}\}`)

// bindLabels replaces the placeholders of service labels by string constants, because workers do not know the labels.
func bindLabels(text string, service *api.ServiceSpec) string {
	return labelPlaceholderPattern.ReplaceAllStringFunc(text, func(placeholder string) string {
		key := strings.Join(labelPlaceholderPattern.FindStringSubmatch(placeholder)[1:], "")
		return "{{" + strconv.Quote(api.GetLabel(ListSwarmLabels(service), key)) + "}}"
	})
}

// ListSwarmLabels returns the labels of service, and the one by which Swarm records its stack.
func ListSwarmLabels(service *api.ServiceSpec) []*api.Label {
	if service.GetStack() == "" {
		return service.GetLabels()
	}
	return append(slices.Clip(service.Labels), &api.Label{Key: "com.docker.stack.namespace", Value: service.Stack})
}

// Mode is a service mode of Swarm.
type Mode struct{ IsGlobal, IsJob bool }

// Modes has the modes by name.
var Modes = map[string]Mode{
	"replicated": {}, "global": {IsGlobal: true}, "replicated-job": {IsJob: true}, "global-job": {IsGlobal: true, IsJob: true},
}

// Apply sets the mode of service, whose restart policy is final. A job is a service that does not restart a task that succeeds.
func (m Mode) Apply(service *api.ServiceSpec) {
	service.Global, service.Job = m.IsGlobal, m.IsJob
	if m.IsJob && service.Restart.GetCondition() == api.RestartCondition_RESTART_CONDITION_ANY {
		service.Restart = cmp.Or(service.Restart, &api.RestartPolicy{})
		service.Restart.Condition = api.RestartCondition_RESTART_CONDITION_ON_FAILURE
	}
}

// SetCommand sets the entrypoint and the arguments of task. An empty entrypoint selects the image's, and one that is the
// empty string clears it.
func SetCommand(task *api.TaskSpec, entrypoint, arguments []string) {
	task.EntrypointLength = nil
	if slices.Equal(entrypoint, []string{""}) {
		entrypoint, task.EntrypointLength = nil, new(uint32(0))
	} else if len(entrypoint) > 0 {
		task.EntrypointLength = new(uint32(len(entrypoint)))
	}
	task.Command = slices.Concat(entrypoint, arguments)
}
