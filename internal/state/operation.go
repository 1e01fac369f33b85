package state

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
)

// request is a command in execution, with the outputs that count only if all its operations apply.
type request struct {
	command *Command
	signer  signer
	// operationIndex is the operation in execution, or the one that was rejected.
	operationIndex int
	// revisionCost is the work of the command's secret writes and rollbacks, which counts even if it is rejected.
	revisionCost int
	// isApproved is set while the changes of a proposal execute.
	isApproved bool

	events          []queuedEvent
	serviceVersions []uint64
	logGrant        *api.LogGrant
	accessRevoked   bool
}

// description is what authorization and the event trail need to know about an operation.
type description struct {
	action string
	target string
	// role is the lowest role that may run the operation. Below ROLE_ADMIN, target is a service or a secret and
	// must have the operator's prefix. ROLE_UNSPECIFIED means that only a join token may.
	role  api.Role
	class eventClass
}

func describeOperation(operation *api.Operation) description {
	const scaler, deployer, admin = api.Role_ROLE_SCALER, api.Role_ROLE_DEPLOYER, api.Role_ROLE_ADMIN
	switch kind := operation.GetKind().(type) {
	case *api.Operation_ScaleService:
		return description{"service.scale", kind.ScaleService.GetName(), scaler, eventClassRoutine}
	case *api.Operation_DeployService:
		return description{"service.deploy", kind.DeployService.GetSpec().GetName(), deployer, eventClassWorkload}
	case *api.Operation_RemoveService:
		return description{"service.remove", kind.RemoveService.GetName(), deployer, eventClassWorkload}
	case *api.Operation_RollbackService:
		return description{"service.rollback", kind.RollbackService.GetName(), deployer, eventClassWorkload}
	case *api.Operation_RebalanceService:
		return description{"service.rebalance", kind.RebalanceService.GetName(), deployer, eventClassWorkload}
	case *api.Operation_GrantLogAccess:
		return description{"service.logs", kind.GrantLogAccess.GetService(), deployer, eventClassWorkload}
	case *api.Operation_PutSecret:
		return description{"secret.put", kind.PutSecret.GetName(), deployer, eventClassWorkload}
	case *api.Operation_RemoveSecret:
		return description{"secret.remove", kind.RemoveSecret.GetName(), deployer, eventClassWorkload}
	case *api.Operation_ReshareSecret:
		return description{"secret.reshare", kind.ReshareSecret.GetName(), admin, eventClassRoutine}
	case *api.Operation_JoinWorker:
		return description{"worker.join", kind.JoinWorker.GetSpec().GetName(), api.Role_ROLE_UNSPECIFIED, eventClassWorkload}
	case *api.Operation_AddWorker:
		return description{"worker.add", kind.AddWorker.GetSpec().GetName(), admin, eventClassWorkload}
	case *api.Operation_UpdateWorker:
		return description{"worker.update", kind.UpdateWorker.GetName(), admin, eventClassWorkload}
	case *api.Operation_RemoveWorker:
		return description{"worker.remove", kind.RemoveWorker.GetName(), admin, eventClassAccess}
	case *api.Operation_AddOperator:
		return description{"operator.add", kind.AddOperator.GetName(), admin, eventClassAccess}
	case *api.Operation_RemoveOperator:
		return description{"operator.remove", kind.RemoveOperator.GetName(), admin, eventClassAccess}
	case *api.Operation_CreateJoinToken:
		return description{"join-token.create", kind.CreateJoinToken.GetName(), admin, eventClassAccess}
	case *api.Operation_RevokeJoinToken:
		return description{"join-token.revoke", kind.RevokeJoinToken.GetName(), admin, eventClassAccess}
	case *api.Operation_BeginReplacement:
		return description{"replacement.begin", kind.BeginReplacement.GetNewcomer().GetName(), admin, eventClassAccess}
	case *api.Operation_StageManagerSet:
		return description{"replacement.stage", "", admin, eventClassAccess}
	case *api.Operation_CompleteReplacement:
		return description{"replacement.complete", "", admin, eventClassAccess}
	case *api.Operation_CancelReplacement:
		return description{"replacement.cancel", "", admin, eventClassAccess}
	case *api.Operation_SetFeatureLevel:
		return description{"cluster.feature-level", strconv.FormatUint(uint64(kind.SetFeatureLevel.GetLevel()), 10), admin, eventClassAccess}
	case *api.Operation_UpdateGrant:
		return description{"grant.update", kind.UpdateGrant.GetService(), admin, eventClassAccess}
	case *api.Operation_CancelCommand:
		return description{"command.cancel", fmt.Sprintf("%.32x", kind.CancelCommand.GetCommandId()), scaler, eventClassRoutine}
	case *api.Operation_UpdateOperator:
		return description{"operator.update", kind.UpdateOperator.GetName(), admin, eventClassAccess}
	case *api.Operation_SuspendOperator:
		return description{"operator.suspend", kind.SuspendOperator.GetName(), admin, eventClassAccess}
	case *api.Operation_SetApprovalThreshold:
		return description{"cluster.approval-threshold", "", admin, eventClassAccess}
	case *api.Operation_CreateProposal:
		return description{"proposal.create", "", admin, eventClassAccess}
	case *api.Operation_ApproveProposal:
		return description{"proposal.approve", fmt.Sprintf("%.32x", kind.ApproveProposal.GetId()), admin, eventClassAccess}
	case *api.Operation_WithdrawProposal:
		return description{"proposal.withdraw", fmt.Sprintf("%.32x", kind.WithdrawProposal.GetId()), admin, eventClassAccess}
	default:
		return description{"unknown", "", admin, eventClassRoutine}
	}
}

