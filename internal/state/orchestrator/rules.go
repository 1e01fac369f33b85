package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Each controller has an interface of the methods that an earlier feature level replaces, and calls them through its field
// rules. The current rule is the method of the type current*Rules. It stands beside its callers, and tests no level.
//
// The rules of an earlier level embed those of the next one, and replace only what differs. For example, level2TaskRules
// replaces isOverdue, because level 3 introduced the timeouts, and that replacement also applies at level 1.
// A rule must call another one through the field rules too, or it would bypass the replacement.
//
// A rule takes a slot by value, because a pointer that is passed to an interface method escapes to the heap.

// selectRules gives o and each controller the rules of the store's feature level. It allocates nothing, because each type holds
// only one pointer.
func (o *Orchestrator) selectRules() {
	var (
		own       level1OrchestratorRules
		revisions level1RevisionRules
		tasks     level1TaskRules
		rollouts  level1RolloutRules
		replicas  level1ReplicaRules
		workers   level1WorkerRules
	)
	own.Orchestrator, revisions.revisionController, tasks.taskController = o, &o.revisions, &o.tasks
	rollouts.rolloutController, replicas.replicaController, workers.workerController = &o.rollouts, &o.replicas, &o.workers

	level := o.store.FeatureLevel
	o.rules = store.SelectByLevel[orchestratorRules](level,
		own, own.level2OrchestratorRules, own.level3OrchestratorRules, own.level4OrchestratorRules, own.level5OrchestratorRules,
		own.currentOrchestratorRules)
	o.revisions.rules = store.SelectByLevel[revisionRules](level,
		revisions, revisions.level2RevisionRules, revisions.level3RevisionRules, revisions.level4RevisionRules, revisions.level5RevisionRules,
		revisions.currentRevisionRules)
	o.tasks.rules = store.SelectByLevel[taskRules](level,
		tasks, tasks.level2TaskRules, tasks.level3TaskRules, tasks.level4TaskRules, tasks.level5TaskRules,
		tasks.currentTaskRules)
	o.rollouts.rules = store.SelectByLevel[rolloutRules](level,
		rollouts, rollouts.level2RolloutRules, rollouts.level3RolloutRules, rollouts.level5RolloutRules, rollouts.level5RolloutRules,
		rollouts.currentRolloutRules)
	o.replicas.rules = store.SelectByLevel[replicaRules](level,
		replicas, replicas.level2ReplicaRules, replicas.level3ReplicaRules, replicas.level4ReplicaRules, replicas.level5ReplicaRules,
		replicas.currentReplicaRules)
	o.workers.rules = store.SelectByLevel[workerRules](level,
		workers, workers.level2WorkerRules, workers.level3WorkerRules, workers.level4WorkerRules, workers.level5WorkerRules,
		workers.currentWorkerRules)
}

type currentOrchestratorRules struct{ *Orchestrator }

type orchestratorRules interface {
	// Operations on services.

	normalizeService(requested *api.ServiceSpec) (*api.ServiceSpec, error)
	keepStatedSecrets(current, requested *api.ServiceSpec, newest SecretResolver) SecretResolver
	addReplicasToRollout(s *store.Service, previousRollout uint32)
	updateFallbackReplicas(s *store.Service, previousSpec *api.ServiceSpec, previousReplicas uint32)
	confirmReplicaCount(s *store.Service)
	recordCountChange(s *store.Service, previousReplicas uint32, isScale bool)
	selectRollbackTarget(
		s *store.Service, number uint64, preferred *api.ServiceSpec, newest SecretResolver,
	) (*api.Revision, SecretResolver, error)
	findFallbackToRestore(s *store.Service, previous *api.ServiceSpec) *api.Revision

	// Secrets and registry credentials.

	applySecretVersion(s *store.Service, next *api.ServiceSpec, name string, cause *api.Cause)
	rollEarlierCredentials(s *store.Service, name string, version uint64, digest []byte, cause *api.Cause) (cost int)
	preferTargetCredentials(
		s *store.Service, preferred, target *api.ServiceSpec, storedCredentials []*statepb.SecretVersion, secrets SecretResolver,
	) SecretResolver
	offerAlternateCredentials(task *api.TaskSpec, candidates ...*api.SecretReference)

	// Exits of tasks.

	planRestart(s *store.Service, t *store.Task, previous *store.RestartState, exitCode int32) (*store.RestartState, store.Phase)
	hasEndedInEviction(s *store.Service, sl store.Slot) bool
	hasDoneSuccessorsWork(s *store.Service, t *store.Task) bool
	finishExit(t *store.Task, next store.Slot, isFinal bool, description string) store.Slot
	revertSlot(s *store.Service, number uint32, cause *api.Cause)
	recordStoppedTask(t *store.Task)

	// Jobs.

	endChangedRun(s *store.Service)

	// The order and the budget of reconciliation.

	getBacklogFactor() int
	updateBusyPeriod() bool
	hasCommandBehindBatch(s *store.Service) bool

	// The task network.

	finishTunnelUpgrade()
}

