package certificate

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// Format versions of api.Genesis and api.TrustChain.
const (
	GenesisVersion = 1
	// RaisingGenesisVersion marks a restore that raises the feature level of its backup. Releases up to 0.3.0 refuse it.
	// They would keep that level, and so compute another first state.
	RaisingGenesisVersion = 2
	// Level5GenesisVersion marks a restore that raises its backup to feature level 5 if it can, and otherwise to level 4.
	// Releases up to 0.4.0 refuse it, for the same reason.
	Level5GenesisVersion = 3
	// Level6GenesisVersion does the same for feature level 6. Releases up to 0.5.0 refuse it.
	Level6GenesisVersion = 4
	trustChainVersion    = 1
)

// Trust is a genesis and the verified reconfigurations that follow it. It is immutable.
type Trust struct {
	encodedGenesis []byte
	genesis        *api.Genesis
	// reconfigurations[i] leads from sets[i], the set of epoch i+1, to sets[i+1].
	reconfigurations []*api.Reconfiguration
	sets             []*Managers
}

// NewTrust starts a chain at an encoded api.Genesis.
func NewTrust(encodedGenesis []byte) (*Trust, error) {
	genesis := &api.Genesis{}
	if err := genesis.UnmarshalVT(encodedGenesis); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	isRaising := genesis.FormatVersion >= RaisingGenesisVersion && genesis.FormatVersion <= Level6GenesisVersion
	if genesis.FormatVersion != GenesisVersion && (!isRaising || len(genesis.RestoredSnapshotDigest) == 0) {
		return nil, fmt.Errorf("genesis has format version %d, expected %d, or up to %d for a restore", genesis.FormatVersion, GenesisVersion, Level6GenesisVersion)
	}
	managers, err := NewManagers(HashGenesis(encodedGenesis), genesis.Managers)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if managers.Epoch() != 1 {
		return nil, fmt.Errorf("genesis has epoch %d, expected 1", managers.Epoch())
	}
	return &Trust{encodedGenesis: encodedGenesis, genesis: genesis, sets: []*Managers{managers}}, nil
}

// DecodeTrust reverses Encode, and verifies every reconfiguration.
func DecodeTrust(encoded []byte) (*Trust, error) {
	chain := &api.TrustChain{}
	if err := chain.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("trust chain: %w", err)
	}
	if chain.FormatVersion != trustChainVersion {
		return nil, fmt.Errorf("trust chain has format version %d, expected %d", chain.FormatVersion, trustChainVersion)
	}
	trust, err := NewTrust(chain.Genesis)
	if err != nil {
		return nil, err
	}
	return trust.Extend(chain.Reconfigurations...)
}

// Encode returns t as an encoded api.TrustChain.
func (t *Trust) Encode() []byte {
	return api.Encode(&api.TrustChain{FormatVersion: trustChainVersion, Genesis: t.encodedGenesis, Reconfigurations: t.reconfigurations})
}

// MarshalText returns Encode in unpadded URL-safe base64.
func (t *Trust) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, t.Encode()), nil
}

// UnmarshalText reverses MarshalText into a zero Trust.
func (t *Trust) UnmarshalText(text []byte) error {
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("trust chain is not URL-safe base64: %w", err)
	}
	decoded, err := DecodeTrust(encoded)
	if err != nil {
		return err
	}
	*t = *decoded
	return nil
}

// Extend follows reconfigurations one epoch at a time, and skips those of epochs that t has already left.
// It returns t itself if none is new.
func (t *Trust) Extend(reconfigurations ...*api.Reconfiguration) (*Trust, error) {
	for _, reconfiguration := range reconfigurations {
		if reconfiguration.GetNextManagers().GetEpoch() <= t.Current().Epoch() {
			continue
		}
		next, err := t.Current().VerifyReconfiguration(reconfiguration)
		if err != nil {
			return nil, err
		}
		reconfiguration = &api.Reconfiguration{Certificate: t.Current().TrimCommit(reconfiguration.Certificate), NextManagers: next.Set()}
		t = &Trust{
			encodedGenesis:   t.encodedGenesis,
			genesis:          t.genesis,
			reconfigurations: append(slices.Clip(t.reconfigurations), reconfiguration),
			sets:             append(slices.Clip(t.sets), next),
		}
	}
	return t, nil
}

// ClusterID returns the hash of the genesis.
func (t *Trust) ClusterID() Hash { return t.sets[0].ClusterID() }

// Genesis returns the genesis, which the caller must not modify.
func (t *Trust) Genesis() *api.Genesis { return t.genesis }

// Current returns the newest manager set.
func (t *Trust) Current() *Managers { return t.sets[len(t.sets)-1] }

// GetManagers returns the manager set of epoch.
func (t *Trust) GetManagers(epoch uint64) (*Managers, error) {
	if epoch == 0 || epoch > uint64(len(t.sets)) {
		return nil, fmt.Errorf("epoch %d is unknown: the newest known epoch is %d", epoch, len(t.sets))
	}
	return t.sets[epoch-1], nil
}

// ListReconfigurationsSince returns the reconfigurations that end epoch and every later epoch.
func (t *Trust) ListReconfigurationsSince(epoch uint64) []*api.Reconfiguration {
	return t.reconfigurations[min(max(epoch, 1)-1, uint64(len(t.reconfigurations))):]
}
