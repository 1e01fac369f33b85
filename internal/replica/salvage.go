package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
)

// callNode runs call on the event loop. isOpen is false if no node is open, or if it stops first.
func callNode[T any](r *Replica, call func(*node.Node) T) (result T, isOpen bool) {
	current := r.mesh.Load()
	if current == nil {
		return result, false
	}
	results := make(chan T, 1)
	current.loop.postCall(func() { results <- call(current.loop.node) })
	select {
	case result = <-results:
		return result, true
	case <-current.ctx.Done():
		return result, false
	}
}

// GetVotes returns the manager's newest block votes. It waits until a node has read the signing journal.
func (r *Replica) GetVotes(ctx context.Context) (votes *api.ManagerVotes, err error) {
	err = wait.Until(ctx, salvagePollInterval, func() bool {
		if votes, _ = callNode(r, (*node.Node).DescribeVotes); votes == nil && r.mesh.Load() == nil {
			votes = r.votesAtStop.Load()
		}
		return votes != nil
	})
	return votes, err
}

// SalvageBlocks fetches and executes blocks, which need not commit. It fails after salvageTimeout.
func (r *Replica) SalvageBlocks(ctx context.Context, blocks []*api.VotedBlock) (consensus.Salvage, error) {
	type outcome struct {
		salvage consensus.Salvage
		err     error
	}
	ctx, cancel := context.WithTimeout(ctx, salvageTimeout)
	defer cancel()
	for {
		last, isOpen := callNode(r, func(open *node.Node) outcome {
			salvage, err := open.SalvageBlocks(time.Now(), blocks)
			return outcome{salvage, err}
		})
		if !isOpen {
			last.err = errors.New(r.GetStatus().Reason)
		} else if !errors.Is(last.err, consensus.ErrSalvagePending) {
			return last.salvage, last.err
		}
		if wait.Sleep(ctx, salvagePollInterval) != nil {
			return consensus.Salvage{}, fmt.Errorf("after %v: %w", salvageTimeout, last.err)
		}
	}
}

// AdoptReconfiguration verifies reconfiguration, and enters the epoch that it begins, as if a peer had shown it.
func (r *Replica) AdoptReconfiguration(reconfiguration *api.Reconfiguration) error {
	trust := r.GetStatus().Trust
	extended, err := trust.Extend(reconfiguration)
	if current := r.mesh.Load(); err == nil && extended != trust && current != nil {
		current.loop.postCall(func() { current.loop.node.ExtendTrust(extended) })
	}
	return err
}
