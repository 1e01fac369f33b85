package certificate_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func newLeaves(count int) (leaves [][]byte) {
	for index := range count {
		leaves = append(leaves, fmt.Append(nil, "assignment of worker ", index))
	}
	return leaves
}

func TestMerkleProofProvesOnlyItsOwnLeaf(t *testing.T) {
	for count := 1; count <= 18; count++ {
		leaves := newLeaves(count)
		tree := certificate.NewMerkleTree(leaves)
		for index := range leaves {
			for otherIndex, leaf := range leaves {
				if err := certificate.VerifyMerkleProof(tree.Root(), leaf, tree.Prove(index)); (err == nil) != (index == otherIndex) {
					t.Errorf("%d leaves: proof %d with leaf %d returned %v", count, index, otherIndex, err)
				}
			}
		}
	}
}

func TestEveryMutationOfAMerkleProofIsRejected(t *testing.T) {
	leaves := newLeaves(11)
	tree := certificate.NewMerkleTree(leaves)
	for index, leaf := range leaves {
		expectMutationsRejected(t, tree.Prove(index), func(proof *api.MerkleProof) error {
			return certificate.VerifyMerkleProof(tree.Root(), leaf, proof)
		})
	}
}

func TestInnerNodeOrPaddingIsNotALeaf(t *testing.T) {
	leaves := newLeaves(3)
	tree := certificate.NewMerkleTree(leaves)
	var zero certificate.Hash
	left, right, third := certificate.HashLeaf(leaves[0]), certificate.HashLeaf(leaves[1]), certificate.HashLeaf(leaves[2])
	inner := certificate.HashNode(left, right)
	innerProof := &api.MerkleProof{Siblings: tree.Prove(0).Siblings[len(zero):]}
	paddingProof := &api.MerkleProof{Index: 3, Siblings: slices.Concat(third[:], inner[:])}
	for _, leaf := range [][]byte{nil, zero[:], inner[:], slices.Concat(left[:], right[:]), slices.Concat([]byte{1}, left[:], right[:])} {
		for _, proof := range []*api.MerkleProof{nil, innerProof, paddingProof} {
			for _, root := range []certificate.Hash{tree.Root(), inner, certificate.NewMerkleTree(nil).Root()} {
				if certificate.VerifyMerkleProof(root, leaf, proof) == nil {
					t.Errorf("leaf %x with proof %v was accepted under root %s", leaf, proof, root)
				}
			}
		}
	}
}
