package keystore

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

func createStore(t *testing.T, fs vfs.FS, seed byte) *Store {
	t.Helper()
	_, err := CreateFS(fs, "keys", "m1", "127.0.0.1:1", rand.NewChaCha8([32]byte{seed}))
	require.NoError(t, err)
	store, err := OpenFS(fs, "keys")
	require.NoError(t, err)
	return store
}

func hasKeys(store *Store, keys *Keys) bool {
	index, found, _ := store.FindKeys(&api.ManagerSet{Managers: []*api.Manager{{}, keys.Identity}})
	return index == 1 && found.Identity.EqualVT(keys.Identity)
}

func TestCreatedKeysArePrivateAndUsable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keys")
	if _, err := Open(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Open returned %v, expected os.ErrNotExist", err)
	}
	identity, err := Create(directory, "m1", "127.0.0.1:1")
	require.NoError(t, err)
	if _, err := Create(directory, "m2", "127.0.0.1:2"); !errors.Is(err, os.ErrExist) {
		t.Errorf("the second Create returned %v, expected os.ErrExist", err)
	}
	for path, expected := range map[string]os.FileMode{directory: 0o700, filepath.Join(directory, keyFileName): 0o600} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
			t.Errorf("Stat(%s) returned %v and %v, expected mode %v", path, info, err, expected)
		}
	}
	store, err := Open(directory)
	require.NoError(t, err)
	keys, scope := store.GetOldestKeys(), certificate.Scope{Domain: certificate.DomainReport}
	if !keys.Identity.EqualVT(identity) || !certificate.PublicKey(identity.SigningKey).Verify(scope, nil, keys.Signing.Sign(scope, nil)) {
		t.Errorf("the opened keys do not match identity %v", identity)
	}
	sealingKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(identity.SealingKey)
	require.NoError(t, err)
	sealed, err := hpke.Seal(sealingKey, hpke.HKDFSHA256(), hpke.AES256GCM(), nil, []byte("share"))
	require.NoError(t, err)
	if opened, err := hpke.Open(keys.Sealing, hpke.HKDFSHA256(), hpke.AES256GCM(), nil, sealed); string(opened) != "share" {
		t.Errorf("hpke.Open returned %q and %v", opened, err)
	}
}

func TestKeyRotationSurvivesPowerLossAtEveryWrite(t *testing.T) {
	memory, random := faultfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var required, erased []*Keys
	checkImages := func() {
		for _, percent := range []int{0, 50, 100} {
			store, err := OpenFS(memory.CrashClone(faultfs.CrashOptions{UnsyncedDataPercent: percent, RNG: random}), "keys")
			require.NoError(t, err)
			for _, keys := range required {
				if !hasKeys(store, keys) {
					t.Fatalf("the keys generated in epoch %d are lost", keys.stored.GeneratedInEpoch)
				}
			}
			for _, keys := range erased {
				if hasKeys(store, keys) {
					t.Fatalf("the keys generated in epoch %d are not erased", keys.stored.GeneratedInEpoch)
				}
			}
		}
	}
	required = []*Keys{createStore(t, memory, 1).GetOldestKeys()}
	fs := faultfs.InjectErrors(memory, func(faultfs.Operation) error {
		checkImages()
		return nil
	})
	for epoch := uint64(1); epoch <= 3; epoch++ {
		store, err := OpenFS(fs, "keys")
		require.NoError(t, err)
		previous := store.GetOldestKeys()
		next, err := store.GetNextKeys(epoch)
		require.NoError(t, err)
		required = append(required, next)
		store, err = OpenFS(fs, "keys")
		require.NoError(t, err)
		if again, err := store.GetNextKeys(epoch); err != nil || !again.Identity.EqualVT(next.Identity) || again.Identity.EqualVT(previous.Identity) {
			t.Fatalf("GetNextKeys(%d) after a restart returned other keys, or error %v", epoch, err)
		}
		required = []*Keys{next}
		require.NoError(t, store.EraseKeysBefore(next))
		erased = append(erased, previous)
		checkImages()
		if _, err := store.GetNextKeys(epoch - 1); err == nil || store.EraseKeysBefore(previous) == nil {
			t.Fatalf("the store accepted epoch %d or its erased keys", epoch-1)
		}
	}
}

func TestDamagedKeyFileNeverYieldsOtherKeys(t *testing.T) {
	fs := faultfs.NewMem()
	expected := createStore(t, fs, 1).GetOldestKeys().Identity
	content, err := storage.ReadFile(fs, "keys/"+keyFileName)
	require.NoError(t, err)
	for index := range content {
		damaged := bytes.Clone(content)
		damaged[index] ^= 1
		if all, err := decodeKeyFile(damaged); err == nil {
			if actual := all[0].Identity; !bytes.Equal(actual.SigningKey, expected.SigningKey) || !bytes.Equal(actual.SealingKey, expected.SealingKey) {
				t.Fatalf("a flip in byte %d yields other keys", index)
			}
		}
	}
}

func TestTrustIsSavedAndLoaded(t *testing.T) {
	set := &api.ManagerSet{Epoch: 1}
	var store *Store
	for seed := range byte(certificate.ManagerCount) {
		store = createStore(t, faultfs.NewMem(), seed)
		set.Managers = append(set.Managers, store.GetOldestKeys().Identity)
	}
	trust, err := certificate.NewTrust(api.Encode(&api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: set}))
	require.NoError(t, err)
	if _, err := store.LoadTrust(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("LoadTrust returned %v, expected os.ErrNotExist", err)
	}
	require.NoError(t, store.SaveTrust(trust))
	if loaded, err := store.LoadTrust(); err != nil || loaded.ClusterID() != trust.ClusterID() {
		t.Errorf("LoadTrust returned another cluster, or error %v", err)
	}
}
