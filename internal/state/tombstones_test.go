package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	removedServices = api.QueryKind_QUERY_KIND_REMOVED_SERVICES
	removedSecrets  = api.QueryKind_QUERY_KIND_REMOVED_SECRETS
)

func (c *cluster) getTombstone(kind api.QueryKind, name string) *api.Tombstone {
	c.t.Helper()
	result := c.queryAs("root", &api.Query{Kind: kind, Service: name, Secret: name})
	require.Len(c.t, result.Tombstones, 1, result.Message)
	return result.Tombstones[0]
}

func (c *cluster) listTombstoneNames(keyName string, kind api.QueryKind) (names []string) {
	for query := (&api.Query{Kind: kind, Limit: 2}); ; {
		result := c.queryAs(keyName, query)
		for _, tombstone := range result.Tombstones {
			names = append(names, tombstone.Name)
		}
		if query.PageToken = result.NextPageToken; query.PageToken == nil {
			return names
		}
	}
}

func (c *cluster) buildRemovedReshare(name string, set *api.ManagerSet) *api.Operation {
	version := c.getTombstone(removedSecrets, name).Secret.Versions[0]
	return &api.Operation{Kind: &api.Operation_ReshareSecret{ReshareSecret: &api.ReshareSecret{
		Name: name, Version: version.Version, Digest: version.Digest, Shares: buildShares(set), IsRemoved: true,
	}}}
}

func TestRestoreReturnsTheSpecTheReplicasAndTheNewestSecretVersion(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("password", "old"), c.buildPutSecret("password", "new"), buildDeploy("web", 1, "password"))
	c.applyOperations(buildScale("web", 3))
	expectedSpec, expectedBytes := c.getService("web").Spec, c.state.header.SecretBytes
	expectedPayload, _, err := c.state.GetSecretForWorker(0, "password", 2, 0)
	require.NoError(t, err)

	c.applyOperations(buildRemoveService("web"), buildRemoveSecret("password"))
	require.Zero(t, c.state.header.SecretBytes, "a tombstone counts against the quota of secrets")
	_, _, err = c.state.GetSecretForWorker(0, "password", 2, 0)
	require.Error(t, err)
	_, _, err = c.state.GetShareForComparison(deriveKey("root").Public(), "password", 2, 0)
	require.Error(t, err)

	c.state = reloadState(t, c.state)
	service, secret := c.getTombstone(removedServices, "web"), c.getTombstone(removedSecrets, "password")
	require.Equal(t, "root", service.Remover)
	c.expectResult("root", codeConflict, `the secret "password", which must be restored or created first`, service.MakeRestore())
	c.applyOperations(secret.MakeRestore(), service.MakeRestore())
	require.True(t, expectedSpec.EqualVT(c.getService("web").Spec), "the spec is %v, expected %v", c.getService("web").Spec, expectedSpec)
	payload, _, err := c.state.GetSecretForWorker(0, "password", 2, 0)
	require.NoError(t, err)
	require.True(t, expectedPayload.EqualVT(payload))
	require.Equal(t, expectedBytes, c.state.header.SecretBytes)
	require.Zero(t, c.state.tombstones.rows.Len()+c.state.tombstones.payloads.Len()+int(c.state.tombstones.totalBytes))

	events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Limit: 2}).Events
	require.Equal(t, []string{"secret.restore", "service.restore"}, []string{events[0].Action, events[1].Action})
}

func TestRestoredServiceMountsItsInstances(t *testing.T) {
	c := newStoreCluster(t, 4)
	listMounts := func() (mounts []string) {
		c.settleCopies()
		for _, task := range c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "db"}).Tasks {
			if task.Assigned {
				mounts = append(mounts, fmt.Sprint(task.Slot, task.Worker, task.VolumeInstances))
			}
		}
		return mounts
	}
	c.applyOperations(buildMountingDeploy("db", 3, &api.Mount{Source: "data"}))
	expected := listMounts()
	require.Len(t, expected, 3)
	c.applyOperations(buildRemoveService("db"))
	c.settleCopies()
	// Without its volumes, the scheduler would now prefer other workers.
	c.applyOperations(buildContainerDeploy("other", 3, nil))
	c.applyOperations(c.getTombstone(removedServices, "db").MakeRestore())
	require.ElementsMatch(t, expected, listMounts())
}

