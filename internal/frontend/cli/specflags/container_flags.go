package specflags

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/docker/cli/opts"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func getContainer(spec *api.ServiceSpec) *api.ContainerSpec {
	return getOrAllocate(&spec.Task.Container)
}

// defineSetting defines a flag that sets one field of the container.
func defineSetting[T any](e *Editor, kind flagvalue.Type[T], name, usage string, getField func(*api.ContainerSpec) *T) {
	defineEdit(e, kind, name, usage, func(s *api.ServiceSpec, v T) { *getField(getContainer(s)) = v })
}

// defineContainerList is defineList for a list of the container.
func defineContainerList[T any](e *Editor, kind flagvalue.Type[T], name, usage string, getKey func(T) string, getField func(*api.ContainerSpec) *[]T) {
	defineList(e, kind, name, usage, getKey, func(s *api.ServiceSpec) *[]T { return getField(getContainer(s)) })
}

func (e *Editor) defineContainerFlags() {
	type container = *api.ContainerSpec
	defineSetting(e, flagvalue.String, "user,u", "USER[:GROUP], by name or ID", func(c container) *string { return &c.User })
	defineSetting(e, flagvalue.String, "hostname", "the container's host name", func(c container) *string { return &c.Hostname })
	defineSetting(e, flagvalue.Switch, "read-only", "mount the root file system read-only", func(c container) *bool { return &c.ReadOnly })
	defineSetting(e, flagvalue.Switch, "init", "run an init process as PID 1", func(c container) *bool { return &c.Init })
	defineSetting(e, flagvalue.Switch, "swarm-api", "mount /run/quorate/docker.sock, a read-only part of Swarm's API; it needs a grant",
		func(c container) *bool { return &c.SwarmApi })
	defineSetting(e, flagvalue.Switch, "tty,t", "allocate a pseudo-terminal", func(c container) *bool { return &c.Tty })
	defineSetting(e, flagvalue.CPUs, "limit-cpu", "most CPUs of each task; 0 means no limit", func(c container) *uint32 { return &c.CpuLimitMillis })
	defineSetting(e, byteSizeValue, "limit-memory", "most memory of each task; 0 means no limit", func(c container) *uint64 { return &c.MemoryLimitBytes })
	defineSetting(e, flagvalue.Count, "limit-pids", "most processes of each task; 0 means no limit", func(c container) *uint32 { return &c.PidsLimit })

	defineContainerList(e, flagvalue.List, "group", "supplementary group", strings.Clone, func(c container) *[]string { return &c.Groups })
	defineContainerList(e, addressValue, "dns", "DNS server", strings.Clone, func(c container) *[]string { return &c.DnsServers })
	defineContainerList(e, flagvalue.List, "dns-search", "DNS search domain", strings.Clone, func(c container) *[]string { return &c.DnsSearch })
	defineContainerList(e, flagvalue.List, "dns-option", "DNS option", strings.Clone, func(c container) *[]string { return &c.DnsOptions })
	defineContainerList(e, flagvalue.Label, "container-label", "container label, KEY=VALUE", (*api.Label).GetKey, func(c container) *[]*api.Label { return &c.Labels })
	defineContainerList(e, flagvalue.Label, "sysctl", "kernel parameter, KEY=VALUE", (*api.Label).GetKey, func(c container) *[]*api.Label { return &c.Sysctls })
	defineContainerList(e, ulimitValue, "ulimit", "resource limit, NAME=SOFT[:HARD]", (*api.Ulimit).GetName, func(c container) *[]*api.Ulimit { return &c.Ulimits })
	e.defineFileFlags()
	e.defineDeviceFlags()
	e.defineLogFlags()
	e.defineNetworkFlags()
	e.defineCapabilityFlags()
	e.defineUnenforcedFlags()
}

func (e *Editor) defineFileFlags() {
	getTarget := func(mount *api.Mount) string { return path.Clean(mount.Target) }
	defineAddition(e, mountValue.KeyedBy(getTarget), "mount",
		"file system, such as source=data,target=/data[,scope=SCOPE][,volume=NAME][,instance=NUMBER|slot|worker][,sharing=all]", func(s *api.ServiceSpec, v *api.Mount) {
			getContainer(s).Mounts = lists.Set(getContainer(s).Mounts, v, getTarget)
		})
	defineRemoval(e, flagvalue.List, "mount", "remove a mount by its target", func(s *api.ServiceSpec, v string) bool {
		return lists.Remove(&getContainer(s).Mounts, path.Clean(v), getTarget)
	})
	// --config names the operator's configuration, so a new service has --config-add too.
	defineEdit(e, configValue.KeyedBy((*api.ConfigFile).GetPath), "config-add", "file to copy into the spec, file=PATH,target=PATH[,uid=ID][,gid=ID][,mode=0444]",
		func(s *api.ServiceSpec, v *api.ConfigFile) {
			getContainer(s).Configs = lists.Set(getContainer(s).Configs, v, (*api.ConfigFile).GetPath)
		})
	defineRemoval(e, flagvalue.List, "config", "remove a config by its name or target", func(s *api.ServiceSpec, v string) bool {
		configs := &getContainer(s).Configs
		return lists.Remove(configs, v, (*api.ConfigFile).GetName) || lists.Remove(configs, v, (*api.ConfigFile).GetPath)
	})
}

