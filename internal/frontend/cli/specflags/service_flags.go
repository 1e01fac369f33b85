package specflags

import (
	"os"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func (e *Editor) defineServiceFlags() {
	defineEdit(e, flagvalue.Count, "replicas", "number of tasks", func(s *api.ServiceSpec, v uint32) { s.Replicas = &v })
	defineList(e, flagvalue.Label, "label,l", "service label, KEY=VALUE", (*api.Label).GetKey, func(s *api.ServiceSpec) *[]*api.Label { return &s.Labels })
	defineEdit(e, flagvalue.Count, "max-disruptions", "replicas that drains and rebalances may move at once",
		func(s *api.ServiceSpec, v uint32) { s.MaxDisruptions = v })
	defineEdit(e, flagvalue.Duration, "job-drain-timeout", "time for a job's task to finish on a worker that it has to leave (default 1h)",
		func(s *api.ServiceSpec, v uint32) { s.JobDrainTimeoutMs = v })
	defineEdit(e, flagvalue.NewChoice(compose.OfflineRestarts), "offline-restart", "process lets a worker without a lease restart a crashed task in place (default none)",
		func(s *api.ServiceSpec, v api.OfflineRestart) { s.OfflineRestart = v })
	defineEdit(e, flagvalue.Switch, "auto-rebalance", "move evicted replicas back 5 minutes after their region has returned (default true)", compose.SetAutoRebalance)
	defineEdit(e, flagvalue.NewChoice(compose.Priorities), "priority", "pending replicas preempt the tasks of a lower one; high needs a grant (default normal)",
		func(s *api.ServiceSpec, v api.Priority) { s.Priority = v })
	defineEdit(e, flagvalue.Count, "update-canaries", "tasks that an update replaces before it waits for 'service promote'",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Update).Canaries = v })
	if e.forUpdate {
		defineSwitch(e, "force", "replace the tasks even if nothing changes", func(s *api.ServiceSpec) { s.Task.ForceUpdate++ })
	} else {
		flagvalue.NewChoice(compose.Modes).Bind(e.flags, "mode", "global runs one task on every eligible worker, and a job runs to completion (default replicated)",
			func(mode compose.Mode) { e.mode = mode })
	}
}

func (e *Editor) defineCommandFlags() {
	wordsValue := flagvalue.Type[[]string]{Name: "command", Parse: func(text string) ([]string, error) {
		words, notice, err := compose.SplitCommand(text)
		e.AddNotice(notice)
		return words, err
	}}
	defineEdit(e, wordsValue, "entrypoint", "replaces the image's entrypoint", func(s *api.ServiceSpec, v []string) {
		compose.SetCommand(s.Task, v, s.Task.Command[s.Task.GetEntrypointLength():])
	})
	if e.forUpdate {
		defineEdit(e, wordsValue, "args", "the command that follows the entrypoint", func(s *api.ServiceSpec, v []string) {
			s.Task.Command = append(s.Task.Command[:s.Task.GetEntrypointLength()], v...)
		})
	}
}

func (e *Editor) readEnvironmentFile(path string) ([]string, error) {
	return compose.ReadEnvironmentFile(path, func(key string) (string, bool) {
		value, found := os.LookupEnv(key)
		if !found {
			e.AddNotice(compose.UnsetEntryNotice + ": " + key)
		}
		return value, found
	})
}

