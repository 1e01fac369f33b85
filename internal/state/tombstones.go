package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// addRestoreOperation returns definitions, those of the other operations on services, with the restore of a service.
func addRestoreOperation(definitions []operationDefinition[*api.Operation]) []operationDefinition[*api.Operation] {
	// A restore is a deploy with a precondition, so every rule for deploys applies to it.
	index := slices.IndexFunc(definitions, func(definition operationDefinition[*api.Operation]) bool {
		return definition.action == "service.deploy"
	})
	restore := definitions[index]
	restore.action, restore.featureLevel = "service.restore", api.TombstonesFeatureLevel
	restore.matches = func(operation *api.Operation) bool {
		return operation.GetDeployService().GetRestoredRemovalNumber() != 0
	}
	restore.apply = func(s *State, r *request, operation *api.Operation) error {
		name, requested := getTarget(operation), operation.GetDeployService()
		row, err := s.findRestorableTombstone(serviceTombstone, name, requested.RestoredRemovalNumber)
		if err != nil {
			return err
		}
		// The deploy would make a guest whose share was deleted a full member.
		if err := s.checkShares(requested.GetSpec()); err != nil {
			return err
		}
		if err := s.getRules().restoreService(r, requested, row); err != nil {
			return err
		}
		s.tombstones.delete(serviceTombstone.encodeKey(name))
		return nil
	}
	return slices.Insert(definitions, index, restore)
}

func defineTombstoneOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetRestoreSecret, operationDefinition[*api.RestoreSecret]{
			action: "secret.restore", featureLevel: api.TombstonesFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: flagScansState,
			getTarget: (*api.RestoreSecret).GetName,
			checkPrecondition: func(s *State, r *request) error {
				return s.getSecrets().checkSecretsWritable(r.signer, api.ResultCode_RESULT_CODE_CONFLICT)
			},
			apply:         (*State).restoreSecret,
			captureFields: (*State).captureSecretFields,
		}),
		defineOperation((*api.Operation).GetPurgeService, operationDefinition[*api.PurgeService]{
			action: "service.purge", featureLevel: api.TombstonesFeatureLevel, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.PurgeService).GetName,
			apply: func(s *State, _ *request, purge *api.PurgeService) error {
				return s.purgeTombstone(serviceTombstone, purge.Name)
			},
		}),
		defineOperation((*api.Operation).GetPurgeSecret, operationDefinition[*api.PurgeSecret]{
			action: "secret.purge", featureLevel: api.TombstonesFeatureLevel, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.PurgeSecret).GetName,
			apply: func(s *State, _ *request, purge *api.PurgeSecret) error {
				return s.purgeTombstone(secretTombstone, purge.Name)
			},
		}),
	}
}

// addTombstone completes and stores row, which the operation in execution leaves of name. row may have a removal number already.
func (c *clusterContext) addTombstone(
	tombstones *tombstoneStore, r *request, kind tombstoneKind, name string, row *statepb.StoredTombstone, payloads []*api.SecretPayload,
) {
	// Unlike the height, the command count continues after the restore of a backup.
	row.RemovalNumber, row.RemovedAtMs = cmp.Or(row.RemovalNumber, c.header.CommandCount+1), c.header.TimeMs
	row.Remover, row.Prefix = r.signer.name, r.signer.operator.GetServicePrefix()
	if !c.IsBelowLevel6() {
		tombstones.prepareStacks(kind.encodeKey(name), row)
	}
	tombstones.insert(kind, name, row, payloads)
	r.scanCost += int(row.ChargedBytes >> 10)
}

