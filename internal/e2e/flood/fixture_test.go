package flood

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	faultyManagerIndex = 3
	// The large service and the workers without agents make pages and directory updates expensive.
	largeServiceReplicas = 5100
	absentWorkerCount    = 200
	// ownPrefix is that of the limited operators. No service of the honest traffic has it.
	ownPrefix = "own-"
)

// fixture is a cluster with one key of each kind.
type fixture struct {
	*testcluster.Cluster
	t    testing.TB
	keys map[string]*certificate.PrivateKey
	// honestWorkerKey belongs to a container worker that the observer plays.
	honestWorkerKey *certificate.PrivateKey
	// knownWorker and knownService are names that the floods aim at.
	knownWorker, knownService string
	// logRequest is valid for every worker.
	logRequest []byte
	// acceptedStreams maps each open stream of the faulty manager to its transport.Channel.
	acceptedStreams sync.Map
}

// recordingNetwork is the faulty manager's.
type recordingNetwork struct {
	transport.Network
	acceptedStreams *sync.Map
}

func (n recordingNetwork) Serve(
	ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler,
) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		n.acceptedStreams.Store(stream, channel)
		defer n.acceptedStreams.Delete(stream)
		handler(ctx, channel, stream)
	})
}

func newDeployOperation(name string, replicas uint32) *api.Operation {
	spec := &api.ServiceSpec{Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx", Runtime: api.Runtime_RUNTIME_STAND_IN.Enum()}}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, keys: map[string]*certificate.PrivateKey{"unknown": certificate.GenerateKey()}}
	f.Cluster = testcluster.Start(t, testcluster.Options{Workers: 2, WrapNetwork: func(index int, network transport.Network) transport.Network {
		if index == faultyManagerIndex {
			return recordingNetwork{network, &f.acceptedStreams}
		}
		return network
	}})
	f.Apply(newDeployOperation("large", largeServiceReplicas), newDeployOperation(ownPrefix+"web", 0))
	f.WaitForService("large", largeServiceReplicas)
	f.addOperators()
	f.addAbsentWorkers(absentWorkerCount)
	f.knownWorker, f.knownService = f.Workers[0].Spec.Name, "large"

	keys, err := keystore.Open(f.Managers[faultyManagerIndex].KeyDirectory)
	require.NoError(t, err)
	_, managerKeys, found := keys.FindKeys(f.Trust.Current().Set())
	require.True(t, found)
	f.keys["manager"] = managerKeys.Signing

	f.grantLogAccess()
	return f
}

// grantLogAccess sets logRequest, and waits until every manager accepts it.
func (f *fixture) grantLogAccess() {
	grant := &api.GrantLogAccess{Service: ownPrefix + "web", ReaderKey: lo.Must(secret.GenerateSealingKey()).PublicKey().Bytes()}
	outcome := f.Apply(&api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: grant}})
	f.logRequest = tasklog.EncodeRequest(outcome.Receipt, []*api.LogCursor{{TaskId: 1}})
	f.WaitUntil(func(ctx context.Context) error {
		isCurrent := func(report client.ManagerReport) bool { return report.Status.GetHeight() >= outcome.Result.Height }
		return lo.Validate(lo.EveryBy(f.Client.GetManagerStatuses(ctx), isCurrent), "a manager lacks height %d", outcome.Result.Height)
	})
}

// generateKey returns the public key of a new key with name.
func (f *fixture) generateKey(name string) []byte {
	f.keys[name] = certificate.GenerateKey()
	publicKey := f.keys[name].Public()
	return publicKey[:]
}

func (f *fixture) addOperators() {
	for _, operator := range []*api.Operator{
		{Name: "viewer", Role: api.Role_ROLE_VIEWER},
		{Name: "scaler", Role: api.Role_ROLE_SCALER, ServicePrefix: ownPrefix},
		{Name: "deployer", Role: api.Role_ROLE_DEPLOYER, ServicePrefix: ownPrefix},
		{Name: "administrator", Role: api.Role_ROLE_ADMIN},
		{Name: "backup", BackupOnly: true},
	} {
		operator.Key = f.generateKey(operator.Name)
		f.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
	}
	token := &api.JoinToken{Name: "token", Key: f.generateKey("token"), RemainingUses: 1, ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}
	f.Apply(&api.Operation{Kind: &api.Operation_CreateJoinToken{CreateJoinToken: token}})
}

func (f *fixture) addAbsentWorkers(count int) {
	var operations []*api.Operation
	names := []string{"worker", "removed", "honest"}
	for index := range count {
		spec := inprocess.NewWorkerSpec(index, "region1")
		spec.Name, spec.Runtime = fmt.Sprint("absent-", index), api.Runtime_RUNTIME_CONTAINER
		if index < len(names) {
			spec.Name = names[index]
		}
		spec.Key = f.generateKey(spec.Name)
		operations = append(operations, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
	}
	f.Apply(operations...)
	f.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "removed", Force: true}}})
	f.honestWorkerKey = f.keys["honest"]
}

func (f *fixture) dialManager(ctx context.Context, index int, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	return link.Dial(ctx, transport.NewNetwork(nil), channel, key, f.Trust, f.Trust.Current().Set().Managers[index])
}

// newGenerator returns a generator that signs with key, and knows the cluster's current names and numbers.
func (f *fixture) newGenerator(key *certificate.PrivateKey, random *rand.Rand) *generator {
	status, now := f.Client.GetManagerStatuses(f.t.Context())[0].Status, time.Now()
	return &generator{
		random: random, key: key, clusterID: f.Trust.ClusterID(), isAdministrator: key == f.keys["administrator"],
		knownTexts: map[string][]string{
			"worker": {f.knownWorker}, "service": {f.knownService}, "scope": {directory.RoutesScope}, "name": {"", f.knownService},
			"body": {string(f.logRequest)},
		},
		knownNumbers: map[string][]uint64{
			"height": {0, status.GetHeight(), status.GetHeight() + 100, 1 << 40}, "counter": {status.GetHeight(), 1 << 40},
			"view": {status.GetView(), status.GetView() + 1}, "epoch": {status.GetEpoch()},
			"ms": {1, uint64(now.UnixMilli()), uint64(now.Add(time.Minute).UnixMilli()), uint64(now.Add(24 * time.Hour).UnixMilli())},
		},
	}
}
