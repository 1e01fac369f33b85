package oracle

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	startTimeMs       = 1_800_000_000_000
	sessionLifetimeMs = 600_000
	// blockIntervalMs is the most that one block advances the orchestration clock.
	blockIntervalMs = 1000
)

var (
	administratorKey = certificate.PublicKey(deriveKey("administrator"))
	allManagers      = []int{0, 1, 2, 3}
)

// cluster executes blocks, as the four managers would.
type cluster struct {
	state *state.State
	// reloaded, unless nil, was read from a snapshot of an earlier state, and has executed the same blocks since.
	reloaded *state.State
	// assignments is keyed by worker key. Like the dispatcher, the cluster reads only those that a block lists as changed.
	assignments map[string]*workerpb.Assignment

	clockMs                      int64
	reportSequence, sessionCount uint64
	restoreCount                 int
}

func deriveKey(name string) []byte {
	key := certificate.NewKeyFromSeed(sha256.Sum256([]byte(name))).Public()
	return key[:]
}

func deriveSealingKey(name string) []byte {
	seed := sha256.Sum256([]byte("sealing " + name))
	return requireValue(ecdh.X25519().NewPrivateKey(seed[:])).PublicKey().Bytes()
}

// requireValue panics on an error that only a defect can cause.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// buildTrust returns the trust file of a cluster with new managers. backupDigest is nil unless the cluster is restored.
func buildTrust(level uint32, restoreCount int, backupDigest []byte) *certificate.Trust {
	genesis := &api.Genesis{
		FormatVersion: certificate.GenesisVersion, Managers: &api.ManagerSet{Epoch: 1}, FeatureLevel: level,
		Administrators: []*api.Administrator{{Name: "root", Key: administratorKey[:]}},
		RecoveryKey:    deriveSealingKey("recovery"), RestoredSnapshotDigest: backupDigest,
	}
	for index := range certificate.ManagerCount {
		name := fmt.Sprintf("m%d-%d", restoreCount, index)
		genesis.Managers.Managers = append(genesis.Managers.Managers, &api.Manager{
			Name: name, Address: name + ".test:7000", SigningKey: deriveKey(name), SealingKey: deriveSealingKey(name),
		})
	}
	return requireValue(certificate.NewTrust(api.Encode(genesis)))
}

func newCluster(level uint32) *cluster {
	c := &cluster{
		state: requireValue(state.New(buildTrust(level, 0, nil))), assignments: map[string]*workerpb.Assignment{}, clockMs: startTimeMs,
	}
	c.startClock()
	return c
}

// startClock gives all managers a recent report.
func (c *cluster) startClock() {
	for range 2 {
		c.executeReports(&statepb.Report{}, allManagers)
	}
}

// restoreBackup replaces the cluster with a new one at level that starts from snapshot.
func (c *cluster) restoreBackup(snapshot []byte, level uint32) {
	c.restoreCount++
	digest := sha256.Sum256(snapshot)
	restored, err := state.Restore(buildTrust(level, c.restoreCount, digest[:]), bytes.NewReader(snapshot))
	if err != nil {
		reportViolation(SnapshotDiverged, "the backup cannot be restored: %v", err)
	}
	c.state, c.reloaded = restored, nil
	clear(c.assignments)
	for index := range c.state.Fleet().ListWorkers() {
		c.readAssignment(index)
	}
	c.startClock()
}

func (c *cluster) readAssignment(workerIndex uint32) {
	if assignment, _, _ := c.state.Fleet().GetAssignment(workerIndex); assignment != nil {
		c.assignments[string(assignment.WorkerKey)] = assignment
	}
}

func (c *cluster) executeBlock(block state.Block) []*api.Result {
	block.Height = c.state.Height() + 1
	next, effects := c.state.Execute(block)
	c.state = next
	for _, index := range effects.ChangedWorkers {
		c.readAssignment(index)
	}
	if c.reloaded != nil {
		if c.reloaded, _ = c.reloaded.Execute(block); c.reloaded.Hash() != next.Hash() || c.reloaded.AssignmentsRoot() != next.AssignmentsRoot() {
			reportViolation(SnapshotDiverged, "the hashes differ at height %d: %s", block.Height, describeDifference(next, c.reloaded))
		}
	}
	return effects.Results
}

// executeReports advances the clock, and executes a block in which each of signers reports observations.
func (c *cluster) executeReports(observations *statepb.Report, signers []int) {
	c.clockMs += blockIntervalMs
	c.reportSequence++
	observations.Sequence, observations.ClockMs = c.reportSequence, c.clockMs
	observations.Height, observations.FeatureLevel = c.state.Height(), state.FeatureLevel
	var block state.Block
	for _, signer := range signers {
		block.Reports = append(block.Reports, state.Report{Signer: signer, Body: observations})
	}
	c.executeBlock(block)
}

