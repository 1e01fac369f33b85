package state

import (
	"bytes"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

func TestReplacementEndsTheEpochOnceEverySecretIsReshared(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("key", "one"), buildDeploy("web", 1, "key"))
	c.expectResult("root", codeNotFound, "no manager replacement", c.buildComplete())
	staged := c.stageReplacement(1, "m4")
	c.applyOperations(buildBegin(1, deriveManager("m4", 2)), c.buildStage())
	c.expectResult("root", codeConflict, "is being replaced", buildBegin(2, deriveManager("m5", 2)))
	c.expectResult("root", codeConflict, `secret "key" has no shares`, c.buildComplete())
	c.applyOperations(c.buildReshares(staged)...)
	c.applyOperations(c.buildPutSecret("late", "two"))
	c.expectResult("root", codeConflict, `secret "late" has no shares`, c.buildComplete())
	c.applyOperations(c.buildReshares(staged)...)

	if next := c.applyOperations(c.buildComplete()).NextManagers; !next.EqualVT(staged) || next.Managers[1].Name != "m4" || next.Epoch != 2 {
		t.Fatalf("the next set is %v", next)
	}
	reconfiguration := reloadState(t, c.state)
	entered := reconfiguration.EnterEpoch(reconfiguration.NextManagers())
	require.Equal(t, c.state.Hash(), entered.Hash(), "hash in the new epoch")
	require.Equal(t, uint64(1), reconfiguration.Managers().Epoch, "epoch of the reconfiguration state")
	if !entered.Managers().EqualVT(staged) || entered.Replacement() != nil || entered.NextManagers() != nil || entered.GetReportSequence(1) != 0 {
		t.Fatalf("membership is %v", entered.membership)
	}
	if _, share, err := entered.GetSecretForWorker(0, "key", 1, 1); err != nil || !bytes.Equal(share, buildShares(staged).SealedShares[1]) {
		t.Fatalf("share %x, error %v", share, err)
	}
	if bytes.Contains(encodeSnapshot(t, entered), buildShares(reconfiguration.Managers()).SealedShares[0]) {
		t.Fatal("the state of the new epoch holds a share of the old one")
	}
}

func TestSubstitutedNextKeysAreRefused(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildBegin(3, deriveManager("m4", 2)))
	resignWith := func(mutate func(*api.Manager)) func(*api.StageManagerSet) {
		return func(stage *api.StageManagerSet) {
			mutate(stage.Offers[0].Manager)
			stage.Offers[0] = c.signOffer(0, stage.Offers[0].Manager)
		}
	}
	for _, test := range []struct {
		code        api.ResultCode
		messagePart string
		mutate      func(*api.StageManagerSet)
	}{
		{codeDenied, "not signed by manager 0", func(stage *api.StageManagerSet) { stage.Offers[0].Manager.SigningKey = derivePublicKey("faulty") }},
		{codeDenied, "not signed by manager 1", func(stage *api.StageManagerSet) {
			stage.Offers[1].Manager.SealingKey = deriveSealingKey("faulty").PublicKey().Bytes()
		}},
		{codeDenied, "not signed by manager 2", func(stage *api.StageManagerSet) { stage.Offers[2] = c.signOffer(3, stage.Offers[2].Manager) }},
		{codeInvalid, "2 key offers", func(stage *api.StageManagerSet) { stage.Offers = stage.Offers[:2] }},
		{codeInvalid, "keeps its name and address", resignWith(func(manager *api.Manager) { manager.Address = "elsewhere.test:1" })},
		{codeConflict, "fresh signing key", resignWith(func(manager *api.Manager) { manager.SigningKey = derivePublicKey("m0/1") })},
		{codeConflict, "fresh signing key", resignWith(func(manager *api.Manager) { manager.SigningKey = derivePublicKey("root") })},
		{codeConflict, "fresh keys", resignWith(func(manager *api.Manager) { manager.SigningKey = derivePublicKey("m1/2") })},
		{codeConflict, "fresh keys", resignWith(func(manager *api.Manager) { manager.SealingKey = deriveManager("m0", 1).SealingKey })},
		{codeInvalid, "not a valid X25519 key", resignWith(func(manager *api.Manager) { manager.SealingKey = make([]byte, 32) })},
	} {
		stage := c.buildStage()
		test.mutate(stage.GetStageManagerSet())
		c.expectResult("root", test.code, test.messagePart, stage)
	}
	c.expectResult("root", codeConflict, "is not staged", c.buildComplete())
	c.applyOperations(c.buildStage())
}

