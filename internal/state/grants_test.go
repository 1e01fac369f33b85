package state

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

var pinnedImage = "registry.test/web@sha256:" + strings.Repeat("a", 64)

func buildContainerDeploy(name string, replicas uint32, container *api.ContainerSpec) *api.Operation {
	operation := buildDeploy(name, replicas)
	operation.GetDeployService().Spec.Task = &api.TaskSpec{Image: pinnedImage, Container: container}
	return operation
}

func buildAddContainerWorker(name string) *api.Operation {
	operation := buildAddWorker(name)
	operation.GetAddWorker().Spec.Runtime = api.Runtime_RUNTIME_CONTAINER
	return operation
}

func buildUpdateGrant(service, added, removed string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{
		Service: service, AddPermissions: strings.Fields(added), RemovePermissions: strings.Fields(removed),
	}}}
}

func TestEveryWayOutOfAContainerNeedsAGrant(t *testing.T) {
	const bind = api.MountType_MOUNT_TYPE_BIND
	withMount := func(mount *api.Mount) *api.ContainerSpec {
		mount.Target = "/mnt"
		return &api.ContainerSpec{Mounts: []*api.Mount{mount}}
	}
	for permission, container := range map[string]*api.ContainerSpec{
		"privileged":            {Privileged: true},
		"host-network":          {HostNetwork: true},
		"host-pid":              {HostPid: true},
		"host-ipc":              {HostIpc: true},
		"capability:SYS_ADMIN":  {CapAdd: []string{"cap_sys_admin"}},
		"capability:ALL":        {CapAdd: []string{"all"}},
		"bind:/etc":             withMount(&api.Mount{Type: bind, Source: "/srv/../etc/"}),
		"bind:/srv/link":        withMount(&api.Mount{Type: bind, Source: "/srv/link"}),
		"bind:/proc":            withMount(&api.Mount{Type: bind, Source: "/proc", ReadOnly: true, Propagation: "rshared"}),
		"bind:/media":           withMount(&api.Mount{Type: bind, Source: "/media", ReadOnly: true, Propagation: "rslave"}),
		"bind-read-only:/sys":   withMount(&api.Mount{Type: bind, Source: "/sys", ReadOnly: true}),
		"external-volume:old":   withMount(&api.Mount{Source: "old", External: true}),
		"volume-driver:local":   withMount(&api.Mount{Source: "root", VolumeOptions: []*api.Label{{Key: "device", Value: "/"}}}),
		"volume-driver:storage": withMount(&api.Mount{VolumeDriver: "storage"}),
	} {
		c := newCluster(t)
		c.applyOperations(buildAddContainerWorker("engine"), buildAddOperator("alice", api.Role_ROLE_DEPLOYER, ""),
			buildUpdateGrant("web", "bind:/srv bind-read-only:/etc bind-host-control:/proc capability:NET_RAW", ""), buildUpdateGrant("other", permission, ""))
		for _, signer := range []string{"alice", "root"} {
			c.expectResult(signer, codeDenied, "quorate grant add web "+permission, buildContainerDeploy("web", 1, container))
		}
		require.Zero(t, len(c.listTaskIDs(0)), "tasks before the grant")
		c.expectResult("alice", codeDenied, "role admin", buildUpdateGrant("web", permission, ""))
		c.applyOperations(buildUpdateGrant("web", permission, ""))
		c.state = reloadState(t, c.state)
		c.expectResult("alice", codeApplied, "", buildContainerDeploy("web", 1, container))
		c.expectResult("root", codeConflict, "still uses "+permission, buildUpdateGrant("web", "", permission))
	}
}

func TestRollbackCannotRestoreARevokedPermission(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("engine"), buildUpdateGrant("web", "privileged", ""))
	c.applyOperations(buildContainerDeploy("web", 0, &api.ContainerSpec{Privileged: true}))
	c.applyOperations(buildContainerDeploy("web", 0, nil))
	c.advanceTime(10_000)
	c.applyOperations(buildUpdateGrant("web", "", "privileged"))
	rollback := &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "web", Revision: 1}}}
	c.expectResult("root", codeDenied, "grant add web privileged", rollback)
	require.Equal(t, uint64(2), c.getService("web").Revision, "revision")
}

