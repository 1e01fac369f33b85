package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// SalvageOptions configures Salvage.
type SalvageOptions struct {
	// Branch selects only that branch of a fork for which this manager has voted. At most one branch has acknowledged
	// commands. The default is all branches.
	Branch string
	// Omit names managers whose votes are not requested, such as a faulty one that never responds.
	Omit []string
	// OnWait, unless nil, is called once for each manager for which the salvage waits.
	OnWait func(managerName string, reason error)
}

// SalvageBackup is Salvage with the default options.
func (c *Client) SalvageBackup(ctx context.Context, path string) (*BackupInfo, error) {
	return c.Salvage(ctx, path, SalvageOptions{})
}

// SalvageBranch is Salvage with managerName as SalvageOptions.Branch.
func (c *Client) SalvageBranch(ctx context.Context, path, managerName string) (*BackupInfo, error) {
	return c.Salvage(ctx, path, SalvageOptions{Branch: managerName})
}

// Salvage is CreateBackup for a cluster that can no longer commit. The backup has every acknowledged command that
// a reachable honest manager holds, also if no manager has stored its certificate, and may have commands whose outcome
// was unknown. It waits until ctx ends for each manager that is starting, and names the others in BackupInfo.Omitted.
// Two managers attest it. It fails if they cannot obtain a block that may hold an acknowledged command.
// It also fails if a faulty leader has signed a fork whose branches have conflicting commands: see SalvageOptions.Branch.
func (c *Client) Salvage(ctx context.Context, path string, options SalvageOptions) (info *BackupInfo, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		managers := current.trust.Current()
		if err := cmp.Or(checkBackupPath(path), options.checkOmittedNames(managers.Set())); err != nil {
			return err
		}
		replies, err := c.waitForVotes(ctx, current, options)
		if err != nil {
			return err
		}
		base, votes, err := c.findSalvageBase(current, replies)
		if err != nil {
			return err
		}
		sources := listSalvageSources(base, votes)
		if options.Branch != "" {
			sources = sources[:1]
			if sources[0], err = sources[0].selectBranch(managers.Set(), options.Branch); err != nil {
				return err
			}
		}
		for _, source := range sources {
			info, err = c.downloadBackup(ctx, current, source, path)
			if err == nil {
				for _, block := range sources[0].blocks {
					if !slices.ContainsFunc(source.blocks, block.EqualVT) && !votes[block.Voter].GetHasNoCommands() {
						replies.problems[block.Voter] = errBlockUnavailable
					}
				}
				info.Omitted = replies.listOmitted(managers.Set())
				return nil
			}
			if ctx.Err() != nil || len(source.blocks) == 0 {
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

var errBlockUnavailable = errors.New("no second manager could obtain its last block, which the journals of the other three show to be uncommitted")

// findSalvageBase also returns the votes in replies. Those of a manager are nil if it is omitted, or of a release that
// does not report them.
func (c *Client) findSalvageBase(current *epoch, replies voteReplies) (base salvageBase, votes managerVotes, _ error) {
	replyCount := 0
	for index, response := range replies.responses {
		if replies.problems[index] != nil {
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
		return base, votes, newQuorumError(summary, current.trust.Current(), replies.problems)
	}
	return base, votes, nil
}

func isLaterCheckpoint(first, second *certificate.Checkpoint) bool {
	return cmp.Or(cmp.Compare(first.Epoch, second.Epoch), cmp.Compare(first.View, second.View), cmp.Compare(first.Height, second.Height)) > 0
}
