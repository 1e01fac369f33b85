package state

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

// newStoreCluster returns workerCount container workers, w0 and so on, that have reported their stores.
func newStoreCluster(t testing.TB, workerCount int) *cluster {
	c := newCluster(t)
	var operations []*api.Operation
	var conditions []*statepb.WorkerCondition
	for index := range workerCount {
		operation := buildAddContainerWorker(fmt.Sprint("w", index))
		worker := operation.GetAddWorker().Spec
		operations = append(operations, operation)
		conditions = append(conditions, &statepb.WorkerCondition{WorkerKey: worker.Key, VolumeStore: &api.VolumeStoreStatus{Key: derivePublicKey("store " + worker.Name)}})
	}
	for chunk := range slices.Chunk(operations, MaxOperations) {
		c.applyOperations(chunk...)
	}
	for chunk := range slices.Chunk(conditions, statepb.MaxReportConditions) {
		c.executeReports(&statepb.Report{WorkerConditions: chunk}, 0, 1)
	}
	return c
}

// settleCopies confirms every order, start and stop until the fleet has nothing left to do.
func (c *cluster) settleCopies() {
	for {
		c.settleTasks()
		var updates []*statepb.VolumeUpdate
		for index := range c.state.Fleet().ListWorkers() {
			assignment, _, _ := c.state.Fleet().GetAssignment(index)
			for _, order := range assignment.GetCopyOrders() {
				updates = append(updates, &statepb.VolumeUpdate{
					WorkerIndex: index, StoreKeyPrefix: binary.BigEndian.Uint64(assignment.StoreKey), CopyId: order.Marker.CopyId,
					MarkerVersion: order.Marker.Version, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE,
				})
			}
		}
		if len(updates) == 0 {
			return
		}
		for chunk := range slices.Chunk(updates, statepb.MaxReportVolumeUpdates) {
			c.executeReports(&statepb.Report{VolumeUpdates: chunk}, 0, 1)
		}
	}
}

func buildMountingDeploy(name string, replicas uint32, mounts ...*api.Mount) *api.Operation {
	container := &api.ContainerSpec{}
	for index, mount := range mounts {
		mount = mount.CloneVT()
		mount.Target = fmt.Sprint("/mnt/", index)
		container.Mounts = append(container.Mounts, mount)
	}
	return buildContainerDeploy(name, replicas, container)
}

func buildMoveVolume(volume, worker string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: &api.MoveVolume{Volume: volume, Instance: 1, Worker: worker, WithoutData: true}}}
}

func buildRemoveVolume(volume string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: &api.RemoveVolume{Volume: volume}}}
}

func TestRejectedVolumeCommandChangesNothing(t *testing.T) {
	c, data := newStoreCluster(t, 2), &api.Mount{Source: "data"}
	c.applyOperations(buildMountingDeploy("db", 1, data), buildMountingDeploy("next", 0, &api.Mount{Source: "logs"}))
	c.applyOperations(buildMountingDeploy("next", 0, data))
	c.settleCopies()
	c.expectResult("root", codeConflict, `service "db" writes volume "data"`, buildMountingDeploy("other", 1, data, &api.Mount{Source: "new"}))
	c.expectResult("root", codeConflict, `service "db" writes volume "data"`, buildScale("next", 1))
	c.expectResult("root", codeConflict, "needs 2 new instances", buildScale("db", 3), buildRemoveService("next"))
	require.False(t, c.state.Fleet().HasService("other"))
	require.Nil(t, c.state.getStore().Catalog.FindVolume("new"))
	require.Equal(t, []uint32{1, 0}, []uint32{c.getService("db").DesiredTasks, c.getService("next").DesiredTasks})

	// The rules judge the outcome, so the order of the operations does not matter.
	c.applyOperations(buildScale("next", 1), buildScale("db", 0))
	c.settleCopies()
	require.EqualValues(t, 1, c.getService("next").RunningTasks)
	require.Equal(t, encodeSnapshot(t, c.state), encodeSnapshot(t, reloadState(t, c.state)))
}

