package compose

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/spec"
)

// swarmSecretsDirectory is where Swarm mounts a secret whose target is a bare name.
const swarmSecretsDirectory = "/run/secrets/"

func (c *serviceConverter) convertService(stackName string, config types.ServiceConfig) (*api.ServiceSpec, error) {
	if config.Image == "" {
		c.failKey("image", "the key is missing or empty, and a stack deploy builds no images")
	}
	service := &api.ServiceSpec{
		Name: stackName + "_" + c.name, Stack: stackName,
		Task: &api.TaskSpec{
			Image:             config.Image,
			Command:           slices.Concat(config.Entrypoint, config.Command),
			Env:               c.convertEnvironment(config.Environment),
			WorkingDirectory:  config.WorkingDir,
			Secrets:           c.convertSecrets(config.Secrets),
			HealthCheck:       c.convertHealthCheck(config.HealthCheck),
			StopGracePeriodMs: convertOptional("stop_grace_period", config.StopGracePeriod, c.convertDuration),
			StopSignal:        config.StopSignal,
			Ports:             c.convertPorts(config.Ports),
		},
	}
	if strings.ContainsAny(strings.Join(slices.Concat(service.Task.Command, service.Task.Env), ""), "\u00a0\r") {
		c.notices.add("the command or the environment has a no-break space or a carriage return, which separates nothing and was kept", c.name)
	}
	c.applyDeploy(service, config)
	c.applyExtension(service, config)
	if c.err != nil {
		return nil, c.err
	}
	normalized, err := spec.NormalizeService(service)
	if err != nil {
		return nil, fmt.Errorf("services.%s: %s", c.name, strings.TrimPrefix(err.Error(), fmt.Sprintf("service %q: ", service.Name)))
	}
	return normalized, nil
}

func (c *serviceConverter) convertEnvironment(environment types.MappingWithEquals) (entries []string) {
	for _, key := range slices.Sorted(maps.Keys(environment)) {
		if value := environment[key]; value != nil {
			entries = append(entries, key+"="+*value)
		} else {
			c.notices.add("environment entries without a value were omitted, because the variables are unset", key)
		}
	}
	return entries
}

func (c *serviceConverter) convertSecrets(configs []types.ServiceSecretConfig) (references []*api.SecretReference) {
	for _, config := range configs {
		name, found := c.secretNames[config.Source]
		if !found {
			c.failKey("secrets", "%s is not declared under the top-level key secrets", spec.Quote(config.Source))
		}
		target := strings.TrimPrefix(cmp.Or(config.Target, config.Source), swarmSecretsDirectory)
		if strings.Contains(target, "/") {
			c.notices.add("secret targets were reduced to their file names, because a task gets all its secrets in one directory", c.name)
		}
		references = append(references, &api.SecretReference{Name: name, Target: path.Base(target)})
	}
	return references
}

func (c *serviceConverter) convertPorts(configs []types.ServicePortConfig) (ports []*api.Port) {
	for _, config := range configs {
		published, err := strconv.ParseUint(cmp.Or(config.Published, "0"), 10, 16)
		if err != nil {
			c.failKey("ports", "published port %s of target %d is not one number up to 65535", spec.Quote(config.Published), config.Target)
		}
		isHostMode := convertChoice(c, "ports.mode", config.Mode, map[string]bool{"host": true, "ingress": false})
		if published != 0 && !isHostMode {
			c.notices.add("there is no routing mesh, so each replica reserves its published ports on its own worker", c.name)
		}
		protocol := convertChoice(c, "ports.protocol", config.Protocol, map[string]string{"tcp": "", "udp": "udp"})
		port := &api.Port{Target: config.Target, Published: uint32(published), Protocol: protocol}
		// Entries that differ only in host_ip, such as one for IPv4 and one for IPv6, are one reservation.
		if !slices.ContainsFunc(ports, port.EqualVT) {
			ports = append(ports, port)
		}
	}
	return ports
}

// convertHealthTiming returns a health check without a probe.
func (c *serviceConverter) convertHealthTiming(config *types.HealthCheckConfig) *api.HealthCheck {
	if config == nil {
		return &api.HealthCheck{}
	}
	return &api.HealthCheck{
		IntervalMs:    convertOrZero("healthcheck.interval", config.Interval, c.convertDuration),
		TimeoutMs:     convertOrZero("healthcheck.timeout", config.Timeout, c.convertDuration),
		StartPeriodMs: convertOrZero("healthcheck.start_period", config.StartPeriod, c.convertDuration),
		Retries:       convertOrZero("healthcheck.retries", config.Retries, c.convertCount),
	}
}

func isHealthCheckDisabled(config *types.HealthCheckConfig) bool {
	return config != nil && (config.Disable || len(config.Test) > 0 && strings.EqualFold(config.Test[0], "NONE"))
}

// convertHealthCheck returns nil unless the file gives a test command.
func (c *serviceConverter) convertHealthCheck(config *types.HealthCheckConfig) *api.HealthCheck {
	if config == nil || len(config.Test) == 0 || isHealthCheckDisabled(config) {
		return nil
	}
	check := c.convertHealthTiming(config)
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
