package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
)

// This file converts the state of an earlier feature level. The orchestrator converts the fleet.

// raiseToLevel raises s to level, which may be its current one, or returns an error and changes nothing.
func (s *State) raiseToLevel(request *request, level uint32) error {
	if level == s.membership.FeatureLevel && !s.IsBelowLevel6() {
		// The migrations read all workers and services.
		return nil
	}
	if level >= 5 && s.IsBelowLevel5() {
		// The raise to level 5 is released, so only the plan, and with it the client, refuses that.
		if obstacle := s.orchestrator.ExplainRestoreGrace(); level >= 6 && obstacle != "" {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "%s", obstacle)
		}
		if err := s.raiseToLevel5(request); err != nil {
			return err
		}
	}
	wasBelowLevel6 := s.IsBelowLevel6()
	if s.raiseFeatureLevel(request, level); wasBelowLevel6 && !s.IsBelowLevel6() {
		s.migrateLevel5Grants(request)
	}
	return nil
}

// raiseToLevel5 raises s from an earlier level, or returns an error and changes nothing.
func (s *State) raiseToLevel5(request *request) error {
	trial := s.forkAtLevel4(request)
	request.scanCost += s.getStore().Services.Len() / store.RowsPerScanCost
	if obstacles := trial.orchestrator.ListRaiseObstacles(); len(obstacles) > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the raise cannot convert %d items, which 'quorate feature-level 5 --dry-run' lists; first, %s", len(obstacles), obstacles[0])
	}
	trial.raiseFeatureLevel(request, 5)
	trial.migrateLevel4Grants(request)
	trial.revokeTokensWithoutCreator(request)
	*s = *trial
	return nil
}

// forkAtLevel4 returns a fork of s, which is below feature level 5, that has been raised to level 4.
func (s *State) forkAtLevel4(request *request) *State {
	trial := s.fork()
	if trial.IsBelowLevel4() {
		trial.raiseFeatureLevel(request, 4)
	}
	return trial
}

// raiseFeatureLevel activates level, and migrates the state. Only raiseToLevel5 may pass from below level 5 to it.
func (s *State) raiseFeatureLevel(request *request, level uint32) {
	wasLevel1, wasBelowLevel3, wasBelowLevel4 := s.IsLevel1(), s.IsBelowLevel3(), s.IsBelowLevel4()
	s.membership = s.membership.CloneVT()
	s.membership.FeatureLevel = level
	if wasBelowLevel3 && !wasLevel1 && level >= 4 {
		s.orchestrator.RaiseFeatureLevel(3)
		s.orchestrator.RestoreLevel2Locations(s.history.ListUnsealedEvents(api.EventStream_EVENT_STREAM_SCALE_DOWNS))
	}
	s.orchestrator.RaiseFeatureLevel(level)
	if wasBelowLevel3 && !s.IsBelowLevel3() {
		s.getStore().RecountPrefixes()
		s.migrateLevel2Access(request)
	}
	if wasLevel1 && !s.IsLevel1() {
		s.fitQuotasToUsage()
	}
	if wasBelowLevel4 && !s.IsBelowLevel4() {
		if wasBelowLevel3 {
			s.getStore().UnconfirmRemovedSlots(s.history.ListUnsealedEvents(api.EventStream_EVENT_STREAM_SCALE_DOWNS))
		}
		s.getAccess().disownEarlierEvents()
		s.restoreTokenCreators()
		for _, stored := range s.secrets.All() {
			s.header.SecretBytes += s.getContextRules().measureLabelBytes(stored.Labels)
		}
	}
}

// fitQuotasToUsage runs when level 1, which has no default quotas, ends. It lets every prefix grow to twice its usage.
func (s *State) fitQuotasToUsage() {
	for _, operator := range s.operators.listMatching(func(operator *api.Operator) bool {
		return operator.ServicePrefix != "" && s.getRules().isBounded(signer{operator: operator})
	}) {
		used, quota := s.measureUsage(operator.ServicePrefix, true), s.getQuota(operator)
		operator = operator.CloneVT()
		operator.Bounds = &api.OperatorBounds{}
		for resource, field := range listQuotaFields(operator.Bounds) {
			if field != nil && 2*used[resource] > max(quota[resource], 0) {
				*field = uint64(min(2*used[resource], maxQuota))
			}
		}
		s.getAccess().setOperator(operator)
	}
}

// awaitsMigration reports whether operation must wait until the raise has converted the volumes.
func (s *State) awaitsMigration(operation *api.Operation) bool {
	if scale := operation.GetScaleService(); scale != nil {
		// The conversion reads the replica count in several blocks.
		service := s.getStore().LookUpService(scale.GetName())
		return service != nil && len(service.Config.Bindings) > 0
	}
	return s.getRules().needsVolumeAdmission(operation) || operation.GetRemoveWorker() != nil || operation.GetMoveTask() != nil || operation.GetFinishRestore() != nil ||
		operation.GetSelectVolume() != nil || operation.GetMoveVolume() != nil || operation.GetRemoveVolume() != nil
}
