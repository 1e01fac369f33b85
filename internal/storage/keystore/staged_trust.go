package keystore

import (
	"errors"
	"os"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
)

// stagedTrustFileName becomes trustFileName by a rename. No manager starts without the latter, so keys with a staged
// trust chain have signed nothing.
const stagedTrustFileName = "trust.staged"

// StageTrust makes LoadTrust of this Store return trust. The directory stays unbound until CommitTrust.
func (s *Store) StageTrust(trust *certificate.Trust) error {
	if err := storage.WriteFile(s.fs, s.getPath(stagedTrustFileName), trust.Encode()); err != nil {
		return err
	}
	s.stagedTrust.Store(trust)
	return nil
}

// CommitTrust atomically and durably binds the directory to the chain of StageTrust.
func (s *Store) CommitTrust() error {
	s.stagedTrust.Store(nil)
	return storage.MoveEntry(s.fs, s.getPath(stagedTrustFileName), s.getPath(trustFileName))
}

// DiscardStagedTrust calls undo and then removes the staged chain, if an earlier Store has left one.
func (s *Store) DiscardStagedTrust(undo func() error) error {
	path := s.getPath(stagedTrustFileName)
	if _, err := s.fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := undo(); err != nil {
		return err
	}
	return storage.RemoveFile(s.fs, path)
}