type currentRevisionRules struct{ *revisionController }

type revisionRules interface {
	findInstantAfterChange(s *store.Service, schedule *api.JobSchedule) int64
	// New revisions.

	makeRevision(number uint64, s *store.Service, nextSpec *api.ServiceSpec, cause *api.Cause) *api.Revision
	changesEligibleWorkers(previous *store.ServiceConfig, nextSpec *api.ServiceSpec) bool
	selectEvictedRevision(revisions []*api.Revision) int
	replaceConfig(s *store.Service, next *store.ServiceConfig, isRollback bool, cause *api.Cause)
	retryUnplacedSlots(s *store.Service)

	// The outcome of a revision.

	evaluateRevision(s *store.Service) api.RevisionOutcome
	awaitsProvingExit(s *store.Service, t *store.Task) bool
	recordProof(t *store.Task)
	preserveOutcome(s *store.Service)

	// The start and the progress of a rollout.

	planFirstBatch(s *store.Service, previous *api.ServiceSpec, followsFailure bool)
	revisitSlot(s *store.Service, number uint32, cause *api.Cause)
	recordProgress(s *store.Service, sl store.Slot, succeeded bool)
}

type currentTaskRules struct{ *taskController }

type taskRules interface {
	findStoppingTask(w *store.Worker, s *store.Service, number uint32) (id uint64)
	isExcluded(w *store.Worker, t *store.Task) bool
	isPlacementUpdate(s *store.Service, predecessor *store.Task, r *store.ParsedRevision) bool
	isOverdue(t *store.Task) bool
	completeSlot(s *store.Service, t *store.Task)
	mayMoveBack(s *store.Service) bool
	chargeVolumeCheck(template *store.Template, number uint32)
}

type currentRolloutRules struct{ *rolloutController }

type rolloutRules interface {
	// The course of a rollout.

	advanceActiveRollout(s *store.Service)
	getRolloutWakeTime(s *store.Service) int64
	awaitsNewSlots(s *store.Service) bool
	mustSuspendRollout(s *store.Service) bool
	recordRolloutOutcome(s *store.Service, r store.Rollout, isSuspended bool) (hasFailed bool)

	// Failures.

	isMonitored(s *store.Service, t *store.Task, sl store.Slot) bool
	failStalledRollout(s *store.Service)
	explainUnreadySlots(s *store.Service) string
	checkFallback(s *store.Service, fallback *api.Revision) error

	// Predecessors and held tasks.

	reinstateCompliantPredecessors(s *store.Service)
	hasOutdatedPredecessor(s *store.Service, sl store.Slot) bool
	stopUnreplacedPredecessor(t *store.Task)
	stopRemotePredecessor(s *store.Service, t *store.Task, cause *api.Cause)
	movesAsInDrain(s *store.Service, t *store.Task) bool
	gainsNothingByStop(s *store.Service, t *store.Task) bool
	canHoldOnOtherWorker(s *store.Service, t *store.Task) bool
	yieldsToMissingReplicas(s *store.Service, vacant store.Slot) bool
}

type currentReplicaRules struct{ *replicaController }

type replicaRules interface {
	// Replicated services.

	findUnavailableSlot(s *store.Service) (number, canaryNumber uint32)
	canRebalanceTask(t *store.Task) bool
	awaitsGlobalScan(s *store.Service) bool

	// Global services.

	mustRemoveFinishedSlot(s *store.Service, sl store.Slot, w *store.Worker) bool
	mustRemoveVacantSlot(s *store.Service, w *store.Worker) bool
	keepsEvictedSlot(s *store.Service, sl store.Slot, w *store.Worker) bool
	canPlaceGlobalSlot(s *store.Service, sl store.Slot, w *store.Worker) bool
	reserveForGlobalSlot(s *store.Service, sl store.Slot, w *store.Worker) *statepb.ReservationRecord
	recordInterruption(s *store.Service, w *store.Worker)
	recordWorkerRemoval(w *store.Worker)

	// Slots that wait for their volumes.

	placeRestrictedSlots(s *store.Service, r *store.ParsedRevision)
	planReservation(s *store.Service, number uint32, sl store.Slot) *statepb.ReservationRecord
	scanWaiters()
}

type currentWorkerRules struct{ *workerController }

type workerRules interface {
	// Outages.

	makeDownStatus(w *store.Worker) store.WorkerStatus
	makeUpStatus(w *store.Worker) store.WorkerStatus
	beginRecovery()
	beginRestoreRecovery()
	requestPeerScan(returning *store.Worker)
	applyReportLag(lagMs int64)
	applyQuorumTimeStep(stepMs int64)
	checkTimeouts()

	// The reconciliation of a worker.

	recordCommandCause(w *store.Worker, next *store.WorkerStatus, cause *api.Cause)
	updateLostFlag(w *store.Worker, t *store.Task) *store.Task
	reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause)
	canMoveAtOnce(s *store.Service, w *store.Worker, t *store.Task) bool
	shouldReinstate(s *store.Service, sl store.Slot) bool
	wakeHolds(w *store.Worker)
}
