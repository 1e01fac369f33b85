package client

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// raiseScript is what the managers of a fakeCluster say about a raise.
type raiseScript struct {
	level, supportedLevel uint32
	operators             []*api.Operator
	plan                  *api.RaisePlan
}

func (s raiseScript) filter(request *api.ClientRequest, response *api.ClientResponse) bool {
	if request.RaisePlan {
		response.RaisePlan = s.plan.CloneVT()
	}
	query, result := &api.Query{}, &api.QueryResult{}
	if request.Read == nil || query.UnmarshalVT(request.Read.Query) != nil || result.UnmarshalVT(response.Read.Result) != nil {
		return true
	}
	switch query.Kind {
	case api.QueryKind_QUERY_KIND_CLUSTER:
		result.Cluster = &api.ClusterInfo{FeatureLevel: s.level, Reporters: []*api.ReporterInfo{{FeatureLevel: s.supportedLevel}}}
	case api.QueryKind_QUERY_KIND_OPERATORS:
		result.Operators = s.operators
	default:
		return true
	}
	result.Code = api.ResultCode_RESULT_CODE_APPLIED
	setResult(request, response, result)
	return true
}

func TestRaiseIsSentOnlyIfItConvertsNothingByAGuess(t *testing.T) {
	wholePrefixes := []*api.Operator{
		{Role: api.Role_ROLE_DEPLOYER}, {Role: api.Role_ROLE_DEPLOYER, ServicePrefix: "shop-"}, {Role: api.Role_ROLE_SCALER, ServicePrefix: "shop"},
	}
	partialPrefix := []*api.Operator{{Role: api.Role_ROLE_DEPLOYER, ServicePrefix: "shop"}}
	empty, obstacle, loss := &api.RaisePlan{}, &api.RaisePlan{Obstacles: []string{"an obstacle"}}, &api.RaisePlan{Losses: []string{"a loss"}}
	for name, test := range map[string]struct {
		script          raiseScript
		level           uint32
		acceptsLosses   bool
		expectedRefusal string
	}{
		"from level 1 to 2":              {raiseScript{1, 5, nil, empty}, 2, true, "quorate feature-level 5"},
		"from level 1 to 3":              {raiseScript{1, 3, nil, nil}, 3, true, "quorate feature-level 5"},
		"from level 1 to 5":              {raiseScript{1, 5, nil, empty}, 5, false, ""},
		"whole prefixes to level 3":      {raiseScript{2, 5, wholePrefixes, empty}, 3, false, ""},
		"partial prefix to level 3":      {raiseScript{2, 5, partialPrefix, empty}, 3, true, `the prefix "shop"`},
		"partial prefix to level 5":      {raiseScript{2, 5, partialPrefix, empty}, 5, false, ""},
		"obstacle":                       {raiseScript{4, 5, nil, obstacle}, 5, true, "an obstacle"},
		"obstacle of a later level":      {raiseScript{3, 5, nil, obstacle}, 4, false, ""},
		"loss":                           {raiseScript{2, 5, nil, loss}, 5, false, "a loss"},
		"loss on the way to level 4":     {raiseScript{2, 5, nil, loss}, 4, false, "a loss"},
		"accepted loss":                  {raiseScript{2, 5, nil, loss}, 5, true, ""},
		"managers that have no planning": {raiseScript{3, 4, nil, nil}, 4, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial()
				f.setFilter(test.script.filter, 0, 1, 2, 3)
				err := c.RaiseFeatureLevel(t.Context(), test.level, RaiseOptions{AcceptsLosses: test.acceptsLosses}).Err
				commandCount := f.countRequests(func(request *api.ClientRequest) bool { return len(request.Commands) > 0 })
				if test.expectedRefusal == "" {
					require.NoError(t, err)
					require.Positive(t, commandCount)
					return
				}
				require.ErrorAs(t, err, new(*RaiseRefusedError))
				require.ErrorContains(t, err, test.expectedRefusal)
				require.Zero(t, commandCount)
			})
		})
	}
}

func TestOneFaultyManagerNeitherHidesNorInventsALoss(t *testing.T) {
	plans := []*api.RaisePlan{{}, {Losses: []string{"a loss"}}}
	for honest := range plans {
		for faultyIndex := range 4 {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial()
				f.setFilter(raiseScript{2, 5, nil, plans[honest]}.filter, 0, 1, 2, 3)
				f.setFilter(raiseScript{2, 5, nil, plans[1-honest]}.filter, faultyIndex)
				require.Equal(t, plans[honest].Losses, lo.Must(c.CheckRaise(t.Context(), 5, RaiseOptions{AcceptsLosses: true})).Losses)
			})
		}
	}
}

func TestRaiseIsNotSentWithoutTwoEqualPlans(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		f.setFilter(raiseScript{4, 5, nil, nil}.filter, 0, 1, 2)
		f.setFilter(raiseScript{4, 5, nil, &api.RaisePlan{}}.filter, 3)
		require.ErrorContains(t, c.RaiseFeatureLevel(t.Context(), 5, RaiseOptions{}).Err, "agree on what the raise would do")
		require.Zero(t, f.countRequests(func(request *api.ClientRequest) bool { return len(request.Commands) > 0 }))
	})
}
