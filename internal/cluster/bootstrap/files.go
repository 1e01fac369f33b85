package bootstrap

import (
	"bytes"
	"crypto/hpke"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/spec"
)

// textFormat is a one-line file format: a prefix with the kind and version, then unpadded URL-safe base64.
type textFormat struct{ description, prefix string }

var (
	identityFormat    = textFormat{"manager identity", "quorate-manager-v1:"}
	trustFormat       = textFormat{"trust file", "quorate-trust-v1:"}
	successionFormat  = textFormat{"succession", "quorate-succession-v1:"}
	recoveryKeyFormat = textFormat{"recovery key", "quorate-recovery-key-v1:"}
)

func (f textFormat) encode(value []byte) []byte {
	return append(base64.RawURLEncoding.AppendEncode([]byte(f.prefix), value), '\n')
}

// loadText reads the file at path in format. It ignores a byte order mark and white space, which editors and mail
// programs add.
func loadText[T any](path string, format textFormat, decode func([]byte) (T, error)) (T, error) {
	var zero T
	file, err := os.Open(path)
	if err != nil {
		return zero, fmt.Errorf("%s: %w", format.description, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxTextFileBytes+1))
	if err != nil {
		return zero, fmt.Errorf("%s: %w", format.description, err)
	}
	text = bytes.Join(bytes.Fields(bytes.TrimPrefix(text, []byte("\ufeff"))), nil)
	text, found := bytes.CutPrefix(text, []byte(format.prefix))
	if !found {
		return zero, fmt.Errorf("%s is not a %s: expected the prefix %q", path, format.description, format.prefix)
	}
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return zero, fmt.Errorf("%s %s is damaged: %w", format.description, path, err)
	}
	value, err := decode(encoded)
	if err != nil {
		return zero, fmt.Errorf("%s %s is invalid: %w", format.description, path, err)
	}
	return value, nil
}

// EncodeIdentity returns the content of a manager's public identity file.
func EncodeIdentity(manager *api.Manager) []byte { return identityFormat.encode(api.Encode(manager)) }

// LoadIdentity reads and validates a file that holds EncodeIdentity's output.
func LoadIdentity(path string) (*api.Manager, error) {
	return loadText(path, identityFormat, func(encoded []byte) (*api.Manager, error) {
		manager := &api.Manager{}
		if err := manager.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		return manager, validateIdentity(manager)
	})
}

// EncodeTrust returns the content of a trust file.
func EncodeTrust(trust *certificate.Trust) []byte { return trustFormat.encode(trust.Encode()) }

// SaveTrust writes a trust file.
func SaveTrust(path string, trust *certificate.Trust) error {
	return renameio.WriteFile(path, EncodeTrust(trust), 0o644)
}

// LoadTrust reads a trust file and verifies its reconfigurations.
func LoadTrust(path string) (*certificate.Trust, error) {
	return loadText(path, trustFormat, certificate.DecodeTrust)
}

// SaveRecoveryKey writes a private recovery key.
func SaveRecoveryKey(path string, key hpke.PrivateKey) error {
	encoded, err := key.Bytes()
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, recoveryKeyFormat.encode(encoded), 0o600)
}

// LoadRecoveryKey reads a private recovery key, and checks that it belongs to the cluster of trust.
func LoadRecoveryKey(path string, trust *certificate.Trust) (hpke.PrivateKey, error) {
	key, err := loadText(path, recoveryKeyFormat, secret.ParseSealingKey)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(key.PublicKey().Bytes(), trust.Genesis().RecoveryKey) {
		return nil, fmt.Errorf("%s is not the recovery key of cluster %s", path, trust.ClusterID())
	}
	return key, nil
}

func validateName(kind, name string) error {
	if len(name) > maxNameBytes || spec.ValidateName(kind, name) != nil {
		return fmt.Errorf("%s name %q is invalid: expected 1 to %d letters, digits, '_', '.' or '-', starting with a letter or digit",
			kind, name, maxNameBytes)
	}
	return nil
}

func validateAddress(kind, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s address %q is invalid: expected HOST:PORT", kind, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s address %q is invalid: expected a port from 1 to 65535", kind, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s address %q is invalid: expected a host that other machines can dial", kind, address)
	}
	return nil
}

func validateIdentity(manager *api.Manager) error {
	if err := validateName("manager", manager.Name); err != nil {
		return err
	}
	if err := validateAddress("manager", manager.Address); err != nil {
		return err
	}
	if _, err := certificate.ParsePublicKey(manager.SigningKey); err != nil {
		return err
	}
	return secret.ValidatePublicKey(manager.SealingKey)
}
