package compose

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
	"github.com/docker/cli/opts"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

const (
	// defaultNetwork is the key of the network of a service that names none.
	defaultNetwork = "default"
	// HostNetwork is the name of the network, or of the namespace, that is the worker's own.
	HostNetwork = "host"
)

func (c *serviceConverter) convertContainer(config types.ServiceConfig) *api.ContainerSpec {
	container := &api.ContainerSpec{
		User: config.User, Groups: config.GroupAdd, Hostname: config.Hostname,
		Labels: c.convertOptions("labels", config.Labels), Sysctls: c.convertOptions("sysctls", config.Sysctls),
		ReadOnly: config.ReadOnly, Init: config.Init != nil && *config.Init, Tty: config.Tty, OpenStdin: config.StdinOpen,
		Mounts: c.convertMounts(config), Configs: c.convertConfigs(config.Configs),
		ExtraHosts: c.project.extraHosts[c.name],
		DnsServers: config.DNS, DnsSearch: config.DNSSearch, DnsOptions: config.DNSOpts,
		ShmSizeBytes: uint64(config.ShmSize), Privileged: config.Privileged, Devices: convertDevices(config.Devices),
		Logging:     c.convertLogging(config.Logging),
		HostNetwork: config.NetworkMode == HostNetwork, HostPid: config.Pid == HostNetwork, HostIpc: config.Ipc == HostNetwork,
	}
	if CheckCapabilities(config.CapAdd, config.CapDrop) != nil {
		c.notices.add("as in Docker, a capability that is in both cap_add and cap_drop is added", c.name)
	}
	container.CapAdd, container.CapDrop = opts.EffectiveCapAddCapDrop(config.CapAdd, config.CapDrop)
	for _, namespace := range [][2]string{{"network_mode", config.NetworkMode}, {"pid", config.Pid}, {"ipc", config.Ipc}} {
		if key, mode := namespace[0], namespace[1]; mode == "none" || key == "network_mode" && strings.Contains(mode, ":") {
			c.failRestriction(key, mode)
		} else if mode != "" && mode != HostNetwork {
			c.notices.addServiceKey(key, c.name)
		}
	}
	c.applyLimits(container, config)
	c.applySecurityOptions(container, config.SecurityOpt)
	return container
}

// CheckCapabilities fails for a capability that is both added and dropped, which Docker would add.
func CheckCapabilities(added, dropped []string) error {
	isDropped := opts.CapabilitiesMap(dropped)
	for _, name := range slices.Sorted(maps.Keys(opts.CapabilitiesMap(added))) {
		if isDropped[name] && name != opts.ResetCapabilities {
			return fmt.Errorf("the capability %s is both added and dropped: remove one of the two", spec.Quote(name))
		}
	}
	return nil
}

func (c *serviceConverter) convertOptions(key string, options map[string]string) []*api.Label {
	labels, err := ConvertLabels(options)
	c.checkError(key, err)
	return labels
}

func (c *serviceConverter) applyLimits(container *api.ContainerSpec, config types.ServiceConfig) {
	limits := cmp.Or(cmp.Or(config.Deploy, &types.DeployConfig{}).Resources.Limits, &types.Resource{})
	container.CpuLimitMillis = c.convertCPUs("deploy.resources.limits.cpus",
		selectSynonym(c, "cpus", config.CPUS, "deploy.resources.limits.cpus", float32(limits.NanoCPUs)))
	container.MemoryLimitBytes = uint64(selectSynonym(c, "mem_limit", config.MemLimit, "deploy.resources.limits.memory", limits.MemoryBytes))
	// -1 means no limit.
	pids := max(selectSynonym(c, "pids_limit", config.PidsLimit, "deploy.resources.limits.pids", limits.Pids), 0)
	container.PidsLimit = c.convertCount("deploy.resources.limits.pids", uint64(pids))
	for _, name := range slices.Sorted(maps.Keys(config.Ulimits)) {
		limit := config.Ulimits[name]
		container.Ulimits = append(container.Ulimits, &api.Ulimit{
			Name: name, Soft: int64(cmp.Or(limit.Single, limit.Soft)), Hard: int64(cmp.Or(limit.Single, limit.Hard)),
		})
	}
}

func (c *serviceConverter) applySecurityOptions(container *api.ContainerSpec, options []string) {
	for _, option := range options {
		switch name, value, _ := strings.Cut(strings.Replace(option, "=", ":", 1), ":"); {
		case name == "no-new-privileges":
			container.NoNewPrivileges = value != "false"
		case value == "unconfined" || value == "disable":
			// The option would lift a restriction.
			c.notices.addServiceKey("security_opt", c.name)
		default:
			c.failRestriction("security_opt", option)
		}
	}
}

// applyNetworks requires task.Container.
func (c *serviceConverter) applyNetworks(task *api.TaskSpec, attachments map[string]*types.ServiceNetworkConfig) {
	if len(attachments) == 0 && !task.Container.HostNetwork {
		attachments = map[string]*types.ServiceNetworkConfig{defaultNetwork: nil}
	}
	for _, key := range slices.Sorted(maps.Keys(attachments)) {
		declared, found := c.project.Networks[key]
		if !found && key != defaultNetwork {
			c.failUndeclared("networks", key)
		}
		if value, found := declared.DriverOpts["encrypted"]; found && value != "false" {
			c.failKey("networks", "%s has the option encrypted, which only the cluster's tunnel decides: check that `quorate network show` prints wireguard, "+
				"the default, and remove the option", spec.Quote(key))
		}
		name := getObjectName(c.stackName, key, declared.Name, declared.External)
		if name == HostNetwork {
			task.Container.HostNetwork = true
			continue
		}
		aliases := append([]string{c.name}, cmp.Or(attachments[key], &types.ServiceNetworkConfig{}).Aliases...)
		slices.Sort(aliases)
		task.Networks = append(task.Networks, &api.NetworkAttachment{Name: name, Aliases: slices.Compact(aliases), Internal: declared.Internal})
	}
}

// getObjectName returns the name in the cluster of the top-level secret, config, volume or network key.
func getObjectName(stackName, key, declaredName string, isExternal types.External) string {
	if isExternal {
		return cmp.Or(declaredName, key)
	}
	return cmp.Or(declaredName, stackName+"_"+key)
}
