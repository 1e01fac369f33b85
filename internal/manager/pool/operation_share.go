package pool

import (
	"math"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// computeOperationShare returns the operation count from which a signer gets no further turn in a block on parent whose
// signers have operationCounts. It is their max-min fair share: the lowest count at which the block has targetBlockOperations
// if no signer counts for more. The counts 96, 3000 and 5000 give 2000, so the first signer continues and the others do not.
//
// Further commands never raise the share, so a follower finds in the finished block every signer that the leader has stopped.
// A follower of release 0.5.0 would time the leader for the postponed commands, so there is no limit below feature level 6.
func computeOperationShare(parent *state.State, operationCounts []int) int {
	if parent.IsBelowLevel6() || lo.Sum(operationCounts) < targetBlockOperations {
		return math.MaxInt
	}
	remaining, ascending := targetBlockOperations, slices.Sorted(slices.Values(operationCounts))
	for ascending[0]*len(ascending) < remaining {
		remaining, ascending = remaining-ascending[0], ascending[1:]
	}
	return (remaining + len(ascending) - 1) / len(ascending)
}

// ListSignersAtOperationShare returns the signers that get no further turn in a block on parent with commands.
func ListSignersAtOperationShare(parent *state.State, commands []*state.Command) []certificate.PublicKey {
	operationCounts := map[certificate.PublicKey]int{}
	for _, command := range commands {
		operationCounts[command.Signer] += len(command.Body.GetOperations())
	}
	share := computeOperationShare(parent, lo.Values(operationCounts))
	var signers []certificate.PublicKey
	for signer, count := range operationCounts {
		if count >= share {
			signers = append(signers, signer)
		}
	}
	return signers
}
