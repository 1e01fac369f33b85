package executebench

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// addVolume gives each slot of volumePercent of the container services a local volume, if operation deploys one.
func addVolume(operation *api.Operation, volumePercent int) {
	service := operation.GetDeployService().GetSpec()
	if !service.GetTask().IsContainer() || service.Task.Container != nil || int(crc32.ChecksumIEEE([]byte(service.Name))%100) >= volumePercent {
		return
	}
	mount := &api.Mount{Source: service.Name + "-{{.Task.Slot}}", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_LOCAL}
	service.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{mount}}
}

// reportStores has each container worker state the key of its volume store, and its tunnel.
func (r *recorder) reportStores(fleet *trace.Fleet) error {
	var conditions []*statepb.WorkerCondition
	for _, worker := range fleet.ListWorkers() {
		if worker.RunsContainers && !r.state.IsBelowLevel5() {
			storeKey := sha256.Sum256([]byte(worker.Name))
			conditions = append(conditions, &statepb.WorkerCondition{
				WorkerKey: derivePublicKey(worker.Name), VolumeStore: &api.VolumeStoreStatus{Key: storeKey[:]}, Tunnel: worker.DeriveTunnel(),
			})
		}
	}
	defer func() { r.reporters.conditions = nil }()
	for r.reporters.conditions = range slices.Chunk(conditions, statepb.MaxReportConditions) {
		if err := r.executeBlock(clockReportIntervalMs); err != nil {
			return err
		}
	}
	return nil
}

// copyOrderKey identifies an order to write the marker of a volume's copy.
type copyOrderKey struct {
	copyID        uint64
	markerVersion uint32
}

// followAssignments queues what container workers report about their changed assignments: the outcomes of new copy orders,
// and the starts of the tasks that are no longer held.
func (r *reporters) followAssignments(clockMs int64, after *state.State, changedWorkers []uint32) {
	for _, index := range changedWorkers {
		assignment, _, _ := after.Fleet().GetAssignment(index)
		for _, order := range assignment.GetCopyOrders() {
			key := copyOrderKey{order.Marker.CopyId, order.Marker.Version}
			if r.seenOrders[key] || len(assignment.StoreKey) == 0 {
				continue
			}
			r.seenOrders[key] = true
			r.queueUpdate(clockMs, r.keyRegions[string(assignment.WorkerKey)], pendingUpdate{volumeUpdate: &statepb.VolumeUpdate{
				WorkerIndex: index, StoreKeyPrefix: binary.BigEndian.Uint64(assignment.StoreKey), CopyId: key.copyID,
				MarkerVersion: key.markerVersion, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE,
			}})
		}
		for _, task := range assignment.GetTasks() {
			if start := r.heldStarts[task.Id]; start != nil && !task.Held {
				delete(r.heldStarts, task.Id)
				r.queueUpdate(clockMs, r.keyRegions[string(assignment.WorkerKey)], pendingUpdate{update: start})
			}
		}
	}
}
