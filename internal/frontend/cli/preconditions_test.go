package cli

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// racingCluster can apply a command between a client's read and the command that the client derives from it.
type racingCluster struct {
	*testcluster.Cluster
	t      *testing.T
	onRead atomic.Pointer[func(*api.QueryResult)]
}

func startRacingCluster(t *testing.T, start testcluster.StartFunc) *racingCluster {
	return &racingCluster{t: t, Cluster: start(testcluster.Options{})}
}

// runCommand is the function of that name, on a network that passes each result to onRead before the CLI gets it.
// A manager could not withhold the result on virtual time, because it sends with a locked mutex.
func (c *racingCluster) runCommand(expectedCode int, arguments ...string) string {
	c.t.Helper()
	return runCommandOnNetwork(c.t, c.Cluster, racingNetwork{c.NewNetwork(), c}, expectedCode, arguments...)
}

type racingNetwork struct {
	transport.Network
	cluster *racingCluster
}

func (n racingNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return racingStream{stream, n.cluster}, nil
}

type racingStream struct {
	transport.Stream
	cluster *racingCluster
}

func (s racingStream) Receive(message api.Message) error {
	received := &copiedResponse{Message: message}
	err := s.Stream.Receive(received)
	if result, onRead := new(api.QueryResult), s.cluster.onRead.Load(); err == nil && onRead != nil && result.UnmarshalVT(received.response.GetRead().GetResult()) == nil {
		(*onRead)(result)
	}
	return err
}

// copiedResponse decodes a frame into Message, whose type package link hides, and into response.
type copiedResponse struct {
	api.Message
	response api.ClientResponse
}

func (c *copiedResponse) UnmarshalVT(encoded []byte) error {
	// The frames of the greeting have other types.
	_ = c.response.UnmarshalVT(encoded)
	return c.Message.UnmarshalVT(encoded)
}

// applyAfterRead withholds the results for which countItems is positive until operations have applied.
func (c *racingCluster) applyAfterRead(countItems func(*api.QueryResult) int, operations ...*api.Operation) {
	// Virtual time would stand still while a stream waits for the mutex of a sync.Once.
	var hasStarted atomic.Bool
	applied := make(chan struct{})
	c.onRead.Store(new(func(result *api.QueryResult) {
		if countItems(result) == 0 {
			return
		}
		if !hasStarted.Swap(true) {
			if err := c.Client.Execute(c.t.Context(), operations...).Err; err != nil {
				c.t.Errorf("the concurrent command: %v", err)
			}
			close(applied)
		}
		<-applied
	}))
}

func countServices(result *api.QueryResult) int { return len(result.Services) }

func countSecrets(result *api.QueryResult) int { return len(result.Secrets) }

func (c *racingCluster) read(query *api.Query) *api.QueryResult {
	result, _, err := c.Client.Read(c.t.Context(), query)
	require.NoError(c.t, err)
	return result
}

// deployStack deploys content as the stack shop. The file "value" beside it has the content "one".
func (c *racingCluster) deployStack(expectedCode int, content string, flags ...string) string {
	directory := c.t.TempDir()
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "value"), []byte("one"), 0o600))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "stack.yml"), []byte(content), 0o600))
	return c.runCommand(expectedCode, append([]string{"stack", "deploy", "-d", "-c", filepath.Join(directory, "stack.yml"), "shop"}, flags...)...)
}

func (c *racingCluster) sealSecret(name string, labels ...*api.Label) *api.Operation {
	operation, err := c.Client.SealSecret(name, []byte("concurrent"), api.WriteMode_WRITE_MODE_UPSERT, labels)
	require.NoError(c.t, err)
	return operation
}

func newDeploy(name, stack string) *api.Operation {
	spec := &api.ServiceSpec{Name: name, Stack: stack, Task: &api.TaskSpec{Image: "concurrent"}}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func newRemoval(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}}
}

func TestStackCommandsSpareAServiceThatHasLeftTheStackSinceTheirRead(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		listImages := func() map[string]string {
			images := map[string]string{}
			for _, service := range c.read(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}).Services {
				images[service.Spec.Name] = service.Spec.Task.Image
			}
			return images
		}
		c.deployStack(0, "services: {a: {image: v1}, b: {image: v1}, c: {image: v1}, d: {image: v1}}")
		c.applyAfterRead(countServices, newRemoval("shop_a"), newDeploy("shop_a", ""))
		c.deployStack(app.ExitFailure, "services: {a: {image: v2}, c: {image: v2}}")
		c.applyAfterRead(countServices, newRemoval("shop_b"), newDeploy("shop_b", ""), newDeploy("shop_added", "shop"))
		c.deployStack(0, "services: {c: {image: v2}, d: {image: v2}}", "--prune")
		require.Equal(t, map[string]string{"shop_a": "concurrent", "shop_b": "concurrent", "shop_c": "v2", "shop_d": "v2"}, listImages())
		c.applyAfterRead(countServices, newRemoval("shop_c"), newDeploy("shop_c", ""), newDeploy("shop_added", "shop"))
		c.runCommand(0, "stack", "rm", "-d", "shop")
		require.Equal(t, map[string]string{"shop_a": "concurrent", "shop_b": "concurrent", "shop_c": "concurrent"}, listImages())
	})
}

