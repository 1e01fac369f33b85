package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
)

// epochAdoptionDelay is the time for a manager to enter the epoch that the client's greeting has proven, and to be dialed again.
const epochAdoptionDelay = 3 * time.Second

// SalvageBackup is CreateBackup for a cluster that can no longer commit. The backup has every acknowledged command that
// a reachable honest manager holds, also if no manager has stored its certificate, and may have commands whose outcome
// was unknown. Two managers attest it. It fails if they cannot obtain a block that may hold an acknowledged command.
// It also fails if a faulty leader has signed a fork whose branches have conflicting commands: see SalvageBranch.
func (c *Client) SalvageBackup(ctx context.Context, path string) (info *BackupInfo, err error) {
	return c.SalvageBranch(ctx, path, "")
}

// SalvageBranch is SalvageBackup with only that branch of a fork for which the manager managerName has voted. At most one
// branch has acknowledged commands. An empty managerName selects all branches.
func (c *Client) SalvageBranch(ctx context.Context, path, managerName string) (info *BackupInfo, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		base, votes, err := c.collectVotes(ctx, current)
		if err != nil && current.trust.Current().Epoch() > 1 && wait.Sleep(ctx, epochAdoptionDelay) == nil {
			base, votes, err = c.collectVotes(ctx, current)
		}
		if err != nil {
			return err
		}
		managers, sources := current.trust.Current(), listSalvageSources(base, votes)
		if managerName != "" {
			sources = sources[:1]
			if sources[0], err = sources[0].selectBranch(managers.Set(), managerName); err != nil {
				return err
			}
		}
		for _, source := range sources {
			info, err = c.downloadBackup(ctx, current, source, path)
			if err == nil || ctx.Err() != nil || len(source.blocks) == 0 {
				return err
			}
			if len(source.blocks) > 1 {
				err = fmt.Errorf("the leader has signed a fork, and managers %q hold branches that may have acknowledged commands; "+
					"if those conflict, name one of these managers in --branch: %w", source.listVoterNames(managers.Set()), err)
				continue
			}
			err = fmt.Errorf("%s holds a block at height %d that may have acknowledged commands; let the managers connect and "+
				"catch up, copy its data directory to one that cannot catch up, or stop that manager if it is faulty: %w",
				describeManager(managers, int(source.blocks[0].Voter)), source.blocks[0].Height, err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("salvage backup %s: %w", path, err)
	}
	return info, nil
}

// salvageBase is the highest certified checkpoint that any manager has shown.
type salvageBase struct {
	*verifiedCheckpoint
	holder int
}

// collectVotes waits for all four managers, so that a quick reply decides nothing. The votes of a manager are nil if it
// is unreachable, or of a release that does not report them.
func (c *Client) collectVotes(ctx context.Context, current *epoch) (base salvageBase, votes managerVotes, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	var responses [certificate.ManagerCount]*api.ClientResponse
	var problems [certificate.ManagerCount]error
	var group sync.WaitGroup
	for index := range responses {
		group.Go(func() {
			responses[index], problems[index] = c.callManager(ctx, current, index, &api.ClientRequest{Backup: &api.BackupRequest{}})
		})
	}
	group.Wait()
	replyCount := 0
	for index, response := range responses {
		if problems[index] != nil {
			continue
		}
		replyCount++
		votes[index] = response.Backup.GetVotes()
		for _, commit := range []*api.CommitCertificate{response.Backup.GetCertificate(), votes[index].GetHighestCommit()} {
			// A manager without a certificate may still have votes, and can attest once it has caught up.
			verified, err := c.verifyProof(current, &api.CheckpointProof{Certificate: commit})
			if err == nil && (base.verifiedCheckpoint == nil || isLaterCheckpoint(&verified.checkpoint, &base.checkpoint)) {
				base = salvageBase{verified, index}
			}
		}
	}
	if replyCount < certificate.Witnesses || base.verifiedCheckpoint == nil {
		summary := fmt.Sprintf("fewer than %d managers hold a certified state", certificate.Witnesses)
		return base, votes, joinCause(newQuorumError(summary, current.trust.Current(), problems), cmp.Or(context.Cause(ctx), errReadyTimeout))
	}
	return base, votes, nil
}

func isLaterCheckpoint(first, second *certificate.Checkpoint) bool {
	return cmp.Or(cmp.Compare(first.Epoch, second.Epoch), cmp.Compare(first.View, second.View), cmp.Compare(first.Height, second.Height)) > 0
}
