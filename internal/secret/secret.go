// Package secret encrypts secret values so that one manager learns nothing of them but their size.
//
// A value is encrypted under a fresh data key, a ristretto255 scalar. The data key is split 2-of-4 with Shamir's
// scheme, and each share is sealed to one manager. The whole key is sealed to the cluster's offline recovery key.
//
// Every ciphertext is bound to the secret's name. Otherwise an operator who is limited to a name prefix could take
// another secret's stored bytes from a faulty manager, write them under a name of its own, and have either the managers
// or the next resharing decrypt them. Shares are also bound to the cluster, the manager set, the manager and the
// payload. The payload is not bound to the cluster, because a restored cluster has a new ID.
package secret

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// threshold is the number of shares that reveal nothing.
const threshold = certificate.Witnesses - 1

// ErrTooFewShares means that no two of the given shares recover the data key. Another manager's share may.
var ErrTooFewShares = errors.New("fewer than two valid shares")

// Seal encrypts value as the secret name, for managers and for the recovery public key.
func Seal(name string, value []byte, managers *certificate.Managers, recoveryKey []byte) (*api.SecretPayload, *api.SecretShares, error) {
	return sealWithKey(group.Ristretto255.RandomNonZeroScalar(rand.Reader), name, value, managers, recoveryKey)
}

// SealWithFingerprint is Seal, and also returns the fingerprint that a Comparison tests.
func SealWithFingerprint(
	name string, value []byte, managers *certificate.Managers, recoveryKey []byte,
) (payload *api.SecretPayload, shares *api.SecretShares, fingerprint string, err error) {
	dataKey := group.Ristretto255.RandomNonZeroScalar(rand.Reader)
	payload, shares, err = sealWithKey(dataKey, name, value, managers, recoveryKey)
	if err != nil {
		return nil, nil, "", err
	}
	fingerprint, err = sealFingerprint(dataKey, value, payload)
	return payload, shares, fingerprint, err
}

func sealWithKey(
	dataKey group.Scalar, name string, value []byte, managers *certificate.Managers, recoveryKey []byte,
) (*api.SecretPayload, *api.SecretShares, error) {
	if len(value) > api.MaxSecretBytes {
		return nil, nil, fmt.Errorf("secret %q has %d bytes, limit %d", name, len(value), api.MaxSecretBytes)
	}
	valueCipher, err := newValueCipher(dataKey)
	if err != nil {
		return nil, nil, err
	}
	payload := &api.SecretPayload{
		FormatVersion: FormatVersion,
		Ciphertext:    valueCipher.Seal(nil, nil, value, []byte(name)),
		KeyCommitment: commitToKey(dataKey),
	}
	if payload.RecoverySealedKey, err = SealTo(recoveryKey, formatRecoveryInfo(name), encodeScalar(dataKey)); err != nil {
		return nil, nil, fmt.Errorf("recovery key: %w", err)
	}
	shares, err := splitKey(dataKey, managers, name, Digest(payload))
	return payload, shares, err
}

// Digest returns the hash by which a task spec refers to payload.
func Digest(payload *api.SecretPayload) certificate.Hash {
	header := binary.BigEndian.AppendUint32(nil, payload.GetFormatVersion())
	fields := [][]byte{payload.GetCiphertext(), payload.GetKeyCommitment(), payload.GetRecoverySealedKey()}
	for _, field := range fields {
		header = binary.BigEndian.AppendUint64(header, uint64(len(field)))
	}
	return certificate.HashTagged("quorate/secret-payload/v1", append([][]byte{header}, fields...)...)
}

// OpenShare returns the share of manager index of managers. It fails for a share that was sealed for another
// secret, payload, manager, manager set or cluster.
func OpenShare(
	sealingKey hpke.PrivateKey, managers *certificate.Managers, index int, name string, digest certificate.Hash, sealed []byte,
) ([]byte, error) {
	share, err := OpenFrom(sealingKey, formatShareInfo(managers, index, name, digest), sealed)
	if err != nil {
		return nil, fmt.Errorf("open the share of secret %q: %w", name, err)
	}
	return share, nil
}

// Combine decrypts payload, which must have expectedDigest, with the shares by manager index. Absent shares are nil.
// It tries each pair against the key commitment, so false shares cannot change the value.
func Combine(name string, payload *api.SecretPayload, expectedDigest []byte, shares [certificate.ManagerCount][]byte) ([]byte, error) {
	if digest := Digest(payload); !bytes.Equal(digest[:], expectedDigest) {
		return nil, fmt.Errorf("secret %q: the payload has digest %s, expected %x", name, digest, expectedDigest)
	}
	if payload.GetFormatVersion() != FormatVersion {
		return nil, fmt.Errorf("secret %q has format version %d, expected %d", name, payload.GetFormatVersion(), FormatVersion)
	}
	dataKey, err := recoverKey(shares, payload.KeyCommitment)
	if err != nil {
		return nil, fmt.Errorf("secret %q: %w", name, err)
	}
	valueCipher, err := newValueCipher(dataKey)
	if err != nil {
		return nil, err
	}
	value, err := valueCipher.Open(nil, nil, payload.Ciphertext, []byte(name))
	if err != nil {
		return nil, fmt.Errorf("decrypt secret %q: %w", name, err)
	}
	return value, nil
}

