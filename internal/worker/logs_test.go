package worker

import (
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

func (a authority) createLogGrant(expiresAt time.Time) *api.Receipt {
	readerKey := lo.Must(secret.GenerateSealingKey()).PublicKey().Bytes()
	result := api.Encode(&api.Result{
		Code:     api.ResultCode_RESULT_CODE_APPLIED,
		LogGrant: &api.LogGrant{Service: "web", ReaderKey: readerKey, ExpiresAtMs: expiresAt.UnixMilli()},
	})
	tree, checkpoint := certificate.NewMerkleTree([][]byte{result}), a.createCheckpoint(1)
	checkpoint.ResultsRoot = tree.Root()
	return &api.Receipt{Result: result, Path: tree.Prove(0), Checkpoint: &api.CheckpointProof{Certificate: a.certify(checkpoint)}}
}

// relayLogRequest returns the worker's refusal of a request with grant, which is empty if the worker responds.
func (c *fakeCluster) relayLogRequest(grant *api.Receipt) string {
	body := tasklog.EncodeRequest(grant, []*api.LogCursor{{TaskId: 1}})
	c.configure(func() {
		c.managers[3].stream.Send(&workerpb.WorkerResponse{Relay: &api.RelayMessage{Id: 1, Body: body}})
	})
	requests := c.listRequests(3)
	reply := requests[len(requests)-1].Relay
	if (reply.GetError() == "") == (len(reply.GetBody()) == 0) {
		c.t.Fatalf("the reply is %v, expected a body or an error", reply)
	}
	return reply.Error
}

func TestLogGrantExpiresByMedianClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.managers[3].clockSkew = skew
			c.setReachable(false, 0)
			c.startAgent()
			grant := c.createLogGrant(time.Now().Add(time.Minute))
			if refusal := c.relayLogRequest(grant); refusal != "" {
				t.Errorf("with one clock off by %v, a valid grant gives %q", skew, refusal)
			}
			advanceClock(time.Minute + time.Second)
			if refusal := c.relayLogRequest(grant); !strings.Contains(refusal, "expired") {
				t.Errorf("with one clock off by %v, an expired grant gives %q", skew, refusal)
			}
		})
	}
}

func TestLogRequestsNeedLeaseAndCurrentGrantAndAreRateLimited(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		oldGrant := c.createLogGrant(time.Now().Add(time.Hour))
		replaceManagers(c, 1)
		c.commit()
		c.startAgent()
		grant := c.createLogGrant(time.Now().Add(time.Hour))
		if refusal := c.relayLogRequest(oldGrant); !strings.Contains(refusal, "epoch 1") {
			t.Errorf("a grant of the replaced set gives %q", refusal)
		}
		for range logRequestsPerSecond {
			c.relayLogRequest(grant)
		}
		if refusal := c.relayLogRequest(grant); !strings.Contains(refusal, "too many") {
			t.Errorf("a flood gives %q", refusal)
		}
		c.setReachable(false, 0, 1)
		advanceClock(streampb.LeaseDuration)
		if refusal := c.relayLogRequest(grant); refusal != guard.ErrNoLease.Error() {
			t.Errorf("a request without a lease gives %q", refusal)
		}
	})
}

func TestFloodOfLogRequestsDelaysNoHeartbeatReply(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.setReachable(false, 0)
		c.startAgent()
		body := tasklog.EncodeRequest(c.createLogGrant(time.Now().Add(time.Hour)), []*api.LogCursor{{TaskId: 1}})
		// The replies have used up the budget for longer than a lease.
		for range 3 {
			c.agent.peers[3].logByteLimiter.ReserveN(time.Now(), logBurstBytes)
		}
		for range 100 {
			c.configure(func() {
				c.managers[3].stream.Send(&workerpb.WorkerResponse{Relay: &api.RelayMessage{Id: 1, Body: body}})
			})
		}
		advanceClock(2 * streampb.LeaseDuration)
		if err := c.agent.CheckReady(); err != nil {
			t.Errorf("the worker has lost its lease: %v", err)
		}
	})
}
