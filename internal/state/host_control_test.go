package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func buildReadOnlyBindDeploy(name, source string) *api.Operation {
	mount := &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: source, Target: "/host", ReadOnly: true}
	return buildContainerDeploy(name, 1, &api.ContainerSpec{Mounts: []*api.Mount{mount}})
}

func TestReadOnlyGrantGivesNoControlOfTheHost(t *testing.T) {
	for source, cleaned := range map[string]string{
		"/proc": "/proc", "//proc/1/root/": "/proc/1/root", "/etc/../run": "/run", "/var/run/docker.sock": "/var/run/docker.sock",
		"/var/lock": "/var/lock", "/dev/shm": "/dev/shm", "/dev/fd/3": "/dev/fd/3", "/srv/engine.sock": "/srv/engine.sock",
	} {
		c, permission := newCluster(t), "bind-host-control:"+cleaned
		c.applyOperations(buildAddContainerWorker("engine"))
		c.expectResult("root", codeInvalid, permission, buildUpdateGrant("web", "bind-read-only:"+source, ""))
		c.expectResult("root", codeDenied, "quorate grant add web "+permission, buildReadOnlyBindDeploy("web", source))
		c.applyOperations(buildUpdateGrant("web", "bind-host-control:"+source, ""), buildUpdateGrant("writer", "bind:"+source, ""))
		c.applyOperations(buildReadOnlyBindDeploy("web", source), buildReadOnlyBindDeploy("writer", source))
		c.expectResult("root", codeConflict, "still uses "+permission, buildUpdateGrant("web", "", permission))

		writable := buildReadOnlyBindDeploy("web", source)
		writable.GetDeployService().Spec.Task.Container.Mounts[0].ReadOnly = false
		c.expectResult("root", codeDenied, "quorate grant add web bind:"+cleaned, writable)
	}
}

func TestOtherPathsKeepTheReadOnlyPermission(t *testing.T) {
	for _, source := range []string{"/", "/var", "/process", "/runtime", "/srv/proc"} {
		c := newCluster(t)
		c.expectResult("root", codeInvalid, "needs only", buildUpdateGrant("web", "bind-host-control:"+source, ""))
		c.applyOperations(buildAddContainerWorker("engine"), buildUpdateGrant("web", "bind-read-only:"+source, ""))
		c.applyOperations(buildReadOnlyBindDeploy("web", source))
	}
}

func TestRaiseRenamesReadOnlyGrantsThatControlTheHost(t *testing.T) {
	for _, level := range []uint32{2, 3, 4} {
		c := newClusterAtLevel(t, level)
		c.expectResult("root", codeInvalid, "unknown permission", buildUpdateGrant("web", "bind-host-control:/proc", ""))
		c.applyOperations(buildAddContainerWorker("engine"), buildUpdateGrant("unused", "bind-read-only:/run", ""),
			buildUpdateGrant("web", "bind-read-only:/etc bind-read-only:/proc bind-read-only:/var/run/docker.sock", ""))
		c.applyOperations(buildReadOnlyBindDeploy("web", "/proc"))
		c.settleTasks()
		taskIDs := c.listTaskIDs(0)
		require.Len(t, taskIDs, 1)
		require.Contains(t, strings.Join(c.state.PlanRaise().Warnings, "\n"), `service "unused", bind-read-only: becomes bind-host-control:/run`)

		c.executeReports(&statepb.Report{FeatureLevel: 5}, 0, 1, 2, 3)
		c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 5}}})
		c.advanceTime(10_000)
		c.state = reloadState(t, c.state)
		require.Equal(t, taskIDs, c.listTaskIDs(0), "tasks after the raise from level %d", level)
		grants := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS}).Grants
		require.Equal(t, []string{"bind-host-control:/run"}, grants[0].Permissions)
		require.Equal(t, []string{"bind-host-control:/proc", "bind-host-control:/var/run/docker.sock", "bind-read-only:/etc"}, grants[1].Permissions)
		for _, grant := range grants {
			normalized, err := currentPermissionRules.normalize(grant.Permissions)
			require.NoError(t, err)
			require.Equal(t, grant.Permissions, normalized)
			require.Empty(t, currentPermissionRules.listUncovered(c.state.Fleet(), grant.Service, grant.Permissions))
		}
		c.applyOperations(buildReadOnlyBindDeploy("web", "/var/run/docker.sock"))
		c.applyOperations(&api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "web", Revision: 1}}})
		c.applyOperations(buildUpdateGrant("unused", "", "bind-host-control:/run"))
	}
}
