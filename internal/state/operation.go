package state

import (
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
)

// request is a command in execution, with the outputs that count only if all its operations apply.
type request struct {
	command *Command
	signer  signer
	// operations are those that execute. From feature level 4, an api.DryRun that follows them is not among them.
	operations []*api.Operation
	// operationIndex is the operation in execution, or the one that was rejected.
	operationIndex int
	// revisionCost is the work of the command's secret writes and rollbacks, which counts even if it is rejected.
	revisionCost int
	// scanCost is its other work on stored state. It has no effect below feature level 4.
	scanCost int
	// isApproved is set while the changes of a proposal execute.
	isApproved bool
	// hasFailedPrecondition is set if checkPreconditions has found a changed object.
	hasFailedPrecondition bool

	// eventCompletions set the changes of events. Their cost depends on stored specs, so they run only if the command applies.
	eventCompletions []func()

	events          []queuedEvent
	serviceVersions []uint64
	removedServices []*api.ServiceRevision
	logGrant        *api.LogGrant
	execGrant       *api.ExecGrant
	accessRevoked   bool
}

func (s *State) newRequest(command *Command, signer signer) *request {
	created := &request{command: command, signer: signer, operations: command.Body.Operations}
	if len(created.operations) > 1 && created.isDryRun() && !s.IsBelowLevel4() {
		created.operations = created.operations[:len(created.operations)-1]
	}
	return created
}

func (r *request) recordVersion(version uint64, err error) error {
	r.serviceVersions = append(r.serviceVersions, version)
	return err
}

// addEvent records a consequence of the operation in execution.
func (r *request) addEvent(class eventClass, action, target, message string) {
	r.events = append(r.events, queuedEvent{class, &api.Event{
		Signer: r.signer.name, Code: api.ResultCode_RESULT_CODE_APPLIED, Action: action, Target: target, Message: message,
	}})
}

// operationDefinition is all that the state machine knows about one kind of operation, whose message has the type M.
// The functions are listed in the order in which they run. Only apply is required.
type operationDefinition[M any] struct {
	// action names the operation in events and rejections.
	action string
	// featureLevel is the first level that has the operation.
	featureLevel uint32
	// role is the lowest role that may run the operation.
	role api.Role
	// class selects the stream of the operation's event.
	class eventClass
	flags operationFlags

	// getTarget returns the name of the object that the operation changes. The default is "".
	getTarget func(M) string
	// authorize checks an operator that has the role. By default, the target must have the operator's prefix.
	authorize func(authority, M) error
	// checkPrecondition rejects the operation in a state of the cluster that does not allow it.
	checkPrecondition func(*State, *request) error
	// measureCost returns the scan cost that apply does not add itself. From feature level 6 it is charged, whatever apply
	// returns, and maxScanCost applies to the operation. See operation_costs.go.
	measureCost func(*State, M) int
	// apply validates the message and then writes its changes. If it returns an error, it has changed nothing.
	apply func(*State, *request, M) error
	// summarize returns the message of the event: the argument that matters most to an audit.
	summarize func(M) string
	// captureFields runs before and after apply, and the event lists the differences. It returns a function that lists
	// the target's fields as they were, so that a rejected operation costs only constant time.
	captureFields func(s *State, target string) func() []field

	// matches is set by defineOperation.
	matches func(*api.Operation) bool
}

// operationFlags is a set of the effects that an operation can have.
type operationFlags uint8

const (
	// flagStartsTasks makes the constraints and the quota of stopping tasks of a bounded operator apply.
	flagStartsTasks operationFlags = 1 << iota
	// flagRevisesStoredSpecs means that the cost depends on the size of stored specs, so that maxRevisionCost applies.
	flagRevisesStoredSpecs
	// flagRevokesAccess makes the managers check the keys of their open streams again.
	flagRevokesAccess
	// flagProducesSpecs makes applyAdmittedOperation check the specs of the services that the operation has revised.
	flagProducesSpecs
	// flagScansState means that the cost depends on other stored state, so that maxScanCost applies.
	flagScansState
	// flagExceedsScanLimit lets a command hold the operation beyond maxScanCost, because clients cannot divide their batches by that cost.
	flagExceedsScanLimit
)

// defineOperation fills in the defaults of typed, and converts it to a definition that takes the api.Operation from
// which getMessage extracts the message.
func defineOperation[T any](getMessage func(*api.Operation) *T, typed operationDefinition[*T]) operationDefinition[*api.Operation] {
	if typed.getTarget == nil {
		typed.getTarget = func(*T) string { return "" }
	}
	if typed.authorize == nil {
		typed.authorize = func(signer authority, message *T) error { return signer.checkName(typed.getTarget(message)) }
	}
	if typed.checkPrecondition == nil {
		typed.checkPrecondition = func(*State, *request) error { return nil }
	}
	if typed.summarize == nil {
		typed.summarize = func(*T) string { return "" }
	}
	var measureCost func(*State, *api.Operation) int
	if typed.measureCost != nil {
		measureCost = func(s *State, operation *api.Operation) int { return typed.measureCost(s, getMessage(operation)) }
	}
	return operationDefinition[*api.Operation]{
		action: typed.action, featureLevel: typed.featureLevel, role: typed.role, class: typed.class, flags: typed.flags,
		checkPrecondition: typed.checkPrecondition, captureFields: typed.captureFields, measureCost: measureCost,

		matches:   func(operation *api.Operation) bool { return getMessage(operation) != nil },
		getTarget: func(operation *api.Operation) string { return typed.getTarget(getMessage(operation)) },
		summarize: func(operation *api.Operation) string { return typed.summarize(getMessage(operation)) },
		authorize: func(signer authority, operation *api.Operation) error {
			return typed.authorize(signer, getMessage(operation))
		},
		apply: func(s *State, r *request, operation *api.Operation) error {
			return typed.apply(s, r, getMessage(operation))
		},
	}
}

