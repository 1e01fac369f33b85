package keystore

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
)

const (
	successionFileName = "succession"
	// revokedFileName holds a JSON array.
	revokedFileName = "revoked-administrators"
)

// LoadSuccession returns the succession that the manager shows to workers. Without one, the error wraps fs.ErrNotExist.
func (s *Store) LoadSuccession() (*api.Succession, error) {
	encoded, err := storage.ReadFile(s.fs, s.getPath(successionFileName))
	if err != nil {
		return nil, err
	}
	succession := &api.Succession{}
	return succession, succession.UnmarshalVT(encoded)
}

// SaveSuccession reverses LoadSuccession. The manager may be running.
func (s *Store) SaveSuccession(succession *api.Succession) error {
	return storage.WriteFile(s.fs, s.getPath(successionFileName), api.Encode(succession))
}

// LoadRevokedAdministrators returns the indexes of the administrators of the genesis whose signature of a succession workers ignore.
func (s *Store) LoadRevokedAdministrators() (indexes []uint32, err error) {
	encoded, err := storage.ReadFile(s.fs, s.getPath(revokedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(encoded, &indexes)
	return indexes, err
}

// SaveRevokedAdministrators reverses LoadRevokedAdministrators.
func (s *Store) SaveRevokedAdministrators(indexes []uint32) error {
	encoded, err := json.Marshal(indexes)
	if err != nil {
		return err
	}
	return storage.WriteFile(s.fs, s.getPath(revokedFileName), encoded)
}
