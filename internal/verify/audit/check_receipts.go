package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// checkReceipts counts signatures with the standard library, and not with the verifier that the client uses.
func (c *checker) checkReceipts() {
	verified := map[string]error{}
	for _, executed := range c.executions {
		if executed.Receipt == nil {
			continue
		}
		commit := executed.Receipt.GetCheckpoint().GetCertificate()
		key := string(api.Encode(&api.CheckpointProof{Certificate: commit}))
		if _, isKnown := verified[key]; !isKnown {
			verified[key] = verifyCommit(c.Trust, commit)
		}
		if err := errors.Join(verified[key], verifyResult(executed.command)); err != nil {
			c.reportf("%s has an invalid receipt: %v", executed.describe(), err)
		}
	}
}

func verifyCommit(trust *certificate.Trust, commit *api.CommitCertificate) error {
	checkpoint, err := certificate.DecodeCheckpoint(commit.GetCheckpoint())
	if err != nil {
		return err
	}
	managers, err := trust.GetManagers(checkpoint.Epoch)
	if err != nil {
		return err
	}
	clusterID := trust.ClusterID()
	message := slices.Concat([]byte(certificate.DomainBlockVote), []byte{0}, clusterID[:],
		binary.BigEndian.AppendUint64(nil, checkpoint.Epoch), commit.Checkpoint)
	signerCount := 0
	for _, manager := range managers.Set().Managers {
		if slices.ContainsFunc(commit.Signatures, func(vote *api.Signature) bool {
			return ed25519.Verify(manager.SigningKey, message, vote.GetSignature())
		}) {
			signerCount++
		}
	}
	if signerCount < quorumSize {
		return fmt.Errorf("%d managers of epoch %d signed it, expected %d", signerCount, checkpoint.Epoch, quorumSize)
	}
	return nil
}

// listCheckpoints returns the checkpoints of receipt, from that of the result to the certified one.
func listCheckpoints(receipt *api.Receipt) ([]certificate.Checkpoint, error) {
	proof := receipt.GetCheckpoint()
	var chain []certificate.Checkpoint
	for index, encoded := range append(slices.Clone(proof.GetAncestors()), proof.GetCertificate().GetCheckpoint()) {
		checkpoint, err := certificate.DecodeCheckpoint(encoded)
		if err != nil {
			return nil, err
		}
		if index > 0 && checkpoint.ParentHash != chain[index-1].Hash() {
			return nil, fmt.Errorf("the checkpoint before height %d is not its parent", checkpoint.Height)
		}
		chain = append(chain, checkpoint)
	}
	return chain, nil
}

// verifyResult checks that the receipt's checkpoint covers the result that the client returned for this command.
func verifyResult(sent *command) error {
	chain, err := listCheckpoints(sent.Receipt)
	if err != nil {
		return err
	}
	switch {
	case !bytes.Equal(sent.Receipt.Result, api.Encode(sent.Result)):
		return errors.New("it holds another result than the client returned")
	case !bytes.Equal(sent.Result.CommandId, sent.ID[:]):
		return fmt.Errorf("it is for command %x", sent.Result.CommandId)
	case chain[0].Height != sent.Result.Height:
		return fmt.Errorf("its checkpoint has height %d, expected %d", chain[0].Height, sent.Result.Height)
	}
	return certificate.VerifyMerkleProof(chain[0].ResultsRoot, sent.Receipt.Result, sent.Receipt.Path)
}

// checkAgreement checks that the checkpoints of all receipts lie on one chain.
func (c *checker) checkAgreement() {
	byHeight := map[uint64]certificate.Checkpoint{}
	for _, executed := range c.executions {
		// checkReceipts reports a malformed chain.
		chain, _ := listCheckpoints(executed.Receipt)
		for _, checkpoint := range chain {
			known, isKnown := byHeight[checkpoint.Height]
			// The next epoch starts from the block that ended the last one, so it reuses the heights of that block's
			// descendants.
			if isKnown && known != checkpoint && (!known.EndsEpoch() || known.Epoch == checkpoint.Epoch) {
				c.reportf("receipts hold two checkpoints for height %d", checkpoint.Height)
			}
			byHeight[checkpoint.Height] = checkpoint
		}
	}
	for height, checkpoint := range byHeight {
		parent, isKnown := byHeight[height-1]
		if isKnown && parent.Epoch == checkpoint.Epoch && parent.Hash() != checkpoint.ParentHash {
			c.reportf("the checkpoint of height %d does not extend that of height %d", height, height-1)
		}
	}
}
