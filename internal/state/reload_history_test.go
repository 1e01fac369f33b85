package state

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var (
	reloadHistoryCount = flag.Uint64("reload-histories", 48, "number of histories of TestEveryWrittenStateReloads")
	firstReloadSeed    = flag.Uint64("first-reload-seed", 0, "seed of the first history of TestEveryWrittenStateReloads")
)

const reloadHistoryBlockCount = 250

// reloadHistory is a random history with every kind of operation and a lying worker. No golden hash depends on it.
type reloadHistory struct {
	*historyGenerator
	// operationFamilies has each family as often as this history prefers it, so that histories reach different limits.
	operationFamilies []func() *api.Operation
	lyingWorkerName   string
	// isStable keeps the honest workers usable, so that rollouts and moves finish.
	isStable bool
	// loaded is the state that was read from the snapshot of the current one.
	loaded        *State
	appliedCounts map[string]int
}

func newReloadHistory(t testing.TB, seed uint64) *reloadHistory {
	// Half of the histories start at an earlier level.
	firstLevel := []uint32{FeatureLevel, FeatureLevel - 1, FeatureLevel, FeatureLevel - 1, FeatureLevel, 4}[seed%6]
	h := &reloadHistory{historyGenerator: newHistoryGenerator(t, firstLevel4Seed+seed, firstLevel), appliedCounts: map[string]int{}}
	h.workerCount, h.hasContainers, h.lyingWorkerName = 2+h.random.IntN(5), true, h.drawName("w", 2)
	h.isStable = !h.drawOneIn(3)
	for _, family := range h.listOperationFamilies() {
		h.operationFamilies = append(h.operationFamilies, slices.Repeat([]func() *api.Operation{family}, drawElement(h.random, 0, 1, 1, 4))...)
	}
	h.operationFamilies = append(h.operationFamilies, h.drawMountingDeploy, h.drawVolumeCommand)
	h.reloadState()
	return h
}

// reloadState requires the snapshot of the state to load, with the same content in every stored and derived field.
func (h *reloadHistory) reloadState() {
	encoded, height := encodeSnapshot(h.t, h.state), h.state.Height()
	loaded, err := ReadSnapshot(bytes.NewReader(encoded))
	require.NoError(h.t, err, "the snapshot of height %d at level %d does not load", height, h.state.ActiveFeatureLevel())
	h.loaded = loaded.MatchAssignmentsRoot(h.state.AssignmentsRoot())
	if difference := findStateDifference(h.state, h.loaded); difference != "" {
		h.t.Fatalf("at height %d and level %d, written and loaded: State%s", height, h.state.ActiveFeatureLevel(), difference)
	}
	h.requireEqualHashes(h.loaded, "the loaded snapshot")
	require.True(h.t, bytes.Equal(encoded, encodeSnapshot(h.t, h.loaded)), "the loaded state of height %d writes another snapshot", height)
}

func (h *reloadHistory) requireEqualHashes(other *State, description string) {
	require.True(h.t, h.state.Hash() == other.Hash(), "hash of %s at height %d", description, h.state.Height())
	require.True(h.t, h.state.AssignmentsRoot() == other.AssignmentsRoot(), "assignments root of %s at height %d", description, h.state.Height())
}

// executeAndReload executes a block both on the written state and on the loaded one.
func (h *reloadHistory) executeAndReload(reports []Report, encodedCommands ...[]byte) {
	block := Block{Height: h.state.Height() + 1, Reports: reports}
	for _, encoded := range encodedCommands {
		if command, err := DecodeCommand(h.state.ClusterID(), &api.SignedCommand{Command: encoded}); err == nil {
			block.Commands, h.lastCommandID = append(block.Commands, command), command.ID
		}
	}
	var effects *Effects
	h.state, effects = executeAndEnterEpoch(h.state, block)
	h.archive.Add(effects.SealedSegments)
	h.printBlock(block, effects.Results)
	continued, continuedEffects := executeAndEnterEpoch(h.loaded, block)
	h.requireEqualHashes(continued, "the block after a snapshot")
	require.Equal(h.t, effects.ResultsTree.Root(), continuedEffects.ResultsTree.Root(), "results root at height %d", block.Height)
	h.countAppliedOperations(block, effects.Results)
	h.reloadState()
}

