// Package volumestore is a worker's store: the directory that has its copies of volumes, and a key that identifies it.
//
//	STORE/store.json   the key, and the worker that last used the store
//	STORE/ID/marker    what the cluster has ordered for the copy, and where its data is
//	STORE/ID/spare     the room for the next marker on a full disk
//	STORE/ID/data      the data, unless it stays in place: a host path, or a volume that the engine or a plugin holds
//
// The package decides nothing: the agent passes it only the orders of a certified assignment. See docs/internals/volume-store.md.
package volumestore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/worker/driver"
)

const (
	storeFileName = "store.json"
	lockFileName  = "lock"
	// referenceFileName is the file in the agent's data directory that names its store.
	referenceFileName = "volume-store.json"
	formatVersion     = 1
)

// ErrUnavailable matches the error of an operation on a store whose directory has lost its key, as when its disk is unmounted.
var ErrUnavailable = errors.New("the store of volumes is unavailable")

// Config configures a Store.
type Config struct {
	// Directory is the store. Default: that of the last Open, and at first GetDefaultDirectory.
	Directory string
	// DataDirectory is the agent's, in which Open records the store's key and directory.
	DataDirectory string
	// ReplacesStore permits Open to use or create another store than the recorded one.
	ReplacesStore bool
	// WorkerName is the value of the placeholders {{.Node.*}} in the source of a new copy.
	WorkerName string
	WorkerKey  certificate.PublicKey
	Engine     driver.VolumeEngine
}

// Store is an open store. Its methods may overlap, except for two orders for one copy.
type Store struct {
	config Config
	key    *certificate.PrivateKey
	lock   *flock.Flock
	// holder belongs to the caller of IsTakenOver and TakeOver.
	holder holder
	// sourceMutexes maps a source to the *sync.Mutex that serializes the orders for its copies, which may share data in place.
	sourceMutexes sync.Map
	held          heldVolumes
	// reactivatedCopies has the IDs of the copies for which an order has ended with ErrNotRewritten, until one makes them inactive.
	reactivatedCopies sync.Map
	// spareMutex excludes the readers of markers while a spare, which may have been a marker, is overwritten.
	spareMutex sync.RWMutex
}

// holder identifies the worker whose tasks may have the store's copies mounted.
type holder struct {
	WorkerKey certificate.PublicKey `json:"worker_key"`
	// ContainerOwner is the result of driver.VolumeEngine.GetOwner.
	ContainerOwner string `json:"container_owner"`
}

type storeFile struct {
	FormatVersion int    `json:"format_version"`
	KeySeed       []byte `json:"key_seed"`
	Holder        holder `json:"holder"`
}

type referenceFile struct {
	FormatVersion int                   `json:"format_version"`
	Key           certificate.PublicKey `json:"key"`
	Directory     string                `json:"directory"`
}

// GetDefaultDirectory returns the store of a new worker in dataDirectory. It is beside that directory, so that neither deleting nor
// copying the worker's identity affects its volumes.
func GetDefaultDirectory(dataDirectory string) string {
	if absolute, err := filepath.Abs(dataDirectory); err == nil {
		dataDirectory = absolute
	}
	return dataDirectory + "-volumes"
}

