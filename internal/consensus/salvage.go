package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// A client may hold a commit certificate that no manager has stored. The blocks under it are then only in the journals
// of their voters. A salvage asks each manager for its votes, and has the others fetch and execute those blocks. That
// signs nothing, so nothing in this file affects safety.

// ErrSalvagePending reports that the Core is still fetching or executing a block of a salvage.
var ErrSalvagePending = errors.New("the block has not been fetched and executed")

// salvageRequest holds the blocks that are executed for a salvage, until expiresAt.
type salvageRequest struct {
	targets   []salvageTarget
	expiresAt time.Time
}

type salvageTarget struct {
	reference
	attesters attesterSet
}

// Salvage is the result of executing the blocks of a salvage. Each is valid, and the first block of each view below it
// is justified.
type Salvage struct {
	// State is that after the first block. It is nil if that block has committed.
	State OpaqueState
	// Branches has, for each block, the executions of its uncommitted ancestors and its own, oldest first.
	Branches [][]OpaqueExecution
}

// ListVotedHeaders returns the headers of the manager's block votes in the last view in which it has any, oldest first.
// They include all that HighestCommit does not cover.
func (c *Core) ListVotedHeaders() (headers [][]byte) {
	for _, current := range slices.Backward(c.rounds) {
		for _, vote := range current.own.blockVotes {
			headers = append(headers, vote.header.signed.Header)
		}
		if headers != nil {
			break
		}
	}
	return headers
}

// SalvageBlocks returns the result of executing blocks. While one is missing, the error matches ErrSalvagePending, and
// the next Steps fetch it from its voter and execute it.
func (c *Core) SalvageBlocks(now time.Time, blocks []*api.VotedBlock) (Salvage, error) {
	targets, err := parseSalvageTargets(blocks)
	if err != nil {
		return Salvage{}, err
	}
	if hash := targets[0].hash; len(targets) == 1 && (hash == c.root.hash || c.findRecentBlock(hash) != nil) {
		return Salvage{}, nil
	}
	c.salvage = salvageRequest{targets, now.Add(salvageRequestLifetime)}
	var salvage Salvage
	for index, target := range targets {
		held := c.blocks[target.hash]
		switch {
		case c.root.Reaches(target.Position):
			return Salvage{}, fmt.Errorf("a commit has passed height %d of view %d", target.Height, target.View)
		case !held.isValid() || held.Position != target.Position:
			return Salvage{}, fmt.Errorf("height %d of view %d: %w", target.Height, target.View, ErrSalvagePending)
		case index == 0:
			salvage.State = held.execution.State
		}
		var branch []OpaqueExecution
		for _, ancestor := range c.listChain(held) {
			branch = append(branch, ancestor.execution)
		}
		salvage.Branches = append(salvage.Branches, branch)
	}
	return salvage, nil
}

func parseSalvageTargets(blocks []*api.VotedBlock) (targets []salvageTarget, _ error) {
	if len(blocks) == 0 || len(blocks) > certificate.ManagerCount {
		return nil, fmt.Errorf("the salvage names %d blocks, expected 1 to %d", len(blocks), certificate.ManagerCount)
	}
	for _, voted := range blocks {
		if len(voted.GetHash()) != len(certificate.Hash{}) || voted.Voter >= certificate.ManagerCount {
			return nil, fmt.Errorf("a salvaged block has a hash of %d bytes and voter %d", len(voted.GetHash()), voted.GetVoter())
		}
		target := reference{Position{voted.View, voted.Height}, certificate.Hash(voted.Hash)}
		targets = append(targets, salvageTarget{target, selectAttester(int(voted.Voter))})
	}
	return targets, nil
}

// listSalvageTargets returns the blocks for which a salvage is waiting.
func (c *Core) listSalvageTargets() []salvageTarget {
	if c.now.After(c.salvage.expiresAt) {
		return nil
	}
	return c.salvage.targets
}
