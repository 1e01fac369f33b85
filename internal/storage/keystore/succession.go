package keystore

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
)

const successionFileName = "succession"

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
