package certificate

import (
	"fmt"

	"github.com/quorate/quorate/api"
)

// GenesisVersion is the format version of api.Genesis.
const GenesisVersion = 1

// DecodeGenesis parses an encoded api.Genesis, and returns it with the cluster's first manager set.
func DecodeGenesis(encoded []byte) (*api.Genesis, *Managers, error) {
	genesis := &api.Genesis{}
	if err := genesis.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("genesis: %w", err)
	}
	if genesis.FormatVersion != GenesisVersion {
		return nil, nil, fmt.Errorf("genesis has format version %d, expected %d", genesis.FormatVersion, GenesisVersion)
	}
	managers, err := NewManagers(HashGenesis(encoded), genesis.Managers)
	if err != nil {
		return nil, nil, fmt.Errorf("genesis: %w", err)
	}
	return genesis, managers, nil
}
