package state

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// The functions of this file are the values of operationDefinition.measureCost. Each returns an upper bound of the operation's work
// on stored state, and takes less time than that work. BenchmarkLongestOperations times them at the limits.

const (
	// keyCheckCost is the scan cost of validating an X25519 key or verifying a signature.
	keyCheckCost = 64
	// keyChecksPerOffer counts the signature, the possession proof and the sealing key of an api.KeyOffer.
	keyChecksPerOffer = 3
)

// measureOperation returns the scan cost of operation that its apply function does not add.
func (s currentRules) measureOperation(definition *operationDefinition[*api.Operation], operation *api.Operation) int {
	if definition.measureCost == nil {
		return 0
	}
	return definition.measureCost(s.State, operation)
}

// isMeasured reports whether maxScanCost applies to operation because of measureOperation.
func (currentRules) isMeasured(operation *api.Operation) bool {
	if added := operation.GetAddOperator(); added != nil {
		return added.ServicePrefix != ""
	}
	return findDefinition(operation).measureCost != nil
}

// awaitsByteBudget reports whether maxScanCost applies to command, and the byte budget of its signer is empty.
func (s currentRules) awaitsByteBudget(command *Command) bool {
	return s.byteUsages.Len() > 0 && s.GetByteBudget(command.Signer) <= 0 && s.isScanLimited(command.interpretAtLevel(s.getSchemaLevel()).Body)
}

// measureKeyCheck is the cost of an operation M that validates one key.
func measureKeyCheck[M any](*State, M) int { return keyCheckCost }

// measureProposalScan is the cost of an operation M that reads the changes of all open proposals, as checkNotProposed does.
func measureProposalScan[M any](s *State, _ M) int {
	return (s.proposals.Len() + s.countProposedChanges()) / store.RowsPerScanCost
}

func (s *State) countProposedChanges() (changeCount int) {
	for _, proposal := range s.proposals.All() {
		if s.getAccess().isOpen(proposal) {
			changeCount += len(proposal.Changes)
		}
	}
	return changeCount
}

// measureProposalListing is the cost of an operation M that lists the proposals without reading their changes.
func measureProposalListing[M any](s *State, _ M) int {
	return 2 * s.proposals.Len() / store.RowsPerScanCost
}

// measureApproval covers discardStaleProposals, which only the last approval runs.
func (s *State) measureApproval(approve *api.ApproveProposal) int {
	if proposal, found := s.proposals.Get(string(approve.Id)); !found || len(proposal.Approvers)+1 < s.getApprovalThreshold() {
		return 0
	}
	return s.proposals.Len()/store.RowsPerScanCost + s.countProposedChanges()/4
}

func (s *State) measureTokenCreation(token *api.JoinToken) int {
	return s.joinTokens.byName.Len()/store.RowsPerScanCost + measureProposalScan(s, token)
}

// measureOperatorAddition covers the sum of the usage of the operator's prefix.
func (s *State) measureOperatorAddition(operator *api.Operator) int {
	if operator.ServicePrefix == "" {
		return 0
	}
	serviceCount := s.getStore().Services.Len() - s.getStore().ServicesByName.Len()
	for name := range s.getStore().ServicesByName.Ascend(operator.ServicePrefix) {
		if !strings.HasPrefix(name, operator.ServicePrefix) {
			break
		}
		serviceCount++
	}
	return serviceCount / store.RowsPerScanCost
}

// measureWorkerUpdate covers the copy of the worker's spec, and the terms of its labels.
func (s *State) measureWorkerUpdate(update *api.UpdateWorker) int {
	workerSpec, _ := s.Fleet().GetWorkerValues(update.Name)
	if len(update.AddLabels)+len(update.RemoveLabels) == 0 && update.Gpus == nil {
		return len(workerSpec.GetLabels()) / store.RowsPerScanCost
	}
	return measureHashCost(workerSpec) + len(workerSpec.GetLabels())
}

// measureGrantUpdate covers the validation of the stored permissions, and their comparison with each active spec.
func (s *State) measureGrantUpdate(update *api.UpdateGrant) int {
	grant, _ := s.grants.Get(update.Service)
	permissionCount := len(grant.GetPermissions())
	cost := measureHashCost(grant) + permissionCount
	for _, task := range s.Fleet().ListActiveTaskSpecs(update.Service) {
		cost += measureHashCost(task) + len(task.GetContainer().GetMounts())*(1+permissionCount/(4*store.RowsPerScanCost))
	}
	return cost
}

// measureReshare covers the copy and the hash of the secret's record.
func (s *State) measureReshare(reshare *api.ReshareSecret) int {
	if reshare.IsRemoved {
		return measureCopyCost(s.tombstones.findSecret(reshare.Name))
	}
	return s.measureSecretCost(reshare.Name)
}

func (s *State) measureStaging(stage *api.StageManagerSet) int {
	return keyCheckCost * keyChecksPerOffer * min(len(stage.Offers), len(s.Managers().Managers))
}

// measureShareScan is the cost of an operation M that reads the shares of all secrets, if a manager set is staged.
func measureShareScan[M any](s *State, _ M) int {
	if s.Replacement().GetStagedManagers() == nil {
		return 0
	}
	return s.secrets.Len() + s.tombstones.rows.Len()
}

// measureNetworkUpdate covers the check of all agents, and the searches for a task in the previous address range.
func (s *State) measureNetworkUpdate(update *api.UpdateNetwork) int {
	fleet := s.getStore()
	rowCount := fleet.Workers.Len()
	if fleet.Network.GetHasPreviousAddressRange() || update.AddressRange != nil {
		rowCount += fleet.Totals.Replicas + int(fleet.Totals.Tasks.Stopping)
	}
	return rowCount / store.RowsPerScanCost
}
