package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// volumeRules is all that the orchestrator knows of the volume rules of one feature level, apart from scheduler.Affinity
// and store.DataClass. A check changes nothing.
type volumeRules interface {
	serviceVolumeRules
	slotVolumeRules
	taskVolumeRules
	workerVolumeRules

	// advance runs once in each block, before the services are reconciled.
	advance()
	// hasWork reports whether advance would make progress in an empty block.
	hasWork() bool
	// beginRestore adapts the records of a backup to a new cluster.
	beginRestore()
}

// selectVolumeRules is the only function of this package that selects the volume rules of a feature level.
func (o *Orchestrator) selectVolumeRules() volumeRules {
	if o.store.IsBelowLevel5() {
		return level4Rules{o}
	}
	return objectRules{o}
}

// serviceVolumeRules checks and records the operations on services.
type serviceVolumeRules interface {
	// checkDeploy is the last check of operation, which gives existing the spec next and replicas. existing is nil for a new service.
	checkDeploy(existing *store.Service, next *api.ServiceSpec, replicas uint32, operation *api.DeployService) error
	// checkScale is the last check of a change of the replica count.
	checkScale(s *store.Service, replicas uint32) error
	// checkRollback is the last check of a return to target. An error pauses an automatic rollback.
	checkRollback(s *store.Service, target *api.ServiceSpec, isAutomatic bool) error
	// measureRollback returns the scan cost of checkRollback.
	measureRollback(s *store.Service, target *api.ServiceSpec) int
	// recordCreation runs when the new service s has its config, and no replicas yet.
	recordCreation(s *store.Service, cause *api.Cause)
	// recordDesiredState follows each deploy, change of the replica count and rollback, once s has its new config and replicas.
	recordDesiredState(s *store.Service, cause *api.Cause)
	// recordRemoval follows the removal of s, which still has its slots.
	recordRemoval(s *store.Service)
	// recordAutomaticRollback follows a rollback that no command has caused. s had the revision previous and previousReplicas before.
	recordAutomaticRollback(s *store.Service, previous *store.ParsedRevision, previousReplicas uint32)
	// admitChanges is AdmitVolumes.
	admitChanges(before *store.Store, changes []ServiceChange, scope spec.Scope) error
	// moveTask applies operation.
	moveTask(commandID certificate.Hash, operation *api.MoveTask, authority MoveAuthority) error
	// measureMove returns the scan cost of moveTask for the existing slot with number.
	measureMove(s *store.Service, number uint32) int
}

// slotVolumeRules takes part in the reconciliation of a service.
type slotVolumeRules interface {
	// orderForeground returns services in the order of their turns. It may reuse the slice.
	orderForeground(services []foregroundService) []foregroundService
	// hasNumberedSlots reports whether the replicas of s are not interchangeable, so that a scale-down removes the highest slots.
	hasNumberedSlots(s *store.Service) bool
	// selectNewSlot returns the number of the next slot that s adds.
	selectNewSlot(s *store.Service) uint32
	// prepareSlot runs before a vacant or new slot with revision r gets a task or becomes unplaced, and may write the records on
	// which its affinity depends. A new slot is not stored yet, and arrives here only if its affinity is restricted.
	// next is the slot that the caller would store. If the stored slot is rewritten instead, the caller visits it again.
	prepareSlot(s *store.Service, r *store.ParsedRevision, number uint32, next store.Slot) (isRewritten bool)
	// canPrepareSlot reports whether prepareSlot would make progress for an unplaced slot.
	canPrepareSlot(s *store.Service, r *store.ParsedRevision, number uint32) bool
	// addSlotWithFollowers may add an unrestricted missing replica with revision r, on a worker that also takes the other users
	// of its volumes. hasSearched is set if it has invalidated the block's selector.
	addSlotWithFollowers(s *store.Service, r *store.ParsedRevision) (hasSearched, isAdded bool)
	// reserveVolumeCheck reports whether the block may check the slot with number outside a turn of its service, and charges
	// that check. Otherwise it requests a scan of all unplaced slots.
	reserveVolumeCheck(template *store.Template, number uint32) bool
	// finishTurn is the last step of a turn of s. It runs without budget too.
	finishTurn(s *store.Service)
	// endsDeadlock reports whether s replaces its task with taskID whatever its parallelism.
	endsDeadlock(s *store.Service, taskID uint64) bool
	// getWakeTime returns the time at which s needs its next turn, or 0.
	getWakeTime(s *store.Service) int64
}

// taskVolumeRules follows the life of a task.
type taskVolumeRules interface {
	// prepareTask completes the new task t of revision r before it is stored.
	prepareTask(t *store.Task, r *store.ParsedRevision)
	// recordRelease runs when the worker of the stored task t may start it: at its creation, or at the end of its hold.
	recordRelease(s *store.Service, t *store.Task)
	// recordRun runs, possibly twice, when a status update shows that t has had a process.
	recordRun(t *store.Task)
	// recordExit precedes the deletion of a task that has exited without being told to stop.
	recordExit(t *store.Task)
}

// workerVolumeRules handles the changes and the removal of workers.
type workerVolumeRules interface {
	// reconcileWorker precedes the reconciliation of the tasks of w.
	reconcileWorker(w *store.Worker)
	// recordStoreStatus follows each confirmed condition of w.
	recordStoreStatus(w *store.Worker)
	// removeWorkerTasks passes each task of w, which is being removed, to deleteTaskOfRemovedWorker. It fences the volumes that
	// those may still write.
	removeWorkerTasks(w *store.Worker, isForced bool, cause *api.Cause)
	// releaseRemovedWorker applies the operator's statement that the removed worker with name is off. It reports whether a fence has ended.
	releaseRemovedWorker(name string) bool
	// confirmWorkerStop applies the confirmed statement that the tasks of the removed worker with workerKey have stopped.
	confirmWorkerStop(workerKey []byte)
}
