package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/adversary"
)

// The successor leads the view before the faulty manager's next one, so its resignation would return the lead.
func TestForkThatOnlyTheSuccessorSeesWinsNoSecondTerm(t *testing.T) {
	t.Parallel()
	for faulty := 1; faulty <= 2; faulty++ {
		t.Run(fmt.Sprint("manager ", faulty), func(t *testing.T) {
			t.Parallel()
			strategy := adversary.NewWithholdingStrategy()
			strategy.Leader = adversary.Leader{SuccessorOffset: 3, Failure: adversary.ForkForSuccessor, BurstsAfter: 57_000, BurstPeriod: 5000, BurstLength: 1200}
			network, err := NewNetwork(ReferenceRoundTripsMs...)
			require.NoError(t, err)
			result, err := Run(Scenario{Network: network, Seed: 1, Rate: 100, Duration: time.Minute, Strategy: &strategy, Faulty: faulty})
			require.NoError(t, err)
			for index, term := range result.Terms[1:] {
				// Its first block can commit while the complaints are in transit.
				if term.GetLeader() == result.Terms[index].GetLeader() {
					requireRange(t, "a second term in succession", term.End-term.Start, 0, 100)
				}
			}
			requireRange(t, "p99", result.P99, 60, 110)
		})
	}
}
