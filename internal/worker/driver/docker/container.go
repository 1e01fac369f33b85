package docker

import (
	"cmp"
	"fmt"
	"io/fs"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
)

// convertSpec returns the engine's description of a task's container, without its record, its files and its network. It sets r.HasLogServer.
func (d *Driver) convertSpec(r *record, spec *api.TaskSpec, image *localImage) (client.ContainerCreateOptions, error) {
	settings := cmp.Or(spec.Container, &api.ContainerSpec{})
	if len(settings.Hostname) > maxHostnameBytes {
		return client.ContainerCreateOptions{}, fmt.Errorf("the hostname has %d bytes, limit %d: %q",
			len(settings.Hostname), maxHostnameBytes, settings.Hostname)
	}
	config := &container.Config{
		Image: image.reference, Env: slices.Concat(spec.Env, r.getIdentity().ListVariables()), WorkingDir: spec.WorkingDirectory,
		User: settings.User, Hostname: settings.Hostname, Labels: convertLabels(settings.Labels),
		Tty: settings.Tty, OpenStdin: settings.OpenStdin,
		// The engine uses these two when it shuts down.
		StopSignal: r.StopSignal, StopTimeout: new(int((r.StopGracePeriod + time.Second - 1) / time.Second)),
		// The driver runs the health check.
		Healthcheck: &container.HealthConfig{Test: []string{"NONE"}},
	}
	config.Entrypoint, config.Cmd = splitCommand(spec)
	config.Labels[ownerLabel] = d.owner
	config.Labels[serviceLabel], config.Labels[taskLabel] = r.Service, strconv.FormatUint(r.ID, 10)
	host := convertHostConfig(settings)
	host.LogConfig = convertLogging(cmp.Or(settings.Logging, d.config.DefaultLogging))
	r.HasLogServer = hasLogServer(host.LogConfig)
	var err error
	for _, server := range settings.DnsServers {
		address, parseErr := netip.ParseAddr(server)
		if host.DNS = append(host.DNS, address); parseErr != nil {
			err = fmt.Errorf("DNS server %q is not an IP address", server)
		}
	}
	return client.ContainerCreateOptions{Name: d.getContainerName(r), Config: config, HostConfig: host}, cmp.Or(err, publishPorts(spec.Ports, config, host))
}

// splitCommand returns a nil entrypoint to keep the image's. One empty word makes the engine clear it.
func splitCommand(spec *api.TaskSpec) (entrypoint, arguments []string) {
	length := min(int(spec.GetEntrypointLength()), len(spec.Command))
	switch {
	case spec.EntrypointLength == nil:
		return nil, spec.Command
	case length == 0:
		return []string{""}, spec.Command
	}
	return spec.Command[:length], spec.Command[length:]
}

func convertLabels(labels []*api.Label) map[string]string {
	converted := map[string]string{}
	for _, label := range labels {
		converted[label.Key] = label.Value
	}
	return converted
}

func convertHostConfig(settings *api.ContainerSpec) *container.HostConfig {
	host := &container.HostConfig{
		RestartPolicy: container.RestartPolicy{Name: container.RestartPolicyDisabled},
		GroupAdd:      settings.Groups, CapAdd: settings.CapAdd, CapDrop: settings.CapDrop,
		ReadonlyRootfs: settings.ReadOnly, Privileged: settings.Privileged,
		Sysctls: convertLabels(settings.Sysctls), ShmSize: int64(settings.ShmSizeBytes),
		ExtraHosts: settings.ExtraHosts, DNSSearch: settings.DnsSearch, DNSOptions: settings.DnsOptions,
		Resources: container.Resources{Memory: int64(settings.MemoryLimitBytes)},
	}
	if settings.CpuLimitMillis != 0 {
		// The engine would reject NanoCPUs above the machine's number of CPUs.
		const periodMicroseconds = 100_000
		host.CPUPeriod, host.CPUQuota = periodMicroseconds, int64(settings.CpuLimitMillis)*periodMicroseconds/1000
	}
	if settings.PidsLimit != 0 {
		host.PidsLimit = new(int64(settings.PidsLimit))
	}
	for _, limit := range settings.Ulimits {
		host.Ulimits = append(host.Ulimits, &container.Ulimit{Name: limit.Name, Soft: limit.Soft, Hard: limit.Hard})
	}
	for _, source := range settings.Mounts {
		host.Mounts = append(host.Mounts, convertMount(source))
	}
	if settings.Init {
		host.Init = new(true)
	}
	if settings.NoNewPrivileges {
		host.SecurityOpt = []string{"no-new-privileges"}
	}
	if settings.HostNetwork {
		host.NetworkMode = network.NetworkHost
	}
	if settings.HostPid {
		host.PidMode = "host"
	}
	if settings.HostIpc {
		host.IpcMode = container.IPCModeHost
	}
	return host
}

func convertMount(source *api.Mount) mount.Mount {
	converted := mount.Mount{Source: source.Source, Target: source.Target, ReadOnly: source.ReadOnly}
	switch source.Type {
	case api.MountType_MOUNT_TYPE_VOLUME:
		converted.Type, converted.VolumeOptions = mount.TypeVolume, &mount.VolumeOptions{NoCopy: source.NoCopy}
		if source.Source == "" && (source.VolumeDriver != "" || len(source.VolumeOptions) > 0) {
			converted.VolumeOptions.DriverConfig = &mount.Driver{Name: source.VolumeDriver, Options: convertLabels(source.VolumeOptions)}
		}
	case api.MountType_MOUNT_TYPE_BIND:
		// A grant names the cleaned path. The kernel would resolve "link/.." to another one.
		converted.Type, converted.Source = mount.TypeBind, path.Clean(source.Source)
		// listSubmounts adds the mounts below a read-only source.
		converted.BindOptions = &mount.BindOptions{Propagation: mount.Propagation(source.Propagation), NonRecursive: source.ReadOnly}
	case api.MountType_MOUNT_TYPE_TMPFS:
		converted.Type = mount.TypeTmpfs
		converted.TmpfsOptions = &mount.TmpfsOptions{SizeBytes: int64(source.TmpfsSizeBytes), Mode: fs.FileMode(source.TmpfsMode)}
	}
	return converted
}

func publishPorts(ports []*api.Port, config *container.Config, host *container.HostConfig) error {
	config.ExposedPorts, host.PortBindings = network.PortSet{}, network.PortMap{}
	for _, port := range ports {
		target, err := network.ParsePort(fmt.Sprintf("%d/%s", port.Target, cmp.Or(port.Protocol, "tcp")))
		if err != nil {
			return err
		}
		if config.ExposedPorts[target] = struct{}{}; port.Published != 0 && !host.NetworkMode.IsHost() {
			host.PortBindings[target] = append(host.PortBindings[target], network.PortBinding{HostPort: fmt.Sprint(port.Published)})
		}
	}
	return nil
}
