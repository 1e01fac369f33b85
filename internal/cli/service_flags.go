package cli

import (
	"slices"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
)

// specEditor turns the flags of `service create` and `service update` into edits of a spec, so that a flag that is
// absent changes nothing.
type specEditor struct {
	flags *pflag.FlagSet
	// forUpdate selects the names --env-add and --env-rm instead of --env.
	forUpdate bool
	// early holds removals and environment files, which the other edits override.
	early, edits []func(*api.ServiceSpec)
}

func newSpecEditor(flags *pflag.FlagSet, forUpdate bool) *specEditor {
	editor := &specEditor{flags: flags, forUpdate: forUpdate}
	editor.defineServiceFlags()
	editor.defineTaskFlags()
	editor.defineHealthFlags()
	editor.definePlacementFlags()
	editor.defineRestartFlags()
	editor.defineRolloutFlags("update", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Update) })
	editor.defineRolloutFlags("rollback", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Rollback) })
	return editor
}

func (e *specEditor) apply(spec *api.ServiceSpec) {
	getOrAllocate(&spec.Task)
	for _, edit := range slices.Concat(e.early, e.edits) {
		edit(spec)
	}
}

func (e *specEditor) hasEdits() bool { return len(e.early)+len(e.edits) > 0 }

// getOrAllocate returns *field after allocating it if it is nil.
func getOrAllocate[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}

func defineEdit[T any](e *specEditor, kind valueType[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	kind.bind(e.flags, name, usage, func(value T) {
		e.edits = append(e.edits, func(spec *api.ServiceSpec) { edit(spec, value) })
	})
}

func defineEarlyEdit[T any](e *specEditor, kind valueType[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	kind.bind(e.flags, name, usage, func(value T) {
		e.early = append(e.early, func(spec *api.ServiceSpec) { edit(spec, value) })
	})
}

// defineAddition defines a repeatable flag: --name for a new service, and --name-add for an update.
func defineAddition[T any](e *specEditor, kind valueType[T], name, shorthand, usage string, edit func(*api.ServiceSpec, T)) {
	if e.forUpdate {
		defineEdit(e, kind, name+"-add", usage, edit)
	} else {
		defineEdit(e, kind, name+","+shorthand, usage, edit)
	}
}

// defineRemoval defines --name-rm for an update.
func defineRemoval[T any](e *specEditor, kind valueType[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	if e.forUpdate {
		defineEarlyEdit(e, kind, name+"-rm", usage, edit)
	}
}

func defineSwitch(e *specEditor, name, usage string, edit func(*api.ServiceSpec)) {
	defineEdit(e, valueType[bool]{"bool", strconv.ParseBool}, name, usage, func(spec *api.ServiceSpec, enabled bool) {
		if enabled {
			edit(spec)
		}
	})
	flag := e.flags.Lookup(name)
	flag.NoOptDefVal, flag.DefValue = "true", ""
}

func (e *specEditor) defineServiceFlags() {
	defineEdit(e, countValue, "replicas", "number of tasks", func(s *api.ServiceSpec, v uint32) { s.Replicas = &v })
	defineAddition(e, labelValue, "label", "l", "service label, KEY=VALUE",
		func(s *api.ServiceSpec, v *api.Label) { s.Labels = setLabel(s.Labels, v) })
	defineRemoval(e, listValue, "label", "remove a label by its key",
		func(s *api.ServiceSpec, v string) { s.Labels = removeItem(s.Labels, v, (*api.Label).GetKey) })
	defineEdit(e, countValue, "max-disruptions", "replicas that drains and rebalances may move at once",
		func(s *api.ServiceSpec, v uint32) { s.MaxDisruptions = v })
	if !e.forUpdate {
		defineEdit(e, modeValue, "mode", "global runs one task on every eligible worker (default replicated)",
			func(s *api.ServiceSpec, v bool) { s.Global = v })
		return
	}
	defineEdit(e, wordsValue, "args", "the command and its arguments", func(s *api.ServiceSpec, v []string) { s.Task.Command = v })
	defineSwitch(e, "force", "replace the tasks even if nothing changes", func(s *api.ServiceSpec) { s.Task.ForceUpdate++ })
}

func (e *specEditor) defineTaskFlags() {
	setVariable := func(s *api.ServiceSpec, v string) { s.Task.Env = setItem(s.Task.Env, v, getEnvironmentKey) }
	defineEdit(e, stringValue, "image", "image", func(s *api.ServiceSpec, v string) { s.Task.Image = v })
	defineAddition(e, environmentValue, "env", "e", "environment variable, KEY=VALUE", setVariable)
	defineRemoval(e, listValue, "env", "remove an environment variable by its name",
		func(s *api.ServiceSpec, v string) { s.Task.Env = removeItem(s.Task.Env, v, getEnvironmentKey) })
	defineEarlyEdit(e, environmentFileValue, "env-file", "file of environment variables", func(s *api.ServiceSpec, entries []string) {
		for _, entry := range entries {
			setVariable(s, entry)
		}
	})
	defineEdit(e, stringValue, "workdir,w", "working directory", func(s *api.ServiceSpec, v string) { s.Task.WorkingDirectory = v })
	defineAddition(e, secretValue, "secret", "", "secret to deliver as a file, NAME or source=NAME,target=FILE",
		func(s *api.ServiceSpec, v *api.SecretReference) {
			s.Task.Secrets = setItem(s.Task.Secrets, v, getSecretTarget)
		})
	defineRemoval(e, listValue, "secret", "remove a secret by its name",
		func(s *api.ServiceSpec, v string) {
			s.Task.Secrets = removeItem(s.Task.Secrets, v, (*api.SecretReference).GetName)
		})
	defineAddition(e, publishValue, "publish", "p", "port to reserve on the worker, [PUBLISHED:]TARGET[/PROTOCOL]",
		func(s *api.ServiceSpec, v *api.Port) { s.Task.Ports = setItem(s.Task.Ports, v, formatPort) })
	defineRemoval(e, publishValue, "publish", "remove a port by its target",
		func(s *api.ServiceSpec, v *api.Port) {
			s.Task.Ports = removeItem(s.Task.Ports, getPortTarget(v), getPortTarget)
		})
	defineEdit(e, cpuValue, "reserve-cpu", "CPUs to reserve for each task", func(s *api.ServiceSpec, v uint32) { s.Task.CpuMillis = v })
	defineEdit(e, memoryValue, "reserve-memory", "memory to reserve for each task", func(s *api.ServiceSpec, v uint32) { s.Task.MemoryMib = v })
	defineEdit(e, durationValue, "stop-grace-period", "time between the stop signal and SIGKILL (default 10s)",
		func(s *api.ServiceSpec, v uint32) { s.Task.StopGracePeriodMs = &v })
	defineEdit(e, stringValue, "stop-signal", "signal that stops a task (default SIGTERM)",
		func(s *api.ServiceSpec, v string) { s.Task.StopSignal = v })
}

func (e *specEditor) defineHealthFlags() {
	getCheck := func(s *api.ServiceSpec) *api.HealthCheck { return getOrAllocate(&s.Task.HealthCheck) }
	setProbe := func(s *api.ServiceSpec, probe *api.HealthCheck) {
		check := getCheck(s)
		check.Command, check.HttpPort, check.HttpPath, check.TcpPort = probe.Command, probe.HttpPort, probe.HttpPath, probe.TcpPort
	}
	defineEdit(e, stringValue, "health-cmd", "shell command that checks health",
		func(s *api.ServiceSpec, v string) {
			setProbe(s, &api.HealthCheck{Command: []string{"/bin/sh", "-c", v}})
		})
	defineEdit(e, httpProbeValue, "health-http", "check health with an HTTP GET on loopback, such as 8080/healthz", setProbe)
	defineEdit(e, portValue, "health-tcp", "check health with a TCP connection on loopback",
		func(s *api.ServiceSpec, v uint32) { setProbe(s, &api.HealthCheck{TcpPort: v}) })
	defineEdit(e, durationValue, "health-interval", "time between checks (default 30s)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).IntervalMs = v })
	defineEdit(e, durationValue, "health-timeout", "time limit of one check (default 30s)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).TimeoutMs = v })
	defineEdit(e, countValue, "health-retries", "consecutive failed checks that fail the task (default 3)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).Retries = v })
	defineEdit(e, durationValue, "health-start-period", "time after the start during which failed checks do not count",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).StartPeriodMs = v })
	defineSwitch(e, "no-healthcheck", "remove the health check", func(s *api.ServiceSpec) { s.Task.HealthCheck = nil })
}

func (e *specEditor) definePlacementFlags() {
	defineAddition(e, listValue, "constraint", "", "placement constraint, such as node.labels.disk==ssd", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Constraints = setItem(placement.Constraints, v, removeWhiteSpace)
	})
	defineRemoval(e, listValue, "constraint", "remove a constraint", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Constraints = removeItem(placement.Constraints, removeWhiteSpace(v), removeWhiteSpace)
	})
	defineAddition(e, spreadValue, "placement-pref", "", "attribute to spread over, such as spread=node.labels.rack", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Spread = setItem(placement.Spread, v, removeWhiteSpace)
	})
	defineRemoval(e, spreadValue, "placement-pref", "remove a placement preference", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Spread = removeItem(placement.Spread, removeWhiteSpace(v), removeWhiteSpace)
	})
	defineEdit(e, countValue, "replicas-max-per-node", "most tasks on one worker; 0 means no limit",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Placement).MaxReplicasPerWorker = v })
}

