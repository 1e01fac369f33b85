package state

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/require"
)

func TestCommandWithAnUnknownFieldIsRejectedInSequence(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	for messageName, selectMessage := range map[string]func(*api.Command) api.Message{
		"Command":    func(body *api.Command) api.Message { return body },
		"Operation":  func(body *api.Command) api.Message { return body.Operations[1] },
		"WorkerSpec": func(body *api.Command) api.Message { return body.Operations[0].GetAddWorker().Spec },
		"TaskSpec":   func(body *api.Command) api.Message { return body.Operations[1].GetDeployService().Spec.Task },
	} {
		t.Run(messageName, func(t *testing.T) {
			c := newCluster(t)
			session, resources := c.openSession("root"), encodeResources(t, c.state)
			body := session.buildCommand(buildAddWorker("w0"), buildDeploy("web", 1)).Body
			require.NoError(t, selectMessage(body).UnmarshalVT(unknownField))
			command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: api.Encode(body)})
			require.NoError(t, err)

			results := c.executeBlock(nil, command).Results
			expectEqual(t, "result count", len(results), 1)
			expectEqual(t, "code", results[0].Code, codeInvalid)
			expectEqual(t, "message", results[0].Message, fmt.Sprintf("field 99 of %s is unknown at feature level %d", messageName, FeatureLevel))
			if !bytes.Equal(encodeResources(t, c.state), resources) {
				t.Error("the rejected command changed the state")
			}

			results = c.executeBlock(nil, session.buildCommand(buildAddWorker("w0"), buildDeploy("web", 1))).Results
			expectEqual(t, "result count of the next command", len(results), 1)
			expectEqual(t, "code of the next command", results[0].Code, codeApplied)
		})
	}
}