func (e *Editor) defineNetworkFlags() {
	defineAddition(e, hostValue, "host", "entry of /etc/hosts, HOSTNAME:ADDRESS", func(s *api.ServiceSpec, v string) {
		getContainer(s).ExtraHosts = lists.Set(getContainer(s).ExtraHosts, v, strings.Clone)
	})
	defineRemoval(e, flagvalue.List, "host", "remove entries of /etc/hosts, HOSTNAME[:ADDRESS]", func(s *api.ServiceSpec, v string) bool {
		return lists.Remove(&getContainer(s).ExtraHosts, true, func(entry string) bool {
			hostname, _, _ := strings.Cut(entry, ":")
			return v == entry || v == hostname
		})
	})
	defineAddition(e, networkValue, "network", "network, NAME or name=NAME,alias=ALIAS", func(s *api.ServiceSpec, v *api.NetworkAttachment) {
		if v.Name == compose.HostNetwork {
			getContainer(s).HostNetwork = true
			return
		}
		attachment := &api.NetworkAttachment{Name: v.Name}
		if index := slices.IndexFunc(s.Task.Networks, func(other *api.NetworkAttachment) bool { return other.Name == v.Name }); index >= 0 {
			attachment = s.Task.Networks[index]
		}
		attachment.Aliases = lists.RemoveDuplicates(slices.Concat(attachment.Aliases, v.Aliases))
		s.Task.Networks = lists.Set(s.Task.Networks, attachment, (*api.NetworkAttachment).GetName)
	})
	defineRemoval(e, flagvalue.List, "network", "leave a network", func(s *api.ServiceSpec, v string) bool {
		if container := getContainer(s); v == compose.HostNetwork && container.HostNetwork {
			container.HostNetwork = false
			return true
		}
		return lists.Remove(&s.Task.Networks, v, (*api.NetworkAttachment).GetName)
	})
}

func (e *Editor) defineCapabilityFlags() {
	// Only the first flag registers an edit.
	newStore := func(names *[]string) func(string) {
		return func(name string) {
			if *names = append(*names, name); len(e.addedCapabilities)+len(e.droppedCapabilities) == 1 {
				e.edits = append(e.edits, func(s *api.ServiceSpec) {
					updateCapabilities(getContainer(s), e.addedCapabilities, e.droppedCapabilities)
				})
			}
		}
	}
	flagvalue.List.Bind(e.flags, "cap-add", "add a Linux capability, which needs a grant; RESET clears the list", newStore(&e.addedCapabilities))
	flagvalue.List.Bind(e.flags, "cap-drop", "drop a Linux capability; RESET clears the list", newStore(&e.droppedCapabilities))
}

// updateCapabilities follows Swarm: adding a dropped capability, or dropping an added one, only restores the default.
func updateCapabilities(container *api.ContainerSpec, added, dropped []string) {
	const add, drop = 0, 1
	current := [...]map[string]bool{add: opts.CapabilitiesMap(container.CapAdd), drop: opts.CapabilitiesMap(container.CapDrop)}
	requested := [...]map[string]bool{add: opts.CapabilitiesMap(added), drop: opts.CapabilitiesMap(dropped)}
	for side := range requested {
		if requested[side][opts.ResetCapabilities] {
			clear(current[side])
			delete(requested[side], opts.ResetCapabilities)
		}
	}
	for side, names := range requested {
		for name := range names {
			if opposite := current[1-side]; opposite[name] {
				delete(opposite, name)
			} else {
				current[side][name] = true
			}
		}
	}
	container.CapAdd, container.CapDrop = opts.EffectiveCapAddCapDrop(slices.Collect(maps.Keys(current[add])), slices.Collect(maps.Keys(current[drop])))
}

// defineUnenforcedFlags accepts Swarm's flags that have no effect here and restrict nothing. Each gives a notice.
func (e *Editor) defineUnenforcedFlags() {
	names := []string{"credential-spec", "endpoint-mode", "oom-score-adj"}
	resourceFlag := "generic-resource"
	if e.forUpdate {
		names, resourceFlag = append(names, resourceFlag+"-rm"), resourceFlag+"-add"
	}
	flagvalue.Type[string]{Name: "list", Parse: func(string) (string, error) { return "", compose.ErrDevicesUnsupported }}.Bind(e.flags, resourceFlag, "", func(string) {})
	e.flags.Lookup(resourceFlag).Hidden = true
	for _, name := range names {
		flagvalue.List.Bind(e.flags, name, "", func(string) { e.AddNotice("--" + name + " is not enforced") })
		e.flags.Lookup(name).Hidden = true
	}
	for _, name := range []string{"isolation", "max-concurrent"} {
		flagvalue.Type[string]{Name: "string", Parse: func(text string) (string, error) {
			if text != "default" {
				return "", errors.New("the flag restricts the tasks, and cannot be enforced")
			}
			return text, nil
		}}.Bind(e.flags, name, "", func(string) {})
		e.flags.Lookup(name).Hidden = true
	}
}