func TestPrefixesAndRolesApplyToVolumes(t *testing.T) {
	c := newStoreCluster(t, 3)
	hostPath := &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/srv/www"}
	c.applyOperations(buildAddOperator("team", api.Role_ROLE_DEPLOYER, "team"), buildAddOperator("scaler", api.Role_ROLE_SCALER, ""),
		buildUpdateGrant("secret", "bind:/srv/www", ""), buildUpdateGrant("team-web", "bind:/srv/www", ""))
	c.applyOperations(buildMountingDeploy("secret", 1, hostPath, &api.Mount{Source: "secret-data"}))
	c.expectResult("team", codeApplied, "", buildMountingDeploy("team-db", 1, &api.Mount{Source: "team-data"}))
	c.settleCopies()

	for _, stated := range []string{"secret-data", "secret:/srv/www", "secret-data{{/*@team-*/}}"} {
		c.expectResult("team", codeDenied, "is limited to names", buildMountingDeploy("team-web", 1, &api.Mount{Source: "team-x", Volume: stated, ReadOnly: true}))
	}
	effects := c.expectResult("team", codeConflict, "could mean volume outside the key's prefix", buildMountingDeploy("team-web", 1, hostPath))
	require.NotContains(t, effects.Results[0].Message, "secret")
	c.expectResult("team", codeDenied, "is limited to names", buildRemoveVolume("secret-data"))
	c.expectResult("team", codeDenied, "is limited to names", buildMoveVolume("secret-data", ""))
	c.expectResult("scaler", codeDenied, "needs the role deployer", buildMoveVolume("team-data", ""))
	c.expectResult("team", codeDenied, "needs the role admin", &api.Operation{Kind: &api.Operation_SelectVolume{SelectVolume: &api.SelectVolume{Volume: "team-data"}}})
	c.expectResult("team", codeApplied, "", buildMoveVolume("team-data", ""))

	// A service of another team has joined the group.
	c.applyOperations(buildMountingDeploy("backup", 1, &api.Mount{Source: "team-data", ReadOnly: true}))
	c.expectResult("team", codeDenied, "a service outside the key's prefix", buildMoveVolume("team-data", ""))
	c.expectResult("team", codeApplied, "", buildRemoveService("team-db"))
	c.settleCopies()
	c.expectResult("team", codeConflict, "a service outside the key's prefix uses volume", buildRemoveVolume("team-data"))
}

func TestBoundedKeyMovesVolumesOnlyToItsWorkers(t *testing.T) {
	c := newStoreCluster(t, 3)
	c.applyOperations(buildAddBounded("team", api.Role_ROLE_DEPLOYER, "team", &api.OperatorBounds{Constraints: []string{"node.hostname!=w1"}}),
		buildMountingDeploy("team-db", 1, &api.Mount{Source: "team-data"}))
	c.settleCopies()
	c.expectResult("team", codeConflict, "the constraints of the signer's key", buildMoveVolume("team-data", "w1"))
	c.expectResult("team", codeApplied, "", buildMoveVolume("team-data", ""))
	require.Len(t, c.listTaskIDs(2), 1)
}

func TestVolumeHasALimitOfServices(t *testing.T) {
	c, reader := newStoreCluster(t, 1), &api.Mount{Source: "data", ReadOnly: true}
	for index := range store.MaxVolumeServices {
		c.applyOperations(buildMountingDeploy(fmt.Sprint("s", index), 0, reader))
	}
	c.expectResult("root", codeQuota, "is mounted by 64 services", buildMountingDeploy("last", 0, reader))
	c.applyOperations(buildMountingDeploy("last", 0, reader), buildRemoveService("s0"))
}

func TestNewVolumeHasALimitOfOptions(t *testing.T) {
	c, mount := newStoreCluster(t, 1), &api.Mount{Source: "data"}
	for index := range 5 {
		mount.VolumeOptions = append(mount.VolumeOptions, &api.Label{Key: fmt.Sprint("o", index), Value: strings.Repeat("x", 4000)})
	}
	c.applyOperations(buildUpdateGrant("db", "volume-driver:local", ""))
	c.expectResult("root", codeInvalid, "the limit is 16384", buildMountingDeploy("db", 1, mount))
}

var perSlotMount = &api.Mount{Source: "{{.Service.Name}}-{{.Task.Slot}}"}

