package manager

import (
	"context"
	"errors"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/state"
)

// level2Replay opens the logs that releases 0.2.0 and 0.3.0 wrote at feature level 2. See state.State.OverrideCharge.
//
// The reports in the state may lag behind the release that executed a block, but its certificate tells the two charges
// apart. Neither release replays the other's charge, so the blocks of one of them precede those with the regular charge.
// Only the replica's goroutine uses a level2Replay.
type level2Replay struct {
	// Blocks up to overrideHeight are replayed with the charge of chargeLevel.
	overrideHeight uint64
	chargeLevel    uint32
	// ambiguousHeight is that of the last replayed block for which the two charges differ.
	ambiguousHeight uint64
}

// selectCharges replaces the elements of commands, a logged block on parent, that need the charge of an earlier release.
func (r *level2Replay) selectCharges(parent *state.State, commands []*state.Command) {
	for index, command := range commands {
		if charged := parent.OverrideCharge(command, r.chargeLevel); charged != nil {
			if r.ambiguousHeight = parent.Height() + 1; r.ambiguousHeight <= r.overrideHeight {
				commands[index] = charged
			}
		}
	}
}

// runReplica calls run, and calls it again for as long as another charge may explain why the replay diverges.
func (r *level2Replay) runReplica(ctx context.Context, run func(context.Context) error) error {
	err := run(ctx)
	firstHeight := r.ambiguousHeight
	for _, r.chargeLevel = range []uint32{3, 2} {
		for r.overrideHeight, r.ambiguousHeight = 0, firstHeight; errors.Is(err, consensus.ErrDiverged) && r.ambiguousHeight > r.overrideHeight; {
			r.overrideHeight = r.ambiguousHeight
			err = run(ctx)
		}
	}
	return err
}
