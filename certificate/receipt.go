package certificate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// VerifyCheckpointProof returns the checkpoint that proof shows to be final.
func (m *Managers) VerifyCheckpointProof(proof *api.CheckpointProof) (Checkpoint, error) {
	checkpoint, err := m.VerifyCommit(proof.GetCertificate())
	if err != nil {
		return Checkpoint{}, err
	}
	return FollowAncestors(checkpoint, proof.Ancestors)
}

// FollowAncestors returns the first of the encoded ancestors if they lead to the verified checkpoint, which it returns
// itself if there are none.
func FollowAncestors(checkpoint Checkpoint, ancestors [][]byte) (Checkpoint, error) {
	for _, encoded := range slices.Backward(ancestors) {
		parent, err := DecodeCheckpoint(encoded)
		if err != nil {
			return Checkpoint{}, err
		}
		if parent.Hash() != checkpoint.ParentHash {
			return Checkpoint{}, fmt.Errorf("the proof's checkpoint below height %d is not its parent", checkpoint.Height)
		}
		checkpoint = parent
	}
	return checkpoint, nil
}

// VerifyResult returns the result of receipt if it is under the results root of the verified checkpoint.
// It ignores receipt.Checkpoint.
func VerifyResult(verified *Checkpoint, receipt *api.Receipt) (*api.Result, error) {
	if err := VerifyMerkleProof(verified.ResultsRoot, receipt.GetResult(), receipt.GetPath()); err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	return decodeResult(receipt)
}

func decodeResult(receipt *api.Receipt) (*api.Result, error) {
	result := &api.Result{}
	if err := result.UnmarshalVT(receipt.GetResult()); err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	return result, nil
}

// GetReceiptEpoch returns the unverified epoch of the manager set that must have signed receipt.
func GetReceiptEpoch(receipt *api.Receipt) (uint64, error) {
	if signed := receipt.GetResultCertificate(); signed != nil {
		return signed.Epoch, nil
	}
	claimed, err := DecodeCheckpoint(receipt.GetCheckpoint().GetCertificate().GetCheckpoint())
	return claimed.Epoch, err
}

// VerifyReceipt returns the result that receipt proves.
func (m *Managers) VerifyReceipt(receipt *api.Receipt) (*api.Result, error) {
	if signed := receipt.GetResultCertificate(); signed != nil {
		if receipt.Path != nil || receipt.Checkpoint != nil {
			return nil, errors.New("receipt: it has both a result certificate and a checkpoint proof")
		}
		if signed.Epoch != m.Epoch() {
			return nil, fmt.Errorf("receipt: certificate is for epoch %d, expected %d", signed.Epoch, m.Epoch())
		}
		if err := m.verifyQuorum(DomainResult, receipt.Result, signed.Signatures); err != nil {
			return nil, fmt.Errorf("receipt: %w", err)
		}
		return decodeResult(receipt)
	}
	checkpoint, err := m.VerifyCheckpointProof(receipt.GetCheckpoint())
	if err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	return VerifyResult(&checkpoint, receipt)
}

// CommandScope returns the scope in which operators and join tokens sign encoded commands.
func CommandScope(clusterID Hash) Scope { return Scope{Domain: DomainCommand, ClusterID: clusterID} }

// SignCommand encodes and signs command, whose ClusterId must be set.
func SignCommand(key *PrivateKey, command *api.Command) *api.SignedCommand {
	encoded := api.Encode(command)
	return &api.SignedCommand{Command: encoded, Signature: key.Sign(CommandScope(Hash(command.ClusterId)), encoded)}
}
