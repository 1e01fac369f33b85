package statestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
)

func TestPagedEventReadPinsNoFleetAndServesNoOtherQuery(t *testing.T) {
	genesis, err := state.New(managertest.NewChain(t).Trust)
	require.NoError(t, err)
	events, services := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}
	s := New()
	s.Publish(&Committed{State: genesis, Checkpoint: certificate.Checkpoint{Height: 9}})
	s.PinForQuery(events, 5, genesis)
	if source, err := s.WaitForQuerySource(t.Context(), events, 5); err != nil || source.Fleet() != nil {
		t.Errorf("error is %v, expected a state without its fleet", err)
	}
	if _, err := s.WaitForQuerySource(t.Context(), services, 5); err == nil {
		t.Error("the reduced state serves a query for services")
	}
	s.Prune(time.Now().Add(2 * pinDuration))
	if _, err := s.WaitForQuerySource(t.Context(), events, 5); err == nil {
		t.Error("the pin has not expired")
	}
}
