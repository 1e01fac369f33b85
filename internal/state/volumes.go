package state

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

func defineVolumeOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetSelectVolume, operationDefinition[*api.SelectVolume]{
			action: "volume.select", featureLevel: api.VolumeObjectsFeatureLevel, role: roleAdmin, class: eventClassWorkload, flags: flagScansState,
			getTarget: (*api.SelectVolume).GetVolume,
			authorize: func(signer authority, selection *api.SelectVolume) error {
				return signer.checkVolumeName(selection.GetVolume())
			},
			apply: func(s *State, r *request, selection *api.SelectVolume) error {
				return s.chargeScanCost(r, s.orchestrator.SelectVolume(r.command.ID, selection))
			},
			summarize: func(selection *api.SelectVolume) string {
				return summarizeInstance(selection.Instance, selection.CopyId)
			},
		}),
		defineOperation((*api.Operation).GetRemoveVolume, operationDefinition[*api.RemoveVolume]{
			action: "volume.remove", featureLevel: api.VolumeObjectsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: flagScansState,
			getTarget: (*api.RemoveVolume).GetVolume,
			authorize: func(signer authority, removal *api.RemoveVolume) error {
				return signer.checkVolumeName(removal.GetVolume())
			},
			apply:     (*State).removeVolume,
			summarize: func(removal *api.RemoveVolume) string { return summarizeInstance(removal.Instance, removal.CopyId) },
		}),
		defineOperation((*api.Operation).GetMoveVolume, operationDefinition[*api.MoveVolume]{
			action: "volume.move", featureLevel: api.VolumeObjectsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: flagScansState,
			getTarget: (*api.MoveVolume).GetVolume,
			authorize: func(signer authority, move *api.MoveVolume) error { return signer.checkVolumeName(move.GetVolume()) },
			apply:     (*State).moveVolume,
			summarize: summarizeMove,
		}),
		defineOperation((*api.Operation).GetFinishRestore, operationDefinition[*api.FinishRestore]{
			action: "restore.finish", featureLevel: api.VolumeObjectsFeatureLevel, role: roleAdmin, class: eventClassWorkload, flags: flagScansState,
			apply: func(s *State, r *request, finish *api.FinishRestore) error {
				return s.chargeScanCost(r, s.orchestrator.FinishRestore(finish))
			},
			summarize: func(finish *api.FinishRestore) string {
				return fmt.Sprintf("without %d workers", len(finish.WithoutWorkers)+len(finish.WithoutNewerWorkers))
			},
		}),
	}
}

func summarizeMove(move *api.MoveVolume) string {
	if move.Cancel {
		return fmt.Sprintf("instance %d, cancel", move.Instance)
	}
	preposition := "with"
	if move.WithoutData {
		preposition = "without"
	}
	return fmt.Sprintf("instance %d to %s, %s its data", move.Instance, cmp.Or(move.Worker, "another worker"), preposition)
}

func summarizeInstance(number uint32, copyID uint64) string {
	switch {
	case number != 0 && copyID != 0:
		return fmt.Sprintf("instance %d, copy %s", number, api.FormatCopyID(copyID))
	case number != 0:
		return fmt.Sprintf("instance %d", number)
	case copyID != 0:
		return "copy " + api.FormatCopyID(copyID)
	}
	return ""
}

// chargeScanCost adds the work of the orchestrator's last operation to r, and returns err, which is that operation's result.
func (s *State) chargeScanCost(r *request, err error) error {
	r.scanCost += s.orchestrator.TakeScanCost()
	return err
}

// chargeWorkerRemoval is chargeScanCost for the removal of a worker.
func (s currentRules) chargeWorkerRemoval(r *request, err error) error {
	return s.chargeScanCost(r, err)
}

// isChargedRemoval reports whether operation removes a worker, a service or a secret, and maxScanCost applies to that.
func (currentRules) isChargedRemoval(operation *api.Operation) bool {
	return operation.GetRemoveWorker() != nil || operation.GetRemoveService() != nil || operation.GetRemoveSecret() != nil
}

// scansAtLevel5 reports whether maxScanCost applies to operation because of the volumes that it may read, or its tombstone.
func (s *State) scansAtLevel5(operation *api.Operation) bool {
	return s.getRules().isChargedRemoval(operation) || s.getRules().needsVolumeAdmission(operation)
}

func (s *State) getMoveAuthority(r *request) orchestrator.MoveAuthority {
	operator := r.signer.operator
	placement, _ := spec.ParsePlacement(&api.Placement{Constraints: operator.GetBounds().GetConstraints()})
	return orchestrator.MoveAuthority{Scope: s.getAuthority(operator).scope, Placement: placement, MayAdopt: isAdministrator(operator)}
}

func (a authority) checkVolumeName(name string) error {
	if a.scope.CoversVolume(name) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
		"operator %q is limited to names that start with %q, and the volume %.64q does not", a.operator.Name, a.scope.Prefix, name)
}

// checkStatedVolumes checks the volumes that the mounts of service state. A grant covers an external volume under its own name.
func (a authority) checkStatedVolumes(service *api.ServiceSpec) (err error) {
	if !spec.StatesVolumeKeys(service.GetTask()) {
		return nil
	}
	for _, b := range store.ListBindings(service) {
		if stated := b.Mount.GetVolume(); stated != "" && (!b.Mount.GetExternal() || stated != b.Mount.GetSource()) {
			err = cmp.Or(err, a.checkVolumeName(b.Pattern))
		}
	}
	return err
}

// needsVolumeAdmission reports whether admitVolumes may reject operation, or has work to do for it.
func (s currentRules) needsVolumeAdmission(operation *api.Operation) bool {
	if scale := operation.GetScaleService(); scale != nil {
		return s.orchestrator.NeedsVolumeAdmission(scale)
	}
	deployed := operation.GetDeployService().GetSpec()
	return len(deployed.GetTask().GetContainer().GetMounts()) > 0 || operation.GetRollbackService() != nil || s.orchestrator.MayAbandonVolumes(deployed)
}

// admitVolumes applies the volume rules to the services that request has changed on its way from before to s. After an error, s
// must be discarded.
func (s currentRules) admitVolumes(before *State, request *request) error {
	var changes []orchestrator.ServiceChange
	for _, operation := range request.operations {
		if operation.GetDeployService() != nil || operation.GetRollbackService() != nil || operation.GetScaleService() != nil {
			row := before.findRestoredTombstone(operation)
			changes = append(changes, orchestrator.ServiceChange{
				Name: getTarget(operation), IsDeploy: operation.GetDeployService() != nil, IsRestore: row != nil, RemovedID: row.GetServiceId(),
			})
		} else if operation.GetRemoveService() != nil {
			changes = append(changes, orchestrator.ServiceChange{Name: getTarget(operation), IsRemoval: true})
		}
	}
	signer := s.getAuthority(request.signer.operator)
	return signer.redactServiceNames(s.chargeScanCost(request, s.orchestrator.AdmitVolumes(before.getStore(), changes, signer.scope)), "")
}