// sendCommand runs operations as one command of signer. Execute verifies no signature, so the command has none.
func (c *cluster) sendCommand(signer certificate.PublicKey, operations []*api.Operation) *api.Result {
	c.sessionCount++
	clusterID := c.state.ClusterID()
	command := requireValue(state.DecodeCommand(clusterID, &api.SignedCommand{Command: api.Encode(&api.Command{
		ClusterId: clusterID[:], SignerKey: signer[:], SessionId: fmt.Appendf(nil, "%016d", c.sessionCount),
		SessionExpiresAtMs: c.clockMs + sessionLifetimeMs, Sequence: 1, Operations: operations,
	})}))
	results := c.executeBlock(state.Block{Commands: []*state.Command{command}})
	if len(results) != 1 {
		reportViolation(BrokenContract, "the command has %d results, expected 1", len(results))
	}
	return results[0]
}

// executeCommand is sendCommand for the administrator, and requires that a rejected command has no effect.
func (c *cluster) executeCommand(operations []*api.Operation) *api.Result {
	// The control is observed first, because a command that modifies a shared row would modify it too.
	control, _ := c.state.Execute(state.Block{Height: c.state.Height() + 1})
	expectedDigest := hashObservations(control)
	result := c.sendCommand(administratorKey, operations)
	if !isApplied(result) && hashObservations(c.state) != expectedDigest {
		reportViolation(RejectionChangedState, "%s: %s", result.Message, describeDifference(control, c.state))
	}
	return result
}

func isApplied(result *api.Result) bool {
	return result.GetCode() == api.ResultCode_RESULT_CODE_APPLIED
}

func (c *cluster) encodeSnapshot() []byte {
	var buffer bytes.Buffer
	if err := c.state.WriteSnapshot(&buffer); err != nil {
		reportViolation(SnapshotDiverged, "the snapshot cannot be written: %v", err)
	}
	return buffer.Bytes()
}

// reloadSnapshot replaces c.reloaded with the state that a snapshot of c.state describes.
func (c *cluster) reloadSnapshot() {
	c.compareReloaded()
	reloaded, err := state.ReadSnapshot(bytes.NewReader(c.encodeSnapshot()))
	if err != nil {
		reportViolation(SnapshotDiverged, "the snapshot cannot be read: %v", err)
	}
	c.reloaded = reloaded
	c.compareReloaded()
}

func (c *cluster) compareReloaded() {
	if c.reloaded != nil && hashObservations(c.reloaded) != hashObservations(c.state) {
		reportViolation(SnapshotDiverged, "the queries differ at height %d: %s", c.state.Height(), describeDifference(c.state, c.reloaded))
	}
}

func (c *cluster) runQuery(query *api.Query) *api.QueryResult {
	return c.state.Query(administratorKey, query)
}

func (c *cluster) listInstances() []*api.VolumeInstanceInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES}).VolumeInstances
}

func (c *cluster) listVolumes() []*api.VolumeInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES}).Volumes
}

func (c *cluster) listServices() []*api.ServiceInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}).Services
}

func (c *cluster) listWorkers() []*api.WorkerInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS}).Workers
}

func (c *cluster) listTasks() []*api.TaskInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS}).Tasks
}

func (c *cluster) getVolumeStatus() *api.VolumeClusterInfo {
	return c.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).GetCluster().GetVolumes()
}

// listObservations returns all that an operator can read about the fleet and its volumes.
func listObservations(s *state.State) (results []*api.QueryResult) {
	for _, kind := range []api.QueryKind{
		api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_TASKS, api.QueryKind_QUERY_KIND_WORKERS,
		api.QueryKind_QUERY_KIND_VOLUMES, api.QueryKind_QUERY_KIND_VOLUME_INSTANCES,
	} {
		results = append(results, s.Query(administratorKey, &api.Query{Kind: kind}))
	}
	return results
}

func hashObservations(s *state.State) [sha256.Size]byte {
	root := s.AssignmentsRoot()
	encoded := slices.Clone(root[:])
	for _, result := range listObservations(s) {
		encoded = append(encoded, api.Encode(result)...)
	}
	return sha256.Sum256(encoded)
}

// describeDifference shows the first query that differs, around the first differing character.
func describeDifference(expected, actual *state.State) string {
	const contextLength = 300
	actualResults := listObservations(actual)
	for index, result := range listObservations(expected) {
		if left, right := result.String(), actualResults[index].String(); left != right {
			offset := 0
			for offset < min(len(left), len(right)) && left[offset] == right[offset] {
				offset++
			}
			start, end := max(offset-contextLength, 0), offset+contextLength
			return fmt.Sprintf("got\n%s\nexpected\n%s", right[start:min(end, len(right))], left[start:min(end, len(left))])
		}
	}
	return "all queries are equal"
}
