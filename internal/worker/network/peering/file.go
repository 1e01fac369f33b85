package peering

import (
	"encoding/json"
	"time"
)

// storedTable passes to the next agent the routes that its stored view lacks, so that a restart ends no connection.
type storedTable struct {
	Routes []storedRoute `json:"routes"`
}

type storedRoute struct {
	Route        []byte `json:"route"`
	IsIntroduced bool   `json:"is_introduced,omitempty"`
}

// Encode returns the input of Load.
func (t *Table) Encode() []byte {
	stored := storedTable{Routes: []storedRoute{{Route: t.ownRoute}}}
	for id, held := range t.held {
		stored.Routes = append(stored.Routes, storedRoute{held.encoded, !t.introducedAt[id].IsZero()})
	}
	// The value has only bytes and flags.
	encoded, _ := json.Marshal(stored)
	return encoded
}

// Load takes the result of an earlier agent's Encode. It must precede ApplyView.
func (t *Table) Load(encoded []byte) error { return json.Unmarshal(encoded, &t.stored) }

func (t *Table) holdStoredRoutes(now time.Time) {
	for _, stored := range t.stored.Routes {
		t.holdRoute(stored.Route, now)
		if id := GetWorkerID(decodeRoute(stored.Route)); t.held[id] != nil && stored.IsIntroduced {
			t.introducedAt[id] = now
		}
	}
	t.stored = storedTable{}
}
