package spec

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
)

// The permissions of an api.Grant. Those that end in a colon take an argument.
const (
	permissionPrivileged     = "privileged"
	permissionHostNetwork    = "host-network"
	permissionHostPID        = "host-pid"
	permissionHostIPC        = "host-ipc"
	permissionCapability     = "capability:"
	permissionBind           = "bind:"
	permissionBindReadOnly   = "bind-read-only:"
	permissionExternalVolume = "external-volume:"
	permissionVolumeDriver   = "volume-driver:"
	permissionSysctl         = "sysctl:"
	permissionUlimit         = "ulimit:"
	permissionPort           = "port:"
	permissionLongStop       = "long-stop"

	allCapabilities = "ALL"
)

// capabilityNames are those of capabilities(7) in Linux 5.9 and later.
var capabilityNames = strings.Fields(`ALL AUDIT_CONTROL AUDIT_READ AUDIT_WRITE BLOCK_SUSPEND BPF CHECKPOINT_RESTORE CHOWN
	DAC_OVERRIDE DAC_READ_SEARCH FOWNER FSETID IPC_LOCK IPC_OWNER KILL LEASE LINUX_IMMUTABLE MAC_ADMIN MAC_OVERRIDE MKNOD
	NET_ADMIN NET_BIND_SERVICE NET_BROADCAST NET_RAW PERFMON SETFCAP SETGID SETPCAP SETUID SYSLOG SYS_ADMIN SYS_BOOT
	SYS_CHROOT SYS_MODULE SYS_NICE SYS_PACCT SYS_PTRACE SYS_RAWIO SYS_RESOURCE SYS_TIME SYS_TTY_CONFIG WAKE_ALARM`)

// normalizeCapability changes only ASCII letters, so that the result does not depend on the Unicode version.
func normalizeCapability(name string) string {
	upper := []byte(name)
	for index, character := range upper {
		if 'a' <= character && character <= 'z' {
			upper[index] -= 'a' - 'A'
		}
	}
	return strings.TrimPrefix(string(upper), "CAP_")
}

func checkCapability(name string) error {
	if !slices.Contains(capabilityNames, normalizeCapability(name)) {
		return fmt.Errorf("unknown capability %s", Quote(name))
	}
	return nil
}

// NormalizePermissions validates permissions and returns their canonical forms, sorted and without duplicates.
func NormalizePermissions(permissions []string) ([]string, error) {
	return normalizeEach(permissions, normalizePermission)
}

func normalizeEach(permissions []string, normalize func(permission string) (string, error)) ([]string, error) {
	if err := checkCount("permissions", len(permissions), maxPermissionCount); err != nil {
		return nil, err
	}
	normalized := make([]string, len(permissions))
	for index, permission := range permissions {
		var err error
		if normalized[index], err = normalize(permission); err != nil {
			return nil, err
		}
	}
	return sortPermissions(normalized), nil
}

// splitPermission returns the kind of permission, with its colon if it has one, and the argument.
func splitPermission(permission string) (kind, argument string) {
	kind, argument, hasArgument := strings.Cut(permission, ":")
	if hasArgument {
		kind += ":"
	}
	return kind, argument
}

func normalizePermission(permission string) (string, error) {
	switch kind, argument := splitPermission(permission); kind {
	case permissionPrivileged, permissionHostNetwork, permissionHostPID, permissionHostIPC, permissionLongStop, permissionSwarmAPI:
		return kind, nil
	case permissionCapability:
		return kind + normalizeCapability(argument), checkCapability(argument)
	case permissionBind:
		return normalizeBindPermission(kind, argument)
	case permissionBindReadOnly, permissionBindHostControl:
		normalized, err := normalizeBindPermission(kind, argument)
		return normalized, cmp.Or(err, checkReadOnlyBindKind(kind, path.Clean(argument)))
	case permissionExternalVolume:
		return permission, ValidateName("volume", argument)
	case permissionVolumeDriver:
		return permission, checkWord("volume driver", argument, maxImageLength)
	case permissionSysctl:
		return permission, checkWord("sysctl", argument, maxLabelKeyLength)
	case permissionUlimit:
		return permission, checkUlimit(&api.Ulimit{Name: argument})
	case permissionPort:
		return normalizePortPermission(argument)
	case permissionDevice:
		return kind + path.Clean(argument), checkDevicePath("device", argument)
	case permissionLogDriver:
		return permission, checkWord("log driver", argument, maxImageLength)
	case permissionPriority:
		return normalizePriorityPermission(permission)
	}
	return "", fmt.Errorf("unknown permission %s, expected privileged, host-network, host-pid, host-ipc, long-stop, "+
		"capability:NAME, bind:PATH, bind-read-only:PATH, bind-host-control:PATH, external-volume:NAME, volume-driver:NAME, "+
		"sysctl:NAME, ulimit:NAME, device:PATH, log-driver:NAME, swarm-api, priority:high or port:NUMBER[/udp]", Quote(permission))
}

