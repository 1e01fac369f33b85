package takeover

import (
	"bytes"
	"context"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	stolenIndex = 1
	workerCount = 2
	secretName  = "password"
	// The tasks of secretService use the secret, and must never move. scaledService has no secret.
	secretService  = "database"
	secretReplicas = 4
	scaledService  = "web"
)

// scenario is a cluster in which an attacker controls manager stolenIndex.
type scenario struct {
	*testcluster.Cluster
	t           *testing.T
	trafficPath string
	faulty      *byzantine.Controller
	stolenKeys  *keystore.Keys
	// forgedPayload, if set, replaces the payload of the stolen manager's proposals, and is gossiped to its peers.
	forgedPayload atomic.Pointer[statepb.Payload]

	// What populate creates.
	secretValue      []byte
	environmentValue string
	joinToken        string
	operatorKey      *certificate.PrivateKey
	joinedWorkerKey  *certificate.PrivateKey
	taskIDs          []uint64
}

func startScenario(t *testing.T) *scenario {
	s := &scenario{t: t, trafficPath: filepath.Join(t.TempDir(), "traffic")}
	traffic, err := openTraffic(s.trafficPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = traffic.Close() })
	s.Cluster = testcluster.Start(t, testcluster.Options{Workers: workerCount, ConfigureManager: func(index int, config *manager.Config) {
		if index != stolenIndex {
			return
		}
		store, err := keystore.Open(config.KeyDirectory)
		require.NoError(t, err)
		trust, err := store.LoadTrust()
		require.NoError(t, err)
		s.stolenKeys = store.GetOldestKeys()
		forger := newMessageForger(consensus.NewSigner(trust.Current(), stolenIndex, s.stolenKeys.Signing))
		tapped := &tappedNetwork{Network: config.Network, traffic: traffic, rewrite: func(message *peerpb.PeerMessage) *peerpb.PeerMessage {
			return forger.forgeMessage(s.forgedPayload.Load(), message)
		}}
		s.faulty, err = byzantine.New(byzantine.Config{Network: tapped, KeyDirectory: config.KeyDirectory})
		require.NoError(t, err)
		config.Network, config.Now = s.faulty.Network(), s.faulty.Now
	}})
	return s
}

// waitForStolenManager waits until the stolen manager votes and is connected to the client and every worker.
func (s *scenario) waitForStolenManager() {
	s.t.Helper()
	s.WaitUntil(func(ctx context.Context) error {
		report := s.Client.GetManagerStatuses(ctx)[stolenIndex]
		if report.Status.GetPhase() != "voting" || report.Status.GetConnectedWorkers() != workerCount {
			return fmt.Errorf("the stolen manager has status %v and error %w", report.Status, report.Err)
		}
		return nil
	})
}

// populate makes every kind of credential pass the stolen manager, as in normal use.
func (s *scenario) populate() {
	t, ctx := s.t, s.t.Context()
	s.waitForStolenManager()
	s.secretValue, s.environmentValue = []byte(rand.Text()), rand.Text()
	require.NoError(t, s.Client.PutSecret(ctx, secretName, s.secretValue, api.WriteMode_WRITE_MODE_CREATE, nil).Err)

	s.operatorKey = certificate.GenerateKey()
	operatorKey := s.operatorKey.Public()
	s.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "deployer", Key: operatorKey[:], Role: api.Role_ROLE_DEPLOYER}}})
	deployer, replicas := s.dialStolenManager(client.Config{Key: s.operatorKey, Trust: s.Trust}), uint32(secretReplicas)
	require.NoError(t, deployer.DeployService(ctx, &api.ServiceSpec{Name: secretService, Replicas: &replicas, Task: &api.TaskSpec{
		Image: "postgres", Env: []string{"MARKER=" + s.environmentValue}, Secrets: []*api.SecretReference{{Name: secretName}},
	}}).Err)
	require.NoError(t, deployer.DeployService(ctx, &api.ServiceSpec{Name: scaledService, Task: &api.TaskSpec{Image: "nginx"}}).Err)
	s.WaitForService(secretService, secretReplicas)
	s.WaitForService(scaledService, 1)
	s.taskIDs = s.listAssignedTasks(secretService)

	var outcome client.Outcome
	s.joinToken, outcome = s.Client.CreateJoinToken(ctx, client.JoinTokenOptions{Name: "fleet", Lifetime: time.Hour, Uses: 100})
	require.NoError(t, outcome.Err)
	s.joinedWorkerKey = certificate.GenerateKey()
	s.joinWorker()
	s.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "joined", Force: true}}})
}

