package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func encodePayloadKey(name string, version uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(name), version))
}

func getNewestVersion(stored *statepb.Secret) *statepb.SecretVersion {
	if stored == nil {
		return nil
	}
	return stored.Versions[len(stored.Versions)-1]
}

// findVersionIndex returns the index of version in stored.Versions, or -1.
func findVersionIndex(stored *statepb.Secret, version uint64) int {
	return slices.IndexFunc(stored.GetVersions(), func(other *statepb.SecretVersion) bool { return other.Version == version })
}

// findDigestIndex returns the index of the version with digest in stored.Versions, or -1. It must have the number version, unless
// ignoresNumber is set.
func findDigestIndex(stored *statepb.Secret, version uint64, digest []byte, ignoresNumber bool) int {
	return slices.IndexFunc(stored.GetVersions(), func(other *statepb.SecretVersion) bool {
		return (ignoresNumber || other.Version == version) && bytes.Equal(other.Digest, digest)
	})
}

// findShares returns the shares of version for the manager set with setHash, or nil.
func findShares(version *statepb.SecretVersion, setHash certificate.Hash) *api.SecretShares {
	for _, shares := range version.Shares {
		if equalsHash(shares.ManagerSetHash, setHash) {
			return shares
		}
	}
	return nil
}

// resolveSecret is the orchestrator.SecretResolver of s.
func (c secretController) resolveSecret(name string) (version uint64, digest []byte, found bool) {
	stored, found := c.secrets.Get(name)
	newest := getNewestVersion(stored)
	return newest.GetVersion(), newest.GetDigest(), found
}

// listRegistryCredentials returns the stored versions of a service's own registry secret.
func (c secretController) listRegistryCredentials(serviceName string) []*statepb.SecretVersion {
	stored, _ := c.secrets.Get(serviceName + api.RegistrySecretSuffix)
	return stored.GetVersions()
}

// GetSecretForWorker returns the ciphertext of a secret and the share that is sealed to one manager of the current
// set, if the worker's assignment holds a task that uses that version.
func (s *State) GetSecretForWorker(workerIndex uint32, name string, version uint64, managerIndex int) (*api.SecretPayload, []byte, error) {
	stored, _ := s.secrets.Get(name)
	index := findVersionIndex(stored, version)
	if index < 0 || !s.Fleet().WorkerUsesSecret(workerIndex, name, version, stored.Versions[index].Digest) {
		return nil, nil, stable.Errorf("no task of the worker uses version %d of secret %.64q", version, name)
	}
	sealedShares := findShares(stored.Versions[index], s.managers.Hash()).GetSealedShares()
	if managerIndex < 0 || managerIndex >= len(sealedShares) {
		return nil, nil, stable.Errorf("version %d of secret %q has no share for manager %d of epoch %d", version, name, managerIndex, s.managers.Epoch())
	}
	payload, _ := s.payloads.Get(encodePayloadKey(name, version))
	return payload, sealedShares[managerIndex], nil
}

// GetShareForComparison returns the digest of a secret's version and its share for one manager of the current set, if
// the operator with key may write the secret. Such an operator could also read it, through a task. The share is nil
// after a restore without new shares.
func (s *State) GetShareForComparison(
	key certificate.PublicKey, name string, version uint64, managerIndex int,
) (digest certificate.Hash, sealedShare []byte, err error) {
	operator, _ := s.FindOperator(key)
	if operator.GetRole() < roleDeployer || !s.getAuthority(operator).scope.Covers(name) {
		return digest, nil, stable.Errorf("key %s may not write secret %.64q", key, name)
	}
	stored, _ := s.secrets.Get(name)
	index := findVersionIndex(stored, version)
	if index < 0 {
		return digest, nil, stable.Errorf("version %d of secret %.64q does not exist", version, name)
	}
	copy(digest[:], stored.Versions[index].Digest)
	if sealedShares := findShares(stored.Versions[index], s.managers.Hash()).GetSealedShares(); managerIndex < len(sealedShares) {
		sealedShare = sealedShares[managerIndex]
	}
	return digest, sealedShare, nil
}

