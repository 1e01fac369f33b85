package discovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

func TestRequestsAreBoundedAndCoverEverySelection(t *testing.T) {
	const maxPollCount, queryFramingBytes = 1000, 3
	for _, nameLength := range []int{4, 128} {
		var selections []directory.Selection
		for index := range directory.MaxQueries {
			selections = append(selections, directory.Selection{Scope: fmt.Sprintf("%0*d", nameLength, index)})
		}
		mirror, isRequested := NewMirror(certificate.PublicKey{}), map[string]bool{}
		mirror.Subscribe(selections, guard.Position{})
		for poll := 0; poll < maxPollCount && len(isRequested) < len(selections); poll++ {
			request := mirror.CreateRequest()
			require.LessOrEqual(t, len(request.Queries), maxRequestQueries)
			require.LessOrEqual(t, request.SizeVT(), maxRequestBytes+queryFramingBytes*len(request.Queries))
			for _, query := range request.Queries {
				isRequested[query.Scope] = true
			}
		}
		require.Equal(t, len(selections), len(isRequested), "selections requested with nameLength %d", nameLength)
	}
}

func TestNetworksOfOneTenantDoNotDelayThoseOfAnother(t *testing.T) {
	const pollCount = 100
	selections := []directory.Selection{{Scope: "other"}}
	for index := range directory.MaxQueries - 1 {
		selections = append(selections, directory.Selection{Scope: fmt.Sprint("tenant", index)})
	}
	mirror, requestCount := NewMirror(certificate.PublicKey{}), 0
	mirror.Subscribe(selections, guard.Position{})
	for range pollCount {
		for _, query := range mirror.CreateRequest().Queries {
			if query.Scope == "other" {
				requestCount++
			}
		}
	}
	require.Equal(t, pollCount, requestCount, "polls that ask for the other tenant's network")
}

func TestNetworksOfOneTenantDoNotDisplaceTheSubscriptionsOfAnother(t *testing.T) {
	var selections []directory.Selection
	for index := range 2 * directory.MaxQueries {
		selections = append(selections, directory.Selection{Scope: fmt.Sprint("team-a", index)})
	}
	others := []directory.Selection{{Scope: directory.RoutesScope}, {Scope: "team-b"}, {Scope: "team-b", Name: "db"}, {Scope: "team-b2"}}
	mirror := NewMirror(certificate.PublicKey{})
	mirror.Subscribe(append(selections, others...), guard.Position{})
	// NET-120: the tasks of team-a need their networks too.
	for _, selection := range append(selections, others...) {
		require.NotNil(t, mirror.subscriptions[selection], "%v", selection)
	}
	queries := mirror.CreateRequest().Queries
	require.LessOrEqual(t, len(queries), maxRequestQueries)
	for _, selection := range others {
		isSelected := func(query *workerpb.DirectoryQuery) bool {
			return query.Scope == selection.Scope && query.Name == selection.Name
		}
		require.True(t, slices.ContainsFunc(queries, isSelected), "the request lacks %v", selection)
	}
}

// BenchmarkPoll measures the request of a worker on 16 of 2,000 networks.
func BenchmarkPoll(b *testing.B) {
	var selections []directory.Selection
	for index := range 16 {
		selections = append(selections, directory.Selection{Scope: fmt.Sprint("network-", index*index*index%2000)})
	}
	mirror := NewMirror(certificate.PublicKey{})
	b.ReportAllocs()
	for b.Loop() {
		mirror.Subscribe(selections, guard.Position{})
		mirror.CreateRequest()
	}
}
