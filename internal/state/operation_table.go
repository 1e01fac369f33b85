package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// operationTable has one definition for each kind of api.Operation. findDefinition searches it in order, so the
// frequent kinds come first. operation.go explains the fields, and runs the steps.
var operationTable []operationDefinition[*api.Operation]

// A variable initializer cannot build the table, because the operations on proposals refer to it.
func init() {
	operationTable = slices.Concat(addRestoreOperation(addRolloutOperations(defineServiceOperations())), defineWorkerOperations(), defineSecretOperations(),
		defineAccessOperations(), defineProposalOperations(), defineClusterOperations(), defineVolumeOperations(), defineTombstoneOperations(),
		definePauseOperations(), defineJobOperations(), defineShareOperations())
}

const (
	roleScaler   = api.Role_ROLE_SCALER
	roleDeployer = api.Role_ROLE_DEPLOYER
	roleAdmin    = api.Role_ROLE_ADMIN
	// roleJoinToken marks an operation that only a join token may sign.
	roleJoinToken = api.Role_ROLE_UNSPECIFIED
)

func defineServiceOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetScaleService, operationDefinition[*api.ScaleService]{
			action: "service.scale", featureLevel: 1, role: roleScaler, class: eventClassRoutine, flags: flagStartsTasks,
			getTarget: (*api.ScaleService).GetName,
			apply: func(s *State, r *request, scale *api.ScaleService) error {
				return r.recordVersion(s.orchestrator.ScaleService(r.command.ID, scale))
			},
			summarize:     func(scale *api.ScaleService) string { return "replicas " + formatNumber(scale.Replicas) },
			captureFields: (*State).captureReplicaCount,
		}),
		defineOperation((*api.Operation).GetDeployService, operationDefinition[*api.DeployService]{
			action: "service.deploy", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			flags:     flagStartsTasks | flagProducesSpecs,
			getTarget: func(deploy *api.DeployService) string { return deploy.GetSpec().GetName() },
			// The early check keeps a rejection from revealing whether another team's secret exists.
			authorize: func(signer authority, deploy *api.DeployService) error {
				return signer.checkRequestedNames(deploy.GetSpec())
			},
			apply: func(s *State, r *request, deploy *api.DeployService) error {
				if err := cmp.Or(s.checkExpectedRevision(deploy), s.checkLevel2DeployGrant(r.command.ID, deploy)); err != nil {
					return err
				}
				return r.recordVersion(s.orchestrator.DeployService(r.command.ID, s.markGuests(deploy), s.getSecrets().resolveSecret))
			},
			summarize:     func(deploy *api.DeployService) string { return "image " + deploy.GetSpec().GetTask().GetImage() },
			captureFields: (*State).captureServiceFields,
		}),
		defineOperation((*api.Operation).GetRollbackService, operationDefinition[*api.RollbackService]{
			action: "service.rollback", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			flags:     flagStartsTasks | flagRevisesStoredSpecs | flagProducesSpecs,
			getTarget: (*api.RollbackService).GetName,
			apply: func(s *State, r *request, rollback *api.RollbackService) error {
				if err := s.checkLevel2RollbackGrant(r.command.ID, rollback); err != nil {
					return err
				}
				secrets := s.getSecrets()
				version, err := s.orchestrator.RollbackService(r.command.ID, rollback, secrets.resolveSecret, secrets.listRegistryCredentials(rollback.GetName())...)
				r.revisionCost += s.orchestrator.GetRevisionCost(rollback.GetName())
				r.scanCost += s.orchestrator.TakeScanCost()
				return r.recordVersion(version, err)
			},
			captureFields: (*State).captureServiceFields,
		}),
		defineOperation((*api.Operation).GetRemoveService, operationDefinition[*api.RemoveService]{
			action: "service.remove", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.RemoveService).GetName,
			apply: func(s *State, r *request, remove *api.RemoveService) error {
				r.removedServices = append(r.removedServices, s.getServiceRevision(remove.Name))
				return s.getRules().removeService(r, remove)
			},
			captureFields: (*State).captureServiceFields,
		}),
		defineOperation((*api.Operation).GetRebalanceService, operationDefinition[*api.RebalanceService]{
			action: "service.rebalance", featureLevel: 1, role: roleDeployer, class: eventClassWorkload, flags: flagStartsTasks,
			getTarget: (*api.RebalanceService).GetName,
			apply: func(s *State, r *request, rebalance *api.RebalanceService) error {
				return s.orchestrator.RebalanceService(r.command.ID, rebalance)
			},
		}),
		defineOperation((*api.Operation).GetMoveTask, operationDefinition[*api.MoveTask]{
			action: "service.move", featureLevel: 3, role: roleDeployer, class: eventClassWorkload, flags: flagStartsTasks | flagScansState,
			getTarget: (*api.MoveTask).GetService,
			apply: func(s *State, r *request, move *api.MoveTask) error {
				r.scanCost += s.orchestrator.MeasureMove(move)
				return s.chargeScanCost(r, s.orchestrator.MoveTaskAs(r.command.ID, move, s.getMoveAuthority(r)))
			},
			summarize: func(move *api.MoveTask) string { return "slot " + formatNumber(move.Slot) + ", without its data" },
		}),
		defineOperation((*api.Operation).GetRestartTask, operationDefinition[*api.RestartTask]{
			action: "task.restart", featureLevel: 5, role: roleDeployer, class: eventClassWorkload, flags: flagStartsTasks | flagScansState,
			getTarget: (*api.RestartTask).GetService,
			apply: func(s *State, r *request, restart *api.RestartTask) error {
				err := s.orchestrator.RestartTask(r.command.ID, restart)
				r.scanCost += s.orchestrator.TakeScanCost()
				return err
			},
			summarize: func(restart *api.RestartTask) string { return "task " + formatNumber(restart.TaskId) },
		}),
		defineOperation((*api.Operation).GetGrantLogAccess, operationDefinition[*api.GrantLogAccess]{
			action: "service.logs", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			getTarget:   (*api.GrantLogAccess).GetService,
			measureCost: measureKeyCheck[*api.GrantLogAccess],
			apply:       (*State).grantLogAccess,
		}),
		defineExecOperation(),
	}
}

func defineWorkerOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetUpdateWorker, operationDefinition[*api.UpdateWorker]{
			action: "worker.update", featureLevel: 1, role: roleAdmin, class: eventClassWorkload, flags: flagExceedsScanLimit,
			getTarget:   (*api.UpdateWorker).GetName,
			measureCost: (*State).measureWorkerUpdate,
			apply: func(s *State, r *request, update *api.UpdateWorker) error {
				return s.orchestrator.UpdateWorker(r.command.ID, update)
			},
			summarize: func(update *api.UpdateWorker) string {
				if update.Availability == nil {
					return ""
				}
				return "availability " + formatAvailability(*update.Availability)
			},
			captureFields: (*State).captureWorkerFields,
		}),
		defineOperation((*api.Operation).GetJoinWorker, operationDefinition[*api.JoinWorker]{
			action: "worker.join", featureLevel: 1, role: roleJoinToken, class: eventClassWorkload,
			getTarget:     func(join *api.JoinWorker) string { return join.GetSpec().GetName() },
			measureCost:   measureProposalScan[*api.JoinWorker],
			apply:         func(s *State, r *request, join *api.JoinWorker) error { return s.getAccess().joinWorker(r, join) },
			captureFields: (*State).captureWorkerFields,
		}),
		defineOperation((*api.Operation).GetAddWorker, operationDefinition[*api.AddWorker]{
			action: "worker.add", featureLevel: 1, role: roleAdmin, class: eventClassWorkload,
			getTarget:   func(add *api.AddWorker) string { return add.GetSpec().GetName() },
			measureCost: measureProposalScan[*api.AddWorker],
			apply: func(s *State, r *request, add *api.AddWorker) error {
				return s.getAccess().addWorker(r.command.ID, add.Spec)
			},
			captureFields: (*State).captureWorkerFields,
		}),
		defineOperation((*api.Operation).GetRemoveWorker, operationDefinition[*api.RemoveWorker]{
			action: "worker.remove", featureLevel: 1, role: roleAdmin, class: eventClassAccess, flags: flagRevokesAccess,
			getTarget: (*api.RemoveWorker).GetName,
			apply: func(s *State, r *request, remove *api.RemoveWorker) error {
				return s.getRules().chargeWorkerRemoval(r, s.removeWorker(r.command.ID, remove))
			},
			captureFields: (*State).captureWorkerFields,
		}),
	}
}

func defineSecretOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetPutSecret, operationDefinition[*api.PutSecret]{
			action: "secret.put", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			flags:     flagStartsTasks | flagRevisesStoredSpecs | flagProducesSpecs,
			getTarget: (*api.PutSecret).GetName,
			checkPrecondition: func(s *State, r *request) error {
				// This code makes a client wait for the reconfiguration, and seal the secret for the next manager set.
				return s.getSecrets().checkSecretsWritable(r.signer, api.ResultCode_RESULT_CODE_WRONG_EPOCH)
			},
			apply:         func(s *State, r *request, put *api.PutSecret) error { return s.getSecrets().putSecret(r, put) },
			captureFields: (*State).captureSecretFields,
		}),
		defineOperation((*api.Operation).GetRemoveSecret, operationDefinition[*api.RemoveSecret]{
			action: "secret.remove", featureLevel: 1, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.RemoveSecret).GetName,
			checkPrecondition: func(s *State, r *request) error {
				return s.getSecrets().checkSecretsWritable(r.signer, api.ResultCode_RESULT_CODE_CONFLICT)
			},
			apply: func(s *State, r *request, remove *api.RemoveSecret) error {
				return s.getSecrets().removeSecret(r, remove.Name)
			},
			captureFields: (*State).captureSecretFields,
		}),
		defineOperation((*api.Operation).GetReleaseSecret, operationDefinition[*api.ReleaseSecret]{
			action: "secret.release", featureLevel: 4, role: roleDeployer, class: eventClassWorkload, flags: flagScansState,
			getTarget: (*api.ReleaseSecret).GetName,
			apply: func(s *State, r *request, release *api.ReleaseSecret) error {
				return s.getSecrets().releaseSecret(r, release.Name)
			},
		}),
		defineOperation((*api.Operation).GetReshareSecret, operationDefinition[*api.ReshareSecret]{
			action: "secret.reshare", featureLevel: 1, role: roleAdmin, class: eventClassRoutine, flags: flagExceedsScanLimit,
			getTarget:   (*api.ReshareSecret).GetName,
			measureCost: (*State).measureReshare,
			apply: func(s *State, _ *request, reshare *api.ReshareSecret) error {
				return s.getSecrets().reshareSecret(reshare)
			},
		}),
	}
}

func defineAccessOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetAddOperator, operationDefinition[*api.Operator]{
			action: "operator.add", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			getTarget:   (*api.Operator).GetName,
			measureCost: (*State).measureOperatorAddition,
			apply: func(s *State, r *request, operator *api.Operator) error {
				return s.changeOperator(r, operator.Name, func() error { return s.getAccess().addOperator(operator) })
			},
			summarize:     func(operator *api.Operator) string { return "role " + api.FormatRole(operator) },
			captureFields: (*State).captureOperatorFields,
		}),
		defineOperation((*api.Operation).GetUpdateOperator, operationDefinition[*api.UpdateOperator]{
			action: "operator.update", featureLevel: 2, role: roleAdmin, class: eventClassAccess,
			getTarget: (*api.UpdateOperator).GetName,
			apply: func(s *State, r *request, update *api.UpdateOperator) error {
				return s.changeOperator(r, update.Name, func() error { return s.getAccess().updateOperator(update) })
			},
			captureFields: (*State).captureOperatorFields,
		}),
		defineOperation((*api.Operation).GetSuspendOperator, operationDefinition[*api.SuspendOperator]{
			action: "operator.suspend", featureLevel: 2, role: roleAdmin, class: eventClassAccess, flags: flagRevokesAccess,
			getTarget: (*api.SuspendOperator).GetName,
			apply: func(s *State, _ *request, suspend *api.SuspendOperator) error {
				return s.getAccess().suspendOperator(suspend.Name)
			},
			captureFields: (*State).captureOperatorFields,
		}),
		defineOperation((*api.Operation).GetRemoveOperator, operationDefinition[*api.RemoveOperator]{
			action: "operator.remove", featureLevel: 1, role: roleAdmin, class: eventClassAccess, flags: flagRevokesAccess,
			getTarget: (*api.RemoveOperator).GetName,
			apply: func(s *State, r *request, remove *api.RemoveOperator) error {
				return s.getAccess().removeOperator(r, remove.Name)
			},
			captureFields: (*State).captureOperatorFields,
		}),
		defineOperation((*api.Operation).GetCreateJoinToken, operationDefinition[*api.JoinToken]{
			action: "join-token.create", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			getTarget:   (*api.JoinToken).GetName,
			measureCost: (*State).measureTokenCreation,
			apply: func(s *State, r *request, token *api.JoinToken) error {
				return s.getAccess().createJoinToken(r, token)
			},
			summarize:     func(token *api.JoinToken) string { return "uses " + formatNumber(token.RemainingUses) },
			captureFields: (*State).captureJoinTokenFields,
		}),
		defineOperation((*api.Operation).GetRevokeJoinToken, operationDefinition[*api.RevokeJoinToken]{
			action: "join-token.revoke", featureLevel: 1, role: roleAdmin, class: eventClassAccess, flags: flagRevokesAccess,
			getTarget: (*api.RevokeJoinToken).GetName,
			apply: func(s *State, _ *request, revoke *api.RevokeJoinToken) error {
				return s.getAccess().revokeJoinToken(revoke.Name)
			},
			captureFields: (*State).captureJoinTokenFields,
		}),
		defineOperation((*api.Operation).GetUpdateGrant, operationDefinition[*api.UpdateGrant]{
			action: "grant.update", featureLevel: 2, role: roleAdmin, class: eventClassAccess,
			getTarget:     (*api.UpdateGrant).GetService,
			measureCost:   (*State).measureGrantUpdate,
			apply:         func(s *State, _ *request, update *api.UpdateGrant) error { return s.getAccess().updateGrant(update) },
			captureFields: (*State).captureGrantFields,
		}),
		defineOperation((*api.Operation).GetCancelCommand, operationDefinition[*api.CancelCommand]{
			action: "command.cancel", featureLevel: 2, role: roleScaler, class: eventClassRoutine,
			getTarget: func(cancel *api.CancelCommand) string { return formatID(cancel.CommandId) },
			// No prefix applies to a command ID. cancelCommand limits an operator to its own commands.
			authorize: func(authority, *api.CancelCommand) error { return nil },
			apply: func(s *State, r *request, cancel *api.CancelCommand) error {
				return s.getSessions().cancelCommand(r, cancel.CommandId)
			},
		}),
		defineOperation((*api.Operation).GetDryRun, operationDefinition[*api.DryRun]{
			action: "command.dry-run", featureLevel: 3, role: roleScaler, class: eventClassRoutine,
			authorize: func(authority, *api.DryRun) error { return nil },
			// checkCommandOutcome rejects the command.
			apply: func(_ *State, r *request, _ *api.DryRun) error { return r.checkDryRunPosition() },
		}),
	}
}

func defineProposalOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetSetApprovalThreshold, operationDefinition[*api.SetApprovalThreshold]{
			action: "cluster.approval-threshold", featureLevel: 2, role: roleAdmin, class: eventClassAccess,
			measureCost: measureProposalListing[*api.SetApprovalThreshold],
			apply: func(s *State, r *request, set *api.SetApprovalThreshold) error {
				return s.getAccess().setApprovalThreshold(r, set.Threshold)
			},
			captureFields: (*State).captureApprovalThreshold,
		}),
		defineOperation((*api.Operation).GetCreateProposal, operationDefinition[*api.CreateProposal]{
			action: "proposal.create", featureLevel: 2, role: roleAdmin, class: eventClassAccess, flags: flagScansState,
			measureCost: measureProposalListing[*api.CreateProposal],
			apply: func(s *State, r *request, create *api.CreateProposal) error {
				return s.createProposal(r, create.Changes)
			},
			summarize: summarizeProposal,
		}),
		defineOperation((*api.Operation).GetApproveProposal, operationDefinition[*api.ApproveProposal]{
			action: "proposal.approve", featureLevel: 2, role: roleAdmin, class: eventClassAccess, flags: flagScansState,
			getTarget:   func(approve *api.ApproveProposal) string { return formatID(approve.Id) },
			measureCost: (*State).measureApproval,
			apply: func(s *State, r *request, approve *api.ApproveProposal) error {
				return s.approveProposal(r, approve.Id)
			},
		}),
		defineOperation((*api.Operation).GetWithdrawProposal, operationDefinition[*api.WithdrawProposal]{
			action: "proposal.withdraw", featureLevel: 2, role: roleAdmin, class: eventClassAccess,
			getTarget: func(withdraw *api.WithdrawProposal) string { return formatID(withdraw.Id) },
			apply: func(s *State, r *request, withdraw *api.WithdrawProposal) error {
				return s.getAccess().withdrawProposal(r, withdraw.Id)
			},
		}),
	}
}

func defineClusterOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetBeginReplacement, operationDefinition[*api.BeginReplacement]{
			action: "replacement.begin", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			getTarget:   func(begin *api.BeginReplacement) string { return begin.GetNewcomer().GetName() },
			measureCost: measureKeyCheck[*api.BeginReplacement],
			apply:       func(s *State, _ *request, begin *api.BeginReplacement) error { return s.beginReplacement(begin) },
			summarize:   func(begin *api.BeginReplacement) string { return "replaces manager " + formatNumber(begin.Index) },
		}),
		defineOperation((*api.Operation).GetStageManagerSet, operationDefinition[*api.StageManagerSet]{
			action: "replacement.stage", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			measureCost: (*State).measureStaging,
			apply: func(s *State, r *request, stage *api.StageManagerSet) error {
				return s.stageManagerSet(r, stage.Offers)
			},
		}),
		defineOperation((*api.Operation).GetCompleteReplacement, operationDefinition[*api.CompleteReplacement]{
			action: "replacement.complete", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			measureCost: measureShareScan[*api.CompleteReplacement],
			apply: func(s *State, _ *request, complete *api.CompleteReplacement) error {
				return s.completeReplacement(complete.ManagerSetHash)
			},
			summarize: func(complete *api.CompleteReplacement) string {
				return fmt.Sprintf("manager set %x", complete.ManagerSetHash)
			},
		}),
		defineOperation((*api.Operation).GetCancelReplacement, operationDefinition[*api.CancelReplacement]{
			action: "replacement.cancel", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			measureCost: measureShareScan[*api.CancelReplacement],
			apply:       func(s *State, _ *request, _ *api.CancelReplacement) error { return s.cancelReplacement() },
		}),
		defineOperation((*api.Operation).GetUpdateNetwork, operationDefinition[*api.UpdateNetwork]{
			action: "network.update", featureLevel: 3, role: roleAdmin, class: eventClassAccess,
			measureCost: (*State).measureNetworkUpdate,
			apply: func(s *State, _ *request, update *api.UpdateNetwork) error {
				return s.orchestrator.UpdateNetwork(update)
			},
			summarize: func(update *api.UpdateNetwork) string { return strings.Join(update.FormatChanges(), ", ") },
		}),
		defineOperation((*api.Operation).GetSetFeatureLevel, operationDefinition[*api.SetFeatureLevel]{
			action: "cluster.feature-level", featureLevel: 1, role: roleAdmin, class: eventClassAccess,
			getTarget: func(set *api.SetFeatureLevel) string { return formatNumber(set.Level) },
			apply:     func(s *State, r *request, set *api.SetFeatureLevel) error { return s.setFeatureLevel(r, set.Level) },
		}),
		defineOperation((*api.Operation).GetSetRoundTrips, operationDefinition[*api.SetRoundTrips]{
			action: "cluster.round-trips", featureLevel: 3, role: roleAdmin, class: eventClassAccess,
			apply: func(s *State, _ *request, set *api.SetRoundTrips) error { return s.setRoundTrips(set.RoundTripsUs) },
			summarize: func(set *api.SetRoundTrips) string {
				return fmt.Sprintf("%d microseconds", roundtrip.NewMatrix(set.RoundTripsUs))
			},
		}),
	}
}

// formatID returns the ID of a command or a proposal as the target of an event.
func formatID(id []byte) string { return fmt.Sprintf("%.32x", id) }

func summarizeProposal(create *api.CreateProposal) string {
	var summaries []string
	for _, change := range create.Changes {
		proposed := change.ToOperation()
		definition := findDefinition(proposed)
		words := []string{definition.action, definition.getTarget(proposed), definition.summarize(proposed)}
		summaries = append(summaries, strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " "))
	}
	return strings.Join(summaries, "; ")
}
