package compose

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
)

func TestReleasedSecretCanBeDeclaredOnlyWithItsValue(t *testing.T) {
	sealer := newSealer(t)
	stack := &Stack{Name: "shop", Secrets: []Secret{{Name: "shop_key", Value: []byte("one")}}}
	put, err := sealer.sealSecret(stack.Name, stack.Secrets[0])
	require.NoError(t, err)
	digest := secret.Digest(put.Payload)
	released := []*api.SecretInfo{{
		Name: put.Name, Labels: slices.DeleteFunc(put.Labels, func(label *api.Label) bool { return label.Key == api.StackLabel }),
		Versions: []*api.SecretVersionInfo{{Version: 1, Digest: digest[:], ManagerSetHashes: [][]byte{put.Shares.ManagerSetHash}}},
	}}
	plan, err := stack.PlanDeploy(nil, released, sealer, false)
	expectChanges(t, plan, err, "[{secret shop_key unchanged []}]")
	require.Empty(t, plan.Operations)

	stack.Secrets[0].Value = []byte("two")
	_, err = stack.PlanDeploy(nil, released, sealer, false)
	require.ErrorContains(t, err, "does not belong to stack")
}
