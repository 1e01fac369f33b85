package state

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// isNewestRevisionProven reports whether every replica of service is ready with its newest revision, or whether the update to that
// has reached all replicas and made one ready. A rollback is proven too if its target has succeeded before.
func isNewestRevisionProven(st *store.Store, service *store.Service) bool {
	r, slotCount := &service.Rollout, service.Slots.Len()
	isSucceededTarget := func(earlier *api.Revision) bool {
		return earlier.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED && store.IsSameRelease(earlier.GetSpec(), service.Config.Spec)
	}
	if r.IsRollingBack() && (isSucceededTarget(service.Config.Fallback) || slices.ContainsFunc(service.Config.Revisions, isSucceededTarget)) {
		return true
	}
	if r.IsActive() && r.Canaries == 0 && r.Stage == store.StageMonitoring && r.HasReadyTask {
		return true
	}
	// A task spec has no placement rules, so only the slots show whether a task has been placed by the newest ones.
	_, runningCount := st.CountTasksOf(service, service.Config.ParsedRevision)
	lowestKey, _ := service.RevisedSlots.Min()
	hasRevisedAll := service.RevisedSlots.Len() == slotCount && lowestKey >= service.GetFirstCurrentKey()
	return runningCount > 0 && runningCount >= slotCount && hasRevisedAll && service.UnsteadySlots.Len() == 0
}

// findWorkingRevision returns the newest revision of service that is known to work, or else its newest.
func findWorkingRevision(st *store.Store, service *store.Service) *store.ParsedRevision {
	config := service.Config
	if len(config.Retained) == 0 || isNewestRevisionProven(st, service) {
		return config.ParsedRevision
	}
	if service.FindRetainedFallback(st) != nil || service.Rollout.Canaries != 0 {
		return service.GetCanaryBaseline(st)
	}
	for _, earlier := range config.Retained {
		if _, runningCount := st.CountTasksOf(service, earlier); runningCount > 0 {
			return earlier
		}
	}
	return config.ParsedRevision
}

// selectRestoredSpec returns the spec for the tombstone of service. A restore adds all replicas at once and has no revision to roll
// back to, so that is the spec of its working revision. If it is not the newest, unfinishedRevision is the number of that.
func selectRestoredSpec(st *store.Store, service *store.Service) (_ *api.ServiceSpec, unfinishedRevision uint64) {
	newest, working := service.Config.Spec, findWorkingRevision(st, service).Spec
	if working == newest || newest.GetJob() || working.GetJob() || !store.ReplacesTasks(working, newest) {
		return newest, 0
	}
	working = working.CloneVT()
	working.Stack = newest.Stack
	return working, service.Config.Number
}

// restoreService creates the service of row as it was, or else names what it would lack.
func (s currentRules) restoreService(r *request, operation *api.DeployService, row *statepb.StoredTombstone) error {
	// operation may have the constraints of its signer already.
	name, requested := row.Service.Name, r.operations[r.operationIndex].GetDeployService().GetSpec().CloneVT()
	if requested.Replicas = nil; !requested.EqualVT(row.Service) {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
			"the restore of service %q has another spec than its tombstone: restore it unchanged, and then update it", name)
	}
	if missing := s.listMissing(row, s.findSecret); len(missing) > 0 && !operation.AcceptsLosses {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q cannot be restored as it was, and only --accept-losses restores it without %s", name, strings.Join(missing, "; "))
	}
	if err := s.checkExpectedRevision(operation); err != nil {
		return err
	}
	operation = operation.CloneVT()
	if credentials := operation.Spec.Task.FindCredentials(); credentials != nil {
		// The registry may have revoked the credentials since the removal, so a pull also tries the newest.
		credentials.AlternateVersion, credentials.AlternateDigest, _ = s.getSecrets().resolveSecret(credentials.Name)
	}
	err := r.recordVersion(s.orchestrator.DeployService(r.command.ID, s.markGuests(operation), func(name string) (uint64, []byte, bool) {
		for _, reference := range row.Service.Task.GetSecrets() {
			if reference.Name == name && s.isReadable(s.findSecret(name), reference) {
				return reference.Version, reference.Digest, true
			}
		}
		return s.getSecrets().resolveSecret(name)
	}))
	if err == nil && row.ServiceId != 0 {
		s.getStore().RestoreAddress(name, row.AddressIndex)
	}
	return err
}

