package compose

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// MayBeGuest reports whether service has a network besides the default one of its stack.
func MayBeGuest(service *api.ServiceSpec) bool {
	return slices.ContainsFunc(service.GetTask().GetNetworks(), func(attachment *api.NetworkAttachment) bool {
		return attachment.Name != service.Stack+"_"+defaultNetwork
	})
}

// ListGuestNotices returns a warning for each of shares that does not allow the Traefik labels of service.
func ListGuestNotices(service *api.ServiceSpec, shares []*api.NetworkShare) []string {
	return spec.DescribeRejectedLabels(service, spec.NewShareFinder(shares))
}

// ApplyShares marks the guests of the stack as the cluster will, and returns their notices. An external network with a guest counts
// as existing, because a key with a prefix does not see its other members.
func (s *Stack) ApplyShares(shares []*api.NetworkShare) (notices []string) {
	for index, service := range s.Services {
		s.Services[index] = spec.MarkGuests(service, spec.NewShareFinder(shares))
		notices = append(notices, ListGuestNotices(service, shares)...)
	}
	s.externalNetworks = slices.DeleteFunc(slices.Clone(s.externalNetworks), func(network string) bool {
		return slices.ContainsFunc(s.Services, func(service *api.ServiceSpec) bool { return spec.IsGuestOf(service.Task, network) })
	})
	return notices
}
