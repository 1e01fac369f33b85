package manager_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/freshness"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker"
)

// refusalWindow is how long a request must stay without a response to count as refused. A slow machine can only hide a
// wrong response, and never fails a correct manager.
const refusalWindow = 500 * time.Millisecond

// voteFilter drops block votes between the managers. To a voter that looks the same as a faulty manager that completes
// the commit certificate and shows it only to a client or a worker.
type voteFilter struct {
	mutex sync.Mutex
	// isTrigger selects the first vote to drop. The votes of all later blocks are dropped with it.
	isTrigger func(certificate.Checkpoint) bool
	// delivered is the highest position of a delivered block vote, so no later block has a commit. A block's votes are
	// all delivered or all dropped: the cluster could otherwise stall, and never cast the trigger.
	delivered consensus.Position
	// trigger is nil until a vote is dropped.
	trigger *peerpb.Vote
}

// setRule with nil delivers all votes again.
func (f *voteFilter) setRule(isTrigger func(certificate.Checkpoint) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isTrigger, f.trigger = isTrigger, nil
}

func (f *voteFilter) wrapNetwork(_ int, network transport.Network) transport.Network {
	return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &filteredStream{stream, f.shouldSend} }}
}

// shouldSend also looks into locks, whose votes count towards a commit at the receiver.
func (f *voteFilter) shouldSend(message api.Message) bool {
	sent, _ := message.(*peerpb.PeerMessage)
	votes := []*peerpb.Vote{sent.GetVote()}
	for _, justification := range []*peerpb.Justification{sent.GetJustification(), sent.GetBlock().GetJustification()} {
		votes = slices.Concat(votes, justification.GetLock().GetVotes(), justification.GetClosingVotes())
	}
	return !slices.ContainsFunc(votes, f.shouldDrop)
}

func (f *voteFilter) shouldDrop(vote *peerpb.Vote) bool {
	checkpoint, err := certificate.DecodeCheckpoint(vote.GetCheckpoint())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	position := consensus.Position{View: checkpoint.View, Height: checkpoint.Height}
	if err != nil || f.delivered.Reaches(position) {
		return false
	}
	if f.trigger == nil && f.isTrigger != nil && f.isTrigger(checkpoint) {
		f.trigger = vote
	}
	if f.trigger == nil {
		f.delivered = position
	}
	return f.trigger != nil
}

// waitForVoter returns the index of a manager whose block vote cannot commit while the rule is set.
func (f *voteFilter) waitForVoter(cluster *testcluster.Cluster) (voter int) {
	cluster.WaitUntil(func(context.Context) error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.trigger == nil {
			return fmt.Errorf("no block vote above %+v was dropped", f.delivered)
		}
		voter = int(f.trigger.Signer)
		return nil
	})
	return voter
}

// probe is a request to one manager on channel. receive reports whether the next message is the response.
type probe struct {
	channel transport.Channel
	request api.Message
	receive func(transport.Stream) (isResponse bool, err error)
}

func newWorkerProbe(request *workerpb.WorkerRequest, isResponse func(*workerpb.WorkerResponse) bool) probe {
	return probe{transport.ChannelWorker, request, func(stream transport.Stream) (bool, error) {
		response := &workerpb.WorkerResponse{}
		err := stream.Receive(response)
		return isResponse(response), err
	}}
}

func hasHeartbeatReply(response *workerpb.WorkerResponse) bool { return response.Heartbeat != nil }

var (
	leaseProbe          = newWorkerProbe(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1}}, hasHeartbeatReply)
	assignmentReadProbe = newWorkerProbe(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1, Read: true}}, hasHeartbeatReply)
	shareProbe          = newWorkerProbe(&workerpb.WorkerRequest{Secret: &workerpb.SecretRequest{Id: 1, Name: "db", Version: 1}},
		func(response *workerpb.WorkerResponse) bool { return len(response.Secret.GetShare()) > 0 })
	readProbe = probe{
		transport.ChannelClient,
		&api.ClientRequest{Id: 1, Read: &api.ReadRequest{Query: api.Encode(&api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})}},
		func(stream transport.Stream) (bool, error) {
			response := &api.ClientResponse{}
			err := stream.Receive(response)
			return response.Read != nil, err
		},
	}
)

var errNoResponse = errors.New("the manager has not responded")

// probedCluster has one worker whose agent is stopped, so that the test can use its key.
type probedCluster struct {
	*testcluster.Cluster
	voteFilter
	t         *testing.T
	workerKey *certificate.PrivateKey
}

