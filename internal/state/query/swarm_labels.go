package query

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// listSwarmLabels returns the labels of s in a Swarm view. networks holds the sorted networks of that view on which s has a name.
// It is called for each service at each build, so the result may depend on any committed state. The caller does not modify it.
func (q *Reader) listSwarmLabels(s *store.Service, networks []string) []*api.Label {
	labels := s.Config.Spec.GetLabels()
	var isMember, isGuest, isAllowed, isRejected bool
	for _, attachment := range s.Config.Spec.GetTask().GetNetworks() {
		switch {
		case !slices.Contains(networks, attachment.GetName()):
		case attachment.GetGuest():
			share := q.FindShare(attachment.GetName(), s.GetName())
			if isGuest = true; share != nil && spec.CheckGuestLabels(labels, share) == nil {
				isAllowed = true
			} else {
				isRejected = true
			}
		default:
			isMember = true
		}
	}
	if isMember && !isGuest {
		return labels
	}
	// One share that allows the labels suffices. Below feature level 6, all had to.
	isAllowed = isAllowed && (!isRejected || !q.store.IsBelowLevel6())
	// If only its earlier tasks are on networks, the labels are those of a key that may have no right to them.
	return spec.FilterGuestLabels(labels, isAllowed)
}
