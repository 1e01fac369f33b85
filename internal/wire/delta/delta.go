// Package delta expresses an assignment update as its difference from the previous one on the same stream.
//
// It only saves bytes, and is not trusted: the receiver verifies a rebuilt assignment update exactly as it would a
// whole one.
package delta

import (
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Base holds the parts of a stream's previous assignment update that the next delta refers to. Each end of a stream has
// one, and passes every order of the stream through it. The zero value precedes the first assignment update.
type Base struct {
	assignment, siblings, checkpoint []byte
	index                            uint64
}

func newBase(update *workerpb.AssignmentUpdate) Base {
	return Base{
		assignment: update.GetAssignment(), checkpoint: update.GetCertificate().GetCheckpoint(),
		siblings: update.GetPath().GetSiblings(), index: update.GetPath().GetIndex(),
	}
}

// Compress replaces response.AssignmentUpdate, which must be set, with a delta if there is a previous assignment update
// for the same leaf. b retains the assignment update's byte slices.
func (b *Base) Compress(response *workerpb.WorkerResponse) {
	previous, update := *b, response.AssignmentUpdate
	*b = newBase(update)
	if previous.assignment == nil || previous.index != b.index {
		return
	}
	response.AssignmentUpdate, response.AssignmentDelta = nil, &workerpb.AssignmentDelta{
		AssignmentPatch: diffFields(previous.assignment, b.assignment),
		SiblingsPatch:   diffHashes(previous.siblings, b.siblings),
		CheckpointPatch: diffHashes(previous.checkpoint, b.checkpoint),
		Signatures:      update.GetCertificate().GetSignatures(),
		Specs:           update.Specs,
	}
}

// Expand replaces response.AssignmentDelta, if any, with the assignment update. No rebuilt field is longer than its
// base and its patch together, or than maxFieldBytes. After an error, b and response are unchanged.
func (b *Base) Expand(response *workerpb.WorkerResponse, maxFieldBytes int) error {
	if delta := response.AssignmentDelta; delta != nil {
		if response.AssignmentUpdate != nil || b.assignment == nil {
			return errors.New("an assignment update delta must follow an assignment update, and not accompany one")
		}
		update := &workerpb.AssignmentUpdate{
			Path: &api.MerkleProof{Index: b.index}, Certificate: &api.CommitCertificate{Signatures: delta.Signatures}, Specs: delta.Specs,
		}
		var err error
		if update.Assignment, err = applyPatch(b.assignment, delta.AssignmentPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("assignment_patch: %w", err)
		}
		if update.Path.Siblings, err = applyPatch(b.siblings, delta.SiblingsPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("siblings_patch: %w", err)
		}
		if update.Certificate.Checkpoint, err = applyPatch(b.checkpoint, delta.CheckpointPatch, maxFieldBytes); err != nil {
			return fmt.Errorf("checkpoint_patch: %w", err)
		}
		response.AssignmentUpdate, response.AssignmentDelta = update, nil
	}
	if response.AssignmentUpdate != nil {
		*b = newBase(response.AssignmentUpdate)
	}
	return nil
}
