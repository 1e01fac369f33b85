package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func isNeverThrottled(certificate.PublicKey) bool { return false }

func TestLeaderIsTimedFromWhenItWasSentACommand(t *testing.T) {
	pool, chain := newPool(t)
	start, commands := time.Now(), slices.Concat(signCommands(chain, 0, 1, 2), signCommands(chain, 1, 2))
	pool.Add(commands, nil, start.Add(-time.Hour))
	expectForwarded := func(view uint64, second, expectedCount, expectedSecond int, isThrottled func(certificate.PublicKey) bool) {
		t.Helper()
		forwarded, oldest := pool.ForwardToLeader(chain.State, view, start.Add(time.Duration(second)*time.Second), isThrottled)
		if len(forwarded) != expectedCount || oldest.Sub(start) != time.Duration(expectedSecond)*time.Second {
			t.Errorf("second %d: %d commands forwarded, timed from %v; expected %d and %ds", second, len(forwarded), oldest.Sub(start), expectedCount, expectedSecond)
		}
	}
	expectForwarded(1, 0, 1, 0, isNeverThrottled)
	expectForwarded(1, 1, 1, 0, isNeverThrottled)
	// The command behind a gap is never forwarded.
	expectForwarded(1, 2, 0, 0, isNeverThrottled)
	chain.Execute(state.Block{Commands: commands[:1]})
	expectForwarded(1, 3, 0, 1, isNeverThrottled)
	expectForwarded(1, 4, 0, 4, func(certificate.PublicKey) bool { return true })
	expectForwarded(2, 5, 1, 5, isNeverThrottled)
}
