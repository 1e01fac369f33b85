package compose

import (
	"cmp"
	"math"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
	"github.com/docker/go-units"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// applyDeploy converts the key deploy. What the file omits stays unset, so that the cluster's default applies, and
// a redeploy without replicas keeps the current count.
func (c *serviceConverter) applyDeploy(service *api.ServiceSpec, config types.ServiceConfig) {
	deploy := config.Deploy
	if deploy == nil {
		deploy = &types.DeployConfig{}
	}
	mode := convertChoice(c, "deploy.mode", deploy.Mode, Modes)
	mode.IsJob = mode.IsJob || c.isCompletionAwaited()
	replicasKey, replicas := "deploy.replicas", deploy.Replicas
	if config.Scale != nil {
		if replicas != nil && *replicas != *config.Scale {
			c.failKey("scale", "%d differs from deploy.replicas, which is %d", *config.Scale, *replicas)
		}
		replicasKey, replicas = "scale", config.Scale
	}
	if replicas != nil && mode.IsGlobal {
		c.failKey(replicasKey, "a global service runs one task on each worker, and has no replica count")
	} else if replicas != nil {
		service.Replicas = new(c.convertNumber(replicasKey, float64(*replicas), *replicas))
	}

	service.Labels = c.convertOptions("deploy.labels", deploy.Labels)
	service.Placement = c.convertPlacement(deploy.Placement)
	service.Update = c.convertUpdatePolicy("deploy.update_config", deploy.UpdateConfig)
	service.Rollback = c.convertUpdatePolicy("deploy.rollback_config", deploy.RollbackConfig)
	service.Restart = c.convertRestartPolicy(deploy.RestartPolicy)
	if service.Restart == nil {
		service.Restart = c.parseRestart(config.Restart)
	} else if config.Restart != "" {
		c.notices.add("as in Swarm, `restart` has no effect beside deploy.restart_policy", c.name)
	}
	mode.Apply(service)
	reserved := cmp.Or(deploy.Resources.Reservations, &types.Resource{})
	memoryBytes := selectSynonym(c, "mem_reservation", config.MemReservation, "deploy.resources.reservations.memory", reserved.MemoryBytes)
	service.Task.CpuMillis = c.convertCPUs("deploy.resources.reservations.cpus", float32(reserved.NanoCPUs))
	service.Task.MemoryMib = c.convertNumber("deploy.resources.reservations.memory", float64(memoryBytes)/units.MiB, int64(memoryBytes))
	service.Task.Gpus = c.convertGPUs(config, reserved.Devices)
}

// isCompletionAwaited reports whether the file declares the service a job in Compose's way, by a dependency on its success.
func (c *serviceConverter) isCompletionAwaited() bool {
	for _, other := range c.project.Services {
		if other.DependsOn[c.name].Condition == types.ServiceConditionCompletedSuccessfully {
			return true
		}
	}
	return false
}

// parseRestart converts the key restart, which Swarm reads if there is no deploy.restart_policy.
func (c *serviceConverter) parseRestart(text string) *api.RestartPolicy {
	switch condition, attempts, _ := strings.Cut(text, ":"); condition {
	case "", "always", "unless-stopped":
	case "no":
		c.notices.add("as in Swarm, `restart: no` has no effect (write deploy.restart_policy.condition: none)", c.name)
	case "on-failure":
		return &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE, MaxAttempts: c.parseCount("restart", cmp.Or(attempts, "0"))}
	default:
		c.failKey("restart", "%s is not one of always, no, on-failure[:ATTEMPTS], unless-stopped", spec.Quote(text))
	}
	return nil
}

func (c *serviceConverter) convertPlacement(config types.Placement) *api.Placement {
	placement := &api.Placement{MaxReplicasPerWorker: c.convertCount("deploy.placement.max_replicas_per_node", config.MaxReplicas)}
	for _, expression := range config.Constraints {
		if IsAlwaysSatisfied(expression) {
			continue
		}
		_, err := spec.ParsePlacement(&api.Placement{Constraints: []string{expression}})
		c.checkError("deploy.placement.constraints", err)
		placement.Constraints = append(placement.Constraints, expression)
	}
	for _, preference := range config.Preferences {
		placement.Spread = append(placement.Spread, preference.Spread)
	}
	_, err := spec.ParsePlacement(&api.Placement{Spread: placement.Spread})
	c.checkError("deploy.placement.preferences", err)
	if placement.SizeVT() == 0 {
		return nil
	}
	return placement
}

func (c *serviceConverter) convertUpdatePolicy(key string, config *types.UpdateConfig) *api.UpdatePolicy {
	if config == nil {
		return nil
	}
	ratio := float64(config.MaxFailureRatio)
	if !(ratio >= 0 && ratio <= 1) {
		c.failKey(key+".max_failure_ratio", "%v is not between 0 and 1", config.MaxFailureRatio)
		ratio = 0
	}
	startsFirst := convertChoice(c, key+".order", config.Order, map[string]bool{"stop-first": false, "start-first": true})
	return &api.UpdatePolicy{
		Parallelism:   convertOptional(key+".parallelism", config.Parallelism, c.convertCount),
		DelayMs:       c.convertDuration(key+".delay", config.Delay),
		MonitorMs:     new(c.convertDuration(key+".monitor", config.Monitor)),
		StartFirst:    startsFirst,
		StopFirst:     config.Order != "" && !startsFirst,
		MaxFailurePpm: uint32(math.Round(ratio * 1e6)),
		FailureAction: convertChoice(c, key+".failure_action", config.FailureAction, map[string]api.FailureAction{
			"pause":    api.FailureAction_FAILURE_ACTION_PAUSE,
			"continue": api.FailureAction_FAILURE_ACTION_CONTINUE,
			"rollback": api.FailureAction_FAILURE_ACTION_ROLLBACK,
		}),
	}
}

func (c *serviceConverter) convertRestartPolicy(config *types.RestartPolicy) *api.RestartPolicy {
	if config == nil {
		return nil
	}
	const key = "deploy.restart_policy"
	return &api.RestartPolicy{
		Condition: convertChoice(c, key+".condition", config.Condition, map[string]api.RestartCondition{
			"any":        api.RestartCondition_RESTART_CONDITION_ANY,
			"on-failure": api.RestartCondition_RESTART_CONDITION_ON_FAILURE,
			"none":       api.RestartCondition_RESTART_CONDITION_NONE,
		}),
		DelayMs:     convertOptional(key+".delay", config.Delay, c.convertDuration),
		MaxAttempts: convertOrZero(key+".max_attempts", config.MaxAttempts, c.convertCount),
		WindowMs:    convertOrZero(key+".window", config.Window, c.convertDuration),
	}
}
