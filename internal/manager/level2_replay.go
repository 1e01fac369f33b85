package manager

import (
	"context"
	"errors"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/state"
)

// level2Replay opens the logs that release 0.3.0 wrote at feature level 2. See state.State.ChargeAsLevel3.
//
// A log does not name the release that executed a block, but its certificates tell the two charges apart. Neither 0.2.0
// nor 0.3.0 replays the other's charge, so the blocks with the charge of 0.3.0 precede those with the regular one.
// Only the replica's goroutine uses a level2Replay.
type level2Replay struct {
	// Blocks up to level3ChargeHeight are replayed with the charge of 0.3.0.
	level3ChargeHeight uint64
	// ambiguousHeight is that of the last replayed block for which the two charges differ.
	ambiguousHeight uint64
}

// selectCharges replaces the elements of commands, a logged block on parent, that need the charge of 0.3.0.
func (r *level2Replay) selectCharges(parent *state.State, commands []*state.Command) {
	for index, command := range commands {
		if charged := parent.ChargeAsLevel3(command); charged != nil {
			if r.ambiguousHeight = parent.Height() + 1; r.ambiguousHeight <= r.level3ChargeHeight {
				commands[index] = charged
			}
		}
	}
}

// runReplica calls run, and calls it again for as long as the charge of 0.3.0 may explain why the replay diverges.
func (r *level2Replay) runReplica(ctx context.Context, run func(context.Context) error) error {
	for {
		err := run(ctx)
		if !errors.Is(err, consensus.ErrDiverged) || r.ambiguousHeight <= r.level3ChargeHeight {
			return err
		}
		r.level3ChargeHeight = r.ambiguousHeight
	}
}