func TestRestoreIsRejectedAfterAPurgeNameReuseOrALaterRemoval(t *testing.T) {
	for kind, subject := range map[api.QueryKind]struct {
		buildCreate           func(c *cluster) *api.Operation
		makeRemove, makePurge func(name string) *api.Operation
	}{
		removedServices: {func(*cluster) *api.Operation { return buildDeploy("a", 1) }, api.MakeServiceRemoval, api.MakeServicePurge},
		removedSecrets:  {func(c *cluster) *api.Operation { return c.buildPutSecret("a", "value") }, api.MakeSecretRemoval, api.MakeSecretPurge},
	} {
		c := newCluster(t)
		c.applyOperations(subject.buildCreate(c), subject.makeRemove("a"))
		restore := c.getTombstone(kind, "a").MakeRestore()
		c.applyOperations(subject.buildCreate(c))
		require.True(t, c.getTombstone(kind, "a").IsNameInUse)
		c.expectResult("root", codeConflict, "created again", restore)
		c.applyOperations(subject.makeRemove("a"))
		c.expectResult("root", codeConflict, "removal number", restore)
		restore = c.getTombstone(kind, "a").MakeRestore()
		c.applyOperations(subject.makePurge("a"))
		c.expectResult("root", codeNotFound, "has no tombstone", restore)
		c.expectResult("root", codeNotFound, "has no tombstone", subject.makePurge("a"))
		require.Zero(t, c.state.tombstones.payloads.Len())
	}
}

func TestRestoreNeedsCurrentRightsQuotasAndGrants(t *testing.T) {
	c := newStoreCluster(t, 1)
	team := buildAddOperator("team", roleDeployer, "team")
	team.GetAddOperator().Bounds = &api.OperatorBounds{ReplicaQuota: 2, SecretQuota: 1}
	stackSecret := c.buildPutSecret("team-stack", "value")
	stackSecret.GetPutSecret().Labels = []*api.Label{{Key: api.StackLabel, Value: "other"}}
	updateGrant := func(update *api.UpdateGrant) *api.Operation {
		return &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: update}}
	}
	c.applyOperations(team, buildAddOperator("scaler", roleScaler, ""), updateGrant(&api.UpdateGrant{Service: "root", AddPermissions: []string{"privileged"}}),
		buildContainerDeploy("root", 0, &api.ContainerSpec{Privileged: true}), buildContainerDeploy("team-web", 3, nil),
		c.buildPutSecret("team-a", "value"), c.buildPutSecret("team-b", "value"), c.buildPutSecret("team2", "value"), stackSecret)
	c.applyOperations(buildRemoveService("root"), buildRemoveService("team-web"),
		buildRemoveSecret("team-a"), buildRemoveSecret("team-b"), buildRemoveSecret("team2"), buildRemoveSecret("team-stack"))
	c.applyOperations(updateGrant(&api.UpdateGrant{Service: "root", RemovePermissions: []string{"privileged"}}))

	require.Equal(t, []string{"team-web"}, c.listTombstoneNames("team", removedServices))
	require.Equal(t, []string{"team-a", "team-b", "team-stack"}, c.listTombstoneNames("team", removedSecrets))
	require.Equal(t, codeDenied, c.queryAs("team", &api.Query{Kind: removedSecrets, Secret: "team2"}).Code)
	c.expectResult("root", codeDenied, "needs an administrator's grant", c.getTombstone(removedServices, "root").MakeRestore())
	c.expectResult("team", codeQuota, "replicas", c.getTombstone(removedServices, "team-web").MakeRestore())
	c.expectResult("team", codeDenied, "limited to names", c.getTombstone(removedSecrets, "team2").MakeRestore())
	c.expectResult("team", codeDenied, "limited to names", api.MakeServicePurge("root"))
	c.expectResult("scaler", codeDenied, "needs the role", api.MakeSecretPurge("team-a"))
	c.expectResult("team", codeApplied, "", c.getTombstone(removedSecrets, "team-a").MakeRestore())
	c.expectResult("team", codeQuota, "secrets", c.getTombstone(removedSecrets, "team-b").MakeRestore())
	require.Equal(t, []string{"root", "team-web"}, c.listTombstoneNames("root", removedServices), "a rejected restore has deleted a tombstone")
}

func TestTombstoneExpiresAfter24Hours(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("b", 0), buildRemoveService("b"), c.buildPutSecret("b", "value"), buildRemoveSecret("b"))
	c.ageTombstones(23 * hourMs)
	c.applyOperations(buildDeploy("a", 0), buildRemoveService("a"))
	require.Equal(t, []string{"a", "b"}, c.listTombstoneNames("root", removedServices))
	c.ageTombstones(hourMs)
	require.Equal(t, []string{"a"}, c.listTombstoneNames("root", removedServices))
	require.Zero(t, c.state.tombstones.payloads.Len())
}