func TestSecretWriteDelayedPastTheReconfigurationIsRejected(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("key", "one"), buildDeploy("web", 1, "key"))
	staged := c.stageReplacement(0, "m4")
	c.applyOperations(c.buildReshares(staged)...)
	c.expectResult("root", codeInvalid, "no operation may follow", c.buildComplete(), c.buildPutSecret("key", "two"))

	delayed := c.openSession("root").buildCommand(c.buildPutSecret("key", "two"))
	effects := c.executeBlock(nil, c.openSession("root").buildCommand(c.buildComplete()), delayed)
	require.Equal(t, 1, len(effects.Results), "result count of the reconfiguration block")
	require.Equal(t, Future, c.state.Classify(delayed), "class at the reconfiguration")
	reconfigurationHash := c.state.Hash()
	c.executeBlock(c.buildReports(nil, 1, 2), delayed)
	require.Equal(t, reconfigurationHash, c.state.Hash(), "hash after a descendant of the reconfiguration")

	c.state = c.state.EnterEpoch(staged)
	require.Equal(t, codeWrongEpoch, c.executeBlock(nil, delayed).Results[0].Code, "code in the next epoch")
	if _, _, err := c.state.GetSecretForWorker(0, "key", 1, 0); err != nil {
		t.Fatal(err)
	}
	c.applyOperations(c.buildPutSecret("key", "two"))
}

func TestReplacementThatRisksTheQuorumIsRefused(t *testing.T) {
	c := newCluster(t)
	withheld := c.buildReports(nil, 2)
	c.advanceTime(6000, 0, 1, 3)
	c.expectResult("root", codeConflict, `manager "m2" has not reported`, buildBegin(0, deriveManager("m4", 2)))
	c.executeBlock(withheld)
	c.expectResult("root", codeConflict, `manager "m2" has not reported`, buildBegin(0, deriveManager("m4", 2)))

	c.stageReplacement(2, "m4")
	c.advanceTime(6000, 0, 1)
	c.expectResult("root", codeConflict, `manager "m3" has not reported`, c.buildComplete())
	c.advanceTime(250, 0, 1, 3)
	c.applyOperations(c.buildComplete())
}

func TestLearnerNeedsFreshKeysAndItsOwnName(t *testing.T) {
	c := newCluster(t)
	c.replaceManager(3)
	c.expectResult("root", codeConflict, "a manager of epoch 1", buildBegin(3, deriveManager("m3", 1)))
	c.expectResult("root", codeConflict, "which stays", buildBegin(3, deriveManager("m0", 9)))
	c.expectResult("root", codeInvalid, "index is 4", buildBegin(4, deriveManager("m5", 3)))
	learner := deriveManager("m5", 3)
	learner.Address = "no-port"
	c.expectResult("root", codeInvalid, "host:port", buildBegin(3, learner))
	c.replaceManager(3)
	require.Equal(t, uint64(3), c.state.Managers().Epoch, "epoch")
}

