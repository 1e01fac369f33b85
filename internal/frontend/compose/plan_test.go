package compose

import (
	"crypto/hpke"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

func generateSealingKey(t *testing.T) hpke.PrivateKey {
	key, err := secret.GenerateSealingKey()
	require.NoError(t, err)
	return key
}

func newSealer(t *testing.T) Sealer {
	genesis := &api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: &api.ManagerSet{Epoch: 1}, RecoveryKey: generateSealingKey(t).PublicKey().Bytes()}
	for range certificate.ManagerCount {
		key := certificate.GenerateKey().Public()
		genesis.Managers.Managers = append(genesis.Managers.Managers, &api.Manager{SigningKey: key[:], SealingKey: generateSealingKey(t).PublicKey().Bytes()})
	}
	trust, err := certificate.NewTrust(api.Encode(genesis))
	require.NoError(t, err)
	return Sealer{Trust: trust, OperatorKey: certificate.GenerateKey()}
}

func expectChanges(t *testing.T, plan *Plan, err error, expected string) {
	t.Helper()
	require.NoError(t, err)
	if actual := fmt.Sprint(plan.Changes); actual != expected {
		t.Fatalf("changes are %s, expected %s", actual, expected)
	}
}

func TestRedeployLeavesTheReplicaCountAndTheForceCounter(t *testing.T) {
	current := []*api.ServiceInfo{
		{Spec: &api.ServiceSpec{Name: "other", Task: &api.TaskSpec{Image: "nginx"}}},
		{Spec: &api.ServiceSpec{Name: "shop_old", Stack: "shop", Task: &api.TaskSpec{Image: "nginx"}}},
		{Spec: &api.ServiceSpec{Name: "shop_web", Stack: "shop", Replicas: new(uint32(7)), Task: &api.TaskSpec{Image: "nginx", Env: []string{"A=1"}, ForceUpdate: 2, Networks: attachDefaultNetwork("web")}}},
	}
	plan, err := loadContents(t, "services: {web: {image: nginx, environment: [A=1]}}").PlanDeploy(current, nil, Sealer{}, false)
	expectChanges(t, plan, err, "[{service shop_old keep []} {service shop_web unchanged []}]")
	if spec := plan.Operations[0].GetDeployService().GetSpec(); len(plan.Operations) != 1 || spec.Replicas != nil || spec.Task.ForceUpdate != 2 {
		t.Fatalf("operations are %v", plan.Operations)
	}

	plan, err = loadContents(t, "services: {web: {image: 'nginx:2', environment: [A=1, B=2], scale: 1}}").PlanDeploy(current, nil, Sealer{}, true)
	expectChanges(t, plan, err, `[{service shop_old remove []} {service shop_web update [{replicas 7 1} {task.env.B  "2"} {task.image "nginx" "nginx:2"}]}]`)
	if plan.Operations[0].GetRemoveService().GetName() != "shop_old" {
		t.Fatalf("operations are %v", plan.Operations)
	}
}

func TestSecretIsWrittenOnlyIfItMayDiffer(t *testing.T) {
	sealer := newSealer(t)
	stack := &Stack{Name: "shop", Secrets: []Secret{{Name: "shop_key", Value: []byte("one")}}}
	plan, err := stack.PlanDeploy(nil, nil, sealer, false)
	expectChanges(t, plan, err, "[{secret shop_key create []}]")
	put := plan.Operations[0].GetPutSecret()
	digest := secret.Digest(put.Payload)
	stored := []*api.SecretInfo{{Name: put.Name, Labels: put.Labels, Versions: []*api.SecretVersionInfo{{Version: 1, Digest: digest[:]}}}}
	version := stored[0].Versions[0]
	version.ManagerSetHashes = [][]byte{put.Shares.ManagerSetHash}

	plan, err = stack.PlanDeploy(nil, stored, sealer, false)
	expectChanges(t, plan, err, "[{secret shop_key unchanged []}]")
	const update = "[{secret shop_key update []}]"
	plan, err = stack.PlanDeploy(nil, stored, Sealer{Trust: sealer.Trust, OperatorKey: certificate.GenerateKey()}, false)
	expectChanges(t, plan, err, update)
	changed := &Stack{Name: "shop", Secrets: []Secret{{Name: "shop_key", Value: []byte("two")}}}
	plan, err = changed.PlanDeploy(nil, stored, sealer, false)
	expectChanges(t, plan, err, update)
	// A restore with a new recovery key leaves no shares.
	version.ManagerSetHashes = nil
	plan, err = stack.PlanDeploy(nil, stored, sealer, false)
	expectChanges(t, plan, err, update)
	version.ManagerSetHashes = [][]byte{put.Shares.ManagerSetHash}
	// A write by another command keeps the labels.
	digest[0]++
	plan, err = stack.PlanDeploy(nil, stored, sealer, false)
	expectChanges(t, plan, err, update)
}