func (s currentRules) removeService(r *request, operation *api.RemoveService) error {
	service := s.getStore().LookUpService(operation.Name)
	if service == nil {
		return s.orchestrator.RemoveService(r.command.ID, operation)
	}
	row := &statepb.StoredTombstone{Service: service.Config.Spec, Replicas: service.Replicas, IsSuspended: service.IsScheduled() && service.Job.Status.IsSuspended}
	if !s.IsBelowLevel6() {
		row.ServiceId, row.AddressIndex = service.ID, service.GetAddressIndex()
		row.Service, row.UnfinishedRevision = selectRestoredSpec(s.getStore(), service)
	}
	if operation.ContinuesStackRemoval {
		row.RemovalNumber = s.tombstones.getLastRemovalNumber(row.Service.Stack)
	}
	if err := s.orchestrator.RemoveService(r.command.ID, operation); err != nil {
		return err
	}
	s.addTombstone(&s.tombstones, r, serviceTombstone, operation.Name, row, nil)
	return nil
}

// addSecretTombstone keeps the newest version of stored, and those that removed services name. Their payloads must still exist.
func (c secretController) addSecretTombstone(r *request, name string, stored *statepb.Secret) {
	kept := &statepb.Secret{Labels: stored.Labels, CreatedAtMs: stored.CreatedAtMs, UpdatedAtMs: stored.UpdatedAtMs}
	var payloads []*api.SecretPayload
	for _, version := range stored.Versions {
		if version == getNewestVersion(stored) || c.isNamedByTombstone(name, version) {
			payload, _ := c.payloads.Get(encodePayloadKey(name, version.Version))
			kept.Versions, payloads = append(kept.Versions, version), append(payloads, payload)
		}
	}
	c.addTombstone(c.tombstones, r, secretTombstone, name, &statepb.StoredTombstone{Secret: kept}, payloads)
}

func (s *State) isNameInUse(kind tombstoneKind, name string) bool {
	if kind == secretTombstone {
		return s.secrets.Has(name)
	}
	return s.getStore().LookUpService(name) != nil
}

func (s *State) findTombstone(kind tombstoneKind, name string) (*statepb.StoredTombstone, error) {
	row, found := s.tombstones.rows.Get(kind.encodeKey(name))
	if !found {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND,
			"%s %.64q has no tombstone: it was not removed in the last %d hours, or has been restored or purged", string(kind), name, tombstoneLifetimeMs/3_600_000)
	}
	return row, nil
}

// findRestorableTombstone returns the tombstone of name, if it has removalNumber and nothing has the name.
func (s *State) findRestorableTombstone(kind tombstoneKind, name string, removalNumber uint64) (*statepb.StoredTombstone, error) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	row, err := s.findTombstone(kind, name)
	switch {
	case err != nil:
		return nil, err
	case s.isNameInUse(kind, name):
		return nil, rejection.New(conflict, "%s %q has been created again since its removal, and a restore replaces nothing", string(kind), name)
	case row.RemovalNumber != removalNumber:
		return nil, rejection.New(conflict, "the tombstone of %s %q has the removal number %d, expected %d: list the tombstones again",
			string(kind), name, row.RemovalNumber, removalNumber)
	}
	return row, nil
}

func (s *State) restoreSecret(r *request, operation *api.RestoreSecret) error {
	name := operation.Name
	row, err := s.findRestorableTombstone(secretTombstone, name, operation.RemovalNumber)
	if err != nil {
		return err
	}
	stored := row.Secret
	totalBytes := s.header.SecretBytes + sumCiphertextBytes(stored.Versions) + s.getContextRules().measureLabelBytes(stored.Labels)
	stackErr := s.getAuthority(r.signer.operator).checkStack(getTombstoneStack(row), getTombstoneStack(s.findRestoredTombstone(r.operations[r.operationIndex])))
	if err := cmp.Or(stackErr, s.getSecrets().checkClusterQuota(true, totalBytes)); err != nil {
		return err
	}
	for _, version := range stored.Versions {
		payloadKey := encodePayloadKey(name, version.Version)
		payload, _ := s.tombstones.payloads.Get(payloadKey)
		s.payloads.Set(payloadKey, payload)
	}
	s.secrets.Set(name, stored)
	s.header.SecretBytes = totalBytes
	s.tombstones.delete(secretTombstone.encodeKey(name))
	r.scanCost += int(row.ChargedBytes >> 10)
	return nil
}

