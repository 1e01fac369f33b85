package scheduler

import (
	"github.com/quorate/quorate/internal/state/store"
)

// RequireRoomFor makes p yield only workers that also take a task of each of followers, and returns p.
// It must precede the first peek.
func (p *Selector) RequireRoomFor(followers []*store.ParsedRevision) *Selector {
	p.followers = followers
	return p
}

func (p *Selector) hasRoom(w *store.Worker) bool {
	if p.accepts != nil {
		return p.accepts(w)
	}
	if hasRoom := p.scheduler.HasRoom(w, p.revision, 0); !hasRoom || len(p.followers) == 0 {
		return hasRoom
	}
	remaining := *w
	remaining.ReserveResources(p.revision.Template.Demand, 1)
	for _, r := range p.followers {
		p.scheduler.store.Block.SearchCost++
		if !r.Placement.Admits(w.Terms) || !p.scheduler.HasRoom(&remaining, r, 0) {
			return false
		}
		remaining.ReserveResources(r.Template.Demand, 1)
	}
	return true
}
