package compose

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/tree"
	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/internal/state/spec"
)

// gpuKeys are those of a request for GPUs, which convertGPUs enforces or rejects.
const gpuKeys = "capabilities.[] count driver device_ids.[] options.* options.[]"

// enforcedKeys lists every key that has an effect. All others are reported, also those that the Compose
// specification gains later.
var enforcedKeys = slices.Concat(
	expandKeys("", "name version"),
	expandKeys("secrets.*.", "name file environment external labels labels.* labels.[]"),
	expandKeys("configs.*.", "name file environment content external"),
	expandKeys("volumes.*.", "name external driver driver_opts.*"),
	expandKeys("networks.*.", "name external internal"),
	expandKeys("services.*.", "image command.[] entrypoint.[] environment.[] working_dir stop_grace_period stop_signal scale restart profiles.[] "+
		"ports.[].target ports.[].published ports.[].protocol ports.[].mode secrets.[].* configs.[].* networks.*.aliases.[] "+
		"user group_add.[] hostname labels.[] sysctls.* sysctls.[] read_only init tty stdin_open cap_add.[] cap_drop.[] security_opt.[] "+
		"extra_hosts.* extra_hosts.[] dns.[] dns_search dns_search.[] dns_opt.[] shm_size privileged network_mode pid ipc tmpfs tmpfs.[] "+
		"ulimits.*.* cpus mem_limit mem_reservation pids_limit devices.[].* logging.driver logging.options.*"),
	expandKeys("services.*.gpus.[].", gpuKeys), expandKeys("services.*.deploy.resources.reservations.devices.[].", gpuKeys),
	expandKeys("services.*.volumes.[].", "type source target read_only consistency volume.nocopy bind.propagation tmpfs.*"),
	expandKeys("services.*.healthcheck.", "test test.[] interval timeout retries start_period start_interval disable"),
	expandKeys("services.*.deploy.", "mode replicas labels.[] update_config.* rollback_config.* restart_policy.* "+
		"placement.constraints.[] placement.preferences.[].spread placement.max_replicas_per_node "+
		"resources.reservations.cpus resources.reservations.memory resources.limits.cpus resources.limits.memory resources.limits.pids"),
)

// restrictingKeys lists the keys that are not enforced, and without which a container could do or see more than its
// file allows.
var restrictingKeys = expandKeys("services.*.", "blkio_config cgroup cgroup_parent cpu_count cpu_percent cpu_period cpu_quota "+
	"cpu_rt_period cpu_rt_runtime cpu_shares cpuset isolation mem_swappiness memswap_limit runtime storage_opt umask userns_mode "+
	"ports.[].host_ip volumes.[].volume.subpath volumes.[].bind.recursive")

// unrestrictedValues are the values of restrictingKeys that restrict nothing.
var unrestrictedValues = []string{"", "<nil>", "-1", "default", "host", "runc", "0.0.0.0", "::", "enabled", "writable"}

// deviceKeys lists the keys that are not enforced, and without which a task would lack a device that it needs.
var deviceKeys = expandKeys("services.*.", "device_cgroup_rules "+
	"deploy.resources.reservations.generic_resources deploy.resources.limits.devices deploy.resources.limits.generic_resources")

// ErrDevicesUnsupported is the error for a key or a flag that requests a device.
var ErrDevicesUnsupported = errors.New("generic resources, and rules and limits for devices, are not supported, so the task would run without them: " +
	"request GPUs with --gpus or deploy.resources.reservations.devices, and other devices with --device or devices")

// contentKeys lists the keys that are not enforced, and without which a file would have another content.
var contentKeys = expandKeys("", "secrets.*.driver secrets.*.template_driver configs.*.template_driver")

func expandKeys(prefix, keys string) (paths []tree.Path) {
	for key := range strings.FieldsSeq(keys) {
		paths = append(paths, tree.Path(prefix+key))
	}
	return paths
}

func newRestrictionError(value string) error {
	return fmt.Errorf("%s restricts the container and cannot be enforced: remove it to deploy without the restriction", spec.Quote(value))
}

// formatKey returns path as messages name it. Path.String restores the dots within one part, such as a service's name.
func formatKey(parts []string) string {
	return strings.ReplaceAll(tree.NewPath(parts...).String(), "."+tree.PathMatchList, "")
}

// reportUnenforcedKeys adds a notice for each key of project without effect, and returns a problem for each that must not be ignored.
func reportUnenforcedKeys(project *project, notices *noticeSet) (problems []error) {
	for _, attribute := range project.unenforced {
		parts, value := attribute.Path.Parts(), fmt.Sprint(attribute.Value)
		var service string
		if len(parts) > 2 && parts[0] == "services" {
			service = formatKey(parts[1:2])
		}
		_, isDisabled := project.DisabledServices[service]
		switch {
		case isDisabled, attribute.Path.Matches("networks.*.driver") && value == "overlay":
		case attribute.Path.Matches("services.*.volumes.[].bind.create_host_path") && !requestsHostPath(attribute.Value):
		case slices.ContainsFunc(restrictingKeys, attribute.Path.Matches) && !slices.Contains(unrestrictedValues, value):
			problems = append(problems, fmt.Errorf("%s: %w", formatKey(parts), newRestrictionError(value)))
		case slices.ContainsFunc(deviceKeys, attribute.Path.Matches) && value != "[]":
			problems = append(problems, fmt.Errorf("%s: %w", formatKey(parts), ErrDevicesUnsupported))
		case slices.ContainsFunc(contentKeys, attribute.Path.Matches):
			problems = append(problems, fmt.Errorf("%s: drivers are not supported, so the file would have another content than in Swarm", formatKey(parts)))
		case service != "":
			notices.addServiceKey(formatKey(parts[2:]), service)
		default:
			notices.addServiceKey("top-level " + formatKey(parts))
		}
	}
	return problems
}

// requestsHostPath reports whether a file itself sets create_host_path. The library also sets the key for the short
// syntax, with a type of its own, although Swarm creates no path for that.
func requestsHostPath(value any) bool {
	_, isImplied := value.(types.OptOut)
	return !isImplied && fmt.Sprint(value) != "false"
}