// normalizePayload validates the shape of payload, and returns a copy without unknown fields.
func normalizePayload(payload *api.SecretPayload) (*api.SecretPayload, error) {
	switch size := len(payload.GetCiphertext()); {
	case payload.GetFormatVersion() != secret.FormatVersion:
		return nil, fmt.Errorf("secret payload has format version %d, expected %d", payload.GetFormatVersion(), secret.FormatVersion)
	case size < secret.CiphertextOverheadBytes || size > secret.MaxCiphertextBytes:
		return nil, fmt.Errorf("secret ciphertext has %d bytes, expected %d to %d", size, secret.CiphertextOverheadBytes, secret.MaxCiphertextBytes)
	case len(payload.KeyCommitment) != len(certificate.Hash{}):
		return nil, fmt.Errorf("secret key_commitment has %d bytes, expected %d", len(payload.KeyCommitment), len(certificate.Hash{}))
	case len(payload.RecoverySealedKey) != secret.SealedKeyBytes:
		return nil, fmt.Errorf("secret recovery_sealed_key has %d bytes, expected %d", len(payload.RecoverySealedKey), secret.SealedKeyBytes)
	}
	return &api.SecretPayload{
		FormatVersion: payload.FormatVersion, Ciphertext: payload.Ciphertext,
		KeyCommitment: payload.KeyCommitment, RecoverySealedKey: payload.RecoverySealedKey,
	}, nil
}

// normalizeShares checks that shares are addressed to set, and returns a copy without unknown fields.
func normalizeShares(shares *api.SecretShares, set *api.ManagerSet) (*api.SecretShares, error) {
	if hash := certificate.HashManagerSet(set); shares.GetEpoch() != set.Epoch || !equalsHash(shares.ManagerSetHash, hash) {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_WRONG_EPOCH, "the shares are sealed to manager set %.32x of epoch %d, expected %s of epoch %d",
			shares.GetManagerSetHash(), shares.GetEpoch(), hash, set.Epoch)
	}
	if len(shares.SealedShares) != certificate.ManagerCount {
		return nil, fmt.Errorf("secret has %d sealed shares, expected %d", len(shares.SealedShares), certificate.ManagerCount)
	}
	for index, share := range shares.SealedShares {
		if len(share) != secret.SealedKeyBytes {
			return nil, fmt.Errorf("sealed share %d has %d bytes, expected %d", index, len(share), secret.SealedKeyBytes)
		}
	}
	return &api.SecretShares{Epoch: shares.Epoch, ManagerSetHash: shares.ManagerSetHash, SealedShares: shares.SealedShares}, nil
}

// partitionVersions splits versions into those to keep beside a newer one and the others. It keeps those that a task spec still
// uses and, as far as MaxSecretVersions leaves room, the newest that removed services name.
func (c secretController) partitionVersions(
	name string, versions []*statepb.SecretVersion, isUsed func(name string, version uint64) bool,
) (used, unused []*statepb.SecretVersion) {
	var named []*statepb.SecretVersion
	for _, version := range versions {
		switch {
		case isUsed(name, version.Version):
			used = append(used, version)
		case c.isNamedByTombstone(name, version):
			named = append(named, version)
		default:
			unused = append(unused, version)
		}
	}
	excessCount := min(len(named), max(0, len(used)+len(named)+1-MaxSecretVersions))
	used = append(used, named[excessCount:]...)
	slices.SortStableFunc(used, func(a, b *statepb.SecretVersion) int { return cmp.Compare(a.Version, b.Version) })
	return used, append(unused, named[:excessCount]...)
}

func sumCiphertextBytes(versions []*statepb.SecretVersion) (total uint64) {
	for _, version := range versions {
		total += uint64(version.CiphertextBytes)
	}
	return total
}

// measureLabelBytes returns what the labels of a secret add to its quota usage.
func (currentContextRules) measureLabelBytes(labels []*api.Label) uint64 {
	return uint64((&statepb.Secret{Labels: labels}).SizeVT())
}