func TestCancelDropsTheStagedShares(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildPutSecret("key", "one"))
	staged := c.stageReplacement(0, "m4")
	wrongDigest := c.buildReshares(staged)[0].CloneVT()
	wrongDigest.GetReshareSecret().Digest[0]++
	c.expectResult("root", codeConflict, "has digest", wrongDigest)
	c.applyOperations(c.buildReshares(staged)...)
	c.applyOperations(buildCancel())
	c.expectResult("root", codeWrongEpoch, "", c.buildReshares(staged)...)
	info := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: "key"}).Secrets[0]
	require.Equal(t, 1, len(info.Versions[0].ManagerSetHashes), "manager sets with shares")

	c.expectResult("root", codeConflict, "cancelled replacement", buildBegin(0, staged.Managers[0]))
	c.applyOperations(buildBegin(1, deriveManager("m5", 2)))
	c.expectResult("root", codeConflict, "cancelled replacement", c.buildStage())
	stage := c.buildStage()
	for position, index := range []int{0, 2, 3} {
		stage.GetStageManagerSet().Offers[position] = c.signOffer(index, deriveManager(c.state.Managers().Managers[index].Name, 3))
	}
	c.applyOperations(stage)
	c.applyOperations(append(c.buildReshares(c.state.Replacement().StagedManagers), c.buildComplete())...)
}

func TestFeatureLevelNeedsAllFourManagers(t *testing.T) {
	buildSetLevel := func(level uint32) *api.Operation {
		return &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}}
	}
	c := newCluster(t)
	c.applyOperations(buildSetLevel(FeatureLevel))
	c.expectResult("root", codeInvalid, "never falls", buildSetLevel(0))
	c.executeReports(&statepb.Report{FeatureLevel: FeatureLevel + 1}, 0, 1, 2)
	c.expectResult("root", codeConflict, `manager "m3"`, buildSetLevel(FeatureLevel+1))
	c.executeReports(&statepb.Report{FeatureLevel: FeatureLevel + 1}, 3)
	c.applyOperations(buildSetLevel(FeatureLevel + 1))
	require.Equal(t, uint32(FeatureLevel+1), c.state.ActiveFeatureLevel(), "level")
	if _, err := ReadSnapshot(bytes.NewReader(encodeSnapshot(t, c.state))); err == nil {
		t.Fatal("this release reads a snapshot of a newer feature level")
	}
}

func TestDeployerCannotChangeSecretsWhileASetIsStaged(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("ci", api.Role_ROLE_DEPLOYER, ""), buildBegin(0, deriveManager("m4", 2)))
	c.expectResult("ci", codeApplied, "", c.buildPutSecret("key", "one"))
	c.applyOperations(c.buildStage())
	staged := c.state.Replacement().StagedManagers
	reshares := c.buildReshares(staged)
	c.expectResult("ci", codeWrongEpoch, "replacement", c.buildPutSecret("key", "two"))
	c.expectResult("ci", codeConflict, "replacement", buildRemoveSecret("key"))
	c.applyOperations(append(reshares, c.buildComplete())...)
	c.state = c.state.EnterEpoch(staged)
	c.expectResult("ci", codeApplied, "", c.buildPutSecret("key", "two"), buildRemoveSecret("key"))
}

func TestStateRecordsWhichManagerWasReplacedInPlace(t *testing.T) {
	c := newCluster(t)
	staged := c.stageReplacement(1, "m1")
	c.applyOperations(c.buildComplete())
	for _, state := range []*State{c.state, reloadState(t, c.state.EnterEpoch(staged))} {
		for epoch := range uint64(4) {
			index, isKnown := state.FindReplacedIndex(epoch)
			require.Equal(t, epoch == 2, isKnown, "epoch %d", epoch)
			if isKnown {
				require.Equal(t, 1, index)
			}
		}
	}
}

func TestReplacementDelayedPastTheReconfigurationIsRejected(t *testing.T) {
	c := newCluster(t)
	staged := c.stageReplacement(0, "m4")
	c.applyOperations(c.buildComplete())
	c.state = c.state.EnterEpoch(staged)
	begin := buildBegin(0, deriveManager("m5", 3))
	result := c.executeIf("root", &api.Preconditions{Epoch: 1}, begin)
	require.Equal(t, codeConflict, result.Code)
	require.True(t, result.PreconditionFailed, result.Message)
	require.Nil(t, c.state.Replacement())
	require.False(t, c.executeIf("root", &api.Preconditions{Epoch: 2}, begin).PreconditionFailed)
}