func startProbedCluster(t *testing.T, start testcluster.StartFunc) *probedCluster {
	c := &probedCluster{t: t}
	c.Cluster = start(testcluster.Options{Workers: 1, WrapNetwork: c.wrapNetwork})
	c.Workers[0].Stop()
	identity, err := worker.LoadIdentity(c.Workers[0].DataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	c.workerKey = identity.Key
	return c
}

func (c *probedCluster) deploySecretConsumer() {
	if err := c.Client.PutSecret(c.t.Context(), "db", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err; err != nil {
		c.t.Fatal(err)
	}
	operation := newDeployOperation(1)
	operation.GetDeployService().Spec.Task.Secrets = []*api.SecretReference{{Name: "db"}}
	c.Apply(operation)
}

// sendProbe returns nil if manager index responds within timeout, and errNoResponse if it got the request and did not.
func (c *probedCluster) sendProbe(index int, probe probe, timeout time.Duration) error {
	key := c.workerKey
	if probe.channel == transport.ChannelClient {
		key = c.AdminConfig.Key
	}
	stream, err := link.Dial(c.t.Context(), c.NewNetwork(), probe.channel, key, c.Trust, c.Managers[index].Identity)
	if err != nil {
		return err
	}
	defer stream.Close()
	timer := time.AfterFunc(timeout, stream.Close)
	stream.Send(probe.request)
	for {
		isResponse, err := probe.receive(stream)
		if err != nil && !timer.Stop() {
			return errNoResponse
		}
		if err != nil || isResponse {
			return err
		}
	}
}

func (c *probedCluster) waitForResponses(probe probe) {
	c.t.Helper()
	for index := range certificate.ManagerCount {
		c.WaitUntil(func(context.Context) error { return c.sendProbe(index, probe, streampb.HeartbeatInterval) })
	}
}

func (c *probedCluster) expectNoResponse(index int, probe probe, reason string) {
	c.t.Helper()
	if err := c.sendProbe(index, probe, refusalWindow); !errors.Is(err, errNoResponse) {
		c.t.Fatalf("manager %d got %v %s: error is %v, expected no response", index, probe.request, reason, err)
	}
}

// checkVoterWaitsForCommit checks that probe gets a response before and after a vote is unresolved, but not once it has
// been for delay.
func checkVoterWaitsForCommit(t *testing.T, probe probe, delay time.Duration) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deploySecretConsumer()
		cluster.waitForResponses(probe)
		cluster.setRule(func(certificate.Checkpoint) bool { return true })
		voter := cluster.waitForVoter(cluster.Cluster)
		time.Sleep(delay)
		cluster.expectNoResponse(voter, probe, "while its block vote was unresolved")
		cluster.setRule(nil)
		cluster.waitForResponses(probe)
	})
}

func TestReadWaitsForTheCommitOfTheLastVote(t *testing.T) { checkVoterWaitsForCommit(t, readProbe, 0) }

func TestAssignmentReadWaitsForTheCommitOfTheLastVote(t *testing.T) {
	checkVoterWaitsForCommit(t, assignmentReadProbe, 0)
}

func TestShareWaitsForTheCommitOfTheLastVote(t *testing.T) {
	checkVoterWaitsForCommit(t, shareProbe, 0)
}

func TestLeaseNeedsARecentReadWait(t *testing.T) {
	checkVoterWaitsForCommit(t, leaseProbe, freshness.MaxLeaseStaleness)
}

func TestVoteForAReconfigurationEndsLeasesAtOnce(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		learner := cluster.AddLearner()
		cluster.waitForResponses(leaseProbe)
		cluster.setRule(func(checkpoint certificate.Checkpoint) bool { return checkpoint.EndsEpoch() })

		ctx, cancel := context.WithCancel(t.Context())
		var replacement sync.WaitGroup
		defer replacement.Wait()
		defer cancel()
		replacement.Go(func() {
			options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: learner.Identity}
			if err := cluster.Client.ReplaceManager(ctx, options); ctx.Err() == nil {
				t.Errorf("the replacement ended with error %v, although no vote for its reconfiguration was delivered", err)
			}
		})
		cluster.expectNoResponse(cluster.waitForVoter(cluster.Cluster), leaseProbe, "after its vote for a reconfiguration")
	})
}

func TestShareIsRefusedOnceTheTaskIsRemoved(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deploySecretConsumer()
		cluster.waitForResponses(shareProbe)
		if err := cluster.Client.ScaleService(t.Context(), "web", 0).Err; err != nil {
			t.Fatal(err)
		}
		// A manager that took no part in the commit may lag, and is then the only one to open its share.
		shareCount := 0
		for index := range certificate.ManagerCount {
			if err := cluster.sendProbe(index, shareProbe, refusalWindow); err == nil {
				shareCount++
			} else if !errors.Is(err, errNoResponse) {
				t.Fatal(err)
			}
		}
		if shareCount >= certificate.Witnesses {
			t.Errorf("%d managers opened their shares for a worker without a task", shareCount)
		}
	})
}
