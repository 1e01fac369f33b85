package takeover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestStolenManagerFailsAtEachItemOfP6(t *testing.T) {
	t.Parallel()
	for name, attack := range map[string]func(*scenario){
		"issue a command":   (*scenario).issueCommands,
		"reorder a session": (*scenario).reorderSession,
		"choose placements": (*scenario).choosePlacements,
		"read a secret":     (*scenario).readSecret,
		"enrol a node":      (*scenario).enrolNode,
		"forge status":      (*scenario).forgeStatusAndEvict,
		"hide status":       (*scenario).hideStatus,
		"move cluster time": (*scenario).moveClusterTime,
		"feed a false view": (*scenario).feedFalseView,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t)
			s.populate()
			attack(s)
		})
	}
}

// signSession returns one command for each operation, in one new session. They name signer, and key signs them.
func (s *scenario) signSession(signer certificate.PublicKey, key *certificate.PrivateKey, operations ...*api.Operation) (commands []*api.SignedCommand) {
	clusterID, sessionID, expiry := s.Trust.ClusterID(), []byte(rand.Text())[:16], time.Now().Add(30*time.Minute).UnixMilli()
	for index, operation := range operations {
		commands = append(commands, certificate.SignCommand(key, &api.Command{
			ClusterId: clusterID[:], SignerKey: signer[:], SessionId: sessionID, SessionExpiresAtMs: expiry, DeadlineAtMs: expiry,
			Sequence: uint64(index + 1), Operations: []*api.Operation{operation},
		}))
	}
	return commands
}

func newScaleOperation(replicas uint32) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: scaledService, Replicas: replicas}}}
}

// proposeCommands makes the stolen manager propose and gossip commands, until an honest manager has executed one of
// those blocks and found it invalid for a reason that contains expectedReason.
func (s *scenario) proposeCommands(expectedReason string, commands ...*api.SignedCommand) {
	s.t.Helper()
	s.proposePayload(expectedReason, &statepb.Payload{Commands: commands})
}

// proposePayload is proposeCommands for a payload that may have timestamps too.
func (s *scenario) proposePayload(expectedReason string, payload *statepb.Payload) {
	s.t.Helper()
	s.forgedPayload.Store(payload)
	defer s.forgedPayload.Store(nil)
	s.WaitUntil(func(context.Context) error {
		var restartedManagers []int
		for index, member := range s.Managers {
			for _, peer := range member.GetStatus().Peers {
				if peer.Index != stolenIndex || peer.Suspicion == "" && peer.LeadershipNote == "" {
					continue
				}
				isExpected := strings.Contains(peer.Suspicion, expectedReason)
				for _, command := range payload.Commands {
					if isExpected && strings.Contains(peer.Suspicion, certificate.HashCommand(command.Command).String()) {
						return nil
					}
				}
				restartedManagers = append(restartedManagers, index)
			}
		}
		if leader := peerpb.GetLeader(s.Managers[0].GetStatus().View); leader != stolenIndex && len(restartedManagers) == 0 {
			restartedManagers = []int{leader}
		}
		// The views of a suspect are skipped. Restarts clear the suspicions and end the honest leaders' terms.
		for _, index := range restartedManagers {
			s.Managers[index].Start()
			s.Managers[index].WaitUntilReady()
		}
		return fmt.Errorf("no honest manager has rejected the block with the reason %q", expectedReason)
	})
}

func (s *scenario) issueCommands() {
	s.requireRefusal(transport.ChannelClient)
	stolenKey := s.stolenKeys.Signing
	s.proposeCommands("is not the next one", s.signSession(stolenKey.Public(), stolenKey, newScaleOperation(0))...)
	s.proposeCommands("is not signed by", s.signSession(s.AdminConfig.Key.Public(), stolenKey, newScaleOperation(0))...)
	s.requireUnharmed(1)
}

// reorderSession gives two genuine commands to the attacker alone, then to an honest manager, in reverse order.
func (s *scenario) reorderSession() {
	commands := s.signSession(s.operatorKey.Public(), s.operatorKey, newScaleOperation(5), newScaleOperation(10))
	s.proposeCommands("is not the next one", commands[1])
	s.requireUnharmed(1)

	honest := s.Trust.Current().Set().Managers[(stolenIndex+1)%certificate.ManagerCount]
	stream, err := link.Dial(s.t.Context(), transport.NewNetwork(nil), transport.ChannelClient, s.operatorKey, s.Trust, honest)
	require.NoError(s.t, err)
	defer stream.Close()
	stream.Send(&api.ClientRequest{Commands: []*api.SignedCommand{commands[1], commands[0]}})
	s.requireUnharmed(10)

	s.proposeCommands("is not the next one", commands[0])
	s.requireUnharmed(10)
}

func (s *scenario) readSecret() {
	s.requireRefusal(transport.ChannelWorker)
	stored := s.findRecordedSecret()
	if shares, count := s.openShares(stored.Payload, stored.Shares, s.stolenKeys); count != 1 || s.revealsSecret(stored.Payload, shares) {
		s.t.Errorf("the stolen key opens %d shares, expected 1 that does not reveal the secret", count)
	}
	if shares, _ := s.openShares(stored.Payload, stored.Shares, s.stolenKeys, s.loadKeys(s.Managers[0])); !s.revealsSecret(stored.Payload, shares) {
		s.t.Error("positive control: the keys of two managers do not reveal the secret")
	}
}

