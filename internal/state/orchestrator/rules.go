package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// The rules of a controller are those of its own methods that an earlier feature level replaces. Call them through the
// controller's field rules, which selectRules sets. At the current level, that field is the controller itself.

type operationRules interface {
	setSigner(signer string)
	normalizeService(service *api.ServiceSpec) (*api.ServiceSpec, error)
	recordResize(s *store.Service, previousReplicas uint32, beginsUpdate bool)
	findRollbackTarget(s *store.Service, number uint64, newest SecretResolver) (*api.Revision, SecretResolver, error)
	reserveVersions(s *store.Service)
	applyExit(exit taskExit)
	recordStoppedTask(t *store.Task)
	getBacklogFactor() int
	updateBusyPeriod() bool
}

type workerRules interface {
	makeDownCause(w *store.Worker) *api.Cause
	getDrainCause(w *store.Worker, cause *api.Cause) *api.Cause
	revokeKey(w *store.Worker)
	updateLostFlag(w *store.Worker, t *store.Task) *store.Task
	reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause)
	canMoveAtOnce(s *store.Service, w *store.Worker, t *store.Task) bool
	shouldReinstate(s *store.Service, sl store.Slot) bool
	emitEvictionEvent(w *store.Worker)
	beginRecovery()
	beginRestoreRecovery()
	recordReturn(returning *store.Worker)
}

type replicaRules interface {
	findUnavailableSlot(s *store.Service) (number, canaryNumber uint32)
	wakeBlockedRollout(s *store.Service)
	mayRebalance(t *store.Task) bool
	outlastsDrain(sl *store.Slot) bool
	handleRejectedSlot(s *store.Service, number uint32, next store.Slot)
}

type rolloutRules interface {
	advanceActiveRollout(s *store.Service)
	getRolloutWakeTime(s *store.Service) int64
	versionRollback(s *store.Service)
}

type taskRules interface {
	isExcluded(w *store.Worker, t *store.Task) bool
	findStoppingTask(w *store.Worker, s *store.Service, number uint32) (id uint64)
	completeSlot(s *store.Service, t *store.Task)
}

type revisionRules interface {
	addRevision(s *store.Service, nextSpec *api.ServiceSpec, cause *api.Cause)
	rollBack(s *store.Service, target *api.ServiceSpec, cause *api.Cause)
	startRollout(s *store.Service, previous *api.ServiceSpec, state api.RolloutState, cause *api.Cause)
	recordProgress(s *store.Service, sl store.Slot, succeeded bool)
	recordProof(s *store.Service)
}