func (c secretController) deletePayloads(name string, versions []*statepb.SecretVersion) {
	for _, version := range versions {
		c.payloads.Delete(encodePayloadKey(name, version.Version))
	}
	c.header.SecretBytes -= sumCiphertextBytes(versions)
}

// checkSecretsWritable keeps all but administrators from changing secrets while a manager set is staged. Each change
// would make the replacement split the secrets again, so a deployer could keep a stolen manager in the set.
func (c secretController) checkSecretsWritable(signer signer, code api.ResultCode) error {
	const message = "a manager replacement is splitting the secrets afresh: try again when it has completed or been cancelled"
	if c.membership.Replacement.GetStagedManagers() == nil || signer.operator == nil || isAdministrator(signer.operator) {
		return nil
	}
	return rejection.New(code, message)
}

func (c secretController) putSecret(request *request, operation *api.PutSecret) error {
	name := operation.GetName()
	if err := spec.ValidateName("secret", name); err != nil {
		return err
	}
	labels, err := normalizeLabels(operation.Labels)
	if err != nil {
		return err
	}
	payload, err := normalizePayload(operation.Payload)
	if err != nil {
		return err
	}
	shares, err := normalizeShares(operation.Shares, c.membership.Managers)
	if err != nil {
		return err
	}
	existing, exists := c.secrets.Get(name)
	if !c.IsBelowLevel3() {
		stack, previousStack := api.GetLabel(labels, api.StackLabel), api.GetLabel(existing.GetLabels(), api.StackLabel)
		if err := c.getAuthority(request.signer.operator).checkStack(stack, previousStack); err != nil {
			return err
		}
	}
	isUsed := c.getStore().IsSecretVersionUsed
	isOperatorLabel := func(label *api.Label) bool { return !strings.HasPrefix(label.Key, "quorate.") }
	if len(labels) == 0 || slices.ContainsFunc(labels, isOperatorLabel) {
		// --with-registry-auth always writes labels, and only Quorate's own. Another value may hold several registries,
		// so it supersedes the versions of all.
		isUsed = c.getStore().IsSecretVersionReferenced
	}
	used, unused := c.partitionVersions(name, existing.GetVersions(), isUsed)
	if exists && len(labels) == 0 {
		labels = existing.Labels
	}
	totalBytes := c.header.SecretBytes - sumCiphertextBytes(unused) + uint64(len(payload.Ciphertext)) -
		c.getContextRules().measureLabelBytes(existing.GetLabels()) + c.getContextRules().measureLabelBytes(labels)
	switch {
	case operation.Mode < api.WriteMode_WRITE_MODE_UPSERT || operation.Mode > api.WriteMode_WRITE_MODE_UPDATE:
		return fmt.Errorf("write mode %d is unknown", operation.Mode)
	case exists && operation.Mode == api.WriteMode_WRITE_MODE_CREATE:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "secret %q already exists", name)
	case !exists && operation.Mode == api.WriteMode_WRITE_MODE_UPDATE:
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "secret %q does not exist", name)
	case len(used) >= MaxSecretVersions:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"secret %q has %d versions in use, which is the limit: let the rollouts of its services finish", name, len(used))
	}
	if err := c.checkClusterQuota(!exists, totalBytes); err != nil {
		return err
	}

	digest := secret.Digest(payload)
	version := &statepb.SecretVersion{
		Version: getNewestVersion(existing).GetVersion() + 1, Digest: digest[:],
		CiphertextBytes: uint32(len(payload.Ciphertext)), Shares: []*api.SecretShares{shares},
	}
	stored := &statepb.Secret{Labels: labels, CreatedAtMs: c.header.TimeMs, UpdatedAtMs: c.header.TimeMs, Versions: append(used, version)}
	if exists {
		stored.CreatedAtMs = existing.CreatedAtMs
	}
	c.deletePayloads(name, unused)
	c.payloads.Set(encodePayloadKey(name, version.Version), payload)
	c.header.SecretBytes = totalBytes
	c.secrets.Set(name, stored)
	request.scanCost += measureCopyCost(stored)
	request.revisionCost += c.orchestrator.RollSecret(request.command.ID, name, version.Version, version.Digest)
	return nil
}

