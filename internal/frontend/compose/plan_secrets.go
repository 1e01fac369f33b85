package compose

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/spec"
)

// The labels that a deploy adds to the secrets that it writes.
const (
	stackLabel       = "quorate.stack"
	fingerprintLabel = "quorate.stack.fingerprint"
)

// Sealer is what a deploy needs to write secrets.
type Sealer struct {
	// Trust gives the current manager set and the recovery key.
	Trust *certificate.Trust
	// OperatorKey keys the fingerprints.
	OperatorKey *certificate.PrivateKey
}

// computeFingerprint lets a later deploy by the same operator see that a secret still has its value, without
// reading it. A plain hash would let a manager guess weak values, so it is keyed. It covers the payload's digest,
// so it stops matching when anything else writes the secret.
func (s Sealer) computeFingerprint(payloadDigest, value []byte) string {
	seed := s.OperatorKey.Seed()
	key := certificate.HashTagged("quorate/stack-fingerprint/v1", seed[:])
	mac := hmac.New(sha256.New, key[:])
	// Digests have a fixed size, so the concatenation is unambiguous.
	mac.Write(payloadDigest)
	mac.Write(value)
	return hex.EncodeToString(mac.Sum(nil))
}

func getLabel(labels []*api.Label, key string) string {
	for _, label := range labels {
		if label.GetKey() == key {
			return label.GetValue()
		}
	}
	return ""
}

// GetOwningStack returns the stack whose deploy wrote the secret, or "".
func GetOwningStack(info *api.SecretInfo) string { return getLabel(info.GetLabels(), stackLabel) }

// ListOwnerLabels returns the labels with which a secret belongs to a stack. There are none for the name "".
func ListOwnerLabels(stackName string) []*api.Label {
	if stackName == "" {
		return nil
	}
	return []*api.Label{{Key: stackLabel, Value: stackName}}
}

// buildLabels returns the labels of a version of declared that has payloadDigest.
func (s Sealer) buildLabels(stackName string, declared Secret, payloadDigest []byte) ([]*api.Label, error) {
	return spec.NormalizeLabels(append(slices.Clip(declared.Labels),
		&api.Label{Key: stackLabel, Value: stackName},
		&api.Label{Key: fingerprintLabel, Value: s.computeFingerprint(payloadDigest, declared.Value)},
	))
}

// planSecrets adds a write for each secret that may differ, and returns the newest versions after the deploy.
func (s *Stack) planSecrets(plan *Plan, current []*api.SecretInfo, sealer Sealer) (map[string]uint64, error) {
	currentByName := map[string]*api.SecretInfo{}
	for _, info := range current {
		currentByName[info.GetName()] = info
	}
	newestVersions := map[string]uint64{}
	for _, declared := range s.Secrets {
		existing := currentByName[declared.Name]
		var newest *api.SecretVersionInfo
		if versions := existing.GetVersions(); len(versions) > 0 {
			newest = versions[len(versions)-1]
		}
		newestVersions[declared.Name] = newest.GetVersion()
		switch {
		case declared.External && existing == nil:
			return nil, fmt.Errorf("external secret %q does not exist: create it with `quorate secret create %[1]s FILE`", declared.Name)
		case declared.External:
			continue
		case existing != nil && GetOwningStack(existing) != s.Name:
			return nil, fmt.Errorf("secret %q exists and does not belong to stack %q: declare it with `external: true`, or remove it", declared.Name, s.Name)
		}
		labels, err := sealer.buildLabels(s.Name, declared, newest.GetDigest())
		if err != nil {
			return nil, fmt.Errorf("secret %q: %w", declared.Name, err)
		}
		change := Change{Kind: KindSecret, Name: declared.Name, Action: ActionUnchanged}
		if !slices.EqualFunc(labels, existing.GetLabels(), (*api.Label).EqualVT) {
			put, err := sealer.sealSecret(s.Name, declared)
			if err != nil {
				return nil, fmt.Errorf("secret %q: %w", declared.Name, err)
			}
			change.Action, put.Mode = ActionUpdate, api.WriteMode_WRITE_MODE_UPDATE
			if existing == nil {
				change.Action, put.Mode = ActionCreate, api.WriteMode_WRITE_MODE_CREATE
			}
			plan.Operations = append(plan.Operations, &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: put}})
			newestVersions[declared.Name]++
		}
		plan.Changes = append(plan.Changes, change)
	}
	return newestVersions, nil
}

func (s Sealer) sealSecret(stackName string, declared Secret) (*api.PutSecret, error) {
	payload, shares, err := secret.Seal(declared.Name, declared.Value, s.Trust.Current(), s.Trust.Genesis().GetRecoveryKey())
	if err != nil {
		return nil, err
	}
	digest := secret.Digest(payload)
	labels, err := s.buildLabels(stackName, declared, digest[:])
	return &api.PutSecret{Name: declared.Name, Payload: payload, Shares: shares, Labels: labels}, err
}
