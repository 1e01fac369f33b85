// Package delta expresses an order as its difference from the previous order on the same stream.
//
// It only saves bytes, and is not trusted: the receiver verifies a rebuilt order exactly as it would a whole one.
package delta

import (
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Base holds the parts of a stream's previous order that the next delta refers to. Each end of a stream has one, and
// passes every order of the stream through it. The zero value precedes the first order.
type Base struct {
	assignment, siblings, checkpoint []byte
	index                            uint64
}

func newBase(order *workerpb.AssignmentUpdate) Base {
	return Base{
		assignment: order.GetAssignment(), checkpoint: order.GetCertificate().GetCheckpoint(),
		siblings: order.GetPath().GetSiblings(), index: order.GetPath().GetIndex(),
	}
}

// Compress replaces response.Order, which must be set, with a delta if there is a previous order for the same leaf.
// b retains the order's byte slices.
func (b *Base) Compress(response *workerpb.WorkerResponse) {
	previous, order := *b, response.AssignmentUpdate
	*b = newBase(order)
	if previous.assignment == nil || previous.index != b.index {
		return
	}
	response.AssignmentUpdate, response.AssignmentDelta = nil, &workerpb.AssignmentDelta{
		AssignmentPatch: diffFields(previous.assignment, b.assignment),
		SiblingsPatch:   diffHashes(previous.siblings, b.siblings),
		CheckpointPatch: diffHashes(previous.checkpoint, b.checkpoint),
		Signatures:      order.GetCertificate().GetSignatures(),
		Specs:           order.Specs,
	}
}

// Expand replaces response.AssignmentDelta, if any, with the order. No rebuilt field is longer than its base and its patch
// together, or than maxFieldBytes. After an error, b and response are unchanged.
func (b *Base) Expand(response *workerpb.WorkerResponse, maxFieldBytes int) error {
	if delta := response.AssignmentDelta; delta != nil {
		if response.AssignmentUpdate != nil || b.assignment == nil {
			return errors.New("an order delta must follow an order, and not accompany one")
		}
		order := &workerpb.AssignmentUpdate{
			Path: &api.MerkleProof{Index: b.index}, Certificate: &api.CommitCertificate{Signatures: delta.Signatures}, Specs: delta.Specs,
		}
		var err error
		if order.Assignment, err = applyPatch(b.assignment, delta.AssignmentPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("assignment_patch: %w", err)
		}
		if order.Path.Siblings, err = applyPatch(b.siblings, delta.SiblingsPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("siblings_patch: %w", err)
		}
		if order.Certificate.Checkpoint, err = applyPatch(b.checkpoint, delta.CheckpointPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("checkpoint_patch: %w", err)
		}
		response.AssignmentUpdate, response.AssignmentDelta = order, nil
	}
	if response.AssignmentUpdate != nil {
		*b = newBase(response.AssignmentUpdate)
	}
	return nil
}