// Reshare splits the data key of a version of the secret name afresh for managers. The new shares do not combine
// with earlier ones.
func Reshare(recoveryKey hpke.PrivateKey, name string, version *api.SecretVersionInfo, managers *certificate.Managers) (*api.SecretShares, error) {
	if len(version.GetDigest()) != len(certificate.Hash{}) {
		return nil, fmt.Errorf("version %d of secret %q has a digest of %d bytes", version.GetVersion(), name, len(version.GetDigest()))
	}
	encoded, err := OpenFrom(recoveryKey, formatRecoveryInfo(name), version.RecoverySealedKey)
	if err != nil {
		return nil, fmt.Errorf("the recovery key does not open version %d of secret %q: %w", version.Version, name, err)
	}
	dataKey := group.Ristretto255.NewScalar()
	if dataKey.UnmarshalBinary(encoded) != nil || !bytes.Equal(commitToKey(dataKey), version.KeyCommitment) {
		return nil, fmt.Errorf("the recovered key of version %d of secret %q does not match its commitment", version.Version, name)
	}
	return splitKey(dataKey, managers, name, certificate.Hash(version.Digest))
}

// CreateVoidShares returns well-formed shares that no manager can open, for a version that Reshare cannot split.
func CreateVoidShares(managers *certificate.Managers) *api.SecretShares {
	setHash := managers.Hash()
	return &api.SecretShares{
		Epoch: managers.Epoch(), ManagerSetHash: setHash[:],
		SealedShares: slices.Repeat([][]byte{make([]byte, SealedKeyBytes)}, certificate.ManagerCount),
	}
}

func splitKey(dataKey group.Scalar, managers *certificate.Managers, name string, digest certificate.Hash) (*api.SecretShares, error) {
	setHash := managers.Hash()
	result := &api.SecretShares{Epoch: managers.Epoch(), ManagerSetHash: setHash[:]}
	// Share gives manager index the evaluation at index + 1.
	for index, share := range secretsharing.New(rand.Reader, threshold, dataKey).Share(certificate.ManagerCount) {
		manager := managers.Set().Managers[index]
		sealed, err := SealTo(manager.SealingKey, formatShareInfo(managers, index, name, digest), encodeScalar(share.Value))
		if err != nil {
			return nil, fmt.Errorf("sealing key of manager %q: %w", manager.Name, err)
		}
		result.SealedShares = append(result.SealedShares, sealed)
	}
	return result, nil
}

func recoverKey(shares [certificate.ManagerCount][]byte, commitment []byte) (group.Scalar, error) {
	var decoded []secretsharing.Share
	for index, encoded := range shares {
		share := secretsharing.Share{ID: getShareID(index), Value: group.Ristretto255.NewScalar()}
		if share.Value.UnmarshalBinary(encoded) != nil {
			continue
		}
		for _, other := range decoded {
			dataKey, err := secretsharing.Recover(threshold, []secretsharing.Share{other, share})
			if err == nil && bytes.Equal(commitToKey(dataKey), commitment) {
				return dataKey, nil
			}
		}
		decoded = append(decoded, share)
	}
	return nil, ErrTooFewShares
}

func getShareID(managerIndex int) group.Scalar {
	return group.Ristretto255.NewScalar().SetUint64(uint64(managerIndex + 1))
}

func encodeScalar(scalar group.Scalar) []byte {
	encoded, _ := scalar.MarshalBinary() // Encoding a ristretto255 scalar cannot fail.
	return encoded
}

func commitToKey(dataKey group.Scalar) []byte {
	commitment := certificate.HashTagged("quorate/secret-key-commitment/v1", encodeScalar(dataKey))
	return commitment[:]
}

func newValueBlockCipher(dataKey group.Scalar) (cipher.Block, error) {
	key := certificate.HashTagged("quorate/secret-encryption-key/v1", encodeScalar(dataKey))
	return aes.NewCipher(key[:])
}

func newValueCipher(dataKey group.Scalar) (cipher.AEAD, error) {
	block, err := newValueBlockCipher(dataKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func formatRecoveryInfo(name string) string { return "quorate/secret-recovery/v1 " + name }

// formatShareInfo puts name last, because it is the only field that can contain a space.
func formatShareInfo(managers *certificate.Managers, index int, name string, digest certificate.Hash) string {
	return fmt.Sprintf("quorate/secret-share/v1 %s %s %d %s %s", managers.ClusterID(), managers.Hash(), index, digest, name)
}