func normalizeBindPermission(kind, source string) (string, error) {
	return kind + path.Clean(source), cmp.Or(checkAbsolutePath("host path", source), checkText("host path", source, maxImageLength))
}

func normalizePortPermission(argument string) (string, error) {
	numberText, protocol, _ := strings.Cut(argument, "/")
	number, err := strconv.ParseUint(numberText, 10, 16)
	if err != nil || number == 0 || !slices.Contains([]string{"", "tcp", "udp"}, protocol) {
		return "", fmt.Errorf("port %s is invalid: expected 1 to %d, optionally with /tcp or /udp", Quote(argument), maxPortNumber)
	}
	return permissionPort + formatPort(uint32(number), &api.Port{Protocol: protocol}), nil
}

// ListMissingPermissions returns the sorted permissions that task needs as a container, and that the normalized granted
// does not cover.
//
// A host path covers no path below it: a container that can write there could replace that path with a symbolic link.
func ListMissingPermissions(task *api.TaskSpec, granted []string) []string {
	missing := listMissingPermissions(task, granted, selectReadOnlyBindKind)
	return sortPermissions(append(missing, listMissingLogOptionPermissions(task.GetContainer().GetLogging(), granted)...))
}

func listMissingPermissions(task *api.TaskSpec, granted []string, selectReadOnlyKind func(source string) string) (missing []string) {
	container := task.GetContainer()
	// requireAny records the first of alternatives, unless one of them is granted.
	requireAny := func(isNeeded bool, alternatives ...string) {
		if isNeeded && !slices.ContainsFunc(alternatives, func(permission string) bool { return slices.Contains(granted, permission) }) {
			missing = append(missing, alternatives[0])
		}
	}
	requireAny(container.GetPrivileged(), permissionPrivileged)
	requireAny(container.GetHostNetwork(), permissionHostNetwork)
	requireAny(container.GetHostPid(), permissionHostPID)
	requireAny(container.GetHostIpc(), permissionHostIPC)
	requireAny(container.GetSwarmApi(), permissionSwarmAPI)
	for _, name := range container.GetCapAdd() {
		requireAny(true, permissionCapability+normalizeCapability(name), permissionCapability+allCapabilities)
	}
	for _, mount := range container.GetMounts() {
		isBind, source := mount.GetType() == api.MountType_MOUNT_TYPE_BIND, path.Clean(mount.GetSource())
		// Propagation lets later mounts of the host appear in the container, writable, and if shared also the reverse.
		isReadOnly := mount.GetReadOnly() && strings.HasSuffix(cmp.Or(mount.GetPropagation(), "private"), "private")
		requireAny(isBind && isReadOnly, selectReadOnlyKind(source)+source, permissionBind+source)
		requireAny(isBind && !isReadOnly, permissionBind+source)
		requireAny(mount.GetExternal(), permissionExternalVolume+mount.GetSource())
		// With options, the local driver mounts any host path or device.
		isLocal := mount.GetVolumeDriver() == "" || mount.GetVolumeDriver() == "local"
		requireAny(isLocal && len(mount.GetVolumeOptions()) > 0, permissionVolumeDriver+"local")
		requireAny(!isLocal, permissionVolumeDriver+mount.GetVolumeDriver())
	}
	for _, device := range container.GetDevices() {
		requireAny(true, permissionDevice+path.Clean(device.GetHostPath()))
	}
	// Such a driver runs in the engine, as root and on the host's network.
	requireAny(!container.GetLogging().WritesLocalFiles() && container.GetLogging().GetDriver() != rejectedLogDriver, permissionLogDriver+container.GetLogging().GetDriver())
	for _, sysctl := range container.GetSysctls() {
		requireAny(!slices.Contains(safeSysctls, sysctl.GetKey()), permissionSysctl+sysctl.GetKey())
	}
	for _, limit := range container.GetUlimits() {
		requireAny(!isSafeUlimit(limit), permissionUlimit+limit.GetName())
	}
	for _, port := range task.GetPorts() {
		// A container on the host's network can already listen on every port.
		if number := cmp.Or(port.GetIngress(), port.GetPublished()); isReservedPort(number) && !container.GetHostNetwork() {
			requireAny(true, permissionPort+formatPort(number, port))
		}
	}
	requireAny(uint64(task.GetStopDelayMs())+uint64(task.GetStopGracePeriodMs()) > maxSafeStopMs, permissionLongStop)
	return sortPermissions(missing)
}
