package bootstrap

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/dispatcher"
	"github.com/quorate/quorate/internal/wire/link"
)

const (
	concentratorFileName      = "concentrator.json"
	concentratorFormatVersion = 1
)

// Concentrator is the content of a concentrator's data directory.
type Concentrator struct {
	Version     int    `json:"version"`
	ManagerName string `json:"manager"`
	// Address is the host:port that workers dial.
	Address string             `json:"address"`
	KeySeed certificate.Hash   `json:"key_seed"`
	Trust   *certificate.Trust `json:"trust"`

	directory string
}

// InitializeConcentrator binds directory to the manager called managerName. It keeps the key of an earlier call.
func InitializeConcentrator(directory string, trust *certificate.Trust, managerName, address string) (*Concentrator, error) {
	err := validateAddress("concentrator", address)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(trust.Current().Set().Managers, func(manager *api.Manager) bool { return manager.Name == managerName }) {
		return nil, fmt.Errorf("epoch %d of cluster %s has no manager named %q", trust.Current().Epoch(), trust.ClusterID(), managerName)
	}
	created, err := LoadConcentrator(directory)
	if errors.Is(err, fs.ErrNotExist) {
		created = &Concentrator{Version: concentratorFormatVersion, KeySeed: certificate.GenerateKey().Seed(), directory: directory}
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	created.ManagerName, created.Address = managerName, address
	return created, created.SaveTrust(trust)
}

// LoadConcentrator reads what InitializeConcentrator has written to directory.
func LoadConcentrator(directory string) (*Concentrator, error) {
	path := filepath.Join(directory, concentratorFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &Concentrator{directory: directory}
	err = json.Unmarshal(encoded, loaded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if loaded.Version != concentratorFormatVersion || loaded.Trust == nil || loaded.KeySeed.IsZero() {
		return nil, fmt.Errorf("%s is not a concentrator's file of format version %d", path, concentratorFormatVersion)
	}
	return loaded, nil
}

// SaveTrust replaces the pinned chain.
func (c *Concentrator) SaveTrust(trust *certificate.Trust) error {
	c.Trust = trust
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.directory, concentratorFileName), encoded, 0o600)
}

// GetKey returns the concentrator's private key.
func (c *Concentrator) GetKey() *certificate.PrivateKey { return certificate.NewKeyFromSeed(c.KeySeed) }

// FormatIdentity returns the public identity that ParseConcentrators reads.
func (c *Concentrator) FormatIdentity() string { return c.GetKey().Public().String() + "@" + c.Address }

// ParseConcentrators reads the identities of one manager's concentrators, each in the form KEY@HOST:PORT.
func ParseConcentrators(identities []string) ([]dispatcher.Concentrator, error) {
	if len(identities) > link.MaxConcentrators {
		return nil, fmt.Errorf("got %d concentrators, limit %d", len(identities), link.MaxConcentrators)
	}
	var concentrators []dispatcher.Concentrator
	listedKeys := map[certificate.PublicKey]bool{}
	for _, identity := range identities {
		keyText, address, found := strings.Cut(strings.TrimSpace(identity), "@")
		var key certificate.PublicKey
		if !found || key.UnmarshalText([]byte(keyText)) != nil || len(address) > link.MaxAddressBytes {
			return nil, fmt.Errorf("concentrator %q is invalid: expected KEY@HOST:PORT, as `quorate concentrator init` prints it", identity)
		}
		err := validateAddress("concentrator", address)
		if err != nil {
			return nil, err
		}
		if listedKeys[key] {
			return nil, fmt.Errorf("the concentrator key %s is listed twice", key)
		}
		listedKeys[key] = true
		concentrators = append(concentrators, dispatcher.Concentrator{Address: address, Key: key})
	}
	return concentrators, nil
}
