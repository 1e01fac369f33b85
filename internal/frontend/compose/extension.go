package compose

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// extensionKey holds, in a service, the settings that the Compose format has no keys for.
const extensionKey = "x-quorate"

func (c *serviceConverter) applyExtension(service *api.ServiceSpec, config types.ServiceConfig) {
	settings, isMap := config.Extensions[extensionKey].(map[string]any)
	if !isMap && config.Extensions[extensionKey] != nil {
		c.failKey(extensionKey, "expected a mapping")
	}
	probe := &api.HealthCheck{}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		// Interpolated values are strings.
		key, text := extensionKey+"."+name, fmt.Sprint(settings[name])
		switch name {
		case "canaries":
			service.Update = cmp.Or(service.Update, &api.UpdatePolicy{})
			service.Update.Canaries = c.parseCount(key, text)
		case "health_http_port":
			probe.HttpPort = c.parseCount(key, text)
		case "health_http_path":
			probe.HttpPath = text
		case "health_tcp_port":
			probe.TcpPort = c.parseCount(key, text)
		case "job_drain_timeout":
			service.JobDrainTimeoutMs = c.parseDuration(key, text)
		case "max_disruptions":
			service.MaxDisruptions = c.parseCount(key, text)
		case "offline_restart", "auto_rebalance":
			c.checkError(key, applyOutageSetting(service, name, text))
		case "priority":
			service.Priority = convertChoice(c, key, text, Priorities)
		case "progress_deadline":
			service.Update = cmp.Or(service.Update, &api.UpdatePolicy{})
			service.Update.ProgressDeadlineMs = c.parseDuration(key, text)
		case "schedule", "time_zone", "overlap", "start_deadline", "job_timeout":
			c.applyScheduleSetting(service, name, text)
		case "stop_delay":
			service.Task.StopDelayMs = new(c.parseDuration(key, text))
		case "swarm_api":
			c.applySwarmAPI(service.Task, key, text)
		default:
			c.failKey(key, "unknown key, expected auto_rebalance, canaries, health_http_port, health_http_path, health_tcp_port, job_drain_timeout, job_timeout, "+
				"max_disruptions, offline_restart, overlap, priority, progress_deadline, schedule, start_deadline, stop_delay, swarm_api or time_zone")
		}
	}
	c.checkError(extensionKey+".schedule", CompileSchedule(service))
	if probe.SizeVT() > 0 && isHealthCheckDisabled(config.HealthCheck) {
		c.notices.add("the health check is disabled, so the probe in "+extensionKey+" does not run", c.name)
	} else if probe.SizeVT() > 0 {
		// A network probe replaces the test command, which stays in the file for other tools.
		check := c.convertHealthTiming(config.HealthCheck)
		check.HttpPort, check.HttpPath, check.TcpPort = probe.HttpPort, probe.HttpPath, probe.TcpPort
		service.Task.HealthCheck = check
	}
}

func (c *serviceConverter) parseDuration(key, text string) uint32 {
	var duration types.Duration
	c.checkError(key, duration.DecodeMapstructure(text))
	return c.convertDuration(key, duration)
}

func (c *serviceConverter) parseCount(key, text string) uint32 {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		c.failKey(key, "%s is not an integer from 0 to 4294967295", spec.Quote(text))
	}
	return uint32(count)
}