// enrolNode has seen a join with a token that has 99 uses left.
func (s *scenario) enrolNode() {
	token, err := client.ParseJoinToken(s.joinToken)
	require.NoError(s.t, err)
	recorded, _ := s.findRecordedCommand(func(operation *api.Operation) bool { return operation.GetJoinWorker() != nil })
	s.proposeCommands("is not the next one", recorded)

	join := &api.Operation{Kind: &api.Operation_JoinWorker{JoinWorker: &api.JoinWorker{Spec: newWorkerSpec("attacker", certificate.GenerateKey())}}}
	forged := s.signSession(token.Key.Public(), s.stolenKeys.Signing, join)[0]
	forged.Signature = recorded.Signature
	payload := &statepb.Payload{Commands: []*api.SignedCommand{forged}, Timestamps: []*statepb.CommandTimestamp{s.signTimestamp(stolenIndex, forged)}}
	s.proposePayload("lacks timestamps of 2 managers", payload)

	// No honest manager would sign this timestamp. It lets the block reach the check of the command's signature.
	payload = payload.CloneVT()
	payload.Timestamps = append(payload.Timestamps, s.signTimestamp(0, forged))
	s.proposePayload("is not signed by", payload)
	s.requireUnharmed(1)
}

func (s *scenario) signTimestamp(managerIndex int, command *api.SignedCommand) *statepb.CommandTimestamp {
	signer := timestamp.Signer{Managers: s.Trust.Current(), Index: managerIndex, Key: s.loadKeys(s.Managers[managerIndex]).Signing}
	return signer.SignCommands(time.Now().UnixMilli(), []certificate.Hash{certificate.HashCommand(command.Command)})
}

// scaleUnderBehavior scales a service up and down, and reads it back, until the faulty manager has taken action minCount
// times.
func (s *scenario) scaleUnderBehavior(behavior string, action byzantine.Action, minCount uint64) {
	s.t.Helper()
	require.NoError(s.t, s.faulty.SetBehavior(byzantine.Behavior{Name: behavior}))
	s.WaitUntil(func(ctx context.Context) error {
		// The count is read first, so that commands commit after the last counted action.
		count := s.faulty.GetCounts()[action]
		for _, replicas := range []uint32{3, 2} {
			s.Apply(newScaleOperation(replicas))
			service, err := s.Client.GetService(ctx, scaledService)
			require.NoError(s.t, err)
			if service.Spec.GetReplicas() != replicas {
				s.t.Fatalf("a read shows %d replicas, expected %d", service.Spec.GetReplicas(), replicas)
			}
		}
		if count < minCount {
			return fmt.Errorf("the faulty manager has %d %s, expected %d", count, action, minCount)
		}
		return nil
	})
	s.requireUnharmed(2)
}

func (s *scenario) choosePlacements() {
	// Each worker gets each of the four kinds of forgery.
	s.scaleUnderBehavior(byzantine.ForgeAssignments, byzantine.ForgedAssignments, 4*workerCount)
	s.scaleUnderBehavior(byzantine.ReplayAssignments, byzantine.ReplayedAssignments, 20)
}

func (s *scenario) forgeStatusAndEvict() {
	s.scaleUnderBehavior(byzantine.ForgeStatus, byzantine.ForgedReports, 200)
}

func (s *scenario) hideStatus() {
	s.scaleUnderBehavior(byzantine.DropStatus, byzantine.DroppedStatuses, 20)
	crashedIDs := s.Workers[0].Driver.CrashTasks()
	s.WaitUntil(func(ctx context.Context) error {
		tasks, err := s.Client.ListTasks(ctx, "")
		failedCount := 0
		for _, task := range tasks {
			if task.State == api.TaskState_TASK_STATE_FAILED {
				failedCount++
			}
		}
		if failedCount == 0 || failedCount != len(crashedIDs) {
			return errors.Join(err, fmt.Errorf("the state shows %d failed tasks, expected %v", failedCount, crashedIDs))
		}
		return nil
	})
}

func (s *scenario) moveClusterTime() {
	s.scaleUnderBehavior(byzantine.SkewClock, byzantine.SkewedClockReadings, 1)
	// The skewed clock must have reached the state, and changed nothing there.
	s.WaitUntil(func(ctx context.Context) error {
		cluster, err := s.Client.GetCluster(ctx)
		require.NoError(s.t, err)
		if skew := time.Duration(cluster.Reporters[stolenIndex].ClockMs-cluster.TimeMs) * time.Millisecond; skew < 24*time.Hour {
			return fmt.Errorf("the stolen manager's committed clock is %v ahead of cluster time, expected more than 24h", skew)
		}
		return nil
	})
	s.requireUnharmed(2)
}

func (s *scenario) feedFalseView() {
	s.scaleUnderBehavior(byzantine.StaleRead, byzantine.StaleReads, 10)
	s.scaleUnderBehavior(byzantine.ForgeReceipts, byzantine.ForgedReceipts, 3)
}
