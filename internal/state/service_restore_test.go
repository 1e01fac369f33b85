package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (c *cluster) buildRestore(name string) *api.Operation {
	return c.getTombstone(removedServices, name).MakeRestore()
}

// requireLoss checks that the restore of name is rejected for a loss that contains expected, and then accepts it.
func (c *cluster) requireLoss(name, expected string) {
	c.t.Helper()
	c.state = reloadState(c.t, c.state)
	require.Contains(c.t, strings.Join(c.getTombstone(removedServices, name).Missing, "\n"), expected)
	restore := c.buildRestore(name)
	c.expectResult("root", codeConflict, expected, restore)
	restore.GetDeployService().AcceptsLosses = true
	c.applyOperations(restore)
}

func joinStack(stack string, operation *api.Operation) *api.Operation {
	if put := operation.GetPutSecret(); put != nil {
		put.Labels = []*api.Label{{Key: api.StackLabel, Value: stack}}
	} else {
		operation.GetDeployService().Spec.Stack = stack
	}
	return operation
}

func TestRestoreReturnsTheSecretVersionThatTheServiceHad(t *testing.T) {
	for _, removesSecret := range []bool{false, true} {
		c := newCluster(t)
		c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("password", "working"), buildDeploy("web", 1, "password"))
		c.settleTasks()
		expected, _, err := c.state.GetSecretForWorker(0, "password", 1, 0)
		require.NoError(t, err)
		c.applyOperations(c.buildPutSecret("password", "failed"))
		c.applyOperations(buildRollbackTo("web", 0))
		c.settleTasks()
		c.applyOperations(buildRemoveService("web"))
		c.settleTasks()
		c.state = reloadState(t, c.state)
		c.advanceTime(1000)
		c.applyOperations(c.buildPutSecret("password", "third"))
		var operations []*api.Operation
		if removesSecret {
			c.applyOperations(buildRemoveSecret("password"))
			c.state = reloadState(t, c.state)
			require.Len(t, c.getTombstone(removedSecrets, "password").Secret.Versions, 2)
			operations = append(operations, c.getTombstone(removedSecrets, "password").MakeRestore())
		}
		tombstone := c.getTombstone(removedServices, "web")
		require.Empty(t, tombstone.Missing)
		require.Contains(t, tombstone.Notices[0], "has version 1 of secret password")
		c.applyOperations(append(operations, tombstone.MakeRestore())...)
		actual, _, err := c.state.GetSecretForWorker(0, "password", 1, 0)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual))
		require.Zero(t, c.state.tombstones.secretUses.Len()+c.state.tombstones.payloads.Len())
	}
}

func TestRestoredServiceAlsoTriesTheNewestRegistryCredentials(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("w0"), c.buildRegistryAuthWrite("revoked"), buildPrivateDeploy("first.example/web"), buildRemoveService("web"))
	c.applyOperations(c.buildRegistryAuthWrite("rotated"))
	c.applyOperations(c.buildRestore("web"))
	credentials := c.getService("web").Spec.Task.FindCredentials()
	require.Equal(t, []uint64{1, 2}, []uint64{credentials.Version, credentials.AlternateVersion})
}

func TestRestoreNamesASecretWhoseValueIsGone(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildPutSecret("password", "own"), buildDeploy("web", 0, "password"), buildRemoveService("web"), buildRemoveSecret("password"))
	c.applyOperations(c.buildPutSecret("password", "unrelated"))
	c.requireLoss("web", `the value of secret "password"`)
}

func TestRemovedServicesDoNotBlockTheRotationOfASecret(t *testing.T) {
	c := newCluster(t)
	for index := range MaxSecretVersions + 1 {
		name := fmt.Sprint("web", index)
		c.applyOperations(c.buildPutSecret("password", name), buildDeploy(name, 0, "password"), buildRemoveService(name))
	}
	require.Len(t, c.state.findSecret("password").Versions, MaxSecretVersions)
	c.applyOperations(c.buildRestore("web1"))
	c.requireLoss("web0", `the value of secret "password"`)
	c.jumpTime(25 * hourMs)
	c.advanceTime(1000)
	require.Len(t, c.state.findSecret("password").Versions, 2, "the versions after the expiry of the tombstones")
}