func (s *State) purgeTombstone(kind tombstoneKind, name string) error {
	_, err := s.findTombstone(kind, name)
	s.tombstones.delete(kind.encodeKey(name))
	return err
}

func getTombstoneStack(row *statepb.StoredTombstone) string {
	return cmp.Or(row.GetService().GetStack(), api.GetLabel(row.GetSecret().GetLabels(), api.StackLabel))
}

// findRestoredTombstone returns the tombstone that operation restores, or nil. Below feature level 6, a restore has no rights that a
// new service or secret lacks, so the result is always nil.
func (s *State) findRestoredTombstone(operation *api.Operation) *statepb.StoredTombstone {
	kind := serviceTombstone
	if operation.GetRestoreSecret() != nil {
		kind = secretTombstone
	}
	if s.IsBelowLevel6() || kind == serviceTombstone && operation.GetDeployService().GetRestoredRemovalNumber() == 0 {
		return nil
	}
	row, _ := s.tombstones.rows.Get(kind.encodeKey(getTarget(operation)))
	return row
}

func (s *State) describeTombstone(reader authority, kind tombstoneKind, name string, row *statepb.StoredTombstone) *api.Tombstone {
	tombstone := &api.Tombstone{
		Name: name, Stack: getTombstoneStack(row), RemovalNumber: row.RemovalNumber, RemovedAtMs: row.RemovedAtMs,
		ExpiresAtMs: row.RemovedAtMs + tombstoneLifetimeMs, Remover: row.Remover, IsNameInUse: s.isNameInUse(kind, name), IsSuspended: row.IsSuspended,
	}
	if kind == secretTombstone {
		tombstone.Secret = describeSecret(name, row.Secret, &s.tombstones.payloads)
	} else if tombstone.Service = row.Service.CloneVT(); !row.Service.Global {
		tombstone.Service.Replicas = new(row.Replicas)
	}
	if !s.IsBelowLevel6() {
		tombstone.MissingStackMembers = s.tombstones.listLostMembers(tombstone.Stack, reader.scope)
		tombstone.Missing, tombstone.Notices = s.listMissing(row, s.findRestorableSecret), s.listRestoreNotices(row)
	}
	return tombstone
}

// queryTombstones lists the tombstones that are in the scope of reader.
func (s *State) queryTombstones(reader authority, query *api.Query, result *api.QueryResult) error {
	kind, selectedName := serviceTombstone, query.Service
	if query.Kind == api.QueryKind_QUERY_KIND_REMOVED_SECRETS {
		kind, selectedName = secretTombstone, query.Secret
	}
	if selectedName != "" {
		if err := reader.checkName(selectedName); err != nil {
			return err
		}
		row, err := s.findTombstone(kind, selectedName)
		if err == nil {
			result.Tombstones = []*api.Tombstone{s.describeTombstone(reader, kind, selectedName, row)}
		}
		return err
	}
	result.Tombstones, result.NextPageToken = fillPage(func(yield func(string, *api.Tombstone) bool) {
		keyPrefix := kind.encodeKey("")
		for key, row := range s.tombstones.rows.Ascend(keyPrefix + max(string(query.PageToken), reader.scope.Prefix)) {
			name, isOfKind := strings.CutPrefix(key, keyPrefix)
			if !isOfKind || !strings.HasPrefix(name, reader.scope.Prefix) {
				return
			}
			isSelected := reader.scope.Covers(name) && (query.Stack == "" || query.Stack == getTombstoneStack(row))
			if isSelected && !yield(name, s.describeTombstone(reader, kind, name, row)) {
				return
			}
		}
	}, query.Limit)
	return nil
}