// Open locks the store. It creates one only if config.DataDirectory names none or config.ReplacesStore is set, so that the empty
// mount point of a disk never passes for the store.
func Open(config Config) (_ *Store, err error) {
	referencePath := filepath.Join(config.DataDirectory, referenceFileName)
	var reference referenceFile
	referenceErr := readJSON(referencePath, &reference)
	mayCreate := config.ReplacesStore || errors.Is(referenceErr, fs.ErrNotExist)
	if referenceErr != nil && !mayCreate {
		return nil, referenceErr
	}
	if config.Directory, err = filepath.Abs(cmp.Or(config.Directory, reference.findDirectory(config.DataDirectory))); err != nil {
		return nil, err
	}
	if mayCreate {
		if err := storage.CreateDirectory(vfs.Default, config.Directory); err != nil {
			return nil, fmt.Errorf("create the store of volumes, or set --volumes-dir: %w", err)
		}
	} else if err := checkKey(config.Directory, reference.Key); err != nil {
		return nil, err
	}
	s := &Store{config: config, lock: flock.New(filepath.Join(config.Directory, lockFileName))}
	if isLocked, err := s.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("another agent uses the store of volumes %s; give each its own --volumes-dir", config.Directory))
	}
	if s.key, s.holder, err = readStoreFile(config.Directory); errors.Is(err, fs.ErrNotExist) && mayCreate {
		s.key = certificate.GenerateKey()
		err = s.saveHolder()
	}
	if err == nil && (mayCreate || reference.Directory != config.Directory) {
		err = writeJSON(referencePath, referenceFile{FormatVersion: formatVersion, Key: s.GetKey(), Directory: config.Directory})
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// findDirectory returns where the store was last opened, unless it has moved together with dataDirectory.
func (r referenceFile) findDirectory(dataDirectory string) string {
	if directory := GetDefaultDirectory(dataDirectory); r.Directory == "" || checkKey(directory, r.Key) == nil {
		return directory
	}
	return r.Directory
}

// GetDirectory returns the absolute path of the store.
func (s *Store) GetDirectory() string { return s.config.Directory }

// Close releases the lock.
func (s *Store) Close() error { return s.lock.Close() }

// GetKey returns the public key, by which the cluster locates copies.
func (s *Store) GetKey() certificate.PublicKey { return s.key.Public() }

// ProvePossession returns the signature with which the store names its worker in the cluster with clusterID.
func (s *Store) ProvePossession(clusterID certificate.Hash) []byte {
	return s.key.ProvePossession(clusterID, s.config.WorkerKey)
}

// Check returns ErrUnavailable unless the directory still is this store.
func (s *Store) Check() error { return checkKey(s.config.Directory, s.GetKey()) }

func checkKey(directory string, expected certificate.PublicKey) error {
	key, _, err := readStoreFile(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && key.Public() != expected:
		return fmt.Errorf("%w: mount its disk or correct --volumes-dir; if it is lost, restart once with --new-store (it is not in %s)",
			ErrUnavailable, directory)
	case err != nil:
		return fmt.Errorf("%w: %v", ErrUnavailable, err) //nolint:errorlint // The cause must not match as that of a missing copy.
	}
	return nil
}

// runChecked returns the result of operation only if the store was present before and after it. What is absent from an unmounted
// disk is not missing, and what was written to its mount point is not stored.
func (s *Store) runChecked(operation func() error) error {
	if err := s.Check(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(s.Check(), err)
}

// IsTakenOver reports whether this worker is the last that has used the store.
func (s *Store) IsTakenOver() bool { return s.holder == s.describeHolder() }

// TakeOver makes this worker the user of the store, unless containers of the previous one run that this worker's driver does not
// adopt. The caller must have stopped those that it does adopt.
func (s *Store) TakeOver(ctx context.Context) error {
	if owner := s.holder.ContainerOwner; owner != s.config.Engine.GetOwner() {
		count, err := s.config.Engine.CountContainers(ctx, owner)
		if err != nil {
			return fmt.Errorf("list the containers of the previous worker of the store of volumes: %w", err)
		}
		if count > 0 {
			return fmt.Errorf("containers of the previous worker of the store of volumes still run; stop those with the label quorate.owner=%s", owner)
		}
	}
	return s.runChecked(s.saveHolder)
}

func (s *Store) describeHolder() holder {
	return holder{WorkerKey: s.config.WorkerKey, ContainerOwner: s.config.Engine.GetOwner()}
}

func (s *Store) saveHolder() error {
	seed := s.key.Seed()
	err := writeJSON(filepath.Join(s.config.Directory, storeFileName), storeFile{FormatVersion: formatVersion, KeySeed: seed[:], Holder: s.describeHolder()})
	if err == nil {
		s.holder = s.describeHolder()
	}
	return err
}

func readStoreFile(directory string) (*certificate.PrivateKey, holder, error) {
	path := filepath.Join(directory, storeFileName)
	var file storeFile
	if err := readJSON(path, &file); err != nil {
		return nil, holder{}, err
	}
	if len(file.KeySeed) != certificate.SeedSize {
		return nil, holder{}, fmt.Errorf("%s: key_seed has %d bytes, expected %d", path, len(file.KeySeed), certificate.SeedSize)
	}
	return certificate.NewKeyFromSeed([certificate.SeedSize]byte(file.KeySeed)), file.Holder, nil
}

// readJSON decodes the file at path into value, if it has formatVersion.
func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err = json.Unmarshal(encoded, &header); err == nil && header.FormatVersion != formatVersion {
		err = fmt.Errorf("format version is %d, expected %d", header.FormatVersion, formatVersion)
	}
	if err = cmp.Or(err, json.Unmarshal(encoded, value)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func encodeJSON(value any) ([]byte, error) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	return append(encoded, '\n'), err
}

func writeJSON(path string, value any) error {
	encoded, err := encodeJSON(value)
	if err != nil {
		return err
	}
	return storage.WriteFile(vfs.Default, path, encoded)
}