func authorizeOperation(signer signer, operation *api.Operation) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	described, operator := describeOperation(operation), signer.operator
	switch {
	case operator == nil && described.role == api.Role_ROLE_UNSPECIFIED:
		return nil
	case operator == nil:
		return rejection.New(denied, "join token %q may only enrol workers, not run %s", signer.name, described.action)
	case described.role == api.Role_ROLE_UNSPECIFIED:
		return rejection.New(denied, "%s must be signed by a join token, not by operator %q", described.action, signer.name)
	case operator.Role < described.role:
		return rejection.New(denied, "%s needs the role %s, and operator %q has the role %s",
			described.action, described.role.FormatName(), signer.name, api.FormatRole(operator))
	case operation.GetCancelCommand() != nil:
		return nil
	}
	if err := checkPrefix(operator, described.target); err != nil {
		return err
	}
	// A task can print its secrets, so using one is as good as reading it.
	for _, reference := range operation.GetDeployService().GetSpec().GetTask().GetSecrets() {
		if err := checkPrefix(operator, reference.GetName()); err != nil {
			return err
		}
	}
	return checkSharedNames(operator, operation.GetDeployService().GetSpec().GetTask())
}

func checkPrefix(operator *api.Operator, name string) error {
	if !strings.HasPrefix(name, operator.ServicePrefix) {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
			"operator %q is limited to names that start with %q, and %.64q does not", operator.Name, operator.ServicePrefix, name)
	}
	return nil
}

// applyOperation applies one operation and adds its event to request, or returns an error and changes nothing.
func (s *State) applyOperation(request *request, operation *api.Operation) error {
	described, eventIndex := describeOperation(operation), len(request.events)
	event := &api.Event{Signer: request.signer.name, Code: api.ResultCode_RESULT_CODE_APPLIED, Action: described.action, Target: described.target}
	if err := s.checkEventBudget(request, selectStream(described.class, event)); err != nil {
		return err
	}
	request.events = append(request.events, queuedEvent{described.class, event})
	listOldFields := s.captureFields(operation)
	if err := s.runOperation(request, operation); err != nil {
		request.events = request.events[:eventIndex]
		return err
	}
	if event.Message = summarizeOperation(operation); listOldFields != nil {
		event.Changes = listChanges(listOldFields(), s.captureFields(operation)())
	}
	return nil
}

