// Package keystore manages a manager's key directory: its private keys for each epoch, and the trust chain.
package keystore

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

const (
	keyFileName    = "keys.json"
	trustFileName  = "trust"
	keyFileVersion = 1
)

type keyFile struct {
	FormatVersion int          `json:"format_version"`
	Name          string       `json:"name"`
	Address       string       `json:"address"`
	Keys          []storedKeys `json:"keys"`
}

// Store is an open key directory. It is safe for concurrent use. It caches the keys, so only one Store may
// modify a directory.
type Store struct {
	// Random is the source of new keys. A simulator replaces it before the first use.
	Random io.Reader

	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// keys is never empty, and ordered from oldest to newest.
	keys []*Keys
	// stagedTrust is set between StageTrust and CommitTrust.
	stagedTrust atomic.Pointer[certificate.Trust]
}

// Create generates a manager's first keys in directory, and returns its public identity.
// If directory already holds keys, the error matches os.ErrExist.
func Create(directory, name, address string) (*api.Manager, error) {
	return CreateFS(vfs.Default, directory, name, address, rand.Reader)
}

// CreateFS is Create on fs, with keys read from random.
func CreateFS(fs vfs.FS, directory, name, address string, random io.Reader) (*api.Manager, error) {
	store := &Store{fs: fs, directory: directory}
	if _, err := fs.Stat(store.getPath(keyFileName)); err == nil {
		return nil, fmt.Errorf("create keys %s: %w", store.getPath(keyFileName), os.ErrExist)
	} else if !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	keys, err := generateKeys(random, name, address, 0)
	if err != nil {
		return nil, err
	}
	if err := storage.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	if err := store.saveKeys([]*Keys{keys}); err != nil {
		return nil, err
	}
	return keys.Identity, nil
}

// Open opens a directory that Create has initialized. Otherwise the error matches os.ErrNotExist.
func Open(directory string) (*Store, error) { return OpenFS(vfs.Default, directory) }

// OpenFS is Open on fs.
func OpenFS(fs vfs.FS, directory string) (*Store, error) {
	store := &Store{Random: rand.Reader, fs: fs, directory: directory}
	path := store.getPath(keyFileName)
	encoded, err := storage.ReadFile(fs, path)
	if err != nil {
		return nil, fmt.Errorf("read manager keys: %w", err)
	}
	if store.keys, err = decodeKeyFile(encoded); err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return store, nil
}

func decodeKeyFile(encoded []byte) ([]*Keys, error) {
	var file keyFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != keyFileVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", file.FormatVersion, keyFileVersion)
	}
	if len(file.Keys) == 0 {
		return nil, errors.New("the list of keys is empty")
	}
	all := make([]*Keys, len(file.Keys))
	for index, stored := range file.Keys {
		var err error
		if all[index], err = restoreKeys(file.Name, file.Address, stored); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return all, nil
}

func (s *Store) saveKeys(all []*Keys) error {
	file := keyFile{FormatVersion: keyFileVersion, Name: all[0].Identity.Name, Address: all[0].Identity.Address}
	for _, keys := range all {
		file.Keys = append(file.Keys, keys.stored)
	}
	encoded, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	if err := storage.WriteFile(s.fs, s.getPath(keyFileName), append(encoded, '\n')); err != nil {
		return err
	}
	s.keys = all
	return nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

// Directory returns the path of the key directory, in which the replica keeps its signing journal.
func (s *Store) Directory() string { return s.directory }

// LoadTrust reads and verifies the trust chain. Before the first SaveTrust, the error matches os.ErrNotExist.
func (s *Store) LoadTrust() (*certificate.Trust, error) {
	if staged := s.stagedTrust.Load(); staged != nil {
		return staged, nil
	}
	path := s.getPath(trustFileName)
	encoded, err := storage.ReadFile(s.fs, path)
	if err != nil {
		return nil, fmt.Errorf("read trust chain: %w", err)
	}
	trust, err := certificate.DecodeTrust(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trust, nil
}

// SaveTrust atomically and durably replaces the trust chain.
func (s *Store) SaveTrust(trust *certificate.Trust) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return storage.WriteFile(s.fs, s.getPath(trustFileName), trust.Encode())
}

// FindKeys returns this manager's index in set, and the keys that set lists for it.
func (s *Store) FindKeys(set *api.ManagerSet) (index int, keys *Keys, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, manager := range set.GetManagers() {
		for _, keys := range s.keys {
			if bytes.Equal(manager.GetSigningKey(), keys.Identity.SigningKey) {
				return index, keys, true
			}
		}
	}
	return -1, nil, false
}

// GetOldestKeys returns the oldest keys that are not erased. They identify a learner before it is in a set.
func (s *Store) GetOldestKeys() *Keys {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys[0]
}

// GetNextKeys returns the keys for the epoch after currentEpoch. The first call for an epoch generates them, and they
// are durable before it returns.
func (s *Store) GetNextKeys(currentEpoch uint64) (*Keys, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if currentEpoch == 0 {
		return nil, errors.New("current epoch is 0, expected at least 1")
	}
	for _, keys := range s.keys {
		if keys.stored.GeneratedInEpoch == currentEpoch {
			return keys, nil
		}
	}
	newest := s.keys[len(s.keys)-1]
	if newest.stored.GeneratedInEpoch > currentEpoch {
		return nil, fmt.Errorf("epoch %d has ended: the newest keys were generated in epoch %d", currentEpoch, newest.stored.GeneratedInEpoch)
	}
	next, err := generateKeys(s.Random, newest.Identity.Name, newest.Identity.Address, currentEpoch)
	if err != nil {
		return nil, err
	}
	if err := s.saveKeys(append(slices.Clip(s.keys), next)); err != nil {
		return nil, err
	}
	return next, nil
}

// EraseKeysBefore durably removes all keys older than current from the key file.
func (s *Store) EraseKeysBefore(current *Keys) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.keys, func(keys *Keys) bool { return keys.Signing.Public() == current.Signing.Public() })
	switch {
	case index < 0:
		return fmt.Errorf("key %s is not in %s", current.Signing.Public(), s.directory)
	case index == 0:
		return nil
	}
	return s.saveKeys(slices.Clone(s.keys[index:]))
}

// EraseNextKeys durably removes the newest keys if GetNextKeys has generated them and isCancelled accepts their signing key.
// GetNextKeys then generates others.
func (s *Store) EraseNextKeys(isCancelled func(signingKey []byte) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := len(s.keys) - 1
	if newest == 0 || !isCancelled(s.keys[newest].Identity.SigningKey) {
		return nil
	}
	return s.saveKeys(slices.Clone(s.keys[:newest]))
}
