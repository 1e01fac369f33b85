package state

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/history/historytest"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	startTimeMs = 1_800_000_000_000
	hourMs      = 3_600_000

	codeApplied    = api.ResultCode_RESULT_CODE_APPLIED
	codeInvalid    = api.ResultCode_RESULT_CODE_INVALID
	codeNotFound   = api.ResultCode_RESULT_CODE_NOT_FOUND
	codeConflict   = api.ResultCode_RESULT_CODE_CONFLICT
	codeDenied     = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	codeQuota      = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	codeExpired    = api.ResultCode_RESULT_CODE_EXPIRED
	codeWrongEpoch = api.ResultCode_RESULT_CODE_WRONG_EPOCH
)

func deriveKey(name string) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed(sha256.Sum256([]byte(name)))
}

func derivePublicKey(name string) []byte {
	key := deriveKey(name).Public()
	return key[:]
}

func deriveSealingKey(name string) *ecdh.PrivateKey {
	seed := sha256.Sum256([]byte("sealing " + name))
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err)
	}
	return key
}

// formatKeyName names the keys that a manager has in one generation.
func formatKeyName(managerName string, generation uint64) string {
	return fmt.Sprintf("%s/%d", managerName, generation)
}

func deriveManager(name string, generation uint64) *api.Manager {
	keyName := formatKeyName(name, generation)
	return &api.Manager{
		Name: name, Address: name + ".test:7000",
		SigningKey: derivePublicKey(keyName), SealingKey: deriveSealingKey(keyName).PublicKey().Bytes(),
	}
}

func buildGenesis(managerPrefix, administrator string) *api.Genesis {
	genesis := &api.Genesis{
		FormatVersion:  certificate.GenesisVersion,
		Managers:       &api.ManagerSet{Epoch: 1},
		Administrators: []*api.Administrator{{Name: administrator, Key: derivePublicKey(administrator)}},
		RecoveryKey:    deriveSealingKey("recovery").PublicKey().Bytes(),
		FeatureLevel:   FeatureLevel,
	}
	for index := range certificate.ManagerCount {
		genesis.Managers.Managers = append(genesis.Managers.Managers, deriveManager(fmt.Sprint(managerPrefix, index), 1))
	}
	return genesis
}

func buildTrust(t testing.TB, genesis *api.Genesis) *certificate.Trust {
	t.Helper()
	trust, err := certificate.NewTrust(api.Encode(genesis))
	if err != nil {
		t.Fatal(err)
	}
	return trust
}

// cluster executes blocks one after another, and simulates the managers and clients.
type cluster struct {
	t            testing.TB
	state        *State
	clockMs      int64
	sequence     uint64
	sessionCount int
	archive      historytest.Archive
	// longestBlock is the longest time that executeBlock has taken. Only benchmarks read it.
	longestBlock time.Duration
}

// newUntimedCluster returns a cluster that has executed no report.
func newUntimedCluster(t testing.TB) *cluster {
	t.Helper()
	return newUntimedClusterAtLevel(t, FeatureLevel)
}

func buildGenesisAtLevel(level uint32) *api.Genesis {
	genesis := buildGenesis("m", "root")
	if genesis.FeatureLevel = level; level == 1 {
		genesis.FeatureLevel = 0 // As the first release encodes it.
	}
	return genesis
}

func newUntimedClusterAtLevel(t testing.TB, level uint32) *cluster {
	t.Helper()
	state, err := New(buildTrust(t, buildGenesisAtLevel(level)))
	if err != nil {
		t.Fatal(err)
	}
	return &cluster{t: t, state: state, clockMs: startTimeMs}
}

// newCluster returns a cluster in which all four managers have recent reports.
func newCluster(t testing.TB) *cluster {
	t.Helper()
	return newClusterAtLevel(t, FeatureLevel)
}

func newClusterAtLevel(t testing.TB, level uint32) *cluster {
	t.Helper()
	c := newUntimedClusterAtLevel(t, level)
	c.advanceTime(500)
	return c
}

