package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// reportRelease executes a report with featureLevel from each of signers, whose last one had previousSequence.
func (c *cluster) reportRelease(featureLevel uint32, previousSequence uint64, signers ...int) {
	for _, signer := range signers {
		sequence := c.state.MarkReportSequence(c.state.GetReportSequence(signer)+1, previousSequence)
		c.executeBlock([]Report{{Signer: signer, Body: &statepb.Report{Sequence: sequence, FeatureLevel: featureLevel}}})
	}
}

// newLevel2ClusterAfterReplacement returns a cluster that was upgraded from release 0.3.0, at the start of epoch 2.
func newLevel2ClusterAfterReplacement(t *testing.T) *cluster {
	c := newClusterAtLevel(t, 2)
	c.executeReports(&statepb.Report{FeatureLevel: 3}, 0, 1, 2, 3)
	require.EqualValues(t, 3, c.state.getSessions().getChargeLevel())
	c.stageReplacement(3, "m4")
	nextManagers := c.applyOperations(c.buildComplete()).NextManagers
	c.state = c.state.EnterEpoch(nextManagers)
	return c
}

// Manager 0 is faulty, and manager 3 is new.
func TestTwoManagersRestoreTheChargeAtLevel2AfterAReplacement(t *testing.T) {
	c := newLevel2ClusterAfterReplacement(t)
	c.reportRelease(2, 0, 0)
	c.reportRelease(FeatureLevel, 0, 3)
	c.reportRelease(FeatureLevel, 1, 1, 2)
	require.EqualValues(t, 3, c.state.getSessions().getChargeLevel())
}

func TestFirstBlockAfterAReplacementKeepsTheChargeAtLevel2(t *testing.T) {
	var violation error
	if level := newLevel2ClusterAfterReplacement(t).state.getSessions().getChargeLevel(); level != 3 {
		violation = fmt.Errorf("the charge level is %d, expected 3", level)
	}
	knownissue.ExpectFailure(t, "TOOL-25", violation)
}
