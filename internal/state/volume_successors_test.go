package state

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
)

func TestServiceWithoutMountsCannotSilentlyReplaceOneWithAGeneratedVolume(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildMountingDeploy("db", 1, &api.Mount{Source: api.FormatImageVolumeName("db", "/mnt/0")}))
	c.settleCopies()
	c.expectResult("root", codeConflict, `the removed service "db" has left its data`, buildMountingDeploy("postgres", 1), buildRemoveService("db"))
	c.applyOperations(buildRemoveService("db"))
	c.expectResult("root", codeConflict, "an earlier service with its name has left its data", buildMountingDeploy("db", 1))
	disposable := &api.Mount{Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE}
	c.applyOperations(buildMountingDeploy("postgres", 1, disposable), buildMountingDeploy("db", 1, disposable))
}

func TestRenameAfterARemovalCannotSilentlyDropAGeneratedVolume(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildMountingDeploy("db", 1, &api.Mount{Source: api.FormatImageVolumeName("db", "/mnt/0")}))
	c.settleCopies()
	c.applyOperations(buildRemoveService("db"))
	c.settleTasks()
	c.state = reloadState(t, c.state)
	c.expectResult("root", codeConflict, "a removed service with its image's repository has left its data", buildMountingDeploy("postgres", 1))
	c.applyOperations(buildRemoveVolume(strings.Replace(api.FormatImageVolumeName("db", "/mnt/0"), "{{.Task.Slot}}", "1", 1)))
	c.applyOperations(buildMountingDeploy("postgres", 1))
}