// checkClusterQuota rejects a write after which the secrets would take totalBytes, and be one more if addsSecret is set.
func (c secretController) checkClusterQuota(addsSecret bool, totalBytes uint64) error {
	switch {
	case addsSecret && c.secrets.Len() >= MaxSecrets:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d secrets, which is the limit", MaxSecrets)
	case totalBytes > max(MaxTotalSecretBytes, c.header.SecretBytes):
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "secrets would take %d bytes, limit %d", totalBytes, MaxTotalSecretBytes)
	}
	return nil
}

func (c secretController) removeSecret(request *request, name string) error {
	stored, found := c.secrets.Get(name)
	if !found {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "secret %.64q does not exist", name)
	}
	if service, found := c.getStore().FindSecretConsumer(name); found {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "secret %q is in use by service %q", name, service)
	}
	if !c.IsBelowLevel5() {
		c.addSecretTombstone(request, name, stored)
	}
	c.deletePayloads(name, stored.Versions)
	c.header.SecretBytes -= c.getContextRules().measureLabelBytes(stored.Labels)
	c.secrets.Delete(name)
	return nil
}

// releaseSecret removes the label by which a stack owns a secret.
func (c secretController) releaseSecret(request *request, name string) error {
	stored, found := c.secrets.Get(name)
	if !found {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "secret %.64q does not exist", name)
	}
	request.scanCost += measureCopyCost(stored)
	stored = stored.CloneVT()
	c.header.SecretBytes -= c.getContextRules().measureLabelBytes(stored.Labels)
	stored.Labels = slices.DeleteFunc(stored.Labels, func(label *api.Label) bool { return label.Key == api.StackLabel })
	c.header.SecretBytes += c.getContextRules().measureLabelBytes(stored.Labels)
	c.secrets.Set(name, stored)
	return nil
}

func (c secretController) reshareSecret(operation *api.ReshareSecret) error {
	set := c.membership.Managers
	if staged := c.membership.Replacement.GetStagedManagers(); staged != nil && operation.GetShares().GetEpoch() != set.Epoch {
		set = staged
	}
	shares, err := normalizeShares(operation.GetShares(), set)
	if err != nil {
		return err
	}
	if operation.IsRemoved {
		// The tombstone may have expired or been displaced after the client had listed it. It then needs no shares.
		stored := c.tombstones.findSecret(operation.Name)
		if index := findDigestIndex(stored, operation.Version, operation.Digest, c.IsBelowLevel6()); index >= 0 {
			c.tombstones.replaceSecret(operation.Name, addShares(stored, index, shares))
		}
		return nil
	}
	stored, _ := c.secrets.Get(operation.Name)
	index := findVersionIndex(stored, operation.Version)
	switch {
	case index < 0 && operation.Version != 0 && operation.Version < getNewestVersion(stored).GetVersion():
		// The sweep deleted the version after the client had listed it. It needs no shares.
		return nil
	case index < 0:
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "version %d of secret %.64q does not exist", operation.Version, operation.Name)
	case !bytes.Equal(stored.Versions[index].Digest, operation.Digest):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "version %d of secret %q has digest %x, and the shares are for %.32x",
			operation.Version, operation.Name, stored.Versions[index].Digest, operation.Digest)
	}
	c.secrets.Set(operation.Name, addShares(stored, index, shares))
	return nil
}

// addShares returns a copy of stored whose version at index has shares, instead of any others of their epoch.
func addShares(stored *statepb.Secret, index int, shares *api.SecretShares) *statepb.Secret {
	stored = stored.CloneVT()
	version := stored.Versions[index]
	version.Shares = slices.DeleteFunc(version.Shares, func(other *api.SecretShares) bool { return other.Epoch == shares.Epoch })
	version.Shares = append(version.Shares, shares)
	return stored
}

