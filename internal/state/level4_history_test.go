package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// From firstLevel4Seed on, rich histories also have the inputs of feature level 4: releases of secrets, preconditions,
// valid proofs of possession, and problems that block some kinds of task.
const firstLevel4Seed = 1_000_000

func (g *historyGenerator) hasLevel4Inputs() bool {
	return g.seed >= firstLevel4Seed && !g.state.IsBelowLevel4()
}

func (g *historyGenerator) drawLevel4Operation() *api.Operation {
	name := g.drawName("key", 3)
	switch g.random.IntN(5) {
	case 0:
		return buildReleaseSecret(name)
	case 1:
		return g.buildStackSecret(name, fmt.Sprint(g.random.Uint32()), g.getStackName())
	case 2:
		return &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: "token"}}}
	}
	token := &api.JoinToken{Name: "token", Key: derivePublicKey("token"), RemainingUses: 5, ExpiresAtMs: g.clockMs + hourMs}
	return &api.Operation{Kind: &api.Operation_CreateJoinToken{CreateJoinToken: token}}
}

// drawJoin returns a join with the key of tokenName. With hasLevel4Inputs, most have a valid spec and proof.
func (g *historyGenerator) drawJoin(tokenName string) *api.Operation {
	spec := g.drawWorkerSpec(g.drawName("w", g.workerCount))
	if g.hasLevel4Inputs() && !g.drawOneIn(4) {
		spec.Name = g.drawName("w", 2*g.workerCount)
		spec.Key, spec.Labels = derivePublicKey(spec.Name), nil
	}
	return g.addJoinProof(tokenName, buildJoinWorker(spec))
}

// drawPreconditions returns nil, the preconditions of a client that has just read the state, or those of an earlier read.
func (g *historyGenerator) drawPreconditions() *api.Preconditions {
	if !g.hasLevel4Inputs() || !g.drawOneIn(3) {
		return nil
	}
	if len(g.earlierPreconditions) > 0 && g.drawOneIn(3) {
		return drawElement(g.random, g.earlierPreconditions...)
	}
	drawn := &api.Preconditions{}
	for range g.random.IntN(6) {
		drawn.Services = append(drawn.Services, g.state.getServiceRevision(g.drawServiceName(6)))
	}
	drawDigests := func(name string, getDigest func(string) []byte) []*api.ObjectDigest {
		return []*api.ObjectDigest{{Name: name, Digest: getDigest(name)}}[:g.random.IntN(2)]
	}
	drawn.Secrets = drawDigests(g.drawName("key", 3), g.state.getSecretDigest)
	drawn.Operators = drawDigests(drawElement(g.random, "root", "alice"), g.state.getOperatorDigest)
	drawn.Workers = drawDigests(g.drawName("w", g.workerCount), g.state.getWorkerDigest)
	if g.drawOneIn(4) {
		drawn.Stacks = []string{g.getStackName()}
	}
	g.earlierPreconditions = append(g.earlierPreconditions, drawn)
	return drawn
}

// recordLevel4Outcomes records which inputs of feature level 4 have taken effect in block.
func (g *historyGenerator) recordLevel4Outcomes(block Block, effects *Effects) {
	for _, result := range effects.Results {
		index := slices.IndexFunc(block.Commands, func(command *Command) bool { return slices.Equal(command.ID[:], result.CommandId) })
		body, isApplied := block.Commands[index].Body, result.Code == api.ResultCode_RESULT_CODE_APPLIED
		for outcome, hasOccurred := range map[string]bool{
			"failed precondition":    result.PreconditionFailed,
			"satisfied precondition": isApplied && body.Preconditions != nil,
			"released secret":        isApplied && body.Operations[0].GetReleaseSecret() != nil,
			"proven join":            isApplied && body.Operations[0].GetJoinWorker().GetPossessionProof() != nil,
		} {
			g.level4Outcomes[outcome] = g.level4Outcomes[outcome] || hasOccurred
		}
	}
}

func TestLevel4HistoriesContinueFromSnapshots(t *testing.T) {
	t.Parallel()
	outcomes := map[string]bool{}
	for seed := uint64(firstLevel4Seed); seed < firstLevel4Seed+max(6, *historyCount/2); seed++ {
		t.Log("seed", seed)
		g := newHistoryGenerator(t, seed, FeatureLevel-uint32(seed%2))
		g.generateSteps(FeatureLevel)
		require.EqualValues(t, FeatureLevel, g.state.ActiveFeatureLevel())
		for outcome, hasOccurred := range g.level4Outcomes {
			outcomes[outcome] = outcomes[outcome] || hasOccurred
		}
	}
	require.NotEmpty(t, outcomes)
	for outcome, hasOccurred := range outcomes {
		require.True(t, hasOccurred, "no history has a %s", outcome)
	}
}
