package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRaiseFromLevel1MustSkipTheLevelsThatLoseCompletions(t *testing.T) {
	require.ErrorContains(t, checkRaise(1, 2), "quorate feature-level 4")
	require.ErrorContains(t, checkRaise(1, 3), "quorate feature-level 4")
	require.NoError(t, checkRaise(1, 4))
	require.NoError(t, checkRaise(2, 3))
}

func TestRaiseThatCanNarrowAPrefixMustSkipLevel3(t *testing.T) {
	operators := []*api.Operator{
		{Role: api.Role_ROLE_DEPLOYER}, {Role: api.Role_ROLE_DEPLOYER, ServicePrefix: "shop-"}, {Role: api.Role_ROLE_SCALER, ServicePrefix: "shop"},
	}
	require.NoError(t, checkRaiseToLevel3(operators))
	operators = append(operators, &api.Operator{Role: api.Role_ROLE_DEPLOYER, ServicePrefix: "shop"})
	require.ErrorContains(t, checkRaiseToLevel3(operators), "quorate feature-level 4")
}
