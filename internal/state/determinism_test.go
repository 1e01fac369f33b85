package state

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/schema"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

func drawOperation(c *cluster, random *rand.Rand) *api.Operation {
	service, worker, secretName := fmt.Sprint("web", random.IntN(4)), fmt.Sprint("w", random.IntN(6)), fmt.Sprint("key", random.IntN(3))
	operations := append(c.buildReshares(c.state.Replacement().GetStagedManagers()),
		buildDeploy(service, random.Uint32N(6)), buildDeploy(service, random.Uint32N(6), secretName), buildScale(service, random.Uint32N(9)),
		buildRemoveService(service), buildAddWorker(worker), buildAddWorker(fmt.Sprint("w", random.IntN(6))), buildRemoveWorker(worker),
		c.buildPutSecret(secretName, fmt.Sprint(random.Uint32())), buildRemoveSecret(secretName),
		buildAddOperator("alice", api.Role_ROLE_DEPLOYER, "web"), buildRemoveOperator("alice"), c.buildCreateToken("token", 2),
		&api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: service}}},
		buildBegin(random.Uint32N(4), deriveManager(fmt.Sprint("m", 3+c.state.Managers().Epoch), c.state.Managers().Epoch+1)),
		c.buildStage(), c.buildComplete(),
	)
	if !c.state.IsBelowLevel6() {
		// A replacement completes only once the tombstones have shares too.
		for name, stored := range c.state.tombstones.iterateSecrets {
			for _, version := range stored.Versions {
				operations = append(operations, &api.Operation{Kind: &api.Operation_ReshareSecret{ReshareSecret: &api.ReshareSecret{
					Name: name, Version: version.Version, Digest: version.Digest, Shares: buildShares(c.state.Replacement().GetStagedManagers()), IsRemoved: true,
				}}})
			}
		}
	}
	operation := operations[random.IntN(len(operations))]
	if added := operation.GetAddWorker(); added != nil && !c.state.IsLevel1() {
		// The key of a removed worker cannot return.
		added.Spec.Key = derivePublicKey(fmt.Sprint(added.Spec.Name, c.state.Height()/10))
	}
	return operation
}

func drawReport(c *cluster, random *rand.Rand, unresponsiveWorker uint32) *statepb.Report {
	report := &statepb.Report{ClockMs: c.clockMs + random.Int64N(100), UnresponsiveWorkers: []uint32{unresponsiveWorker}}
	for index := range c.state.Fleet().ListWorkers() {
		if index != unresponsiveWorker {
			report.ResponsiveWorkers = append(report.ResponsiveWorkers, index)
		}
		for _, taskID := range c.listTaskIDs(index) {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{
				TaskId: taskID, Started: random.IntN(2) == 0, Healthy: true, Exited: random.IntN(12) == 0, ExitCode: random.Int32N(2),
			})
		}
		for taskID := range c.state.Fleet().ListStoppingTasks(index) {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID, Exited: random.IntN(2) == 0})
		}
	}
	return report
}

// generateHistory returns seeded blocks of valid and invalid commands and reports, and the state before each block
// and after the last.
func generateHistory(t testing.TB, level uint32, seed uint64, blockCount int) (blocks []Block, states []*State) {
	c, random := newClusterAtLevel(t, level), rand.New(rand.NewPCG(seed, 0))
	sessions := []*session{c.openSession("root"), c.openSession("root"), c.openSession("alice"), c.openSession("token")}
	for blockIndex := range blockCount {
		block := Block{Height: c.state.Height() + 1}
		c.clockMs += random.Int64N(500)
		for signer := range certificate.ManagerCount {
			if random.IntN(3) > 0 {
				block.Reports = append(block.Reports, c.buildReports(drawReport(c, random, uint32(blockIndex/20%6)), signer)...)
			}
		}
		for range random.IntN(4) {
			index := random.IntN(len(sessions))
			client, operations := sessions[index], []*api.Operation{drawOperation(c, random)}
			if index == 3 {
				operations[0] = c.buildProvenJoin("token", fmt.Sprint("w", random.IntN(6)))
			} else if random.IntN(4) == 0 {
				operations = append(operations, drawOperation(c, random))
			}
			if client.expiresAtMs = min(client.expiresAtMs, c.clockMs+20_000); client.expiresAtMs < c.clockMs {
				client.expiresAtMs = c.clockMs + 20_000
			}
			nextSequence, _ := c.state.GetSessionProgress(SessionKey{certificate.PublicKey(client.signerKey), [SessionIDSize]byte(client.id), client.expiresAtMs})
			client.sequence, client.acknowledged = nextSequence-1, random.Uint64N(nextSequence)
			block.Commands = append(block.Commands, client.buildCommand(operations...))
		}
		blocks, states = append(blocks, block), append(states, c.state)
		c.state, _ = executeAndEnterEpoch(c.state, block)
	}
	return blocks, append(states, c.state)
}