// executeBlock reads the clock only for longestBlock, on which no test depends.
//
//test:deterministic
func (c *cluster) executeBlock(reports []Report, commands ...*Command) (effects *Effects) {
	start := time.Now()
	c.state, effects = c.state.Execute(Block{Height: c.state.Height() + 1, Reports: reports, Commands: commands})
	c.longestBlock = max(c.longestBlock, time.Since(start))
	c.archive.Add(effects.SealedSegments)
	return effects
}

// buildReports returns a current report of each signer, with the observations of template.
func (c *cluster) buildReports(template *statepb.Report, signers ...int) []Report {
	var reports []Report
	for _, signer := range signers {
		body := &statepb.Report{FeatureLevel: c.state.ActiveFeatureLevel()}
		if template != nil {
			body = template.CloneVT()
		}
		c.sequence++
		body.Sequence, body.Height = c.sequence, c.state.Height()
		if body.ClockMs == 0 {
			body.ClockMs = c.clockMs
		}
		reports = append(reports, Report{Signer: signer, Body: body})
	}
	return reports
}

func (c *cluster) executeReports(template *statepb.Report, signers ...int) {
	c.executeBlock(c.buildReports(template, signers...))
}

// advanceTime lets signers, by default all, report every 250 ms for durationMs.
func (c *cluster) advanceTime(durationMs int64, signers ...int) {
	if len(signers) == 0 {
		signers = []int{0, 1, 2, 3}
	}
	for range durationMs / 250 {
		c.clockMs += 250
		c.executeReports(nil, signers...)
	}
}

// jumpTime commits the first reports after an outage of durationMs.
func (c *cluster) jumpTime(durationMs int64) {
	c.clockMs += durationMs
	c.executeReports(nil, 0, 1, 2, 3)
}

// settleTasks confirms every start and stop until the fleet has nothing left to do.
func (c *cluster) settleTasks() {
	c.t.Helper()
	for range 2000 {
		report := &statepb.Report{}
		for index := range c.state.Fleet().ListWorkers() {
			assignment, _, _ := c.state.Fleet().GetAssignment(index)
			for _, task := range assignment.GetTasks() {
				if statusUpdate := (&statepb.TaskStatusUpdate{TaskId: task.Id, Started: true, Healthy: true}); c.state.NeedsStatusUpdate(0, index, statusUpdate) {
					report.StatusUpdates = append(report.StatusUpdates, statusUpdate)
				}
			}
			for taskID := range c.state.Fleet().ListStoppingTasks(index) {
				report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
			}
		}
		if len(report.StatusUpdates) == 0 && c.state.Fleet().Summarize().UnfinishedWork == 0 {
			return
		}
		c.clockMs += 250
		c.executeReports(report, 0, 1, 2, 3)
	}
	c.t.Fatalf("the fleet does not settle: %v", c.state.Fleet().Summarize())
}

// session builds the commands of one client session. It does not sign them, because Execute does not verify.
type session struct {
	cluster      *cluster
	signerKey    []byte
	id           []byte
	expiresAtMs  int64
	sequence     uint64
	acknowledged uint64
	deadlineAtMs int64
	signedAtMs   int64
}

func (c *cluster) openSession(keyName string) *session {
	c.sessionCount++
	return &session{cluster: c, signerKey: derivePublicKey(keyName), id: fmt.Appendf(nil, "%016d", c.sessionCount), expiresAtMs: c.clockMs + hourMs/2}
}

func (s *session) buildCommand(operations ...*api.Operation) *Command {
	s.sequence++
	clusterID := s.cluster.state.ClusterID()
	command, err := DecodeCommand(clusterID, &api.SignedCommand{Command: api.Encode(&api.Command{
		ClusterId: clusterID[:], SignerKey: s.signerKey, SessionId: s.id, SessionExpiresAtMs: s.expiresAtMs,
		Sequence: s.sequence, AcknowledgedSequence: s.acknowledged, DeadlineAtMs: s.deadlineAtMs, SignedAtMs: s.signedAtMs, Operations: operations,
	})})
	if err != nil {
		s.cluster.t.Fatal(err)
	}
	return command
}

