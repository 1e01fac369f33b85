package worker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// createSecret returns a spec that uses a secret with value, and each manager's honest response.
func (c *fakeCluster) createSecret(value string) ([]byte, [certificate.ManagerCount]func(*workerpb.SecretRequest) *workerpb.SecretReply) {
	managers := c.trust.Current()
	payload, shares, err := secret.Seal("password", []byte(value), managers, lo.Must(secret.GenerateSealingKey()).PublicKey().Bytes())
	if err != nil {
		c.t.Fatal(err)
	}
	digest := secret.Digest(payload)
	var responders [certificate.ManagerCount]func(*workerpb.SecretRequest) *workerpb.SecretReply
	for index := range responders {
		key := lo.Must(secret.ParseSealingKey(getSealingKeyBytes(index)))
		share := lo.Must(secret.OpenShare(key, managers, index, "password", digest, shares.SealedShares[index]))
		responders[index] = func(request *workerpb.SecretRequest) *workerpb.SecretReply {
			return &workerpb.SecretReply{Id: request.Id, Payload: payload, Share: share}
		}
	}
	return api.Encode(&api.TaskSpec{Secrets: []*api.SecretReference{{Name: "password", Version: 1, Digest: digest[:]}}}), responders
}

func refuseSecret(request *workerpb.SecretRequest) *workerpb.SecretReply {
	return &workerpb.SecretReply{Id: request.Id, Error: "no share"}
}

func TestSecretIsCombinedDespiteFaultyManagerAndDelaysNoOtherTask(t *testing.T) {
	for _, behavior := range []string{"false payload", "false share", "empty reply"} {
		t.Run(behavior, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				spec, responders := c.createSecret("correct")
				_, forgedResponses := c.createSecret("forged")
				c.managers[0].respondToSecretRequest = func(request *workerpb.SecretRequest) *workerpb.SecretReply {
					reply := forgedResponses[0](request)
					switch behavior {
					case "false share":
						reply.Payload = responders[0](request).Payload
					case "empty reply":
						reply.Payload, reply.Share = nil, nil
					}
					return reply
				}
				c.managers[1].respondToSecretRequest, c.managers[2].respondToSecretRequest = responders[1], refuseSecret
				c.startAgent()
				c.commitTasks([]testTask{{1, 1, spec, nil}, {2, 2, testSpec, nil}, {3, 3, spec, nil}}, 0, 1, 2, 3)
				c.expectStarts(2)

				c.configure(func() { c.managers[2].respondToSecretRequest = responders[2] })
				advanceClock(2 * minRetryInterval)
				c.expectStarts(2, 1, 3)
				if values := slices.Concat(c.driver.secrets[1], c.driver.secrets[3]); !slices.Equal(values, []string{"correct", "correct"}) {
					t.Errorf("the tasks got %q", values)
				}
				if count := c.getMetric("pending_secrets"); count != 0 {
					t.Errorf("the agent still holds %d secrets", count)
				}
			})
		})
	}
}

func TestPushedSharesStartATaskWithoutARequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		spec, responders := c.createSecret("correct")
		_, forgedResponses := c.createSecret("forged")
		responders[0] = forgedResponses[0]
		for index, respond := range responders {
			reply := respond(&workerpb.SecretRequest{})
			c.managers[index].pushedShares = []*workerpb.PushedShare{{Name: "password", Version: 1, Payload: reply.Payload, Share: reply.Share}}
		}
		c.startAgent()
		update := c.commitTasks([]testTask{{1, 1, spec, nil}}, 0, 1)
		c.expectStarts()
		for _, manager := range c.managers[2:] {
			c.configure(func() { manager.send(&workerpb.WorkerResponse{AssignmentUpdate: update, Shares: manager.pushedShares}) })
			c.expectStarts(1)
		}
		if values := c.driver.secrets[1]; !slices.Equal(values, []string{"correct"}) {
			t.Errorf("the task got %q", values)
		}
		c.agent.mutex.Lock()
		defer c.agent.mutex.Unlock()
		for index, s := range c.agent.streams {
			if slices.ContainsFunc(c.listRequests(index), func(request *workerpb.WorkerRequest) bool { return request.Secret != nil }) {
				t.Errorf("the agent asked manager %d for its share", index)
			}
			if s.pushedShares != nil {
				t.Errorf("the agent still holds the share of manager %d", index)
			}
		}
	})
}

func TestUnavailableSecretFailsItsTaskButAnOutageDoesNot(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		spec, _ := c.createSecret("value")
		c.managers[0].respondToSecretRequest = refuseSecret
		c.startAgent()
		c.commitTasks([]testTask{{1, 1, spec, nil}}, 0, 1, 2, 3)
		c.setReachable(false, 2, 3)
		advanceClock(time.Hour)
		c.setReachable(true, 2, 3)
		advanceClock(secretTimeout / 2)
		if statusUpdate := c.getStatusUpdate(0, 1); statusUpdate != nil {
			t.Fatalf("the outage gave the status update %v", statusUpdate)
		}
		advanceClock(secretTimeout)
		statusUpdate := c.getStatusUpdate(0, 1)
		if !statusUpdate.GetExited() || statusUpdate.Started || statusUpdate.ExitCode == 0 || !strings.Contains(statusUpdate.Message, `secret "password"`) {
			t.Errorf("the status update is %v, expected a failed start that names the secret", statusUpdate)
		}
		c.expectStarts()
	})
}

func TestOnlyAlternateCredentialsMayBeUnavailable(t *testing.T) {
	fetches := []*secretFetch{{isDone: true, value: []byte("selected")}, {isDone: true, err: secret.ErrTooFewShares}}
	values, err := listSecretValues(fetches, 1)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("selected"), nil}, values)
	_, err = listSecretValues(fetches, 2)
	require.ErrorIs(t, err, secret.ErrTooFewShares)
}
