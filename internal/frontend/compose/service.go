package compose

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// convertService returns a valid spec, unless it adds to c.problems.
func (c *serviceConverter) convertService(config types.ServiceConfig) *api.ServiceSpec {
	if config.Image == "" {
		c.failKey("image", "the key is missing or empty, and a stack deploy builds no images")
	}
	service := &api.ServiceSpec{
		Name: c.stackName + "_" + c.name, Stack: c.stackName,
		Task: &api.TaskSpec{
			Image:             config.Image,
			Container:         c.convertContainer(config),
			Env:               c.convertEnvironment(config.Environment),
			WorkingDirectory:  config.WorkingDir,
			Secrets:           c.convertSecrets(config.Secrets),
			HealthCheck:       c.convertHealthCheck(config.HealthCheck),
			StopGracePeriodMs: convertOptional("stop_grace_period", config.StopGracePeriod, c.convertDuration),
			StopSignal:        config.StopSignal,
			Ports:             c.convertPorts(config.Ports),
		},
	}
	SetCommand(service.Task, config.Entrypoint, config.Command)
	c.applyNetworks(service.Task, config.Networks)
	if strings.ContainsAny(strings.Join(slices.Concat(service.Task.Command, service.Task.Env), ""), "\u00a0\r") {
		c.notices.add("the command or the environment has a no-break space or a carriage return, which separates nothing and was kept", c.name)
	}
	NameAnonymousVolumes(service)
	c.applyDeploy(service, config)
	service.OfflineRestart, service.AutoRebalance = c.defaults.GetOfflineRestart(), c.defaults.AutoRebalance
	c.applyExtension(service, config)
	for _, notice := range ListIneffectiveSettings(service) {
		c.notices.add(notice, c.name)
	}
	notices, err := ApplySwarmRules(service, nil)
	c.checkError("stop_signal", err)
	for _, notice := range notices {
		c.notices.add(notice, c.name)
	}
	if len(c.problems) > 0 {
		return service
	}
	normalized, err := spec.NormalizeService(service)
	if err != nil {
		c.problems = []error{fmt.Errorf("services.%s: %s", c.name, strings.TrimPrefix(err.Error(), fmt.Sprintf("service %q: ", service.Name)))}
		return service
	}
	return normalized
}

func (c *serviceConverter) convertEnvironment(environment types.MappingWithEquals) (entries []string) {
	for _, key := range slices.Sorted(maps.Keys(environment)) {
		if value := environment[key]; value != nil {
			entries = append(entries, key+"="+*value)
		} else {
			c.notices.add(UnsetEntryNotice, key)
		}
	}
	return entries
}

func (c *serviceConverter) convertPorts(configs []types.ServicePortConfig) (ports []*api.Port) {
	for _, config := range configs {
		published, err := strconv.ParseUint(cmp.Or(config.Published, "0"), 10, 16)
		if err != nil {
			c.failKey("ports", "published port %s of target %d is not a number up to 65535, or a range that keeps the service within %d ports",
				spec.Quote(config.Published), config.Target, MaxPorts)
		}
		isHostMode := convertChoice(c, "ports.mode", config.Mode, map[string]bool{"host": true, "ingress": false})
		protocol := convertChoice(c, "ports.protocol", config.Protocol, map[string]string{"tcp": "", "udp": "udp"})
		// Entries that differ only in host_ip, such as one for IPv4 and one for IPv6, are one port.
		if port := NewPort(config.Target, uint32(published), protocol, isHostMode); !slices.ContainsFunc(ports, port.EqualVT) {
			ports = append(ports, port)
		}
		if len(ports) > MaxPorts {
			c.failKey("ports", "the service has more than %d ports", MaxPorts)
			break
		}
	}
	return ports
}

// NewPort returns a port in one of Swarm's two modes. published may be 0.
func NewPort(target, published uint32, protocol string, isHostMode bool) *api.Port {
	if isHostMode {
		return &api.Port{Target: target, Published: published, Protocol: protocol}
	}
	return &api.Port{Target: target, Ingress: published, Protocol: protocol}
}

// convertHealthTiming returns a health check without a probe.
func (c *serviceConverter) convertHealthTiming(config *types.HealthCheckConfig) *api.HealthCheck {
	if config == nil {
		return &api.HealthCheck{}
	}
	return &api.HealthCheck{
		IntervalMs:      convertOrZero("healthcheck.interval", config.Interval, c.convertDuration),
		TimeoutMs:       convertOrZero("healthcheck.timeout", config.Timeout, c.convertDuration),
		StartPeriodMs:   convertOrZero("healthcheck.start_period", config.StartPeriod, c.convertDuration),
		StartIntervalMs: convertOrZero("healthcheck.start_interval", config.StartInterval, c.convertDuration),
		Retries:         convertOrZero("healthcheck.retries", config.Retries, c.convertCount),
	}
}

func isHealthCheckDisabled(config *types.HealthCheckConfig) bool {
	return config != nil && (config.Disable || len(config.Test) > 0 && strings.EqualFold(config.Test[0], "NONE"))
}

func (c *serviceConverter) convertHealthCheck(config *types.HealthCheckConfig) *api.HealthCheck {
	if config == nil {
		return nil
	}
	if config.Disable && len(config.Test) > 0 && !strings.EqualFold(config.Test[0], "NONE") {
		c.failKey("healthcheck", "test contradicts disable: remove one of the two keys, or tag an inherited one with !reset")
	}
	if isHealthCheckDisabled(config) {
		return &api.HealthCheck{Disabled: true}
	}
	check := c.convertHealthTiming(config)
	if len(config.Test) == 0 {
		return check
	}
	switch kind, arguments := strings.ToUpper(config.Test[0]), config.Test[1:]; {
	case kind == "CMD" && len(arguments) > 0:
		check.Command = arguments
	case kind == "CMD-SHELL" && len(arguments) > 0:
		check.Command = []string{"/bin/sh", "-c", strings.Join(arguments, " ")}
	default:
		c.failKey("healthcheck.test", "expected NONE, or CMD or CMD-SHELL followed by a command, and found %s", spec.Quote(strings.Join(config.Test, " ")))
	}
	return check
}
