package manager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
)

// mergeFork executes each of commandLists as one branch on the state of chain, and merges the branches.
func mergeFork(chain *managertest.Chain, commandLists ...[]*state.Command) (*state.State, error) {
	var states []*state.State
	var branches []forkBranch
	for _, commands := range commandLists {
		block := state.Block{Height: chain.State.Height() + 1, Commands: commands}
		after, effects := chain.State.Execute(block)
		states, branches = append(states, after), append(branches, forkBranch{blocks: []*blockEffects{{block: block, effects: effects}}})
	}
	return mergeBranches(states[0], branches)
}

func buildSalvagedDeploy(name, image string) *api.Operation {
	spec := &api.ServiceSpec{Name: name, Task: &api.TaskSpec{Image: image}}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func TestRivalCommandsApplyOnceAfterTheFirstBranch(t *testing.T) {
	chain := managertest.NewChain(t)
	shared := chain.SignCommand(0, &api.Command{Sequence: 1, Operations: []*api.Operation{buildSalvagedDeploy("web", "nginx")}})
	rival := chain.SignCommand(0, &api.Command{Sequence: 2, Operations: []*api.Operation{buildSalvagedDeploy("web", "caddy")}})
	unrelated := chain.SignCommand(1, &api.Command{Sequence: 1, Operations: []*api.Operation{buildSalvagedDeploy("api", "nginx")}})
	first, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{unrelated, shared}})
	require.Equal(t, state.Executable, first.Classify(rival))
	expected, _ := first.Execute(state.Block{Height: first.Height() + 1, Commands: []*state.Command{rival}})

	merged, err := mergeFork(chain, []*state.Command{unrelated, shared}, []*state.Command{shared, rival})
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), merged.Hash())
}

func TestMergeOfAForkFailsIfItContradictsABranch(t *testing.T) {
	removal := &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "web"}}}
	chain := managertest.NewChain(t)
	chain.Apply(buildSalvagedDeploy("web", "nginx"))
	signCommand := func(signer int, operations ...*api.Operation) *state.Command {
		return chain.SignCommand(signer, &api.Command{Sequence: uint64(2 - signer), Operations: operations})
	}
	firstRemoval, secondRemoval := signCommand(0, removal), signCommand(1, removal, buildSalvagedDeploy("api", "nginx"))
	firstUpdate, secondUpdate := signCommand(0, buildSalvagedDeploy("web", "caddy")), signCommand(1, buildSalvagedDeploy("web", "httpd"))
	creation := signCommand(0, buildSalvagedDeploy("api", "nginx"))
	rejected := signCommand(1, &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "api"}}})
	for name, branches := range map[string][][]*state.Command{
		"an applied command would be rejected": {{firstRemoval}, {secondRemoval}},
		"a rejected command would apply":       {{creation}, {rejected}},
		"two commands have one sequence":       {{creation}, {firstUpdate}},
		"both branches change a service":       {{firstUpdate}, {secondUpdate}},
		"the order of two changes differs":     {{firstUpdate, secondUpdate}, {secondUpdate, firstUpdate}},
	} {
		_, err := mergeFork(chain, branches...)
		require.ErrorContains(t, err, branches[1][0].ID.String(), name)
	}
}