// BenchmarkLongestVolumeBlock reports the longest block of commands at the limits of the volume rules, and of those that follow.
func BenchmarkLongestVolumeBlock(b *testing.B) {
	const replicas = 30_000
	named, shared := &api.Mount{Source: "data"}, &api.Mount{Source: "archive", Scope: api.MountScope_MOUNT_SCOPE_SHARED}
	byWorker := &api.Mount{Source: "data", InstanceMode: api.InstanceMode_INSTANCE_MODE_WORKER}
	var sharers, manyMounts []*api.Operation
	var mounts []*api.Mount
	for index := range store.MaxVolumeServices {
		sharers = append(sharers, buildMountingDeploy(fmt.Sprint("s", index), store.MaxGroupInstances-1,
			&api.Mount{Source: "part-{{.Task.Slot}}", ReadOnly: true}, &api.Mount{Source: "logs", ReadOnly: true}))
		mounts = append(mounts, &api.Mount{Source: fmt.Sprint("v", index)})
	}
	for index := range store.MaxVolumeServices {
		manyMounts = append(manyMounts, buildMountingDeploy(fmt.Sprint("s", index), 1, mounts...))
	}
	type commands = [][]*api.Operation
	rename := func(mount *api.Mount) commands {
		return commands{{buildMountingDeploy("db", replicas, mount)}, {buildRemoveService("db"), buildMountingDeploy("new", replicas, mount)}, {buildRemoveService("new")}}
	}
	var removals, slotSharers []*api.Operation
	var slotMounts []*api.Mount
	for index := range 25 {
		removals = append(removals, buildRemoveWorker(fmt.Sprint("w", index)))
	}
	for index := range store.MaxVolumeServices {
		slotMounts = append(slotMounts, &api.Mount{Source: fmt.Sprint(strings.Repeat("x", 200), index, "-{{.Task.Slot}}")})
	}
	for index := range store.MaxVolumeServices {
		slotSharers = append(slotSharers, buildMountingDeploy(fmt.Sprint("s", index), 4, slotMounts...))
	}
	removeRegion := func(mounts ...*api.Mount) commands {
		update := buildMountingDeploy("db", replicas, mounts...)
		update.GetDeployService().Spec.Labels = []*api.Label{{Key: "changed"}}
		return commands{{buildMountingDeploy("db", replicas, mounts...)}, removals, {update}, {buildRemoveService("db")}}
	}
	for _, test := range []struct {
		name        string
		workerCount int
		commands    commands
	}{
		{"volume for each slot", 2000, rename(&api.Mount{Source: "data-{{.Task.Slot}}"})},
		{"instance for each slot", replicas, append(rename(named), []*api.Operation{buildRemoveVolume("data")})},
		{"instance for each worker", 20, append(rename(byWorker), []*api.Operation{buildRemoveVolume("data")})},
		{"shared volume", 2000, rename(shared)},
		{"removal with copies of workers", 100, removeRegion(byWorker, &api.Mount{Source: "logs", InstanceMode: byWorker.InstanceMode})},
		{"removal with volumes of slots", 100, removeRegion(perSlotMount)},
		{"removal with a shared volume", 100, removeRegion(shared)},
		{"most mounts of each slot", 2, commands{slotSharers, slotSharers[:16], slotSharers[:4], {buildRemoveWorker("w0")}}},
		{"largest command", 2000, commands{{buildMountingDeploy("db", 250_000, perSlotMount)}}},
		{"largest group", 10, commands{sharers[:1], sharers[1:2], sharers[2:3], sharers[3:]}},
		{"most mounts and services", 10, commands{manyMounts, manyMounts[:8], {buildMoveVolume("v0", "")}}},
	} {
		b.Run(test.name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				c := newStoreCluster(b, test.workerCount)
				c.longestBlock = 0
				for _, operations := range test.commands {
					// The previous command has used the signer's byte budget.
					c.advanceTime(10_000)
					result := c.executeBlock(nil, c.openSession("root").buildCommand(operations...)).Results[0]
					commandDuration := c.longestBlock
					c.settleCopies()
					b.Log(commandDuration, c.longestBlock, c.state.Fleet().Summarize().RunningTasks, result.Code, result.Message)
					longest, c.longestBlock = max(longest, c.longestBlock), 0
				}
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-block-ms")
		})
	}
}

// BenchmarkScaleContainers is BenchmarkScaleCommands for containers without volumes, and with one that each slot has had before.
func BenchmarkScaleContainers(b *testing.B) {
	const commandCount = 32
	for _, mount := range []*api.Mount{{Type: api.MountType_MOUNT_TYPE_TMPFS}, perSlotMount, {Source: "{{.Service.Name}}"}} {
		b.Run("source="+mount.Source, func(b *testing.B) {
			c, random := newStoreCluster(b, 2000), rand.New(rand.NewPCG(1, 1))
			for index := range benchmarkServiceCount {
				c.applyOperations(buildMountingDeploy(fmt.Sprint("web", index), 31, mount))
			}
			c.settleCopies()
			client := c.openSession("root")
			var removedReplicas [benchmarkServiceCount]uint32
			var reports []Report
			var elapsed time.Duration
			for b.Loop() {
				var commands []*Command
				client.acknowledged = client.sequence
				for range commandCount {
					service := random.IntN(benchmarkServiceCount)
					removedReplicas[service] ^= 1
					commands = append(commands, client.buildCommand(buildScale(fmt.Sprint("web", service), 31-removedReplicas[service])))
				}
				start := time.Now()
				effects := c.executeBlock(reports, commands...)
				elapsed += time.Since(start)
				require.Len(b, effects.Results, commandCount)
				report := &statepb.Report{}
				for _, change := range effects.TaskChanges {
					report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Started: true, Healthy: true, Exited: !change.Start})
				}
				reports = c.buildReports(report, 0, 1, 2, 3)
			}
			b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N*commandCount), "execute-ns/command")
		})
	}
}

func TestMoveToAWorkerThatHasNotYetReportedItsStoreIsAccepted(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildMountingDeploy("db", 1, &api.Mount{Source: "data"}))
	c.settleCopies()
	join := buildAddContainerWorker("new")
	join.GetAddWorker().Spec.Address = "192.0.2.7"
	c.applyOperations(join)
	move := buildMoveVolume("data", "new")
	move.GetMoveVolume().WithoutData = false
	c.expectResult("root", codeApplied, "", move)
}