func (e *Editor) defineTaskFlags() {
	defineEdit(e, flagvalue.String, "image", "image", func(s *api.ServiceSpec, v string) { s.Task.Image, s.Task.UnresolvedImage = v, false })
	defineEdit(e, flagvalue.String, "workdir,w", "working directory", func(s *api.ServiceSpec, v string) { s.Task.WorkingDirectory = v })
	defineList(e, environmentValue, "env,e", "environment variable, KEY=VALUE", getEnvironmentKey, func(s *api.ServiceSpec) *[]string { return &s.Task.Env })
	flagvalue.Type[[]string]{Name: "file", Parse: e.readEnvironmentFile}.Repeatable().Bind(e.flags, "env-file", "file of environment variables", func(entries []string) {
		e.fileEdits = append(e.fileEdits, func(s *api.ServiceSpec) {
			for _, entry := range entries {
				s.Task.Env = lists.Set(s.Task.Env, entry, getEnvironmentKey)
			}
		})
	})
	defineAddition(e, secretValue.KeyedBy((*api.SecretReference).GetPath), "secret", "secret to deliver as a file, NAME or source=NAME[,target=PATH][,uid=ID][,gid=ID][,mode=0444]",
		func(s *api.ServiceSpec, v *api.SecretReference) {
			s.Task.Secrets = lists.Set(s.Task.Secrets, v.CloneVT(), (*api.SecretReference).GetPath)
		})
	defineRemoval(e, flagvalue.List, "secret", "remove a secret by its name",
		func(s *api.ServiceSpec, v string) bool {
			return lists.Remove(&s.Task.Secrets, v, (*api.SecretReference).GetName)
		})
	defineAddition(e, publishValue, "publish,p", "port to publish, [PUBLISHED:]TARGET[/PROTOCOL] or published=PORT,target=PORT,mode=host",
		func(s *api.ServiceSpec, ports []*api.Port) {
			for _, port := range ports {
				s.Task.Ports = lists.Set(s.Task.Ports, port.CloneVT(), getPortMapping)
			}
		})
	defineRemoval(e, portFilterValue, "publish", "remove the ports that match, [PUBLISHED:]TARGET[/PROTOCOL] or the long syntax",
		func(s *api.ServiceSpec, matches func(*api.Port) bool) bool {
			return lists.Remove(&s.Task.Ports, true, matches)
		})
	defineEdit(e, flagvalue.Duration, "stop-delay", "time between leaving the endpoints and the stop signal (default 2s to 10s with a port, else 0s)",
		func(s *api.ServiceSpec, v uint32) { s.Task.StopDelayMs = &v })
	defineEdit(e, flagvalue.CPUs, "reserve-cpu", "CPUs to reserve for each task", func(s *api.ServiceSpec, v uint32) { s.Task.CpuMillis = v })
	defineEdit(e, flagvalue.Memory, "reserve-memory", "memory to reserve for each task", func(s *api.ServiceSpec, v uint32) { s.Task.MemoryMib = v })
	defineEdit(e, flagvalue.Duration, "stop-grace-period", "time between the stop signal and SIGKILL (default 10s)",
		func(s *api.ServiceSpec, v uint32) { s.Task.StopGracePeriodMs = &v })
	defineEdit(e, signalValue, "stop-signal", "signal that stops a task (default SIGTERM)",
		func(s *api.ServiceSpec, v string) { s.Task.StopSignal = v })
}

func (e *Editor) defineHealthFlags() {
	getCheck := func(s *api.ServiceSpec) *api.HealthCheck {
		getOrAllocate(&s.Task.HealthCheck).Disabled = false
		return s.Task.HealthCheck
	}
	setProbe := func(s *api.ServiceSpec, probe *api.HealthCheck) {
		check := getCheck(s)
		check.Command, check.HttpPort, check.HttpPath, check.TcpPort = probe.Command, probe.HttpPort, probe.HttpPath, probe.TcpPort
	}
	defineEdit(e, flagvalue.String, "health-cmd", "shell command that checks health; empty selects the image's",
		func(s *api.ServiceSpec, v string) {
			if setProbe(s, &api.HealthCheck{}); v != "" {
				s.Task.HealthCheck.Command = []string{"/bin/sh", "-c", v}
			}
		})
	defineEdit(e, httpProbeValue, "health-http", "check health with an HTTP GET, such as 8080/healthz", setProbe)
	defineEdit(e, portValue, "health-tcp", "check health with a TCP connection",
		func(s *api.ServiceSpec, v uint32) { setProbe(s, &api.HealthCheck{TcpPort: v}) })
	defineEdit(e, flagvalue.Duration, "health-interval", "time between checks (default 30s)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).IntervalMs = v })
	defineEdit(e, flagvalue.Duration, "health-timeout", "time limit of one check (default 30s)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).TimeoutMs = v })
	defineEdit(e, flagvalue.Count, "health-retries", "consecutive failed checks that fail the task (default 3)",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).Retries = v })
	defineEdit(e, flagvalue.Duration, "health-start-period", "time after the start during which failed checks do not count",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).StartPeriodMs = v })
	defineEdit(e, flagvalue.Duration, "health-start-interval", "longest time between checks until the first success",
		func(s *api.ServiceSpec, v uint32) { getCheck(s).StartIntervalMs = v })
	defineSwitch(e, "no-healthcheck", "run no health check, not even the image's", func(s *api.ServiceSpec) { s.Task.HealthCheck = &api.HealthCheck{Disabled: true} })
}

