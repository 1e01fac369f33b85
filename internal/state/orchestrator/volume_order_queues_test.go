package orchestrator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// failCreations leaves more failed orders on the only worker of a new simulation than its assignment holds.
func failCreations(t reporter) (s *simulation, failedCount int) {
	const serviceCount, mountCount = 10, 30
	s = newContainerSimulation(t, 1)
	s.creationOutcomes = map[string]statepb.CopyOutcome{"worker-0": statepb.CopyOutcome_COPY_OUTCOME_FAILED}
	for serviceIndex := range serviceCount {
		var mountTexts []string
		for mountIndex := range mountCount {
			mountTexts = append(mountTexts, fmt.Sprintf(`type: MOUNT_TYPE_BIND source: "/disk/%d/%d"`, serviceIndex, mountIndex))
		}
		s.deployTogether(makeMountingSpec(fmt.Sprint("failing", serviceIndex), 1, mountTexts...))
	}
	return s, serviceCount * mountCount
}

func (s *simulation) listAssignedOrders() []*statepb.CopyOrder {
	assignment, _, _ := newReader(s.fleet).GetAssignment(0)
	return assignment.CopyOrders
}

func TestFailedOrdersDelayNoNewOne(t *testing.T) {
	for reporter, expectedSource := range map[reporter]string{level5Reporter{t}: "/disk/0/0", t: "data"} {
		s, _ := failCreations(reporter)
		require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)))
		require.Len(t, s.listAssignedOrders(), store.MaxAssignedOrders)
		require.Equal(t, expectedSource, s.listAssignedOrders()[0].Marker.Volumes[0].Definition.Source)
	}
}

func TestFailedOrdersBeyondOneAssignmentTakeTurns(t *testing.T) {
	s, failedCount := failCreations(t)
	listedIDs := map[uint64]bool{}
	for range 40 {
		for _, order := range s.listAssignedOrders() {
			listedIDs[order.Marker.CopyId] = true
		}
		s.runStep(1000)
	}
	require.Equal(t, failedCount, len(listedIDs))

	s.creationOutcomes = nil
	s.runUntilSettled()
	require.Empty(t, s.listAssignedOrders())
	require.True(t, s.getSlotTask("failing9", 1).IsServing())
}

func TestFailedDeletionYieldsToOtherDeletions(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "logs"`))
	copyID := s.getCopyOfSlot("db", 1)
	s.removeNamedService("db")
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) {
		for _, name := range []string{"data", "logs"} {
			s.requireNoError(o.RemoveVolume(&api.RemoveVolume{Volume: name}))
		}
		update := makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(copyID), statepb.CopyOutcome_COPY_OUTCOME_FAILED)
		o.ApplyVolumeUpdate(update)
		require.False(t, o.store.NeedsVolumeUpdate(update))
	})
	require.Equal(t, copyID, s.listAssignedOrders()[1].Marker.CopyId)
}