// retainShares deletes all shares but those for the manager set with setHash, in tombstones too.
func (c secretController) retainShares(setHash certificate.Hash) {
	retainSharesOf(c.secrets.All(), setHash, c.secrets.Set)
	retainSharesOf(c.tombstones.iterateSecrets, setHash, c.tombstones.replaceSecret)
}

// retainSharesOf calls replace, after the iteration, for each of secrets that has shares for another set than that with setHash.
func retainSharesOf(secrets iter.Seq2[string, *statepb.Secret], setHash certificate.Hash, replace func(name string, stored *statepb.Secret)) {
	isObsolete := func(shares *api.SecretShares) bool { return !equalsHash(shares.ManagerSetHash, setHash) }
	var names []string
	var copies []*statepb.Secret
	for name, stored := range secrets {
		if slices.ContainsFunc(stored.Versions, func(version *statepb.SecretVersion) bool { return slices.ContainsFunc(version.Shares, isObsolete) }) {
			names, copies = append(names, name), append(copies, stored.CloneVT())
		}
	}
	for index, stored := range copies {
		for _, version := range stored.Versions {
			version.Shares = slices.DeleteFunc(version.Shares, isObsolete)
		}
		replace(names[index], stored)
	}
}

// checkAllShared rejects a manager set for which some stored version of a secret, or a tombstone, has no shares.
func (c secretController) checkAllShared(setHash certificate.Hash) error {
	return cmp.Or(checkSharesOf(c.secrets.All(), "secret", setHash), checkSharesOf(c.tombstones.iterateSecrets, "the removed secret", setHash))
}

func checkSharesOf(secrets iter.Seq2[string, *statepb.Secret], subject string, setHash certificate.Hash) error {
	for name, stored := range secrets {
		for _, version := range stored.Versions {
			if findShares(version, setHash) == nil {
				return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "version %d of %s %q has no shares for the staged manager set", version.Version, subject, name)
			}
		}
	}
	return nil
}

// sweepSecrets visits the next few secrets, and deletes their superseded versions that nothing uses.
func (c secretController) sweepSecrets() {
	var names []string
	names, c.header.SecretCursor = listKeysFrom(c.secrets, c.header.SecretCursor, secretSweepRows)
	for _, name := range names {
		stored, _ := c.secrets.Get(name)
		used, unused := c.partitionVersions(name, stored.Versions[:len(stored.Versions)-1], c.getStore().IsSecretVersionUsed)
		if len(unused) > 0 {
			c.deletePayloads(name, unused)
			c.secrets.Set(name, &statepb.Secret{
				Labels: stored.Labels, CreatedAtMs: stored.CreatedAtMs, UpdatedAtMs: stored.UpdatedAtMs,
				Versions: append(used, getNewestVersion(stored)),
			})
		}
	}
}

// areSharesVoid reports whether shares are those of secret.CreateVoidShares.
func areSharesVoid(shares *api.SecretShares) bool {
	return !slices.ContainsFunc(shares.SealedShares, func(share []byte) bool { return bytes.Count(share, []byte{0}) < len(share) })
}

// describeSecret finds the payloads of stored in payloads.
func describeSecret(name string, stored *statepb.Secret, payloads *table.Table[string, *api.SecretPayload]) *api.SecretInfo {
	info := &api.SecretInfo{Name: name, Labels: stored.Labels, CreatedAtMs: stored.CreatedAtMs, UpdatedAtMs: stored.UpdatedAtMs}
	for _, version := range stored.Versions {
		payload, _ := payloads.Get(encodePayloadKey(name, version.Version))
		versionInfo := &api.SecretVersionInfo{
			Version: version.Version, Digest: version.Digest, CiphertextBytes: version.CiphertextBytes,
			KeyCommitment: payload.GetKeyCommitment(), RecoverySealedKey: payload.GetRecoverySealedKey(),
		}
		for _, shares := range version.Shares {
			versionInfo.ManagerSetHashes = append(versionInfo.ManagerSetHashes, shares.ManagerSetHash)
			versionInfo.HasVoidShares = versionInfo.HasVoidShares || areSharesVoid(shares)
		}
		info.Versions = append(info.Versions, versionInfo)
	}
	return info
}
