package apijson

import (
	"encoding/json"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
)

func FuzzDecodeServiceSpec(f *testing.F) {
	f.Add(lo.Must(json.Marshal(ConvertMessage(&api.ServiceSpec{
		Name: "web", Replicas: new(uint32(3)), Labels: []*api.Label{{Key: "a", Value: "b"}}, Restart: &api.RestartPolicy{Condition: 1},
		Task: &api.TaskSpec{Env: []string{"A=1"}, ForceUpdate: 1, Secrets: []*api.SecretReference{{Digest: []byte{1}}}},
	}))))
	f.Fuzz(func(t *testing.T, document []byte) {
		decoded, decodedAgain := &api.ServiceSpec{}, &api.ServiceSpec{}
		if Decode(document, decoded) != nil {
			return
		}
		rewritten := lo.Must(json.Marshal(ConvertMessage(decoded)))
		if err := Decode(rewritten, decodedAgain); err != nil || !decodedAgain.EqualVT(decoded) {
			t.Fatalf("%s decodes to %v with error %v, expected %v", rewritten, decodedAgain, err, decoded)
		}
	})
}