func (e *Editor) definePlacementFlags() {
	defineAddition(e, flagvalue.List, "constraint", "placement constraint, such as node.labels.disk==ssd", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Constraints = lists.Set(placement.Constraints, v, removeWhiteSpace)
	})
	defineRemoval(e, flagvalue.List, "constraint", "remove a constraint", func(s *api.ServiceSpec, v string) bool {
		return compose.IsAlwaysSatisfied(v) || lists.Remove(&getOrAllocate(&s.Placement).Constraints, removeWhiteSpace(v), removeWhiteSpace)
	})
	defineAddition(e, spreadValue, "placement-pref", "attribute to spread over, such as spread=node.labels.rack", func(s *api.ServiceSpec, v string) {
		placement := getOrAllocate(&s.Placement)
		placement.Spread = lists.Set(placement.Spread, v, removeWhiteSpace)
	})
	defineRemoval(e, spreadValue, "placement-pref", "remove a placement preference", func(s *api.ServiceSpec, v string) bool {
		return lists.Remove(&getOrAllocate(&s.Placement).Spread, removeWhiteSpace(v), removeWhiteSpace)
	})
	defineEdit(e, flagvalue.Count, "replicas-max-per-node", "most tasks on one worker; 0 means no limit",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Placement).MaxReplicasPerWorker = v })
}

func (e *Editor) defineRestartFlags() {
	defineEdit(e, restartConditionValue, "restart-condition", "exits after which a task is replaced (default any)",
		func(s *api.ServiceSpec, v api.RestartCondition) { getOrAllocate(&s.Restart).Condition = v })
	defineEdit(e, flagvalue.Duration, "restart-delay", "base of the backoff between restarts (default 5s)",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).DelayMs = &v })
	defineEdit(e, flagvalue.Count, "restart-max-attempts", "most restarts of a slot; 0 means no limit, or 3 for a scheduled job",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).MaxAttempts = v })
	defineEdit(e, flagvalue.Duration, "restart-window", "period in which restarts count toward the limit",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Restart).WindowMs = v })
}

func (e *Editor) defineRolloutFlags(prefix string, getPolicy func(*api.ServiceSpec) *api.UpdatePolicy) {
	defineEdit(e, flagvalue.Count, prefix+"-parallelism", "tasks replaced at once; 0 means all (default 1)",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).Parallelism = &v })
	defineEdit(e, flagvalue.Duration, prefix+"-delay", "delay between batches",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).DelayMs = v })
	defineEdit(e, orderValue, prefix+"-order", "whether the old task stops before the new one starts (default stop-first)",
		func(s *api.ServiceSpec, v bool) { getPolicy(s).StartFirst, getPolicy(s).StopFirst = v, !v })
	defineEdit(e, flagvalue.Duration, prefix+"-monitor", "period in which a new task's failure counts (default 5s)",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).MonitorMs = &v })
	defineEdit(e, flagvalue.Ratio, prefix+"-max-failure-ratio", "share of the replicas that may fail",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).MaxFailurePpm = v })
	defineEdit(e, failureActionValue, prefix+"-failure-action", "what a failed "+prefix+" does (default pause)",
		func(s *api.ServiceSpec, v api.FailureAction) { getPolicy(s).FailureAction = v })
	defineEdit(e, flagvalue.Duration, prefix+"-progress-deadline", "time without progress after which the "+prefix+" fails",
		func(s *api.ServiceSpec, v uint32) { getPolicy(s).ProgressDeadlineMs = v })
}