func (e *specEditor) defineRestartFlags() {
	defineEdit(e, restartConditionValue, "restart-condition", "exits after which a task is replaced (default any)",
		func(s *api.ServiceSpec, v api.RestartCondition) { getOrAllocate(&s.Restart).Condition = v })
	defineEdit(e, durationValue, "restart-delay", "base of the backoff between restarts (default 5s)",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).DelayMs = &v })
	defineEdit(e, countValue, "restart-max-attempts", "most restarts of a slot; 0 means no limit",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).MaxAttempts = v })
	defineEdit(e, durationValue, "restart-window", "period in which restarts count toward the limit",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).WindowMs = v })
}

func (e *specEditor) defineRolloutFlags(prefix string, getPolicy func(*api.ServiceSpec) *api.UpdatePolicy) {
	defineEdit(e, countValue, prefix+"-parallelism", "tasks replaced at once; 0 means all (default 1)",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).Parallelism = &v })
	defineEdit(e, durationValue, prefix+"-delay", "delay between batches",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).DelayMs = v })
	defineEdit(e, orderValue, prefix+"-order", "whether the old task stops before the new one starts (default stop-first)",
		func(s *api.ServiceSpec, v bool) { getPolicy(s).StartFirst = v })
	defineEdit(e, durationValue, prefix+"-monitor", "period in which a new task's failure counts (default 5s)",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).MonitorMs = &v })
	defineEdit(e, ratioValue, prefix+"-max-failure-ratio", "share of the replicas that may fail",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).MaxFailurePpm = v })
	defineEdit(e, failureActionValue, prefix+"-failure-action", "what a failed "+prefix+" does (default pause)",
		func(s *api.ServiceSpec, v api.FailureAction) { getPolicy(s).FailureAction = v })
	defineEdit(e, durationValue, prefix+"-progress-deadline", "time without progress after which the "+prefix+" fails",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).ProgressDeadlineMs = v })
}
