package bootstrap

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage/keystore"
)

// SuccessionFile is the name of the succession in the directory of a restore.
const SuccessionFile = "cluster.succession"

// createSuccession writes the succession from predecessor to successor, signed by administratorKey, unless path exists.
func createSuccession(path string, predecessor, successor *certificate.Trust, administratorKey *certificate.PrivateKey) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	chain := &api.TrustChain{}
	if err := chain.UnmarshalVT(successor.Encode()); err != nil {
		return err
	}
	successorID := successor.ClusterID()
	return saveSuccession(path, &api.Succession{
		FormatVersion: certificate.SuccessionVersion, Trust: predecessor.Encode(), SuccessorGenesis: chain.Genesis,
		AdministratorSignature: administratorKey.Sign(certificate.Scope{Domain: certificate.DomainSuccession, ClusterID: predecessor.ClusterID()}, successorID[:]),
	})
}

func saveSuccession(path string, succession *api.Succession) error {
	return renameio.WriteFile(path, successionFormat.encode(api.Encode(succession)), 0o644)
}

// Endorsement is the state of a succession after EndorseSuccession.
type Endorsement struct {
	// SignatureCount is the number of signatures that workers accept.
	SignatureCount int
	// RevokedSigner, unless empty, is the administrator whose signature has been deleted, because workers ignore it.
	RevokedSigner string
}

// deleteRevokedSignature returns Endorsement.RevokedSigner. keys belongs to a manager of predecessor.
func deleteRevokedSignature(succession *api.Succession, predecessor *certificate.Trust, keys *keystore.Store) (string, error) {
	revoked, err := keys.LoadRevokedAdministrators()
	if index := predecessor.FindSuccessionAdministrator(succession); index >= 0 && slices.Contains(revoked, uint32(index)) {
		succession.AdministratorSignature = nil
		return predecessor.Genesis().Administrators[index].Name, nil
	}
	return "", err
}

// EndorseSuccession makes a manager show workers the succession at path, which must lead to cluster successorID. A
// manager of the old cluster first adds its signature to the file.
func EndorseSuccession(path string, successorID certificate.Hash, keys *keystore.Store) (result Endorsement, err error) {
	succession, err := loadText(path, successionFormat, func(encoded []byte) (*api.Succession, error) {
		decoded := &api.Succession{}
		return decoded, decoded.UnmarshalVT(encoded)
	})
	if err != nil {
		return result, err
	}
	if actual := certificate.HashGenesis(succession.SuccessorGenesis); actual != successorID {
		return result, fmt.Errorf("%s leads to cluster %s, expected %s", path, actual, successorID)
	}
	own, ownErr := keys.LoadTrust()
	predecessor, err := certificate.DecodeTrust(succession.Trust)
	if err := errors.Join(ownErr, err); err != nil {
		return result, err
	}
	if own.ClusterID() != successorID {
		if own.ClusterID() != predecessor.ClusterID() {
			return result, fmt.Errorf("%s is for cluster %s, and this manager belongs to %s", path, predecessor.ClusterID(), own.ClusterID())
		}
		if predecessor, err = own.Extend(predecessor.ListReconfigurationsSince(1)...); err != nil {
			return result, err
		}
		index, signingKeys, found := keys.FindKeys(predecessor.Current().Set())
		if !found {
			return result, fmt.Errorf("this manager is not in the manager set of epoch %d", predecessor.Current().Epoch())
		}
		if result.RevokedSigner, err = deleteRevokedSignature(succession, predecessor, keys); err != nil {
			return result, err
		}
		succession.Trust = predecessor.Encode()
		succession.ManagerSignatures = slices.DeleteFunc(succession.ManagerSignatures, func(signature *api.Signature) bool { return int(signature.Signer) == index })
		succession.ManagerSignatures = append(succession.ManagerSignatures, &api.Signature{
			Signer: uint32(index), Signature: signingKeys.Signing.Sign(predecessor.Current().Scope(certificate.DomainSuccession), successorID[:]),
		})
	}
	if _, result.SignatureCount, err = predecessor.CountSuccessionSignatures(succession); err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, errors.Join(saveSuccession(path, succession), keys.SaveSuccession(succession))
}