// expectResult runs one command in a new session of keyName, and checks its code and a part of its message.
func (c *cluster) expectResult(keyName string, code api.ResultCode, messagePart string, operations ...*api.Operation) *Effects {
	c.t.Helper()
	effects := c.executeBlock(nil, c.openSession(keyName).buildCommand(operations...))
	if len(effects.Results) != 1 || effects.Results[0].Code != code || !strings.Contains(effects.Results[0].Message, messagePart) {
		c.t.Fatalf("results are %v, expected one with code %v and a message that contains %q", effects.Results, code, messagePart)
	}
	return effects
}

func (c *cluster) applyOperations(operations ...*api.Operation) *Effects {
	c.t.Helper()
	return c.expectResult("root", codeApplied, "", operations...)
}

func (c *cluster) queryAs(keyName string, query *api.Query) *api.QueryResult {
	c.t.Helper()
	result, err := c.state.QueryArchive(&c.archive, deriveKey(keyName).Public(), query)
	if err != nil {
		c.t.Fatal(err)
	}
	require.Equal(c.t, api.Encode(result), c.encodeQueryResult(keyName, query, new(EncodedTasks)), "the result with encoded tasks")
	return result
}

func (c *cluster) encodeQueryResult(keyName string, query *api.Query, tasks *EncodedTasks) []byte {
	c.t.Helper()
	tasks.Reset()
	result, err := c.state.QueryWithEncodedTasks(&c.archive, deriveKey(keyName).Public(), query, tasks)
	require.NoError(c.t, err)
	return append(api.Encode(result), tasks.Bytes()...)
}

func (c *cluster) getService(name string) *api.ServiceInfo {
	c.t.Helper()
	result := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name})
	if len(result.Services) != 1 {
		c.t.Fatalf("service %q: %v", name, result)
	}
	return result.Services[0]
}

func (c *cluster) listTaskIDs(workerIndex uint32) (taskIDs []uint64) {
	assignment, _, _ := c.state.Fleet().GetAssignment(workerIndex)
	for _, task := range assignment.GetTasks() {
		taskIDs = append(taskIDs, task.Id)
	}
	return taskIDs
}

func encodeSnapshot(t testing.TB, state *State) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if err := state.WriteSnapshot(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func reloadState(t testing.TB, state *State) *State {
	t.Helper()
	reloaded, err := ReadSnapshot(bytes.NewReader(encodeSnapshot(t, state)))
	if err != nil {
		t.Fatal(err)
	}
	return reloaded
}

func buildWorkerSpec(name string) *api.WorkerSpec {
	return &api.WorkerSpec{Name: name, Key: derivePublicKey(name), Region: "east", CpuMillis: 64_000, MemoryMib: 65_536}
}

func buildAddWorker(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: buildWorkerSpec(name)}}}
}

func buildJoinWorker(spec *api.WorkerSpec) *api.Operation {
	return &api.Operation{Kind: &api.Operation_JoinWorker{JoinWorker: &api.JoinWorker{Spec: spec}}}
}

func buildRemoveWorker(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name, Force: true}}}
}

func buildDeploy(name string, replicas uint32, secretNames ...string) *api.Operation {
	spec := &api.ServiceSpec{Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx"}}
	for _, secretName := range secretNames {
		spec.Task.Secrets = append(spec.Task.Secrets, &api.SecretReference{Name: secretName})
	}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func buildScale(name string, replicas uint32) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}}
}

func buildRemoveService(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}}
}

func buildAddOperator(name string, role api.Role, prefix string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: name, Key: derivePublicKey(name), Role: role, ServicePrefix: prefix}}}
}

func buildRemoveOperator(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: name}}}
}

func (c *cluster) buildCreateToken(name string, uses uint32) *api.Operation {
	return &api.Operation{Kind: &api.Operation_CreateJoinToken{CreateJoinToken: &api.JoinToken{
		Name: name, Key: derivePublicKey(name), ExpiresAtMs: c.clockMs + 60_000, RemainingUses: uses,
	}}}
}

