package timestamp

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

func newSigner(t *testing.T) Signer {
	chain := managertest.NewChain(t)
	return Signer{Managers: chain.Trust.Current(), Index: 1, Key: chain.ManagerKeys[1]}
}

func makeIDs(count int) []certificate.Hash {
	return lo.Times(count, func(index int) certificate.Hash { return certificate.Hash{byte(index), 1} })
}

func TestTimestampStaysValidWithAnySubsetOfItsIDs(t *testing.T) {
	signer, random := newSigner(t), rand.New(rand.NewPCG(1, 1))
	for count := 1; count <= validity.MaxTimestampCommands; count++ {
		ids := makeIDs(count)
		complete := signer.SignCommands(1, ids)
		for _, mask := range []uint64{1, 1 << (count - 1), random.Uint64(), random.Uint64() & random.Uint64()} {
			mask &= makeRangeMask(0, count)
			pruned := omitCommands(complete, mask)
			require.NoError(t, Verify(signer.Managers, pruned), "count %d, mask %#x", count, mask)
			require.ElementsMatch(t, lo.Filter(ids, func(_ certificate.Hash, index int) bool { return mask>>index&1 != 0 }), slices.Collect(ListCommands(pruned)))
		}
	}
}

func TestChangedTimestampIsRejected(t *testing.T) {
	signer := newSigner(t)
	pruned := omitCommands(signer.SignCommands(1, makeIDs(8)), 0b100)
	for name, change := range map[string]func(*statepb.CommandTimestamp){
		"another ID":       func(signed *statepb.CommandTimestamp) { signed.CommandIds[0]++ },
		"another hash":     func(signed *statepb.CommandTimestamp) { signed.OmittedHashes[0]++ },
		"another position": func(signed *statepb.CommandTimestamp) { signed.ListedMask = 0b1000 },
		"an ID outside the tree": func(signed *statepb.CommandTimestamp) {
			signed.CommandIds = append(signed.CommandIds, make([]byte, idBytes)...)
		},
		"a bit outside the tree": func(signed *statepb.CommandTimestamp) {
			signed.ListedMask, signed.CommandIds = 0b1_0000_0100, append(signed.CommandIds, make([]byte, idBytes)...)
		},
		"a missing hash": func(signed *statepb.CommandTimestamp) { signed.OmittedHashes = signed.OmittedHashes[idBytes:] },
		"an additional hash": func(signed *statepb.CommandTimestamp) {
			signed.OmittedHashes = append(signed.OmittedHashes, make([]byte, idBytes)...)
		},
		"hashes without leaf_count":  func(signed *statepb.CommandTimestamp) { signed.LeafCount = 0 },
		"leaf_count above the limit": func(signed *statepb.CommandTimestamp) { signed.LeafCount = 1 << 31 },
		"no IDs": func(signed *statepb.CommandTimestamp) {
			signed.LeafCount, signed.ListedMask, signed.CommandIds, signed.OmittedHashes = 0, 0, nil, nil
		},
		"the root as an ID": func(signed *statepb.CommandTimestamp) {
			root := computeRoot(signed)
			signed.LeafCount, signed.ListedMask, signed.CommandIds, signed.OmittedHashes = 0, 0, root[:], nil
		},
	} {
		changed := pruned.CloneVT()
		change(changed)
		require.Error(t, Verify(signer.Managers, changed), name)
	}
}