func (s *State) runOperation(request *request, operation *api.Operation) error {
	if s.membership.EpochEnded {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "no operation may follow replacement.complete")
	}
	if err := authorizeOperation(request.signer, operation); err != nil {
		return err
	}
	if err := s.checkApproved(request, operation); err != nil {
		return err
	}
	if err := s.checkSecretsWritable(request.signer, operation); err != nil {
		return err
	}
	if request.revisionCost > maxRevisionCost && revisesStoredSpecs(operation) {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"the command's secret writes and rollbacks have revised more than %d services or KiB of specs: send the others in separate commands", maxRevisionCost)
	}
	commandID := request.command.ID
	if err := s.checkGrant(commandID, operation); err != nil {
		return err
	}
	switch kind := operation.GetKind().(type) {
	case *api.Operation_ScaleService:
		return request.recordVersion(s.orchestrator.ScaleService(commandID, kind.ScaleService))
	case *api.Operation_DeployService:
		return request.recordVersion(s.orchestrator.DeployService(commandID, kind.DeployService, s.resolveSecret))
	case *api.Operation_RollbackService:
		version, err := s.orchestrator.RollbackService(commandID, kind.RollbackService, s.resolveSecret)
		request.revisionCost += s.orchestrator.GetRevisionCost(kind.RollbackService.GetName())
		return request.recordVersion(version, err)
	case *api.Operation_RemoveService:
		return s.orchestrator.RemoveService(commandID, kind.RemoveService)
	case *api.Operation_RebalanceService:
		return s.orchestrator.RebalanceService(commandID, kind.RebalanceService)
	case *api.Operation_GrantLogAccess:
		return s.grantLogAccess(request, kind.GrantLogAccess)
	case *api.Operation_PutSecret:
		return s.putSecret(request, kind.PutSecret)
	case *api.Operation_RemoveSecret:
		return s.removeSecret(kind.RemoveSecret.GetName())
	case *api.Operation_ReshareSecret:
		return s.reshareSecret(kind.ReshareSecret)
	case *api.Operation_JoinWorker:
		return s.joinWorker(request, kind.JoinWorker.GetSpec())
	case *api.Operation_AddWorker:
		return s.addWorker(commandID, kind.AddWorker.GetSpec())
	case *api.Operation_UpdateWorker:
		return s.orchestrator.UpdateWorker(commandID, kind.UpdateWorker)
	case *api.Operation_RemoveWorker:
		request.accessRevoked = true
		return s.removeWorker(commandID, kind.RemoveWorker)
	case *api.Operation_AddOperator:
		return s.addOperator(kind.AddOperator)
	case *api.Operation_RemoveOperator:
		request.accessRevoked = true
		return s.removeOperator(kind.RemoveOperator.GetName())
	case *api.Operation_CreateJoinToken:
		return s.createJoinToken(request, kind.CreateJoinToken)
	case *api.Operation_RevokeJoinToken:
		request.accessRevoked = true
		return s.revokeJoinToken(kind.RevokeJoinToken.GetName())
	case *api.Operation_BeginReplacement:
		return s.beginReplacement(kind.BeginReplacement)
	case *api.Operation_StageManagerSet:
		return s.stageManagerSet(kind.StageManagerSet.GetOffers())
	case *api.Operation_CompleteReplacement:
		return s.completeReplacement(kind.CompleteReplacement.GetManagerSetHash())
	case *api.Operation_CancelReplacement:
		return s.cancelReplacement()
	case *api.Operation_SetFeatureLevel:
		return s.setFeatureLevel(kind.SetFeatureLevel.GetLevel())
	case *api.Operation_UpdateGrant:
		return s.updateGrant(kind.UpdateGrant)
	case *api.Operation_CancelCommand:
		return s.cancelCommand(request, kind.CancelCommand.GetCommandId())
	case *api.Operation_UpdateOperator:
		return s.updateOperator(kind.UpdateOperator)
	case *api.Operation_SuspendOperator:
		request.accessRevoked = true
		return s.suspendOperator(kind.SuspendOperator.GetName())
	case *api.Operation_SetApprovalThreshold:
		return s.setApprovalThreshold(request, kind.SetApprovalThreshold.GetThreshold())
	case *api.Operation_CreateProposal:
		return s.createProposal(request, kind.CreateProposal.GetChanges())
	case *api.Operation_ApproveProposal:
		return s.approveProposal(request, kind.ApproveProposal.GetId())
	case *api.Operation_WithdrawProposal:
		return s.withdrawProposal(request, kind.WithdrawProposal.GetId())
	default:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the operation is unknown at feature level %d", s.membership.FeatureLevel)
	}
}

// revisesStoredSpecs reports whether the cost of operation depends on the size of stored specs, and not on its own.
func revisesStoredSpecs(operation *api.Operation) bool {
	return operation.GetPutSecret() != nil || operation.GetRollbackService() != nil
}

func (r *request) recordVersion(version uint64, err error) error {
	r.serviceVersions = append(r.serviceVersions, version)
	return err
}