func TestReplacementCoversEveryVersionInATombstone(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildPutSecret("a", "old"), buildDeploy("web", 0, "a"), buildRemoveService("web"))
	c.applyOperations(c.buildPutSecret("a", "new"), buildRemoveSecret("a"))
	staged := c.stageReplacement(3, "new")
	reshare := c.buildRemovedReshare("a", staged)
	c.applyOperations(reshare)
	c.expectResult("root", codeConflict, `version 2 of the removed secret "a" has no shares`, c.buildComplete())
	reshare.GetReshareSecret().Version, reshare.GetReshareSecret().Digest = 2, c.getTombstone(removedSecrets, "a").Secret.Versions[1].Digest
	c.applyOperations(reshare, c.buildComplete())
}

func TestRestoreTakesOnlyTheSpecOfItsTombstone(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 2), buildRemoveService("web"))
	restore := c.buildRestore("web")
	restore.GetDeployService().Spec.Task.Image = "other"
	c.expectResult("root", codeInvalid, "another spec than its tombstone", restore)
}

func TestRestoreNamesEachVolumeThatHasLostAnInstanceOfTheService(t *testing.T) {
	for name, test := range map[string]struct {
		source  string
		removal *api.RemoveVolume
		isLoss  bool
	}{
		"the volume":                  {"data", &api.RemoveVolume{Volume: "data"}, true},
		"an instance":                 {"data", &api.RemoveVolume{Volume: "data", Instance: 2}, true},
		"the instance of a past slot": {"data", &api.RemoveVolume{Volume: "data", Instance: 3}, false},
		"the volume of a slot":        {"v1{{.Task.Slot}}0", &api.RemoveVolume{Volume: "v120"}, true},
		"the volume of a past slot":   {"v1{{.Task.Slot}}0", &api.RemoveVolume{Volume: "v130"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newStoreCluster(t, 3)
			for _, operation := range []*api.Operation{buildMountingDeploy("db", 3, &api.Mount{Source: test.source}), buildScale("db", 2), buildRemoveService("db")} {
				c.applyOperations(operation)
				c.settleCopies()
			}
			c.state = reloadState(t, c.state)
			c.applyOperations(&api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: test.removal}})
			// Another service creates the data again, empty.
			for _, operation := range []*api.Operation{buildMountingDeploy("other", 3, &api.Mount{Source: test.source}), buildRemoveService("other")} {
				c.settleCopies()
				c.applyOperations(operation)
			}
			if test.isLoss {
				c.requireLoss("db", fmt.Sprintf("from volume %q", test.removal.Volume))
			} else {
				c.applyOperations(c.buildRestore("db"))
			}
		})
	}
}

func TestRestoreOfARemovalAtLevel5NamesARemovedVolume(t *testing.T) {
	c := newClusterAtLevel(t, 5)
	deploy := buildMountingDeploy("db", 1, &api.Mount{Source: "data"})
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}
	c.applyOperations(buildAddContainerWorker("w0"), deploy)
	c.applyOperations(buildRemoveService("db"))
	c.applyOperations(buildRemoveVolume("data"))
	c.executeReports(&statepb.Report{FeatureLevel: 6}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 6}}})
	require.Contains(t, c.getTombstone(removedServices, "db").Notices[0], "new virtual address")
	c.requireLoss("db", `from volume "data"`)
}

func TestRestoreAndRollbackAreNotAmbiguous(t *testing.T) {
	// Both images have the same VOLUME path.
	buildMember := func(name string) *api.Operation {
		return joinStack("shop", buildMountingDeploy(name, 1, &api.Mount{Source: api.FormatImageVolumeName(name, "/mnt/0")}))
	}
	for _, isRollback := range []bool{false, true} {
		t.Run(fmt.Sprint("isRollback=", isRollback), func(t *testing.T) {
			c := newStoreCluster(t, 2)
			c.applyOperations(buildMember("queue"), buildMember("sessions"))
			c.settleCopies()
			if isRollback {
				c.applyOperations(joinStack("shop", buildMountingDeploy("queue", 1)))
				c.applyOperations(buildRollbackTo("queue", 1))
			} else {
				c.applyOperations(buildRemoveService("queue"))
				c.applyOperations(c.buildRestore("queue"))
			}
		})
	}
}