func executeAndEnterEpoch(state *State, block Block) (*State, *Effects) {
	state, effects := state.Execute(block)
	if effects.NextManagers != nil {
		state = state.EnterEpoch(effects.NextManagers)
	}
	return state, effects
}

func TestStateFromASnapshotContinuesIdentically(t *testing.T) {
	for seed := range uint64(4) {
		blocks, states := generateHistory(t, 1+uint32(seed)%FeatureLevel, seed, 300)
		for index, block := range blocks {
			next, effects := executeAndEnterEpoch(reloadState(t, states[index]), block)
			_, expected := states[index].Execute(block)
			if next.Hash() != states[index+1].Hash() || next.AssignmentsRoot() != states[index+1].AssignmentsRoot() ||
				effects.ResultsTree.Root() != expected.ResultsTree.Root() || next.sessions.totalUsage != states[index+1].sessions.totalUsage ||
				!bytes.Equal(encodeSnapshot(t, next), encodeSnapshot(t, states[index+1])) {
				t.Fatalf("seed %d: the states differ at height %d", seed, block.Height)
			}
		}
	}
}

func TestConcurrentExecutionModifiesNeitherParentNorBlock(t *testing.T) {
	blocks, states := generateHistory(t, FeatureLevel, 9, 150)
	var snapshots [][]byte
	for _, state := range states {
		snapshots = append(snapshots, encodeSnapshot(t, state))
	}
	var group sync.WaitGroup
	for offset := range 3 {
		// Each goroutine builds conflicting blocks on the same parents.
		group.Go(func() {
			for index, state := range states[:len(blocks)] {
				conflicting := blocks[(index+offset)%len(blocks)]
				conflicting.Height = state.Height() + 1
				state.Execute(conflicting)
				state.Query(deriveKey("root").Public(), &api.Query{Kind: api.QueryKind(index % 12)})
			}
		})
	}
	group.Wait()
	for index, block := range blocks {
		if !bytes.Equal(encodeSnapshot(t, states[index]), snapshots[index]) {
			t.Fatalf("the state at height %d changed", states[index].Height())
		}
		for _, command := range block.Commands {
			if !bytes.Equal(api.Encode(command.Body), command.Signed.Command) {
				t.Fatalf("a command at height %d changed", block.Height)
			}
		}
	}
}

// The golden values pin every hashed encoding and every decision across processes, machines and releases.
// If one changes, managers of the old and the new release diverge: put the change behind a feature level.
func TestReplayMatchesGoldenHashes(t *testing.T) {
	for level := uint32(1); level <= FeatureLevel; level++ {
		checkGoldenHashes(t, level)
	}
}

func checkGoldenHashes(t *testing.T, level uint32) {
	_, states := generateHistory(t, level, 1, 600)
	last := states[len(states)-1]
	if last.Managers().Epoch < 2 || last.Fleet().CountWorkers() == 0 {
		t.Fatalf("the history ends in epoch %d with %d workers, and covers too little", last.Managers().Epoch, last.Fleet().CountWorkers())
	}
	actual := fmt.Sprintf("genesis %s\nstate %s\nassignments %s\nsnapshot %x\n",
		newUntimedClusterAtLevel(t, level).state.Hash(), last.Hash(), last.AssignmentsRoot(), sha256.Sum256(encodeSnapshot(t, last)))
	path := fmt.Sprintf("testdata/golden-hashes-level%d.txt", level)
	if *updateGolden && level > schema.NewestReleasedLevel {
		if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	require.Equal(t, string(expected), actual, path+", which scripts/generate rewrites until its level is released,")
}

var updateGolden = flag.Bool("update", false, "rewrite the golden hashes of the unreleased feature level")
