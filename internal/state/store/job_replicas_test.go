package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedReplicasMatchAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var removed RemovedReplicas
	var expected [12]ReplicaOutcome
	for range 5000 {
		number, outcome, previous, previousCopy := 1+random.Uint32N(10), ReplicaOutcome(random.IntN(4)), removed, slices.Clone(removed)
		removed, expected[number] = removed.WithOutcome(number, outcome), outcome
		require.Equal(t, previousCopy, previous)
		changeCount := 0
		for index, outcome := range expected {
			require.Equal(t, outcome, removed.GetOutcome(uint32(index)))
			changeCount += CountIf(index > 0 && outcome != expected[index-1])
		}
		require.Len(t, removed, changeCount)
	}
}

func TestRemovedReplicasAboveTheLimitFail(t *testing.T) {
	const slotCount = 4 * maxRemovedReplicaEntries
	var removed RemovedReplicas
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(slotCount / 2) {
		removed = removed.WithOutcome(2*uint32(index)+1, ReplicaCompleted)
		require.LessOrEqual(t, len(removed), maxRemovedReplicaEntries)
	}
	for number := uint32(1); number < slotCount; number += 2 {
		require.Contains(t, []ReplicaOutcome{ReplicaCompleted, ReplicaFailed}, removed.GetOutcome(number))
		require.Contains(t, []ReplicaOutcome{ReplicaRunnable, ReplicaFailed}, removed.GetOutcome(number+1))
	}
	require.Equal(t, ReplicaCompleted, removed.GetOutcome(1))
	require.Equal(t, ReplicaRunnable, removed.GetOutcome(slotCount))
}