// printBlock prints the input of a block, if the test runs a single history.
func (h *reloadHistory) printBlock(block Block, results []*api.Result) {
	if *reloadHistoryCount > 1 {
		return
	}
	for _, report := range block.Reports[:min(len(block.Reports), 1)] {
		h.t.Logf("height %d, report: %v", block.Height, report.Body)
	}
	for _, command := range block.Commands {
		result, _ := lo.Find(results, func(result *api.Result) bool { return bytes.Equal(command.ID[:], result.CommandId) })
		h.t.Logf("height %d, %v %q: %v", block.Height, result.GetCode(), result.GetMessage(), command.Body.Operations)
	}
}

func (h *reloadHistory) countAppliedOperations(block Block, results []*api.Result) {
	for _, result := range results {
		index := slices.IndexFunc(block.Commands, func(command *Command) bool { return bytes.Equal(command.ID[:], result.CommandId) })
		for _, operation := range block.Commands[index].Body.Operations {
			if result.Code == codeApplied || result.Code == api.ResultCode_RESULT_CODE_DRY_RUN && operation.GetDryRun() != nil {
				h.appliedCounts[findDefinition(operation).action]++
			}
		}
	}
}

func (h *reloadHistory) runBlocks() {
	h.executeAndReload(h.buildReports(nil, 0, 1, 2, 3))
	for index := range h.workerCount {
		h.executeAndReload(nil, h.encodeCommand("root", buildAddContainerWorker(fmt.Sprint("w", index))))
	}
	raiseIndex := h.random.IntN(reloadHistoryBlockCount)
	restoreIndexes := []int{h.random.IntN(reloadHistoryBlockCount / 2), h.random.IntN(2 * reloadHistoryBlockCount)}
	for index := range reloadHistoryBlockCount {
		if slices.Contains(restoreIndexes, index) {
			h.restoreBackup()
		}
		if level := h.state.ActiveFeatureLevel() + 1; level <= FeatureLevel && index >= raiseIndex && h.drawOneIn(4) {
			raise := &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}}
			h.executeAndReload(h.buildReports(&statepb.Report{FeatureLevel: level}, 0, 1, 2, 3), append(h.listRaiseRemedies(level), h.encodeCommand("root", raise))...)
		}
		h.executeAndReload(h.drawLyingReports(), h.drawCommands()...)
	}
}

// restoreBackup continues the history in a new cluster, whose genesis may have a later feature level than the backup.
func (h *reloadHistory) restoreBackup() {
	snapshot := encodeSnapshot(h.t, h.state)
	genesis := buildGenesis(fmt.Sprint("restored", h.sequence, "-"), "root")
	genesis.FeatureLevel = drawElement(h.random, h.state.ActiveFeatureLevel(), h.state.ActiveFeatureLevel(), FeatureLevel)
	genesis.RestoredSnapshotDigest = new(sha256.Sum256(snapshot))[:]
	restored, err := Restore(buildTrust(h.t, genesis), bytes.NewReader(snapshot))
	require.NoError(h.t, err, "restore of height %d", h.state.Height())
	h.state = restored
	h.reloadState()
}

// With the build tag smalllimits, the histories also reach the quotas of workers and volumes.
//
//test:smalllimits
//test:norace
func TestEveryWrittenStateReloads(t *testing.T) {
	var mutex sync.Mutex
	appliedCounts := map[string]int{}
	isPassed := t.Run("seed", func(t *testing.T) {
		for seed := *firstReloadSeed; seed < *firstReloadSeed+*reloadHistoryCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				defer func() {
					if cause := recover(); cause != nil {
						t.Fatalf("panic: %v\n%s", cause, debug.Stack())
					}
				}()
				h := newReloadHistory(t, seed)
				h.runBlocks()
				mutex.Lock()
				defer mutex.Unlock()
				for action, count := range h.appliedCounts {
					appliedCounts[action] += count
				}
			})
		}
	})
	t.Log("applied operations:", appliedCounts)
	for index := range operationTable {
		if action := operationTable[index].action; isPassed && appliedCounts[action] == 0 {
			t.Errorf("no operation %s has applied: add it to listOperationFamilies", action)
		}
	}
}