func TestLargestPrefixLosesItsOldestTombstones(t *testing.T) {
	const secretCount = maxTombstoneBytes/api.MaxSecretBytes + 8
	c := newCluster(t)
	c.applyOperations(buildAddOperator("noisy", roleDeployer, "noisy"), c.buildPutSecret("quiet", "value"), buildRemoveSecret("quiet"))
	value := strings.Repeat("x", api.MaxSecretBytes)
	for index := range secretCount {
		name := fmt.Sprintf("noisy-%03d", secretCount-index)
		c.expectResult("noisy", codeApplied, "", c.buildPutSecret(name, value), buildRemoveSecret(name))
		c.advanceTime(1000)
		require.LessOrEqual(t, c.state.tombstones.totalBytes, int64(maxTombstoneBytes))
		if index == secretCount/2 {
			c.state = reloadState(t, c.state)
		}
	}
	names := c.listTombstoneNames("root", removedSecrets)
	keptCount := len(names) - 1
	require.Greater(t, keptCount, secretCount-10)
	require.Equal(t, []string{fmt.Sprintf("noisy-%03d", keptCount), "quiet"}, names[keptCount-1:])
}

func TestRemovalsAreChargedForTheirTombstones(t *testing.T) {
	c := newCluster(t)
	value := strings.Repeat("x", api.MaxSecretBytes)
	var removals []*api.Operation
	for index := range maxScanCost<<10/api.MaxSecretBytes + 2 {
		c.applyOperations(c.buildPutSecret(fmt.Sprint("s", index), value))
		c.advanceTime(1000)
		removals = append(removals, buildRemoveSecret(fmt.Sprint("s", index)))
	}
	c.expectResult("root", codeQuota, "separate commands", removals...)
	c.advanceTime(3000)
	c.applyOperations(removals[2:]...)
}

func TestReplacementAndBackupRestoreCoverRemovedSecrets(t *testing.T) {
	c := newCluster(t)
	listSetHashes := func() [][]byte { return c.getTombstone(removedSecrets, "a").Secret.Versions[0].ManagerSetHashes }
	c.applyOperations(buildAddOperator("deployer", roleDeployer, ""), c.buildPutSecret("a", "value"), c.buildPutSecret("b", "value"),
		buildRemoveSecret("a"), buildRemoveSecret("b"))
	// The new secret has the version number of the removed one.
	c.applyOperations(c.buildPutSecret("a", "other"))

	staged := c.stageReplacement(3, "cancelled")
	c.applyOperations(c.buildRemovedReshare("a", staged))
	require.Len(t, listSetHashes(), 2)
	c.expectResult("deployer", codeConflict, "manager replacement", c.getTombstone(removedSecrets, "b").MakeRestore())
	beforeCancel := c.state
	c.applyOperations(buildCancel())
	require.Len(t, listSetHashes(), 1, "shares after the cancellation")

	c.state = beforeCancel
	c.applyOperations(c.buildReshares(staged)...)
	c.expectResult("root", codeConflict, `the removed secret "b" has no shares`, c.buildComplete())
	lateReshare := c.buildRemovedReshare("b", staged)
	c.expectResult("deployer", codeApplied, "", api.MakeSecretPurge("b"))
	c.applyOperations(lateReshare, c.buildComplete())
	c.state = c.state.EnterEpoch(staged)
	require.Equal(t, [][]byte{new(certificate.HashManagerSet(staged))[:]}, listSetHashes())

	snapshot, genesis := encodeSnapshot(t, c.state), buildGenesis("n", "root")
	genesis.RestoredSnapshotDigest = new(sha256.Sum256(snapshot))[:]
	var err error
	c.state, err = Restore(buildTrust(t, genesis), bytes.NewReader(snapshot))
	require.NoError(t, err)
	require.Empty(t, listSetHashes())
	c.advanceTime(500)
	c.applyOperations(c.buildRemovedReshare("a", c.state.Managers()))
	require.Len(t, listSetHashes(), 1)
}

func TestSnapshotWithAMalformedTombstoneIsRefused(t *testing.T) {
	for name, corrupt := range map[string]func(*tombstoneStore){
		"no payload":    func(store *tombstoneStore) { store.payloads.Delete(encodePayloadKey("a", 1)) },
		"extra payload": func(store *tombstoneStore) { store.payloads.Set("b", &api.SecretPayload{}) },
		"no version":    func(store *tombstoneStore) { store.replaceSecret("a", &statepb.Secret{}) },
		"no spec":       func(store *tombstoneStore) { store.rows.Set("service/a", &statepb.StoredTombstone{ChargedBytes: 2000}) },
	} {
		c := newCluster(t)
		c.applyOperations(c.buildPutSecret("a", "value"), buildRemoveSecret("a"))
		corrupted := c.state.fork()
		corrupt(&corrupted.tombstones)
		_, err := ReadSnapshot(bytes.NewReader(encodeSnapshot(t, corrupted)))
		require.ErrorContains(t, err, "tombstone", name)
	}
}
