package spec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

const (
	maxShareHosts = 32
	maxHostLength = 253
	hostWildcard  = "*."
)

// ShareFinder returns the share that makes service a guest of network, or nil.
type ShareFinder func(network, service string) *api.NetworkShare

// NewShareFinder returns a ShareFinder that searches shares.
func NewShareFinder(shares []*api.NetworkShare) ShareFinder {
	return func(network, service string) *api.NetworkShare {
		for _, share := range shares {
			if share.Network == network && (Scope{Prefix: share.Prefix}).Covers(service) {
				return share
			}
		}
		return nil
	}
}

// MarkGuests returns service if NetworkAttachment.Guest is set exactly where findShare has a share, and otherwise such a copy.
func MarkGuests(service *api.ServiceSpec, findShare ShareFinder) *api.ServiceSpec {
	if len(service.GetTask().GetNetworks()) > maxListLength {
		// Validation rejects the spec.
		return service
	}
	marked := service
	for index, attachment := range service.GetTask().GetNetworks() {
		if isGuest := findShare(attachment.GetName(), service.GetName()) != nil; isGuest != attachment.GetGuest() {
			if marked == service {
				marked = service.CloneVT()
			}
			marked.Task.Networks[index].Guest = isGuest
		}
	}
	return marked
}

// IsGuestOf reports whether task is attached to network as a guest.
func IsGuestOf(task *api.TaskSpec, network string) bool {
	return slices.ContainsFunc(task.GetNetworks(), func(attachment *api.NetworkAttachment) bool {
		return attachment.GetGuest() && attachment.GetName() == network
	})
}

// NormalizeShare validates share, and returns a copy with sorted lowercase hosts.
func NormalizeShare(share *api.NetworkShare) (*api.NetworkShare, error) {
	if err := cmp.Or(ValidateName("network", share.GetNetwork()), ValidateName("service prefix", share.GetPrefix())); err != nil {
		return nil, err
	}
	if (Scope{Prefix: share.Prefix}).Covers(share.Network) {
		return nil, stable.Errorf("prefix %q covers network %q, so its services can attach without a share", share.Prefix, share.Network)
	}
	if len(share.Hosts) > maxShareHosts {
		return nil, fmt.Errorf("the share has %d hosts, the limit is %d; a pattern such as *.example.com covers many", len(share.Hosts), maxShareHosts)
	}
	var hosts []string
	for _, host := range share.Hosts {
		if !isHostName(strings.TrimPrefix(host, hostWildcard)) {
			return nil, fmt.Errorf("host %s is invalid: expected a DNS name such as shop.example.com, or *.shop.example.com", Quote(host))
		}
		hosts = append(hosts, stable.ToLower(host))
	}
	slices.Sort(hosts)
	return &api.NetworkShare{Network: share.Network, Prefix: share.Prefix, Hosts: slices.Compact(hosts)}, nil
}

// CheckSharesDisjoint rejects two normalized shares of one network whose guests could take each other's names or hosts.
func CheckSharesDisjoint(share, other *api.NetworkShare) error {
	own, foreign := Scope{Prefix: normalizeTraefikName(share.Prefix)}, Scope{Prefix: normalizeTraefikName(other.Prefix)}
	if own.Covers(foreign.Prefix) || foreign.Covers(own.Prefix) {
		return stable.Errorf("network %q is shared with prefix %q, which overlaps %q if letter case and the kind of separator are ignored; "+
			"unshare it, or choose another prefix", share.Network, other.Prefix, share.Prefix)
	}
	for _, host := range share.Hosts {
		for _, taken := range other.Hosts {
			if matchesHost(host, taken) || matchesHost(taken, host) {
				return stable.Errorf("host %q overlaps %q, which prefix %q has on network %q; remove it there first", host, taken, other.Prefix, share.Network)
			}
		}
	}
	return nil
}

// matchesHost reports whether pattern matches host, or all that host matches if that is a pattern too. Both are lowercase.
func matchesHost(pattern, host string) bool {
	return pattern == host || strings.HasPrefix(pattern, hostWildcard) && strings.HasSuffix(host, pattern[1:])
}

func isHostName(host string) bool {
	return len(host) <= maxHostLength && !slices.ContainsFunc(strings.Split(host, "."), func(label string) bool { return !consistsOf(label, "-_") })
}

// consistsOf reports whether text is not empty, and has only ASCII letters, digits and the characters in punctuation.
func consistsOf(text, punctuation string) bool {
	for index := range len(text) {
		character := text[index]
		isLetter := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
		if !isLetter && (character < '0' || character > '9') && strings.IndexByte(punctuation, character) < 0 {
			return false
		}
	}
	return text != ""
}
