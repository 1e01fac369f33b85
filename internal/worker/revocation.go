package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// revocations tracks the administrators of the genesis that may no longer sign a succession. Each has a marker file in the
// data directory, because a succession is verified when no manager may be left to ask.
type revocations struct {
	mutex sync.Mutex
	// claims holds the revoked_administrators of each manager's newest heartbeat reply, by manager index.
	claims map[int][]uint32
}

func (r *revocations) recordClaim(managerIndex int, revoked []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.claims == nil {
		r.claims = map[int][]uint32{}
	}
	r.claims[managerIndex] = revoked
}

// judgeClaims needs three managers to restore an administrator, because an honest one may lag.
func (r *revocations) judgeClaims(administratorIndex int) (isRevoked, isActive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	claimCount := 0
	for _, revoked := range r.claims {
		if slices.Contains(revoked, uint32(administratorIndex)) {
			claimCount++
		}
	}
	return claimCount >= certificate.Witnesses, len(r.claims)-claimCount >= certificate.Quorum
}

func getRevocationPath(directory string, trust *certificate.Trust, administratorIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("revoked-%s-%d", trust.ClusterID(), administratorIndex))
}

// saveMarkers brings the marker files up to date with the claims.
func (r *revocations) saveMarkers(directory string, trust *certificate.Trust) (err error) {
	for index := range trust.Genesis().Administrators {
		path := getRevocationPath(directory, trust, index)
		_, statError := os.Stat(path)
		if isRevoked, isActive := r.judgeClaims(index); isRevoked && statError != nil {
			err = errors.Join(err, storage.WriteFile(vfs.Default, path, nil))
		} else if isActive && statError == nil {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// verifySuccession is trust.VerifySuccession. It first deletes the signature of a revoked administrator from succession.
func (r *revocations) verifySuccession(directory string, trust *certificate.Trust, succession *api.Succession) (*certificate.Trust, error) {
	var revocationErr error
	if index := trust.FindSuccessionAdministrator(succession); index >= 0 {
		_, statError := os.Stat(getRevocationPath(directory, trust, index))
		if isRevoked, _ := r.judgeClaims(index); isRevoked || !errors.Is(statError, fs.ErrNotExist) {
			succession.AdministratorSignature = nil
			revocationErr = fmt.Errorf("its signer %q is no longer an administrator; have a third manager endorse it, or use --trust",
				trust.Genesis().Administrators[index].Name)
		}
	}
	successor, err := trust.VerifySuccession(succession)
	if err != nil {
		return nil, errors.Join(err, revocationErr)
	}
	return successor, nil
}

func (a *Agent) saveRevocations() {
	if err := a.revocations.saveMarkers(a.config.DataDirectory, a.config.Trust); err != nil {
		a.config.Logger.Warn("cannot store which administrators are revoked", "error", err)
	}
}
