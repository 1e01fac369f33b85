package client

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/quorate/quorate/certificate"
)

const configVersion = 1

// Config is an operator's identity and the cluster that it trusts.
type Config struct {
	// Name is the operator's name. It is informational: the cluster identifies an operator by its key.
	Name  string
	Key   *certificate.PrivateKey
	Trust *certificate.Trust
	// Path is the file to which a client saves reconfigurations. LoadConfig sets it. If empty, they are kept in memory.
	Path string
	// Concentrators maps the address of a manager to those of its concentrators. Only ParseJoinToken sets it, for the worker that joins.
	Concentrators map[string][]string
}

// configFile is the YAML form of Config.
type configFile struct {
	Version    int                `yaml:"version"`
	Name       string             `yaml:"name"`
	PrivateKey string             `yaml:"private_key"`
	Trust      *certificate.Trust `yaml:"trust"`
}

// LoadConfig reads the file that Config.Save wrote, and verifies its trust chain.
func LoadConfig(path string) (Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read client config: %w", err)
	}
	config, err := decodeConfig(content)
	if err != nil {
		return Config{}, fmt.Errorf("client config %s: %w", path, err)
	}
	config.Path = path
	return config, nil
}

func decodeConfig(content []byte) (Config, error) {
	var file configFile
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil {
		return Config{}, fmt.Errorf("invalid YAML: %w", err)
	}
	if file.Version != configVersion {
		return Config{}, fmt.Errorf("version is %d, expected %d", file.Version, configVersion)
	}
	key, err := decodePrivateKey(file.PrivateKey)
	if err != nil {
		return Config{}, fmt.Errorf("private_key: %w", err)
	}
	config := Config{Name: file.Name, Key: key, Trust: file.Trust}
	return config, config.validate()
}

func (c Config) validate() error {
	switch {
	case c.Key == nil:
		return errors.New("the key is missing")
	case c.Trust == nil:
		return errors.New("the trust chain is missing")
	}
	return nil
}

// Save replaces the file at path atomically and durably, with mode 0600. The file holds the private key.
func (c Config) Save(path string) error {
	if err := c.validate(); err != nil {
		return fmt.Errorf("save client config %s: %w", path, err)
	}
	content, err := yaml.Marshal(configFile{Version: configVersion, Name: c.Name, PrivateKey: encodePrivateKey(c.Key), Trust: c.Trust})
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithStaticPermissions(0o600), renameio.IgnoreUmask()); err != nil {
		return err
	}
	return syncParentDirectory(path)
}

// syncParentDirectory makes a rename to path durable. Package renameio syncs only the file's content.
func syncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// saveTrust stores trust in the config file at path, unless the file now has a chain as long or another cluster's.
func saveTrust(path string, trust *certificate.Trust) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	stored, err := LoadConfig(path)
	if err != nil {
		return err
	}
	if stored.Trust.ClusterID() != trust.ClusterID() || stored.Trust.Current().Epoch() >= trust.Current().Epoch() {
		return nil
	}
	stored.Trust = trust
	return stored.Save(path)
}

func encodePrivateKey(key *certificate.PrivateKey) string {
	seed := key.Seed()
	return base64.RawURLEncoding.EncodeToString(seed[:])
}

// decodePrivateKey keeps text out of its error, because it may be most of a key.
func decodePrivateKey(text string) (*certificate.PrivateKey, error) {
	seed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(seed) != certificate.SeedSize {
		return nil, fmt.Errorf("expected %d bytes in URL-safe base64", certificate.SeedSize)
	}
	return certificate.NewKeyFromSeed([certificate.SeedSize]byte(seed)), nil
}