func TestDeployDoesNotTakeOverWhatItDoesNotOwn(t *testing.T) {
	stack := loadContents(t, string(readSample(t)))
	external := &api.SecretInfo{Name: "tls"}
	for messagePart, current := range map[string]*api.QueryResult{
		`external secret "tls" does not exist`: {},
		`secret "shop_api_key" exists`:         {Secrets: []*api.SecretInfo{external, {Name: "shop_api_key"}}},
		`service "shop_web" exists`:            {Secrets: []*api.SecretInfo{external}, Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "shop_web"}}}},
	} {
		if _, err := stack.PlanDeploy(current.Services, current.Secrets, newSealer(t), true); err == nil || !strings.Contains(err.Error(), messagePart) {
			t.Errorf("error is %v, expected one that contains %q", err, messagePart)
		}
	}
}

func TestPlanForLevel3NamesServiceIDsAndRefusesToReleaseASecret(t *testing.T) {
	level3 := &api.ClusterInfo{FeatureLevel: 3}
	current := []*api.ServiceInfo{{Id: 7, Spec: &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{Image: "nginx"}}}}
	plan, err := loadContents(t, "services: {web: {image: nginx}}").PlanDeploy(current, nil, Sealer{}, false)
	require.NoError(t, err)
	require.NoError(t, plan.RestrictToCluster(level3))
	require.Nil(t, plan.Preconditions)
	require.EqualValues(t, 7, plan.Operations[0].GetDeployService().ExpectedServiceId)

	stack, owned := &Stack{Name: "shop", Secrets: []Secret{{Name: "key", External: true}}}, []*api.SecretInfo{{Name: "key", Labels: ListOwnerLabels("shop")}}
	plan, err = stack.PlanDeploy(nil, owned, Sealer{}, false)
	expectChanges(t, plan, err, "[{secret key release []}]")
	require.ErrorContains(t, plan.RestrictToCluster(level3), `secret "key" is declared external`)
	stack.Secrets = nil
	stack.AddUsedSecret("key")
	plan, err = stack.PlanDeploy(nil, owned, Sealer{}, false)
	expectChanges(t, plan, err, "[]")
}

func TestCredentialsOfAnotherRegistryAreWrittenAfterTheDeploy(t *testing.T) {
	for image, expectedIndex := range map[string]int{"old.example/web:2": 0, "old.example/other:1": 1, "new.example/web:2": 1, "library/web:2": 1} {
		current := &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{
			Image: "old.example/web:1", Secrets: []*api.SecretReference{{Name: "login", RegistryCredentials: true}},
		}}
		stack := &Stack{Name: "shop", Services: []*api.ServiceSpec{current.CloneVT()}, Secrets: []Secret{{Name: "login", Value: []byte("one")}}}
		plan, err := stack.PlanDeploy(nil, nil, newSealer(t), false)
		require.NoError(t, err)
		stored := []*api.SecretInfo{{Name: "login", Labels: plan.Operations[0].GetPutSecret().Labels, Versions: []*api.SecretVersionInfo{{Version: 1}}}}
		stack.Services[0].Task.Image, stack.Secrets[0].Value = image, []byte("two")
		plan, err = stack.PlanDeploy([]*api.ServiceInfo{{Spec: current}}, stored, newSealer(t), false)
		require.NoError(t, err)
		require.Len(t, plan.Operations, 2)
		require.NotNil(t, plan.Operations[expectedIndex].GetPutSecret(), image)
	}
}

func TestCredentialsOfTheSameRepositoryAreWrittenAfterTheDeployFromLevel5(t *testing.T) {
	const name = "shop_web" + api.RegistrySecretSuffix
	current := []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{
		Image: "registry.example/web:1", Secrets: []*api.SecretReference{{Name: name, RegistryCredentials: true}},
	}}}}
	for level, expectedIndex := range map[uint32]int{4: 0, 5: 1} {
		stack := &Stack{Name: "shop", Services: []*api.ServiceSpec{current[0].Spec.CloneVT()}, Secrets: []Secret{{Name: name, Value: []byte("token")}}}
		stack.Services[0].Task.Image = "registry.example/web:2"
		stack.AdaptToCluster(current, &api.ClusterInfo{FeatureLevel: level})
		plan, err := stack.PlanDeploy(current, nil, newSealer(t), false)
		require.NoError(t, err)
		require.NotNil(t, plan.Operations[expectedIndex].GetPutSecret(), "level %d", level)
	}
}

func TestCredentialsThatPullTheCurrentImageAreWrittenBeforeTheDeploy(t *testing.T) {
	const name = "shop_web" + api.RegistrySecretSuffix
	current := &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{
		Image: "registry.example/web:1", Secrets: []*api.SecretReference{{Name: name, RegistryCredentials: true}},
	}}
	for pullsCurrentImage, expectedIndex := range map[bool]int{true: 0, false: 1} {
		stack := &Stack{Name: "shop", Services: []*api.ServiceSpec{current.CloneVT()}}
		stack.Services[0].Task.Image = "registry.example/other:1"
		stack.Secrets = []Secret{{Name: name, Value: []byte("token"), PullsCurrentImage: pullsCurrentImage}}
		plan, err := stack.PlanDeploy([]*api.ServiceInfo{{Spec: current}}, nil, newSealer(t), false)
		require.NoError(t, err)
		require.NotNil(t, plan.Operations[expectedIndex].GetPutSecret())
	}
}
