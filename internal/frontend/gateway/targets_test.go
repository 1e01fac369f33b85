package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
)

func TestEachTargetLeadsToOneTask(t *testing.T) {
	const container = `has_own_network: true task_address: "10.0.0.2" `
	for text, expected := range map[string]string{
		`ports {target: 80}`:                             "[{worker w1:80 80}]",
		`ports {target: 53 protocol: "udp"}`:             "[]",
		container:                                        "[{task 10.0.0.2 }]",
		container + `ports {target: 80}`:                 "[{task 10.0.0.2:80 80}]",
		container + `ports {target: 80 published: 8080}`: "[{worker w1:8080 80}]",
		`has_own_network: true ports {target: 80}`:       "[]",
		container + `ports {target: 80 ingress: 8080} ports {target: 80 ingress: 8081}`: "[{task 10.0.0.2:80 80}]",
	} {
		endpoint := &api.Endpoint{}
		require.NoError(t, prototext.Unmarshal([]byte(`address: "w1" `+text), endpoint))
		require.Equal(t, expected, fmt.Sprint(listTaskTargets(endpoint)), text)
	}
}
