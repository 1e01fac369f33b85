package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
)

func TestPagedEventReadPinsNoFleetAndServesNoOtherQuery(t *testing.T) {
	genesis, err := state.New(managertest.NewChain(t).Trust)
	require.NoError(t, err)
	events := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}
	s, id := NewServer(Config{States: statestore.New()}), pinID{height: 5}
	s.config.States.Publish(&statestore.Committed{State: genesis, Checkpoint: certificate.Checkpoint{Height: 9}})
	s.pinSource(id, events, genesis)
	source, err := s.waitForSource(t.Context(), id, events)
	require.NoError(t, err)
	require.Nil(t, source.Fleet())
	_, err = s.waitForSource(t.Context(), id, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
	require.Error(t, err, "the reduced state serves a query for services")
	s.Prune(time.Now().Add(2 * pinDuration))
	_, err = s.waitForSource(t.Context(), id, events)
	require.Error(t, err, "the pin has not expired")
}
