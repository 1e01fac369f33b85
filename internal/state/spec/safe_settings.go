package spec

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// The settings of this file are safe: they affect neither the host nor another tenant. Every other value needs a grant.

// safeSysctls belong to the container's own namespaces, and change neither what it forwards nor whom it can reach.
var safeSysctls = strings.Fields(`kernel.shm_rmid_forced net.core.somaxconn net.ipv4.ip_local_port_range
	net.ipv4.ip_local_reserved_ports net.ipv4.ip_unprivileged_port_start net.ipv4.ping_group_range
	net.ipv4.tcp_fin_timeout net.ipv4.tcp_keepalive_intvl net.ipv4.tcp_keepalive_probes net.ipv4.tcp_keepalive_time
	net.ipv4.tcp_max_syn_backlog net.ipv4.tcp_syncookies net.ipv4.tcp_tw_reuse`)

// safeUlimits can only restrict a container, or admit what its control group accounts for.
var safeUlimits = strings.Fields("core cpu data fsize locks nofile nproc rss rttime stack")

// safeUlimitMaximums are the kernel's defaults. Above them, nice and rtprio give what CAP_SYS_NICE gives, memlock what
// CAP_IPC_LOCK gives, and msgqueue draws on a count that all containers of a user ID share.
var safeUlimitMaximums = map[string]uint64{"nice": 0, "rtprio": 0, "memlock": 8 << 20, "msgqueue": 819_200}

// maxSafeStopMs bounds how long a task can delay a drain, and outlive its removal.
const maxSafeStopMs = 3_600_000

// reservedPorts are the ranges of host ports whose clients send credentials to a server of the host.
var reservedPorts = []struct{ first, last uint32 }{
	// The system ports, except those of HTTP and HTTPS.
	{1, 79}, {81, 442}, {444, 1023},
	// Docker Engine.
	{2375, 2377},
	// Managers, workers and concentrators, then the gateway and the dashboard.
	{7400, 7410}, {7480, 7481},
}

func isSafeUlimit(limit *api.Ulimit) bool {
	maximum, hasMaximum := safeUlimitMaximums[limit.GetName()]
	// As an unsigned number, -1 is the highest limit.
	return slices.Contains(safeUlimits, limit.GetName()) || (hasMaximum && uint64(limit.GetHard()) <= maximum)
}

func isReservedPort(number uint32) bool {
	for _, reserved := range reservedPorts {
		if reserved.first <= number && number <= reserved.last {
			return true
		}
	}
	return false
}