func TestRestoredWriterRejoinsOnlyItsOwnWriterSet(t *testing.T) {
	c, data := newStoreCluster(t, 2), &api.Mount{Source: "data"}
	c.applyOperations(buildMountingDeploy("a", 1, data), buildMountingDeploy("b", 1, data))
	c.applyOperations(buildRemoveService("a"), buildRemoveService("b"))
	c.applyOperations(c.buildRestore("a"))
	c.applyOperations(c.buildRestore("b"))
	c.settleCopies()
	require.EqualValues(t, 2, c.getService("a").RunningTasks+c.getService("b").RunningTasks)

	c.applyOperations(buildRemoveService("a"), buildRemoveService("b"))
	c.applyOperations(buildMountingDeploy("successor", 1, data))
	c.expectResult("root", codeConflict, `service "successor" writes volume`, c.buildRestore("a"))
}

func TestKeyOfOneMemberRestoresItToItsStack(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("web", roleDeployer, "shop_web"),
		joinStack("shop", c.buildPutSecret("shop_web_key", "value")), joinStack("shop", buildDeploy("shop_web", 0, "shop_web_key")))
	c.expectResult("web", codeApplied, "", buildRemoveService("shop_web"), buildRemoveSecret("shop_web_key"))
	c.expectResult("web", codeDenied, "cannot add to the stack", joinStack("shop", buildDeploy("shop_web", 0)))
	c.expectResult("web", codeApplied, "", c.getTombstone(removedSecrets, "shop_web_key").MakeRestore(), c.buildRestore("shop_web"))
}

func TestTombstonesOfAStackNameItsLostMembers(t *testing.T) {
	c := newCluster(t)
	listLost := func() []string {
		c.state = reloadState(t, c.state)
		return c.getTombstone(removedSecrets, "key").MissingStackMembers
	}
	for _, name := range []string{"pruned", "a", "b", "c", "d"} {
		c.applyOperations(joinStack("shop", buildDeploy(name, 0)))
	}
	c.applyOperations(joinStack("shop", c.buildPutSecret("key", "value")), buildRemoveService("pruned"))
	c.ageTombstones(hourMs)
	continued := buildRemoveService("d")
	continued.GetRemoveService().ContinuesStackRemoval = true
	c.applyOperations(buildRemoveService("a"), buildRemoveService("b"), buildRemoveService("c"))
	c.applyOperations(continued)
	require.Equal(t, c.getTombstone(removedServices, "a").RemovalNumber, c.getTombstone(removedServices, "d").RemovalNumber)
	c.ageTombstones(hourMs)
	c.applyOperations(buildRemoveSecret("key"), api.MakeServicePurge("c"))
	c.ageTombstones(22 * hourMs)
	require.Empty(t, listLost(), "after a purge, and the expiry of an earlier removal")
	c.applyOperations(buildDeploy("b", 0), buildRemoveService("b"))
	require.Equal(t, []string{`service "b"`}, listLost())
	c.ageTombstones(hourMs)
	require.Equal(t, []string{`service "b"`, `service "a"`, `service "d"`}, listLost())

	beforeNewRemoval := c.state
	c.applyOperations(joinStack("shop", buildDeploy("e", 0)), buildRemoveService("e"))
	require.Empty(t, listLost())
	c.state = beforeNewRemoval
	c.ageTombstones(24 * hourMs)
	require.Zero(t, c.state.tombstones.rows.Len()+c.state.tombstones.byStack.Len())
}

func TestDisplacedMembersOfAStackAreCounted(t *testing.T) {
	c, value := newCluster(t), strings.Repeat("x", api.MaxSecretBytes)
	const secretCount = maxTombstoneBytes/api.MaxSecretBytes + maxLostMembers + 1
	for index := range secretCount {
		c.applyOperations(joinStack("shop", c.buildPutSecret(fmt.Sprint("s", index), value)), buildRemoveSecret(fmt.Sprint("s", index)))
		c.advanceTime(1000)
	}
	lost := c.getTombstone(removedSecrets, fmt.Sprint("s", secretCount-1)).MissingStackMembers
	lostCount := secretCount - len(c.listTombstoneNames("root", removedSecrets))
	require.Equal(t, []string{`secret "s0"`, fmt.Sprint(lostCount-maxLostMembers, " further services or secrets")}, []string{lost[0], lost[maxLostMembers]})
}

func TestKeyOfOneMemberCannotRestoreToItsStackAtLevel5(t *testing.T) {
	c := newClusterAtLevel(t, 5)
	c.applyOperations(buildAddOperator("team", roleDeployer, "team"), joinStack("other", c.buildPutSecret("team-stack", "value")), buildRemoveSecret("team-stack"))
	c.expectResult("team", codeDenied, "cannot add to the stack", c.getTombstone(removedSecrets, "team-stack").MakeRestore())
}
