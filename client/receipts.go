package client

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// verifiedCheckpoint is a final checkpoint with the proof that was verified. A later proof of the same checkpoint is
// not verified, so it must never reach the caller.
type verifiedCheckpoint struct {
	checkpoint certificate.Checkpoint
	proof      *api.CheckpointProof
}

// checkpointCache holds recently verified checkpoints by their encoding.
type checkpointCache struct {
	// mutex is held during verification, so that simultaneous copies cost one.
	mutex   sync.Mutex
	entries map[string]*verifiedCheckpoint
}

// verifyProof returns the checkpoint that proof names, if the manager set of its epoch has certified it.
// It ends the epoch current if the checkpoint does.
func (c *Client) verifyProof(current *epoch, proof *api.CheckpointProof) (*verifiedCheckpoint, error) {
	verified, err := c.checkpoints.verifyProof(current.trust, proof)
	if err == nil && verified.checkpoint.EndsEpoch() && verified.checkpoint.Epoch == current.trust.Current().Epoch() {
		current.end(errEpochEnded)
	}
	return verified, err
}

func (c *checkpointCache) verifyProof(trust *certificate.Trust, proof *api.CheckpointProof) (*verifiedCheckpoint, error) {
	if size := proof.SizeVT(); size > maxProofBytes {
		return nil, fmt.Errorf("checkpoint proof has %d bytes, limit %d", size, maxProofBytes)
	}
	encoded := proof.GetCertificate().GetCheckpoint()
	if ancestors := proof.GetAncestors(); len(ancestors) > 0 {
		encoded = ancestors[0]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if verified, found := c.entries[string(encoded)]; found {
		return verified, nil
	}
	claimed, err := certificate.DecodeCheckpoint(encoded)
	if err != nil {
		return nil, err
	}
	managers, err := trust.GetManagers(claimed.Epoch)
	if err != nil {
		return nil, err
	}
	checkpoint, err := managers.VerifyCheckpointProof(proof)
	if err != nil {
		return nil, err
	}
	if c.entries == nil || len(c.entries) >= maxCachedCheckpoints {
		c.entries = make(map[string]*verifiedCheckpoint, maxCachedCheckpoints)
	}
	verified := &verifiedCheckpoint{checkpoint: checkpoint, proof: trimProof(proof)}
	c.entries[string(encoded)] = verified
	return verified, nil
}

// trimProof returns a verified proof without padding, which would make a receipt too large to show to a worker.
func trimProof(proof *api.CheckpointProof) *api.CheckpointProof {
	commit := &api.CommitCertificate{Checkpoint: proof.Certificate.Checkpoint}
	for _, vote := range proof.Certificate.Signatures {
		if len(vote.GetSignature()) == ed25519.SignatureSize {
			commit.Signatures = append(commit.Signatures, &api.Signature{Signer: vote.Signer, Signature: vote.Signature})
		}
	}
	return &api.CheckpointProof{Ancestors: proof.Ancestors, Certificate: commit}
}

// commandIDPrefix starts every encoded api.Result: field 1 with a length of 32 bytes. The encoding is canonical.
var commandIDPrefix = []byte{1<<3 | 2, byte(len(certificate.Hash{}))}

// discardLongProof replaces receipts whose proof has too many ancestors with the claim that their commands were
// executed. An honest manager may have no shorter proof, so the length is no reason to distrust it.
func discardLongProof(response *api.ClientResponse) {
	if len(response.Receipts.GetCheckpoint().GetAncestors()) <= api.MaxProofAncestors {
		return
	}
	for _, receipt := range response.Receipts.Receipts {
		if id, found := findCommandID(receipt); found {
			response.ExecutedCommands = append(response.ExecutedCommands, id[:])
		}
	}
	response.Receipts = nil
}

// findCommandID returns the ID of the command that receipt claims to be for.
func findCommandID(receipt *api.Receipt) (certificate.Hash, bool) {
	if id, found := bytes.CutPrefix(receipt.Result, commandIDPrefix); found && len(id) >= len(certificate.Hash{}) {
		return certificate.Hash(id), true
	}
	return certificate.Hash{}, false
}

// handleReceipts resolves the commands in flight that batch proves. It verifies nothing for other commands.
// An error means that the manager is faulty.
func (c *Client) handleReceipts(current *epoch, batch *api.ReceiptBatch) error {
	c.receiptMutex.Lock()
	defer c.receiptMutex.Unlock()
	matches := c.matchReceipts(batch.Receipts)
	if len(matches) == 0 {
		return nil
	}
	verified, err := c.verifyProof(current, batch.Checkpoint)
	if err != nil {
		return err
	}
	outcomes := make([]Outcome, len(matches))
	for index, match := range matches {
		if outcomes[index], err = verifyReceipt(verified, match.pending, match.receipt); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, match := range matches {
		c.resolveSent(match.pending, outcomes[index])
	}
	return nil
}

type receiptMatch struct {
	pending *Pending
	receipt *api.Receipt
}

// matchReceipts pairs receipts with the commands in flight that they claim to be for, at most once for each command
// in flight.
func (c *Client) matchReceipts(receipts []*api.Receipt) (matches []receiptMatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, receipt := range receipts {
		if len(matches) == len(c.outbox.inFlight) {
			break
		}
		if id, found := findCommandID(receipt); found {
			if pending := c.outbox.inFlight[id]; pending != nil {
				matches = append(matches, receiptMatch{pending, receipt})
			}
		}
	}
	return matches
}

func verifyReceipt(verified *verifiedCheckpoint, pending *Pending, received *api.Receipt) (Outcome, error) {
	// The keys of a retired set may have leaked since.
	if epoch := verified.checkpoint.Epoch; epoch < pending.epoch {
		return Outcome{}, fmt.Errorf("it is of epoch %d, and the command was first sent in epoch %d", epoch, pending.epoch)
	}
	path := &api.MerkleProof{Index: received.Path.GetIndex(), Siblings: received.Path.GetSiblings()}
	receipt := &api.Receipt{Result: received.Result, Path: path, Checkpoint: verified.proof}
	result, err := certificate.VerifyResult(&verified.checkpoint, receipt)
	if err != nil {
		return Outcome{}, err
	}
	return newExecutedOutcome(pending.id, result, receipt), nil
}
