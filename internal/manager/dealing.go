package manager

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state"
)

// runHandoverStep runs step in one of the slots for dealings, on a committed state of at least minHeight that has a staged set.
func (m *Manager) runHandoverStep(
	ctx context.Context, minHeight uint64, step func(*state.State, secret.Handover) (*api.SignedBatch, error),
) (*api.SignedBatch, error) {
	if _, err := m.states.WaitUntil(ctx, func(committed *statestore.Committed) bool { return committed.State.Height() >= minHeight }); err != nil {
		return nil, err
	}
	if err := m.resources.dealingSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.resources.dealingSlots.Release(1)
	// The replacement may have been cancelled during the waits.
	committed := m.states.GetLatest().State
	handover, err := committed.GetHandover()
	if err != nil {
		return nil, err
	}
	return step(committed, handover)
}

// dealShares splits this survivor's shares among the staged managers. The request selects only the versions: the recipients come
// from the committed state.
func (m *Manager) dealShares(ctx context.Context, request *api.DealRequest) (*api.SignedBatch, error) {
	if len(request.Versions) > api.MaxDealings {
		return nil, fmt.Errorf("the request has %d versions, limit %d", len(request.Versions), api.MaxDealings)
	}
	return m.runHandoverStep(ctx, request.MinHeight, func(committed *state.State, handover secret.Handover) (*api.SignedBatch, error) {
		if stagedHash := handover.Staged.Hash(); !bytes.Equal(request.StagedSetHash, stagedHash[:]) {
			return nil, fmt.Errorf("manager set %.32x is not staged", request.StagedSetHash)
		}
		index, keys, isMember := m.keys.FindKeys(handover.Current.Set())
		if !isMember || index == handover.ReplacedIndex {
			return nil, errors.New("this manager is not a survivor of the replacement")
		}
		dealings := make([]*api.Dealing, len(request.Versions))
		for position, version := range request.Versions {
			var share []byte
			if sealed := committed.FindShareForDealing(version, index); sealed != nil {
				// The writer of a secret can seal anything. A share that does not open gives an empty dealing.
				share, _ = secret.OpenShare(keys.Sealing, handover.Current, index, version.Name, certificate.Hash(version.Digest), sealed)
			}
			var err error
			if dealings[position], err = handover.Deal(index, version.Name, version.Digest, share); err != nil {
				return nil, err
			}
		}
		return handover.SignDealings(keys.Signing, dealings), nil
	})
}

// acceptDealings returns the new shares of this staged manager, which is a survivor or the learner. It stores nothing.
func (m *Manager) acceptDealings(ctx context.Context, request *api.AcceptRequest) (*api.SignedBatch, error) {
	return m.runHandoverStep(ctx, request.MinHeight, func(_ *state.State, handover secret.Handover) (*api.SignedBatch, error) {
		index, keys, isStaged := m.keys.FindKeys(handover.Staged.Set())
		if !isStaged {
			return nil, errors.New("this manager has no keys of the staged manager set")
		}
		return handover.AcceptDealings(keys.Signing, keys.Sealing, index, request.Dealings)
	})
}
