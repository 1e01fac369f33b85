package query

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// listSwarmLabels returns the labels of s in a Swarm view. networks holds the sorted networks of that view on which s has a name.
// It is called for each service at each build, so the result may depend on any committed state. The caller does not modify it.
func (q *Reader) listSwarmLabels(s *store.Service, _ []string) []*api.Label {
	return s.Config.Spec.GetLabels()
}
