package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/overlay"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// level2RecordVersion is that of the containers of release 0.2.0. Their records are read, but their networks are not converted.
const level2RecordVersion = 1

// The engine gives a task's container a network namespace with only loopback, and runs the gate in it. The driver then
// has the router connect that namespace, and lets the gate execute the task's command.

func (d *Driver) openRouter() {
	if d.config.lacksRouter {
		d.routerError = errors.New("the router is disabled")
		return
	}
	d.routerError = overlay.CheckRequirements()
	if d.routerError == nil {
		d.router, d.routerError = overlay.Open(
			overlay.Config{Owner: d.owner, Directory: d.config.Directory, Logger: d.config.Logger},
		)
	}
	if d.routerError == nil {
		d.background.Go(func() { d.router.Run(d.ctx) })
	}
}

// GetEndpointConsumer returns the router of the containers, or nil if this worker cannot have one.
func (d *Driver) GetEndpointConsumer() discovery.Consumer {
	if d.router == nil {
		d.config.Logger.Warn(
			"service networks are unavailable; containers without networks use an isolated bridge of the engine",
			"error",
			d.routerError,
		)
		return nil
	}
	return d.router
}

// planAttachment returns nil for a task that is on the host's network or, for lack of a router, on the isolated bridge.
func (d *Driver) planAttachment(request driver.Task) (*overlay.Attachment, error) {
	spec, err := request.Spec, d.routerError
	if err == nil && request.Address == 0 {
		err = errors.New("the worker's subnet has no free address")
	}
	hasIngressPorts := slices.ContainsFunc(spec.Ports, func(port *api.Port) bool { return port.Ingress != 0 })
	if err != nil {
		if len(spec.Networks) == 0 && !hasIngressPorts {
			err = nil
		}
		return nil, err
	}
	attachment := &overlay.Attachment{
		Address:     overlay.ConvertAddress(request.Address),
		IsInternal:  len(spec.Networks) > 0,
		Service:     request.Service,
		HasSwarmAPI: spec.GetContainer().GetSwarmApi(),

		HasIngressPorts: hasIngressPorts, IsRestart: request.IsRestart,
	}
	for _, attached := range spec.Networks {
		if attached.Guest {
			attachment.GuestNetworks = append(attachment.GuestNetworks, attached.Name)
		} else {
			attachment.Networks = append(attachment.Networks, attached.Name)
		}
		attachment.IsInternal = attachment.IsInternal && attached.Internal && !attached.Guest
	}
	// The names on a task's own networks take precedence.
	attachment.Networks = append(attachment.Networks, attachment.GuestNetworks...)
	for _, port := range spec.Ports {
		if port.Published != 0 {
			hostPort := overlay.HostPort{
				Port:   overlay.NewPort(port.Protocol, port.Published),
				Target: uint16(port.Target),
			}
			attachment.HostPorts = append(attachment.HostPorts, hostPort)
		}
	}
	return attachment, nil
}

// interfaceSysctlPattern matches the settings that cannot be applied before the interface exists.
var interfaceSysctlPattern = regexp.MustCompile(`^net\.ipv[46]\.(conf|neigh)\.` + overlay.InterfaceName + `\.\w+$`)

// attachTask takes the network of the container in options away from the engine. The router adds t to its table and its
// resolver while the engine creates the container.
func (d *Driver) attachTask(ctx context.Context, t *task, options *client.ContainerCreateOptions) error {
	config, host := options.Config, options.HostConfig
	config.Hostname = cmp.Or(config.Hostname, resolver.FormatTaskName(t.ID))
	if err := d.mountNameFiles(ctx, t, config.Hostname, host); err != nil {
		return err
	}
	t.Attachment.Sysctls = map[string]string{}
	for name, value := range host.Sysctls {
		if interfaceSysctlPattern.MatchString(name) {
			t.Attachment.Sysctls[strings.ReplaceAll(strings.TrimPrefix(name, "net."), ".", "/")] = value
			delete(host.Sysctls, name)
		}
	}
	config.NetworkDisabled = true
	config.Labels[addressLabel] = t.Attachment.Address.String()
	host.NetworkMode, host.PortBindings = network.NetworkNone, nil
	t.command.routerVersion = d.router.AddTask(t.ID, t.Attachment)
	return d.mountSwarmSocket(t, host)
}

// waitForNetwork returns when the router has what the prepared task with taskID needs. It removes the task if ctx ends first.
func (d *Driver) waitForNetwork(ctx context.Context, taskID uint64) error {
	d.mutex.Lock()
	t := d.tasks[taskID]
	d.mutex.Unlock()
	if t == nil || t.Attachment == nil {
		return nil
	}
	err := d.router.WaitForPrerequisites(ctx, t.Attachment)
	if err != nil {
		d.Remove(taskID)
	}
	return err
}

// updateReadiness tells the router whether t may get new connections, which other workers then learn without a manager. The caller
// holds the mutex.
func (d *Driver) updateReadiness(t *task) {
	if d.router != nil && !t.status.Exited {
		d.router.SetTaskReadiness(t.ID, (t.status.Healthy || !t.WasHealthy) && !t.status.Failing)
	}
}

// registerHostTask lets the router tell the listeners of t from the machine's, if t has no attachment.
func (d *Driver) registerHostTask(t *task) {
	if t.Attachment == nil && d.router != nil {
		d.router.AddHostTask(t.ID, overlay.HostTask{Service: t.Service, ContainerID: t.containerID, EnginePorts: t.enginePorts})
	}
}

// listEnginePorts returns the ports that the engine publishes for a container.
func listEnginePorts(summary container.Summary) (ports []overlay.HostPort) {
	for _, port := range summary.Ports {
		if port.PublicPort != 0 {
			ports = append(ports, overlay.HostPort{Port: overlay.NewPort(port.Type, uint32(port.PublicPort)), Target: port.PrivatePort})
		}
	}
	return ports
}

// adoptNetwork adds a running container to the router.
func (d *Driver) adoptNetwork(t *task) {
	d.registerHostTask(t)
	if t.Attachment == nil || d.router == nil {
		return
	}
	t.Attachment.Service = t.Service
	if err := d.router.AdoptTask(t.ID, t.Attachment, t.pid); err != nil {
		d.config.Logger.Warn("cannot find the network namespace of a container", "task", t.ID, "error", err)
	}
}

func (d *Driver) releaseNetwork(t *task) {
	if d.router == nil {
		return
	}
	d.router.RemoveTask(t.ID)
	if t.Attachment == nil {
		return
	}
	if err := os.RemoveAll(d.getNameFilesDirectory(t)); err != nil {
		d.config.Logger.Error("cannot remove the network files of a task", "task", t.ID, "error", err)
	}
}

// removeOrphanedNetworkFiles removes the files of containers that were never created, or were removed while no agent
// ran.
func (d *Driver) removeOrphanedNetworkFiles() (err error) {
	if d.router == nil {
		return nil
	}
	for _, directory := range []string{d.router.GetGatesDirectory(), filepath.Join(d.config.Directory, nameFilesDirectory)} {
		// The directory does not exist before the first task.
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if taskID, _ := strconv.ParseUint(entry.Name(), 10, 64); d.tasks[taskID] == nil {
				err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
			}
		}
	}
	if err != nil {
		return fmt.Errorf("remove the network files of earlier tasks: %w", err)
	}
	return nil
}
