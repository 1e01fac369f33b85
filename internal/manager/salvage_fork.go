package manager

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/state"
)

// forkBranch is a chain of uncommitted blocks for which a client may hold a certificate.
type forkBranch struct {
	voterName string
	blocks    []*blockEffects
}

// listCommandBlocks returns those blocks of branch that have commands.
func listCommandBlocks(branch []consensus.OpaqueExecution) (blocks []*blockEffects) {
	for _, execution := range branch {
		if executed, _ := execution.Effects.(*blockEffects); executed != nil && len(executed.block.Commands) > 0 {
			blocks = append(blocks, executed)
		}
	}
	return blocks
}

// mergeBranches returns first, the state after branches[0], with the commands that only the other branches have. It
// fails if that state contradicts any branch, because each may be the acknowledged one.
func mergeBranches(first *state.State, branches []forkBranch) (*state.State, error) {
	merged, mergedBlocks := first, slices.Clone(branches[0].blocks)
	for _, branch := range branches[1:] {
		for _, conflicting := range branch.blocks {
			if next := merged.NextManagers(); next != nil {
				merged = merged.EnterEpoch(next)
			}
			executed := &blockEffects{block: state.Block{Height: merged.Height() + 1, Commands: conflicting.block.Commands}}
			merged, executed.effects = merged.Execute(executed.block)
			mergedBlocks = append(mergedBlocks, executed)
		}
	}
	outcomes := collectOutcomes(mergedBlocks)
	for _, branch := range branches[1:] {
		if err := outcomes.checkExtends(collectOutcomes(branch.blocks)); err != nil {
			return nil, fmt.Errorf("the branch of %q conflicts with that of %q: %w", branch.voterName, branches[0].voterName, err)
		}
	}
	return merged, nil
}

// chainOutcomes describes the commands that have a result in a chain of blocks.
type chainOutcomes struct {
	commands  []*state.Command
	isApplied map[certificate.Hash]bool
	// appliedByTarget holds, in order, the IDs of the applied commands that name each target.
	appliedByTarget map[string][]certificate.Hash
}

func collectOutcomes(blocks []*blockEffects) chainOutcomes {
	outcomes := chainOutcomes{isApplied: map[certificate.Hash]bool{}, appliedByTarget: map[string][]certificate.Hash{}}
	for _, executed := range blocks {
		results := executed.effects.Results
		for _, command := range executed.block.Commands {
			if len(results) == 0 || certificate.Hash(results[0].CommandId) != command.ID {
				continue
			}
			if results[0].Code == api.ResultCode_RESULT_CODE_APPLIED {
				outcomes.isApplied[command.ID] = true
				for _, target := range command.ListTargets() {
					outcomes.appliedByTarget[target] = append(outcomes.appliedByTarget[target], command.ID)
				}
			}
			outcomes.commands, results = append(outcomes.commands, command), results[1:]
		}
	}
	return outcomes
}

// checkExtends requires each command of branch to have the same outcome in o, after the same commands for its targets.
func (o chainOutcomes) checkExtends(branch chainOutcomes) error {
	appliedCounts := map[string]int{}
	for _, command := range branch.commands {
		targets, isApplied := command.ListTargets(), branch.isApplied[command.ID]
		if isApplied != o.isApplied[command.ID] {
			return fmt.Errorf("the outcome of command %s would change, for %q", command.ID, targets[:min(len(targets), 1)])
		}
		if !isApplied {
			continue
		}
		for _, target := range targets {
			if o.appliedByTarget[target][appliedCounts[target]] != command.ID {
				return fmt.Errorf("command %s would follow another change of %q", command.ID, target)
			}
			appliedCounts[target]++
		}
	}
	return nil
}
