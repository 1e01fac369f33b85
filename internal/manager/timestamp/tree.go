package timestamp

import (
	"math/bits"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A manager signs the Merkle root of its IDs. A leader can therefore omit those that its block does not need, which a faulty
// signer could invent. The leaves from first to end are divided at (first+end)/2.

// treeReader computes the root of a well-formed timestamp. It consumes ids and omittedHashes from left to right.
type treeReader struct {
	listedMask         uint64
	ids, omittedHashes []byte
}

// makeRangeMask returns the bits from first to end, which is at most 64.
func makeRangeMask(first, end int) uint64 { return uint64(1)<<end - uint64(1)<<first }

// getTreeLayout returns the number of leaves of signed, and a bit for each whose ID it lists.
func getTreeLayout(signed *statepb.CommandTimestamp) (leafCount int, listedMask uint64) {
	if signed.LeafCount == 0 {
		leafCount = len(signed.CommandIds) / idBytes
		return leafCount, makeRangeMask(0, leafCount)
	}
	return int(signed.LeafCount), signed.ListedMask
}

// visitParts calls visitPart for each leaf of listedMask and each largest subtree without such a leaf, from left to right.
func visitParts(first, end int, listedMask uint64, visitPart func(first, end int, isListed bool)) {
	if isListed := listedMask&makeRangeMask(first, end) != 0; !isListed || end-first == 1 {
		visitPart(first, end, isListed)
		return
	}
	visitParts(first, (first+end)/2, listedMask, visitPart)
	visitParts((first+end)/2, end, listedMask, visitPart)
}

// hasValidLayout reports whether signed has exactly the IDs and hashes that its tree needs. Its LeafCount is at most 64.
func hasValidLayout(signed *statepb.CommandTimestamp) bool {
	if signed.LeafCount == 0 {
		return len(signed.CommandIds) > 0 && signed.ListedMask == 0 && len(signed.OmittedHashes) == 0
	}
	omittedCount := 0
	visitParts(0, int(signed.LeafCount), signed.ListedMask, func(_, _ int, isListed bool) {
		if !isListed {
			omittedCount++
		}
	})
	return signed.ListedMask>>signed.LeafCount == 0 && len(signed.OmittedHashes) == omittedCount*idBytes &&
		len(signed.CommandIds) == bits.OnesCount64(signed.ListedMask)*idBytes
}

func (r *treeReader) readSubtree(first, end int) (hash certificate.Hash) {
	switch {
	case r.listedMask&makeRangeMask(first, end) == 0:
		hash, r.omittedHashes = certificate.Hash(r.omittedHashes), r.omittedHashes[idBytes:]
	case end-first == 1:
		hash, r.ids = certificate.HashLeaf(r.ids[:idBytes]), r.ids[idBytes:]
	default:
		left := r.readSubtree(first, (first+end)/2)
		hash = certificate.HashNode(left, r.readSubtree((first+end)/2, end))
	}
	return hash
}

// computeRoot returns the Merkle root of the well-formed timestamp signed.
func computeRoot(signed *statepb.CommandTimestamp) certificate.Hash {
	leafCount, listedMask := getTreeLayout(signed)
	return (&treeReader{listedMask, signed.CommandIds, signed.OmittedHashes}).readSubtree(0, leafCount)
}

// omitCommands returns the timestamp that lists only the leaves in keptMask of complete, which lists all of its own.
func omitCommands(complete *statepb.CommandTimestamp, keptMask uint64) *statepb.CommandTimestamp {
	leafCount, completeMask := getTreeLayout(complete)
	if keptMask == completeMask {
		return complete
	}
	pruned := &statepb.CommandTimestamp{
		Signer: complete.Signer, ClockMs: complete.ClockMs, Signature: complete.Signature, LeafCount: uint32(leafCount), ListedMask: keptMask,
	}
	visitParts(0, leafCount, keptMask, func(first, end int, isListed bool) {
		ids := complete.CommandIds[first*idBytes : end*idBytes]
		if isListed {
			pruned.CommandIds = append(pruned.CommandIds, ids...)
		} else {
			hash := (&treeReader{listedMask: completeMask, ids: ids}).readSubtree(first, end)
			pruned.OmittedHashes = append(pruned.OmittedHashes, hash[:]...)
		}
	})
	return pruned
}
