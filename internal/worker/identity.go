package worker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

const (
	identityFileName = "identity.json"
	trustFileName    = "trust"
	identityVersion  = 1
)

// Identity is what a worker keeps in its data directory in order to connect.
type Identity struct {
	Name  string
	Key   *certificate.PrivateKey
	Trust *certificate.Trust
	Enrolment
}

// Enrolment describes how a worker has joined. It is zero for one that an administrator has added.
type Enrolment struct {
	// JoinTokenKey is the public key of the last join token that the worker has joined with, or was started with while
	// it was enrolled. EarlierTokenKeys are those of the ones before it.
	JoinTokenKey     []byte   `json:"join_token_key,omitzero"`
	EarlierTokenKeys [][]byte `json:"earlier_token_keys,omitzero"`
	// Region is what the worker stated. Its token may have fixed another.
	Region string `json:"region,omitzero"`
	// DetectsCPU and DetectsMemory are set if the capacity was the machine's, and therefore follows the machine's.
	DetectsCPU    bool `json:"detects_cpu,omitzero"`
	DetectsMemory bool `json:"detects_memory,omitzero"`
}

// HasUsedToken reports whether AddToken was called with tokenKey.
func (e *Enrolment) HasUsedToken(tokenKey certificate.PublicKey) bool {
	isToken := func(used []byte) bool { return bytes.Equal(used, tokenKey[:]) }
	return isToken(e.JoinTokenKey) || slices.ContainsFunc(e.EarlierTokenKeys, isToken)
}

// AddToken records the use of the join token with tokenKey.
func (e *Enrolment) AddToken(tokenKey certificate.PublicKey) {
	if e.HasUsedToken(tokenKey) {
		return
	}
	if e.JoinTokenKey != nil {
		e.EarlierTokenKeys = append(e.EarlierTokenKeys, e.JoinTokenKey)
	}
	e.JoinTokenKey = tokenKey[:]
}

type identityFile struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	KeySeed       []byte `json:"key_seed"`
	Enrolment
}

// SaveIdentity stores identity durably in directory, which it creates if necessary.
func SaveIdentity(directory string, identity Identity) error {
	if err := storage.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	// The trust chain comes first, so that an identity file is never without one.
	if err := SaveTrust(directory, identity.Trust); err != nil {
		return err
	}
	seed := identity.Key.Seed()
	encoded, err := json.Marshal(identityFile{FormatVersion: identityVersion, Name: identity.Name, KeySeed: seed[:], Enrolment: identity.Enrolment})
	if err != nil {
		return err
	}
	return storage.WriteFile(vfs.Default, filepath.Join(directory, identityFileName), encoded)
}

// LoadIdentity reverses SaveIdentity. If directory holds no identity, the error wraps fs.ErrNotExist.
func LoadIdentity(directory string) (Identity, error) {
	path := filepath.Join(directory, identityFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	var file identityFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return Identity{}, fmt.Errorf("%s: %w", path, err)
	}
	if file.FormatVersion != identityVersion {
		return Identity{}, fmt.Errorf("%s has format version %d, expected %d", path, file.FormatVersion, identityVersion)
	}
	if len(file.KeySeed) != certificate.SeedSize {
		return Identity{}, fmt.Errorf("%s: key_seed has %d bytes, expected %d", path, len(file.KeySeed), certificate.SeedSize)
	}
	trust, err := loadTrust(directory)
	if errors.Is(err, fs.ErrNotExist) {
		// This must not wrap fs.ErrNotExist, or the caller would replace the key.
		return Identity{}, fmt.Errorf("%s holds %s but no file named %s", directory, identityFileName, trustFileName)
	}
	if err != nil {
		return Identity{}, err
	}
	key := certificate.NewKeyFromSeed([certificate.SeedSize]byte(file.KeySeed))
	return Identity{Name: file.Name, Key: key, Trust: trust, Enrolment: file.Enrolment}, nil
}

// SaveTrust replaces the trust chain in directory. Called while the agent is stopped, it points the worker at a
// restored cluster or a newer manager set, and keeps the worker's key and tasks.
func SaveTrust(directory string, trust *certificate.Trust) error {
	return storage.WriteFile(vfs.Default, filepath.Join(directory, trustFileName), trust.Encode())
}

func loadTrust(directory string) (*certificate.Trust, error) {
	path := filepath.Join(directory, trustFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	trust, err := certificate.DecodeTrust(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trust, nil
}