// buildShares returns well-formed shares for set. The state never opens them.
func buildShares(set *api.ManagerSet) *api.SecretShares {
	hash := certificate.HashManagerSet(set)
	shares := &api.SecretShares{Epoch: set.GetEpoch(), ManagerSetHash: hash[:]}
	for index := range certificate.ManagerCount {
		shares.SealedShares = append(shares.SealedShares, bytes.Repeat([]byte{byte(set.GetEpoch())<<4 | byte(index)}, secret.SealedKeyBytes))
	}
	return shares
}

func (c *cluster) buildPutSecret(name, content string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: &api.PutSecret{
		Name: name, Shares: buildShares(c.state.Managers()),
		Payload: &api.SecretPayload{
			FormatVersion: secret.FormatVersion, Ciphertext: append(make([]byte, secret.CiphertextOverheadBytes), content...),
			KeyCommitment: make([]byte, sha256.Size), RecoverySealedKey: make([]byte, secret.SealedKeyBytes),
		},
	}}}
}

func buildRemoveSecret(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveSecret{RemoveSecret: &api.RemoveSecret{Name: name}}}
}

// buildReshares returns an operation for each stored version of each secret.
func (c *cluster) buildReshares(set *api.ManagerSet) (operations []*api.Operation) {
	for name, stored := range c.state.secrets.All() {
		for _, version := range stored.Versions {
			operations = append(operations, &api.Operation{Kind: &api.Operation_ReshareSecret{ReshareSecret: &api.ReshareSecret{
				Name: name, Version: version.Version, Digest: version.Digest, Shares: buildShares(set),
			}}})
		}
	}
	return operations
}

func buildBegin(index uint32, learner *api.Manager) *api.Operation {
	return &api.Operation{Kind: &api.Operation_BeginReplacement{BeginReplacement: &api.BeginReplacement{Index: index, Newcomer: learner}}}
}

// signOffer returns offered, signed with the current key of manager index.
func (c *cluster) signOffer(index int, offered *api.Manager) *api.KeyOffer {
	key := deriveKey(formatKeyName(c.state.Managers().Managers[index].Name, c.state.Managers().Epoch))
	return &api.KeyOffer{Manager: offered, Signature: key.Sign(c.state.managers.Scope(certificate.DomainKeyOffer), certificate.EncodeManager(offered))}
}

func (c *cluster) buildStage() *api.Operation {
	stage := &api.StageManagerSet{}
	for index, manager := range c.state.Managers().Managers {
		if uint32(index) != c.state.Replacement().GetIndex() {
			stage.Offers = append(stage.Offers, c.signOffer(index, deriveManager(manager.Name, c.state.Managers().Epoch+1)))
		}
	}
	return &api.Operation{Kind: &api.Operation_StageManagerSet{StageManagerSet: stage}}
}

func (c *cluster) buildComplete() *api.Operation {
	hash := certificate.HashManagerSet(c.state.Replacement().GetStagedManagers())
	return &api.Operation{Kind: &api.Operation_CompleteReplacement{CompleteReplacement: &api.CompleteReplacement{ManagerSetHash: hash[:]}}}
}

func buildCancel() *api.Operation {
	return &api.Operation{Kind: &api.Operation_CancelReplacement{CancelReplacement: &api.CancelReplacement{}}}
}

// stageReplacement begins and stages the replacement of manager index, and returns the staged set.
func (c *cluster) stageReplacement(index uint32, learnerName string) *api.ManagerSet {
	c.t.Helper()
	c.applyOperations(buildBegin(index, deriveManager(learnerName, c.state.Managers().Epoch+1)))
	c.applyOperations(c.buildStage())
	return c.state.Replacement().StagedManagers
}

func (c *cluster) replaceManager(index uint32) {
	c.t.Helper()
	staged := c.stageReplacement(index, "m4")
	c.applyOperations(append(c.buildReshares(staged), c.buildComplete())...)
	c.state = c.state.EnterEpoch(staged)
	c.advanceTime(500)
}