func TestGrantsAreValidatedAndListed(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("team", api.Role_ROLE_VIEWER, "team-"), buildUpdateGrant("bank", "host-pid", ""),
		buildUpdateGrant("team-web", "capability:cap_bpf bind:/srv/ capability:BPF", ""))
	for _, permission := range []string{"root", "bind", "bind:srv", "capability:FLY", "privileged:yes"} {
		c.expectResult("root", codeInvalid, "", buildUpdateGrant("web", permission, ""))
	}
	c.expectResult("root", api.ResultCode_RESULT_CODE_NOT_FOUND, "has no permission", buildUpdateGrant("bank", "", "host-ipc"))
	grants := c.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS}).Grants
	require.Equal(t, "1 [bind:/srv capability:BPF]", fmt.Sprint(len(grants), grants[0].Permissions), "grants")
	c.applyOperations(buildUpdateGrant("bank", "", "host-pid"))
	require.Zero(t, len(c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS, Service: "bank"}).Grants), "grants of bank")
}

func TestPrefixLimitsVolumesAndNetworks(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("team", api.Role_ROLE_DEPLOYER, "team-"))
	deploy := buildContainerDeploy("team-web", 1, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "bank_data", Target: "/data"}}})
	c.expectResult("team", codeDenied, `"bank_data" does not`, deploy)
	task := deploy.GetDeployService().Spec.Task
	task.Container.Mounts[0].Source, task.Networks = "team-data", []*api.NetworkAttachment{{Name: "bank_default"}}
	c.expectResult("team", codeDenied, `"bank_default" does not`, deploy)
	task.Networks[0].Name = "team-default"
	c.expectResult("team", codeApplied, "", deploy)
}

func TestContainersAndSimulatedTasksStayOnTheirOwnWorkers(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("plain"), buildDeploy("early", 1))
	c.applyOperations(buildAddContainerWorker("engine"))
	c.expectResult("root", codeInvalid, "has no digest", buildDeploy("web", 3))
	c.applyOperations(buildContainerDeploy("web", 3, nil), buildScale("early", 4))
	require.Equal(t, "4 3", fmt.Sprint(len(c.listTaskIDs(0)), len(c.listTaskIDs(1))), "tasks by worker")
	for _, task := range c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS}).Tasks {
		require.Equal(t, task.Service == "web", task.Runtime == api.Runtime_RUNTIME_CONTAINER, "whether a task of "+task.Service+" is a container")
	}

	// The image may have a health check, so a container's start does not make it ready.
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: c.listTaskIDs(1)[0], Started: true}}}, 0, 1)
	require.Zero(t, c.getService("web").RunningTasks, "running containers")

	c.applyOperations(buildRemoveWorker("engine"))
	c.advanceTime(10_000)
	require.Equal(t, int(c.getService("early").DesiredTasks), len(c.listTaskIDs(0)), "tasks of the remaining worker")
	c.expectResult("root", codeInvalid, "has no digest", buildDeploy("web", 3))
	simulated := buildDeploy("web", 3)
	simulated.GetDeployService().Spec.Task.Runtime = api.Runtime_RUNTIME_STAND_IN.Enum()
	c.expectResult("root", codeInvalid, "stand-ins cannot replace", simulated)
}

func TestOneManagerCannotEndAHold(t *testing.T) {
	c, update := newCluster(t), buildContainerDeploy("web", 1, nil)
	c.applyOperations(buildAddContainerWorker("w0"), buildContainerDeploy("web", 1, nil))
	c.settleTasks()
	update.GetDeployService().Spec.Task.Image = strings.Replace(pinnedImage, "web", "next", 1)
	c.applyOperations(update)
	prepared := &statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: c.listTaskIDs(0)[1], Prepared: true}}}
	for signer, expectedCount := range []int{2, 1} {
		c.executeReports(prepared, signer)
		require.Equal(t, expectedCount, len(c.listTaskIDs(0)), "assigned tasks")
		require.False(t, c.state.NeedsStatusUpdate(signer, 0, prepared.StatusUpdates[0]), "whether the status update is needed again")
	}
}

func TestEndpointOfAContainerHasItsOwnAddress(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("engine"), buildUpdateGrant("agent", "host-network", ""))
	c.applyOperations(buildContainerDeploy("agent", 1, &api.ContainerSpec{HostNetwork: true}), buildContainerDeploy("web", 1, nil))
	c.settleTasks()
	endpoints := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS}).Endpoints
	require.Len(t, endpoints, 2)
	require.False(t, endpoints[0].HasOwnNetwork || endpoints[0].TaskAddress != "", "endpoint on the host's network: %v", endpoints[0])
	require.True(t, endpoints[1].HasOwnNetwork)
	address := netip.MustParseAddr(endpoints[1].TaskAddress).As4()
	require.Equal(t, c.state.getStore().FindTask(endpoints[1].TaskId).Address, binary.BigEndian.Uint32(address[:]))
}
