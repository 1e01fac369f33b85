package spec

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

const (
	tunnelKeyBytes = 32
	// maxRangePrefixLength leaves room for the virtual addresses and 128 workers.
	maxRangePrefixLength = 14
)

// GetDefaultNetworkSettings returns the settings of a cluster that has never had a container worker. The range has room
// for 3,968 workers, and avoids the start of 10.0.0.0/8, where most other defaults are.
func GetDefaultNetworkSettings() *api.NetworkSettings {
	return &api.NetworkSettings{
		AddressRange: &api.AddressRange{Address: 10<<24 | 64<<16, PrefixLength: 10},
		Tunnel:       api.TunnelKind_TUNNEL_KIND_WIREGUARD,
	}
}

// ValidateAddressRange accepts a sufficiently large part of a range of RFC 1918 or RFC 6598.
func ValidateAddressRange(r *api.AddressRange) error {
	if r.PrefixLength > maxRangePrefixLength {
		return fmt.Errorf(
			"address range %s is too small; the longest prefix is /%d",
			r.FormatPrefix(),
			maxRangePrefixLength,
		)
	}
	if r.Address<<r.PrefixLength != 0 {
		return fmt.Errorf("address range %s has bits set after its prefix", r.FormatPrefix())
	}
	for _, private := range []*api.AddressRange{
		{Address: 10 << 24, PrefixLength: 8},
		{Address: 100<<24 | 64<<16, PrefixLength: 10},
		{Address: 172<<24 | 16<<16, PrefixLength: 12},
	} {
		if r.PrefixLength >= private.PrefixLength && DoRangesOverlap(r, private) {
			return nil
		}
	}
	return fmt.Errorf("address range %s is not within 10.0.0.0/8, 100.64.0.0/10 or 172.16.0.0/12", r.FormatPrefix())
}

// DoRangesOverlap reports whether one of two valid ranges includes the other.
func DoRangesOverlap(a, b *api.AddressRange) bool {
	return (a.Address^b.Address)>>(32-min(a.PrefixLength, b.PrefixLength)) == 0
}

// ValidateTunnel checks what a worker states about its tunnel.
func ValidateTunnel(tunnel *api.WorkerTunnel) error {
	if len(tunnel.GetPublicKey()) != tunnelKeyBytes || tunnel.Port == 0 || tunnel.Port > math.MaxUint16 {
		return errors.New("the tunnel's key or port is invalid")
	}
	return nil
}

// NormalizeProblem returns a copy of problem, which may be nil, with a known scope and a message that is safe to print.
func NormalizeProblem(problem *api.WorkerProblem) *api.WorkerProblem {
	if problem == nil {
		return nil
	}
	scope := min(
		max(problem.Scope, api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED),
		api.ProblemScope_PROBLEM_SCOPE_CONTAINERS,
	)
	message := problem.Message
	if message == "" || checkLine("the message", message, api.MaxProblemMessageBytes) != nil {
		message = "the agent reports a problem without a valid description"
	}
	return &api.WorkerProblem{
		Scope: scope, Message: message, BlocksStandIns: problem.BlocksStandIns, BlocksSecretFiles: problem.BlocksSecretFiles, IsSuspected: problem.IsSuspected,
	}
}

// GetBlockingScope returns the narrowest scope of a problem that keeps task off a worker. It is
// PROBLEM_SCOPE_UNSPECIFIED for a simulated task, which no scope includes.
func GetBlockingScope(task *api.TaskSpec) api.ProblemScope {
	hasIngressPort := false
	for _, port := range task.GetPorts() {
		hasIngressPort = hasIngressPort || port.GetIngress() != 0
	}
	switch {
	case !task.IsContainer():
		return api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED
	case task.GetContainer().GetHostNetwork():
		return api.ProblemScope_PROBLEM_SCOPE_CONTAINERS
	case len(task.GetNetworks()) == 0 && !hasIngressPort:
		return api.ProblemScope_PROBLEM_SCOPE_TASK_INTERFACES
	}
	return api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS
}

// ExpandHostname returns the lowercase DNS name of a task whose spec has hostname, or "" if it has none. slot is 0 for
// a task of a global service. It agrees with taskspec.ExpandText, which the state machine cannot use, because the
// template parser may change between Go releases. A host name with any other template action gets no DNS name.
func ExpandHostname(hostname, service, worker string, taskID uint64, slot uint32) string {
	slotText, idText := worker, strconv.FormatUint(taskID, 10)
	if slot != 0 {
		slotText = strconv.FormatUint(uint64(slot), 10)
	}
	expanded := ""
	for {
		literal, rest, hasAction := strings.Cut(hostname, "{{")
		expanded += literal
		if !hasAction {
			break
		}
		action, rest, isClosed := strings.Cut(rest, "}}")
		if !isClosed {
			return ""
		}
		switch stable.TrimSpace(action) {
		case ".Service.ID", ".Service.Name":
			expanded += service
		case ".Node.ID", ".Node.Hostname":
			expanded += worker
		case ".Task.ID":
			expanded += idText
		case ".Task.Slot":
			expanded += slotText
		case ".Task.Name":
			expanded += service + "." + slotText + "." + idText
		default:
			return ""
		}
		hostname = rest
	}
	if len(expanded) > maxAddressLength {
		return ""
	}
	return stable.ToLower(expanded)
}