const stackWithSecret = "services: {db: {image: db, secrets: [password]}}\nsecrets: {password: {file: value, name: password}}"

func TestStackDeployWritesASecretThatHasChangedSinceItsRead(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		c.deployStack(0, stackWithSecret)
		c.applyAfterRead(countSecrets, c.sealSecret("password"))
		require.Regexp(t, `update +secret password`, c.deployStack(0, stackWithSecret))
	})
}

func TestStackRemovalKeepsASecretThatHasBecomeExternal(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		c.deployStack(0, stackWithSecret)
		c.deployStack(0, "services: {db: {image: db, secrets: [password]}}\nsecrets: {password: {external: true}}")
		c.runCommand(0, "stack", "rm", "shop")
		require.Equal(t, "password\n", c.runCommand(0, "secret", "ls", "-q"))
	})
}

func TestUpdatesKeepWhatHasChangedSinceTheirRead(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		_, team := addOperator(t, c.Cluster, "team", api.Role_ROLE_DEPLOYER, "team")
		restriction := &api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{Constraints: []string{"node.labels.team==shop"}}}
		c.applyAfterRead(func(result *api.QueryResult) int { return len(result.Operators) },
			&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: restriction}})
		c.runCommand(0, "operator", "update", "team", "--service-quota", "5")
		cluster, err := team.GetCluster(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 5, cluster.Reader.Bounds.ServiceQuota)
		require.Equal(t, restriction.Bounds.Constraints, cluster.Reader.Bounds.Constraints)

		valuePath := filepath.Join(t.TempDir(), "value")
		require.NoError(t, os.WriteFile(valuePath, []byte("one"), 0o600))
		c.Apply(c.sealSecret("key"))
		c.applyAfterRead(countSecrets, c.sealSecret("key", &api.Label{Key: "a", Value: "1"}))
		c.runCommand(0, "secret", "update", "--label", "b=2", "key", valuePath)
		require.Len(t, c.read(&api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}).Secrets[0].Labels, 2)
	})
}

func TestNodeFilterSparesAWorkerThatNoLongerMatches(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		c.Apply(newWorker("w", api.Runtime_RUNTIME_STAND_IN))
		c.applyAfterRead(func(result *api.QueryResult) int { return len(result.Workers) },
			&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: "w", RemoveLabels: []string{"rack"}}}})
		c.runCommand(app.ExitRejected, "node", "update", "--availability", "pause", "--filter", "label=rack=1")
	})
}

func newWorker(name string, runtime api.Runtime) *api.Operation {
	key := certificate.GenerateKey().Public()
	spec := &api.WorkerSpec{
		Name: name, Key: key[:], Region: "east", CpuMillis: 1000, MemoryMib: 1024, Runtime: runtime, Labels: []*api.Label{{Key: "rack", Value: "1"}},
	}
	return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}
}

func TestRegistryCredentialsReplaceNoOtherSecret(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("DOCKER_CONFIG", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(`{"auths": {"localhost:1": {"username": "a", "password": "b"}}}`), 0o600))
	c := &racingCluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{})}
	c.Apply(newWorker("w", api.Runtime_RUNTIME_CONTAINER), c.sealSecret("ci-registry-auth"))
	flags := []string{"-d", "--no-resolve-image", "--with-registry-auth"}
	runService := func(expectedCode int, verb string, arguments ...string) {
		c.runCommand(expectedCode, slices.Concat([]string{"service", verb}, flags, arguments)...)
	}
	runService(app.ExitRejected, "create", "--name", "ci", "localhost:1/app")
	runService(0, "create", "--name", "own", "localhost:1/app")
	runService(0, "update", "own")
	countReferences := func(name string) int {
		return len(c.read(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name}).Services[0].Spec.Task.Secrets)
	}
	c.runCommand(0, "service", "update", "-d", "--no-resolve-image", "--label-add", "a=b", "own")
	require.Equal(t, 1, countReferences("own"))
	c.runCommand(0, "service", "update", "-d", "--no-resolve-image", "--secret-rm", "own-registry-auth", "own")
	require.Zero(t, countReferences("own"))

	const services = "services: {web: {image: 'localhost:1/app'}}\n"
	c.deployStack(0, services, flags...)
	c.deployStack(0, services, flags...)
	c.deployStack(0, services, "--no-resolve-image")
	require.Equal(t, 1, countReferences("shop_web"))
	runService(0, "update", "shop_web")
	c.deployStack(app.ExitRejected, services+"secrets: {web-registry-auth: {file: value}}", flags...)
	secrets := c.read(&api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: "ci-registry-auth"}).Secrets
	require.EqualValues(t, 1, secrets[0].Versions[0].Version)
}

func TestSecretUpdateWritesSeveralSecretsInOneCommand(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startRacingCluster(t, start)
		valuePath := filepath.Join(t.TempDir(), "value")
		require.NoError(t, os.WriteFile(valuePath, []byte("one"), 0o600))
		c.Apply(c.sealSecret("a"), c.sealSecret("b"))
		c.runCommand(app.ExitRejected, "secret", "update", "a", valuePath, "absent", valuePath)
		c.runCommand(0, "secret", "update", "a", valuePath, "b", valuePath)
		for _, secret := range c.read(&api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}).Secrets {
			require.EqualValues(t, 2, secret.Versions[0].Version, secret.Name)
		}
	})
}