// joinWorker enrols a worker with the join token. client.JoinWorker would close its client after the receipt, possibly
// before the stolen manager has received the command. This client stays open, and sends once that manager is connected.
func (s *scenario) joinWorker() {
	config, err := client.ParseJoinToken(s.joinToken)
	require.NoError(s.t, err)
	joining := s.dialStolenManager(config)
	join := &api.JoinWorker{Spec: newWorkerSpec("joined", s.joinedWorkerKey)}
	join.PossessionProof = s.joinedWorkerKey.ProvePossession(config.Trust.ClusterID(), config.Key.Public())
	require.NoError(s.t, joining.Execute(s.t.Context(), &api.Operation{Kind: &api.Operation_JoinWorker{JoinWorker: join}}).Err)
}

// dialStolenManager returns a client whose connected managers include the stolen one. Dial waits only for any three.
func (s *scenario) dialStolenManager(config client.Config) *client.Client {
	s.t.Helper()
	connected := s.Dial(config)
	s.WaitUntil(func(ctx context.Context) error {
		// A join token may not read the status, but that refusal also comes over an open stream.
		// A manager that has not yet executed the key's command refuses the stream itself, with a reason that starts with the same words.
		err := connected.GetManagerStatuses(ctx)[stolenIndex].Err
		if err != nil && (!strings.Contains(err.Error(), "is not the key of an operator") || strings.Contains(err.Error(), link.UnknownKeyReason)) {
			return err
		}
		return nil
	})
	return connected
}

func newWorkerSpec(name string, key *certificate.PrivateKey) *api.WorkerSpec {
	publicKey := key.Public()
	return &api.WorkerSpec{Name: name, Key: publicKey[:], Region: "region1", Address: "127.0.0.1", CpuMillis: 1000, MemoryMib: 1024}
}

func (s *scenario) listAssignedTasks(service string) (taskIDs []uint64) {
	s.t.Helper()
	tasks, err := s.Client.ListTasks(s.t.Context(), service)
	require.NoError(s.t, err)
	for _, task := range tasks {
		if task.Assigned {
			taskIDs = append(taskIDs, task.Id)
		}
	}
	slices.Sort(taskIDs)
	return taskIDs
}

// requireUnharmed checks the certified state and the drivers. scaledService must have scaledReplicas.
func (s *scenario) requireUnharmed(scaledReplicas uint32) {
	s.t.Helper()
	s.WaitForService(scaledService, scaledReplicas)
	cluster, err := s.Client.GetCluster(s.t.Context())
	require.NoError(s.t, err)
	if fleet := cluster.Fleet; fleet.Services != 2 || fleet.Workers != workerCount || fleet.DownWorkers != 0 {
		s.t.Fatalf("the fleet is %v, expected 2 services and %d workers that are up", fleet, workerCount)
	}
	// A worker that was marked down is up again within one report, so only the event trail shows it.
	trail, _, err := s.Client.Read(s.t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS})
	require.NoError(s.t, err)
	for _, event := range trail.Events {
		if event.Action == "worker.down" {
			s.t.Fatalf("worker %s was marked down", event.Target)
		}
	}
	if offset := time.Since(time.UnixMilli(cluster.TimeMs)); offset.Abs() > testcluster.Timeout {
		s.t.Fatalf("cluster time is %v from the real time", offset)
	}
	if taskIDs := s.listAssignedTasks(secretService); !slices.Equal(taskIDs, s.taskIDs) {
		s.t.Fatalf("service %s has tasks %v, expected %v", secretService, taskIDs, s.taskIDs)
	}
	var runningIDs []uint64
	for _, worker := range s.Workers {
		runningIDs = append(runningIDs, worker.Driver.ListRunning()...)
	}
	if slices.Sort(runningIDs); !slices.Equal(runningIDs, s.listAssignedTasks("")) {
		s.t.Fatalf("the drivers run tasks %v, expected the certified %v", runningIDs, s.listAssignedTasks(""))
	}
}

