package state

import (
	"bufio"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The interfaces of this file have the methods that an earlier feature level replaces. The current rule is the method of
// currentRules or currentContextRules, which stands beside its callers. The rules of an earlier level embed those of the next
// one, and replace only what differs. A rule must call another one through the interface too.

type rules interface {
	// The event history.

	storeEvents()
	storeFleetEvents(effects orchestrator.Effects)
	writeServiceEvent(class eventClass, owner string, event *api.Event)
	writeTaskEvents(changes []orchestrator.TaskChange)
	chargeEvent(signer certificate.PublicKey, queued queuedEvent)
	proposesOnlyRevocations(changes []*api.AccessChange) bool
	queryEvents(archive history.Archive, reader authority, query *api.Query, result *api.QueryResult) error
	sealHistory(hasher *bufio.Writer) []*history.Segment
	addHistoryToHash()
	writeHistory(writer *table.Writer)
	readHistory(reader *table.Reader)

	// The results and the costs of commands.

	describeEffects(request *request, result *api.Result)
	chargeExecution(request *request, effects *Effects)
	checkScanCost(request *request, operation *api.Operation) error
	measureOperation(definition *operationDefinition[*api.Operation], operation *api.Operation) int
	isMeasured(operation *api.Operation) bool
	awaitsByteBudget(command *Command) bool
	isChargedRemoval(operation *api.Operation) bool
	chargeWorkerRemoval(r *request, err error) error
	finishCommands(parent *State, commands []*Command)
	removeService(r *request, operation *api.RemoveService) error
	restoreService(r *request, operation *api.DeployService, row *statepb.StoredTombstone) error

	// The admission of specs.

	isBounded(signer signer) bool
	isSpecAdmissionCertain(operation *api.Operation) bool
	applyAdmittedOperation(request *request, operation *api.Operation) error
	recheckRollbacks(request *request, name string)
	needsVolumeAdmission(operation *api.Operation) bool
	admitVolumes(before *State, request *request) error
}

type currentRules struct{ *State }

func (s *State) getRules() rules {
	var level1 level1Rules
	level1.State = s
	return store.SelectByLevel[rules](s.membership.FeatureLevel,
		level1, level1.level2Rules, level1.level3Rules, level1.level4Rules, level1.level5Rules, level1.currentRules)
}

// contextRules has the rules that the controllers call, which need no table.
type contextRules interface {
	admitsEarlyPause(command *Command, signer signer) bool
	protectsAdministrators() bool
	checkJoinProof(request *request, join *api.JoinWorker) error
	measureLabelBytes(labels []*api.Label) uint64
	copyCondition(condition *statepb.WorkerCondition) *statepb.WorkerCondition
}

type currentContextRules struct{ *clusterContext }

func (c *clusterContext) getContextRules() contextRules {
	var level2 level2ContextRules
	level2.clusterContext = c
	return store.SelectByLevel[contextRules](c.membership.FeatureLevel,
		level2, level2, level2.level3ContextRules, level2.level4ContextRules, level2.level5ContextRules, level2.currentContextRules)
}

// stateFormat has the sizes that differ between the feature levels.
type stateFormat struct {
	// missingTableCount is the number of tables at the end of listTables that the level neither hashes nor stores.
	missingTableCount int
	// streamCount is the number of event streams in a snapshot.
	streamCount int
	// maxConditionBytes is the size above which a worker condition in a report is ignored.
	maxConditionBytes int
}

var formatsByLevel = [FeatureLevel + 1]stateFormat{
	1: {missingTableCount: 9, maxConditionBytes: statepb.Level2MaxConditionBytes},
	2: {missingTableCount: 5, streamCount: history.Level4StreamCount, maxConditionBytes: statepb.Level2MaxConditionBytes},
	3: {missingTableCount: 5, streamCount: history.Level4StreamCount, maxConditionBytes: statepb.Level4MaxConditionBytes},
	4: {missingTableCount: 5, streamCount: history.Level4StreamCount, maxConditionBytes: statepb.Level4MaxConditionBytes},
	5: {streamCount: history.StreamCount, maxConditionBytes: statepb.MaxConditionBytes},
	6: {streamCount: history.StreamCount, maxConditionBytes: statepb.MaxConditionBytes},
}

func (c *clusterContext) getFormat() *stateFormat { return &formatsByLevel[max(c.getSchemaLevel(), 1)] }