// unknownOperation stands for an operation without a kind. No feature level has it, so it never applies.
var unknownOperation = defineOperation(func(operation *api.Operation) *api.Operation { return operation },
	operationDefinition[*api.Operation]{action: "unknown", featureLevel: math.MaxUint32, role: roleAdmin, class: eventClassRoutine})

// findDefinition returns the definition of operation, which may be nil, or else unknownOperation.
func findDefinition(operation *api.Operation) *operationDefinition[*api.Operation] {
	for index := range operationTable {
		if definition := &operationTable[index]; definition.matches(operation) {
			return definition
		}
	}
	return &unknownOperation
}

func getTarget(operation *api.Operation) string {
	return findDefinition(operation).getTarget(operation)
}

func startsTasks(operation *api.Operation) bool {
	return findDefinition(operation).flags&flagStartsTasks != 0
}

func revisesStoredSpecs(operation *api.Operation) bool {
	return findDefinition(operation).flags&flagRevisesStoredSpecs != 0
}

func scansState(operation *api.Operation) bool {
	return findDefinition(operation).flags&(flagRevisesStoredSpecs|flagScansState) != 0 ||
		// See changeOperator.
		operation.GetAddOperator().GetRole() == roleDeployer || operation.GetUpdateOperator() != nil ||
		// Only such a deploy restores and checks a fallback.
		operation.GetDeployService().GetSpec().GetUpdate().GetFailureAction() == api.FailureAction_FAILURE_ACTION_ROLLBACK
}

// applyOperation applies one operation and adds its event to request, or returns an error and changes nothing.
func (s *State) applyOperation(request *request, operation *api.Operation) error {
	definition := findDefinition(operation)
	target, eventIndex := definition.getTarget(operation), len(request.events)
	event := &api.Event{Signer: request.signer.name, Code: api.ResultCode_RESULT_CODE_APPLIED, Action: definition.action, Target: target}
	if err := s.checkEventBudget(request, selectStream(definition.class, event)); err != nil && !s.revokesKey(operation) {
		return err
	}
	if err := s.admitOperation(request, definition, operation); err != nil {
		return err
	}
	var listOldFields func() []field
	if definition.captureFields != nil && !s.IsLevel1() {
		listOldFields = definition.captureFields(s, target)
	}
	// The event precedes those that apply adds.
	request.events = append(request.events, queuedEvent{definition.class, event})
	// The cost of an approval is added last, so that it rejects none of the proposal's changes.
	measuredCost := s.getRules().measureOperation(definition, operation)
	err := definition.apply(s, request, operation)
	if request.scanCost += measuredCost; err != nil {
		request.events = request.events[:eventIndex]
		return err
	}
	request.accessRevoked = request.accessRevoked || definition.flags&flagRevokesAccess != 0
	if event.Message = definition.summarize(operation); listOldFields != nil {
		listNewFields, isBelowLevel3 := definition.captureFields(s, target), s.IsBelowLevel3()
		request.eventCompletions = append(request.eventCompletions, func() {
			event.Changes = listChanges(listOldFields(), listNewFields(), isBelowLevel3)
		})
	}
	return nil
}

// admitOperation runs the checks that precede definition.apply. Their order decides the message of a rejection, which
// reaches the state hash.
func (s *State) admitOperation(request *request, definition *operationDefinition[*api.Operation], operation *api.Operation) error {
	if s.membership.EpochEnded {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "no operation may follow replacement.complete")
	}
	if err := s.getAuthority(request.signer.operator).checkOperation(request.signer.name, definition, operation); err != nil {
		return err
	}
	if err := s.getAccess().checkApproved(request, operation); err != nil {
		return err
	}
	if err := definition.checkPrecondition(s, request); err != nil {
		return err
	}
	if request.revisionCost > maxRevisionCost && definition.flags&flagRevisesStoredSpecs != 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"the command's secret writes and rollbacks have revised more than %d services or KiB of specs: send the others in separate commands", maxRevisionCost)
	}
	if err := s.getRules().checkScanCost(request, operation); err != nil {
		return err
	}
	if definition.featureLevel > s.membership.FeatureLevel {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the operation is unknown at feature level %d", s.membership.FeatureLevel)
	}
	return nil
}

// checkScanCost rejects an operation that would read more state, if the earlier ones of request have exceeded maxScanCost.
func (s currentRules) checkScanCost(request *request, operation *api.Operation) error {
	if request.scanCost <= maxScanCost || request.operationIndex == 0 && !request.isApproved || findDefinition(operation).flags&flagExceedsScanLimit != 0 {
		return nil
	}
	if scansState(operation) || s.getRules().isChargedRemoval(operation) || s.getRules().isMeasured(operation) {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"the command has read more than %d volume claims or KiB of stored state: send the remaining operations in separate commands", maxScanCost)
	}
	return nil
}
