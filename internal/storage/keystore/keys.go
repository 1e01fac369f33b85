package keystore

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"
	"io"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Keys are a manager's private keys for one epoch. They are immutable.
type Keys struct {
	Identity *api.Manager
	Signing  *certificate.PrivateKey
	Sealing  hpke.PrivateKey

	stored storedKeys
}

// storedKeys is the form of Keys in the key file. The public keys serve as checksums of the seeds.
type storedKeys struct {
	// GeneratedInEpoch is 0 for a manager's first keys.
	GeneratedInEpoch uint64 `json:"generated_in_epoch"`
	SigningSeed      []byte `json:"signing_seed"`
	SealingSeed      []byte `json:"sealing_seed"`
	SigningKey       []byte `json:"signing_key"`
	SealingKey       []byte `json:"sealing_key"`
}

func generateKeys(random io.Reader, name, address string, epoch uint64) (*Keys, error) {
	seeds := make([]byte, 2*certificate.SeedSize)
	if _, err := io.ReadFull(random, seeds); err != nil {
		return nil, fmt.Errorf("generate keys: %w", err)
	}
	return deriveKeys(name, address, storedKeys{
		GeneratedInEpoch: epoch, SigningSeed: seeds[:certificate.SeedSize], SealingSeed: seeds[certificate.SeedSize:],
	})
}

func deriveKeys(name, address string, stored storedKeys) (*Keys, error) {
	if len(stored.SigningSeed) != certificate.SeedSize || len(stored.SealingSeed) != certificate.SeedSize {
		return nil, fmt.Errorf("seeds have %d and %d bytes, expected %d", len(stored.SigningSeed), len(stored.SealingSeed), certificate.SeedSize)
	}
	sealing, err := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(stored.SealingSeed)
	if err != nil {
		return nil, err
	}
	signing := certificate.NewKeyFromSeed([certificate.SeedSize]byte(stored.SigningSeed))
	signingKey := signing.Public()
	stored.SigningKey, stored.SealingKey = signingKey[:], sealing.PublicKey().Bytes()
	identity := &api.Manager{Name: name, Address: address, SigningKey: stored.SigningKey, SealingKey: stored.SealingKey}
	return &Keys{Identity: identity, Signing: signing, Sealing: sealing, stored: stored}, nil
}

func restoreKeys(name, address string, stored storedKeys) (*Keys, error) {
	keys, err := deriveKeys(name, address, stored)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(keys.stored.SigningKey, stored.SigningKey) || !bytes.Equal(keys.stored.SealingKey, stored.SealingKey) {
		return nil, errors.New("the seeds do not match the stored public keys")
	}
	return keys, nil
}