func (s *State) findSecret(name string) *statepb.Secret {
	stored, _ := s.secrets.Get(name)
	return stored
}

// findRestorableSecret returns the secret name, or else the one in its tombstone, which a restore can include.
func (s *State) findRestorableSecret(name string) *statepb.Secret {
	if stored := s.findSecret(name); stored != nil {
		return stored
	}
	return s.tombstones.findSecret(name)
}

// isReadable reports whether stored has the version that reference names, and the current managers have shares of it.
func (s *State) isReadable(stored *statepb.Secret, reference *api.SecretReference) bool {
	index := findDigestIndex(stored, reference.Version, reference.Digest, false)
	if index < 0 {
		return false
	}
	shares := findShares(stored.Versions[index], s.managers.Hash())
	return shares != nil && !areSharesVoid(shares)
}

// hasVirtualAddress reports whether other tasks can have learned the virtual address of the service of row.
func hasVirtualAddress(row *statepb.StoredTombstone) bool {
	return len(row.Service.GetTask().GetNetworks()) > 0
}

// listMissing returns api.Tombstone.Missing for row, if findSecret returns the secrets at the time of its restore.
func (s *State) listMissing(row *statepb.StoredTombstone, findSecret func(name string) *statepb.Secret) (missing []string) {
	if row.UnfinishedRevision != 0 {
		missing = append(missing, stable.Sprintf("its unfinished update to revision %d, in place of which all replicas would get the spec and the secret values from before it",
			row.UnfinishedRevision))
	}
	for _, reference := range row.Service.GetTask().GetSecrets() {
		switch stored := findSecret(reference.Name); {
		case stored == nil:
			missing = append(missing, stable.Sprintf("the secret %q, which must be restored or created first", reference.Name))
		case !s.isReadable(stored, reference):
			missing = append(missing, stable.Sprintf("the value of secret %q, in place of which it would read the current one", reference.Name))
		}
	}
	lostVolumes := slices.Clone(row.LostNames)
	if row.ServiceId == 0 {
		// Feature level 5 has not recorded the removals of volumes.
		for _, b := range store.ListBindings(row.Service) {
			if name := b.GetVolumeName(1); s.getStore().Catalog.FindVolume(name) == nil && !slices.Contains(lostVolumes, name) {
				lostVolumes = append(lostVolumes, name)
			}
		}
	}
	for _, name := range lostVolumes {
		missing = append(missing, stable.Sprintf("the data that 'volume rm' or 'volume move --without-data' has removed from volume %q", name))
	}
	if len(row.LostNames) == maxLostVolumes {
		missing = append(missing, "that of any further volume that has been removed")
	}
	if row.ServiceId != 0 && hasVirtualAddress(row) && s.getStore().IsAddressInUse(row.AddressIndex) && !s.isNameInUse(serviceTombstone, row.Service.Name) {
		missing = append(missing, "its virtual address, which another service has")
	}
	return slices.Compact(missing)
}

// listRestoreNotices returns api.Tombstone.Notices for row.
func (s *State) listRestoreNotices(row *statepb.StoredTombstone) (notices []string) {
	for _, reference := range row.Service.GetTask().GetSecrets() {
		stored := s.findRestorableSecret(reference.Name)
		if newest := getNewestVersion(stored).GetVersion(); s.isReadable(stored, reference) && newest != reference.Version && !reference.RegistryCredentials {
			notices = append(notices, stable.Sprintf("service %s has version %d of secret %s, as it had, and the newest is %d: `quorate secret update %s` gives it a new value",
				row.Service.Name, reference.Version, reference.Name, newest, reference.Name))
		}
	}
	if row.ServiceId == 0 && hasVirtualAddress(row) {
		notices = append(notices, "service "+row.Service.Name+" has a new virtual address: restart the clients that resolve its name only once, such as nginx")
	}
	return slices.Compact(notices)
}