// requireRefusal checks that every current manager but the stolen one refuses the stolen key on channels.
func (s *scenario) requireRefusal(channels ...transport.Channel) {
	s.t.Helper()
	trust := s.Client.Trust()
	for _, target := range trust.Current().Set().Managers {
		if bytes.Equal(target.SigningKey, s.stolenKeys.Identity.SigningKey) {
			continue
		}
		for _, channel := range channels {
			stream, err := link.Dial(s.t.Context(), transport.NewNetwork(nil), channel, s.stolenKeys.Signing, trust, target)
			if err == nil {
				stream.Close()
			}
			if refusal, isRefusal := errors.AsType[*link.RefusalError](err); !isRefusal || !strings.Contains(refusal.Reason, s.stolenKeys.Signing.Public().String()) {
				s.t.Fatalf("dialing %s on channel %s gave %v, expected a refusal of the stolen key", target.Name, channel, err)
			}
		}
	}
}

// findRecordedCommand returns the last command in the stolen manager's traffic with an operation that matches.
func (s *scenario) findRecordedCommand(isMatch func(*api.Operation) bool) (signed *api.SignedCommand, operation *api.Operation) {
	s.t.Helper()
	s.WaitUntil(func(context.Context) error {
		for _, signed = range slices.Backward(listRecordedCommands(s.t, s.trafficPath)) {
			command := &api.Command{}
			require.NoError(s.t, command.UnmarshalVT(signed.Command))
			if index := slices.IndexFunc(command.Operations, isMatch); index >= 0 {
				operation = command.Operations[index]
				return nil
			}
		}
		return errors.New("the traffic has no such command")
	})
	return signed, operation
}

func (s *scenario) findRecordedSecret() *api.PutSecret {
	s.t.Helper()
	_, operation := s.findRecordedCommand(func(operation *api.Operation) bool { return operation.GetPutSecret() != nil })
	return operation.GetPutSecret()
}

func (s *scenario) loadKeys(member *testcluster.Manager) *keystore.Keys {
	s.t.Helper()
	store, err := keystore.Open(member.KeyDirectory)
	require.NoError(s.t, err)
	return store.GetOldestKeys()
}

func (s *scenario) loadRecoveryKey() hpke.PrivateKey {
	s.t.Helper()
	key, err := bootstrap.LoadRecoveryKey(s.RecoveryKeyPath, s.Trust)
	require.NoError(s.t, err)
	return key
}

// openShares tries each key on each of the sealed shares, and returns the opened ones by manager index.
func (s *scenario) openShares(payload *api.SecretPayload, sealed *api.SecretShares, keys ...*keystore.Keys) (shares [certificate.ManagerCount][]byte, count int) {
	s.t.Helper()
	managers, err := s.Client.Trust().GetManagers(sealed.Epoch)
	require.NoError(s.t, err)
	for index, share := range sealed.SealedShares {
		for _, key := range keys {
			if opened, err := secret.OpenShare(key.Sealing, managers, index, secretName, secret.Digest(payload), share); err == nil {
				shares[index] = opened
				count++
			}
		}
	}
	return shares, count
}

func (s *scenario) revealsSecret(payload *api.SecretPayload, shares [certificate.ManagerCount][]byte) bool {
	digest := secret.Digest(payload)
	value, err := secret.Combine(secretName, payload, digest[:], shares)
	return err == nil && bytes.Equal(value, s.secretValue)
}

// replaceManager replaces member, and returns its successor.
func (s *scenario) replaceManager(member *testcluster.Manager) *testcluster.Manager {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	learner := s.AddLearner()
	require.NoError(s.t, s.Client.ReplaceManager(ctx, client.ReplaceOptions{OldName: member.Identity.Name, Newcomer: learner.Identity}))
	return learner
}
