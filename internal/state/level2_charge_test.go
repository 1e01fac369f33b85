package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// The expected levels are those of release 0.4.0, whose logs must replay.
func TestReportsSelectTheChargeAtLevel2(t *testing.T) {
	type report struct {
		featureLevel uint32
		sequence     uint64
	}
	for name, test := range map[string]struct {
		reports  []report
		expected uint32
	}{
		"no report":                      {nil, 2},
		"only report is of 0.3.0":        {[]report{{3, 2}}, 3},
		"one of four is of 0.3.0":        {[]report{{3, 2}, {4, 2}, {4, 2}, {4, 2}}, 2},
		"two of 0.3.0 and one of 0.2.0":  {[]report{{3, 2}, {3, 2}, {2, 2}, {4, 2}}, 3},
		"two of 0.3.0 and two of 0.2.0":  {[]report{{3, 2}, {3, 2}, {2, 2}, {2, 2}}, 2},
		"odd sequences of 0.4.0":         {[]report{{2, 2}, {4, 3}, {4, 3}, {4, 2}}, 3},
		"odd sequences of later release": {[]report{{5, 3}, {5, 3}, {5, 3}, {5, 3}}, 2},
	} {
		c := newClusterAtLevel(t, 2)
		// A replacement clears the reports.
		c.stageReplacement(3, "m4")
		nextManagers := c.applyOperations(c.buildComplete()).NextManagers
		c.state = c.state.EnterEpoch(nextManagers)
		for signer, sent := range test.reports {
			c.executeBlock([]Report{{Signer: signer, Body: &statepb.Report{Sequence: 100 + sent.sequence, FeatureLevel: sent.featureLevel}}})
		}
		require.Equal(t, test.expected, c.state.getSessions().getChargeLevel(), name)
	}
}
