package apijson

import (
	"encoding/json"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/require"
)

func FuzzDecodeServiceSpec(f *testing.F) {
	f.Add(require.Value(json.Marshal(ConvertMessage(&api.ServiceSpec{
		Name: "web", Replicas: new(uint32(3)), Labels: []*api.Label{{Key: "a", Value: "b"}}, Restart: &api.RestartPolicy{Condition: 1},
		Task: &api.TaskSpec{Env: []string{"A=1"}, ForceUpdate: 1, Secrets: []*api.SecretReference{{Digest: []byte{1}}}},
	}))))
	f.Fuzz(func(t *testing.T, document []byte) {
		decoded, decodedAgain := &api.ServiceSpec{}, &api.ServiceSpec{}
		if Decode(document, decoded) != nil {
			return
		}
		rewritten := require.Value(json.Marshal(ConvertMessage(decoded)))
		if err := Decode(rewritten, decodedAgain); err != nil || !decodedAgain.EqualVT(decoded) {
			t.Fatalf("%s decodes to %v with error %v, expected %v", rewritten, decodedAgain, err, decoded)
		}
	})
}
