package client

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// This file selects the blocks of a salvage from the managers' claims. It verifies no signature: a claim matters only
// if its block is selected, and then an honest manager has to find that block signed, justified and valid.

// maxVotedHeaders exceeds the votes that a manager casts above its last commit in one view.
const maxVotedHeaders = 2048

// managerVotes is indexed by manager.
type managerVotes [certificate.ManagerCount]*api.ManagerVotes

// votedChain is the blocks of one view above the base for which one manager claims to have voted, oldest first.
type votedChain struct {
	voter  int
	view   uint64
	height uint64
	hashes []certificate.Hash
}

func (c votedChain) getTip() certificate.Hash { return c.hashes[len(c.hashes)-1] }

// listSalvageSources returns the states to try, each of which has all acknowledged commands that an honest manager holds.
func listSalvageSources(base salvageBase, votes managerVotes) []backupSource {
	first := selectSalvageSource(base, votes)
	sources := []backupSource{first}
	hasCommands := func(block *api.VotedBlock) bool { return !votes[block.Voter].GetHasNoCommands() }
	if first.height == 0 && !slices.ContainsFunc(first.blocks, hasCommands) {
		// Without commands, the certified state is as good. A voter that denies its commands could as well hide its votes.
		others := votes
		for voter, claim := range votes {
			if claim.GetHasNoCommands() {
				others[voter] = nil
			}
		}
		sources = append(sources, selectSalvageSource(base, others))
	}
	if first.height != 0 || slices.ContainsFunc(votes[:], func(claim *api.ManagerVotes) bool { return !claim.GetIsComplete() }) {
		return sources
	}
	// Any three managers that know all their votes include an honest signer of each commit, so the fourth is not needed.
	for _, block := range first.blocks {
		others := votes
		others[block.Voter] = nil
		sources = append(sources, selectSalvageSource(base, others))
	}
	return sources
}

func (s backupSource) listVoterNames(set *api.ManagerSet) (names []string) {
	for _, block := range s.blocks {
		names = append(names, set.Managers[block.Voter].Name)
	}
	return names
}

// selectBranch returns s with only the block of the manager managerName.
func (s backupSource) selectBranch(set *api.ManagerSet, managerName string) (backupSource, error) {
	names := s.listVoterNames(set)
	index := slices.Index(names, managerName)
	if index < 0 {
		return s, fmt.Errorf("no branch is named after manager %q, expected one of %q", managerName, names)
	}
	s.blocks = s.blocks[index : index+1]
	return s, nil
}

// selectSalvageSource selects the highest voted block. A justified block extends every commit of an earlier view, so only
// the last view matters. If its leader has signed a fork, any branch with the vote of a follower may have committed.
func selectSalvageSource(base salvageBase, votes managerVotes) backupSource {
	var chains []votedChain
	for voter, claim := range votes {
		if chain := decodeVotedChain(&base.checkpoint, voter, claim.GetHeaders()); len(chain.hashes) > 0 {
			chains = append(chains, chain)
		}
	}
	source := backupSource{proof: base.proof}
	if len(chains) == 0 {
		checkpoint := base.checkpoint
		source.height = checkpoint.Height
		if checkpoint.EndsEpoch() {
			// The consensus of the next epoch cannot look up a block of this one.
			return source
		}
		source.blocks = []*api.VotedBlock{{Voter: uint32(base.holder), View: checkpoint.View, Height: checkpoint.Height, Hash: checkpoint.BlockHash[:]}}
		return source
	}
	view := slices.MaxFunc(chains, func(left, right votedChain) int { return cmp.Compare(left.view, right.view) }).view
	chains = slices.DeleteFunc(chains, func(chain votedChain) bool { return chain.view != view })
	if len(listBranches(chains)) > 1 {
		chains = slices.DeleteFunc(chains, func(chain votedChain) bool { return uint64(chain.voter) == view%certificate.ManagerCount })
	}
	for _, branch := range listBranches(chains) {
		hash := branch.getTip()
		source.blocks = append(source.blocks, &api.VotedBlock{Voter: uint32(branch.voter), View: view, Height: branch.height, Hash: hash[:]})
	}
	return source
}

// decodeVotedChain returns those of headers that form a chain above base. It is empty if they conflict with base.
func decodeVotedChain(base *certificate.Checkpoint, voter int, headers [][]byte) votedChain {
	chain := votedChain{voter: voter}
	for _, encoded := range headers[:min(len(headers), maxVotedHeaders)] {
		header, err := certificate.DecodeHeader(encoded)
		if err != nil || !isLaterCheckpoint(&certificate.Checkpoint{Epoch: header.Epoch, View: header.View, Height: header.Height}, base) {
			continue
		}
		parentHash := header.ParentHash
		if len(chain.hashes) > 0 {
			parentHash = chain.getTip()
		} else if header.Epoch == base.Epoch && header.View == base.View {
			parentHash = base.BlockHash
		}
		if header.ParentHash != parentHash {
			break
		}
		chain.view, chain.height, chain.hashes = header.View, header.Height, append(chain.hashes, certificate.HashHeader(encoded))
	}
	return chain
}

// listBranches returns the chains that no other one extends. That with the most votes of other managers comes first.
func listBranches(chains []votedChain) (branches []votedChain) {
	var sharedCounts [certificate.ManagerCount]int
	for _, chain := range chains {
		for _, other := range chains {
			for _, hash := range other.hashes {
				if other.voter != chain.voter && slices.Contains(chain.hashes, hash) {
					sharedCounts[chain.voter]++
				}
			}
		}
	}
	for _, chain := range slices.SortedStableFunc(slices.Values(chains), func(left, right votedChain) int { return cmp.Compare(right.height, left.height) }) {
		if !slices.ContainsFunc(branches, func(branch votedChain) bool { return slices.Contains(branch.hashes, chain.getTip()) }) {
			branches = append(branches, chain)
		}
	}
	slices.SortStableFunc(branches, func(left, right votedChain) int {
		return cmp.Compare(sharedCounts[right.voter], sharedCounts[left.voter])
	})
	return branches
}
