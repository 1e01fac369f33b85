package secret_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

type sealedSecret struct {
	payload *api.SecretPayload
	digest  certificate.Hash
	shares  *api.SecretShares
}

func sealSecret(t *testing.T, epoch *linktest.Epoch, value []byte) sealedSecret {
	t.Helper()
	payload, shares, err := secret.Seal("db", value, epoch.Trust.Current(), epoch.Trust.Genesis().RecoveryKey)
	if err != nil {
		t.Fatal(err)
	}
	return sealedSecret{payload, secret.Digest(payload), shares}
}

func (s sealedSecret) describeVersion() *api.SecretVersionInfo {
	return &api.SecretVersionInfo{Digest: s.digest[:], KeyCommitment: s.payload.KeyCommitment, RecoverySealedKey: s.payload.RecoverySealedKey}
}

func (s sealedSecret) openShares(t *testing.T, epoch *linktest.Epoch) (shares [4][]byte) {
	t.Helper()
	for index, sealed := range s.shares.SealedShares {
		var err error
		if shares[index], err = secret.OpenShare(epoch.SealingKeys[index], epoch.Trust.Current(), index, "db", s.digest, sealed); err != nil {
			t.Fatal(err)
		}
	}
	return shares
}

func TestAnyTwoSharesRecoverTheValueDespiteFalseOnes(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	for _, value := range [][]byte{{}, []byte("hunter2"), bytes.Repeat([]byte{7}, api.MaxSecretBytes)} {
		sealed := sealSecret(t, epoch, value)
		if len(sealed.payload.Ciphertext) != len(value)+secret.CiphertextOverheadBytes ||
			len(sealed.payload.RecoverySealedKey) != secret.SealedKeyBytes || len(sealed.shares.SealedShares[0]) != secret.SealedKeyBytes {
			t.Fatal("the sizes differ from the exported constants")
		}
		genuine := sealed.openShares(t, epoch)
		for _, falseShare := range [][]byte{nil, {1}, make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)} {
			for mask := range 16 {
				shares, genuineCount := [4][]byte{falseShare, falseShare, falseShare, falseShare}, 0
				for index := range shares {
					if mask&(1<<index) != 0 {
						shares[index] = genuine[index]
						genuineCount++
					}
				}
				recovered, err := secret.Combine("db", sealed.payload, sealed.digest[:], shares)
				if genuineCount < 2 && !errors.Is(err, secret.ErrTooFewShares) || genuineCount >= 2 && (err != nil || !bytes.Equal(recovered, value)) {
					t.Fatalf("genuine shares %04b: got %d bytes and error %v", mask, len(recovered), err)
				}
			}
		}
	}
}

func TestStoredBytesCannotBeReplayedInAnotherContext(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	sealed, managers := sealSecret(t, epoch, []byte("hunter2")), epoch.Trust.Current()
	otherCluster, _ := certificate.NewManagers(certificate.Hash{1}, managers.Set())
	otherSet, _ := certificate.NewManagers(managers.ClusterID(), &api.ManagerSet{Epoch: 2, Managers: managers.Set().Managers})
	for name, replay := range map[string]struct {
		managers *certificate.Managers
		index    int
		name     string
		digest   certificate.Hash
	}{
		"name":        {managers, 0, "other", sealed.digest},
		"payload":     {managers, 0, "db", certificate.Hash{}},
		"index":       {managers, 1, "db", sealed.digest},
		"cluster":     {otherCluster, 0, "db", sealed.digest},
		"manager set": {otherSet, 0, "db", sealed.digest},
	} {
		if _, err := secret.OpenShare(epoch.SealingKeys[0], replay.managers, replay.index, replay.name, replay.digest, sealed.shares.SealedShares[0]); err == nil {
			t.Errorf("a share opened under another %s", name)
		}
	}
	if _, err := secret.Reshare(epoch.RecoveryKey, "other", sealed.describeVersion(), managers); err == nil {
		t.Error("the recovery key split a data key that was copied to another name")
	}
	if _, err := secret.Combine("other", sealed.payload, sealed.digest[:], sealed.openShares(t, epoch)); err == nil {
		t.Error("the value decrypted under another name")
	}
	substitute := sealSecret(t, epoch, []byte("chosen by the faulty manager"))
	if _, err := secret.Combine("db", substitute.payload, sealed.digest[:], substitute.openShares(t, epoch)); err == nil {
		t.Error("a substituted payload was accepted")
	}
}

func TestResharedSharesDoNotCombineWithOldOnes(t *testing.T) {
	first := linktest.NewEpoch(t)
	second, sealed := first.Replace(t, 0, 1), sealSecret(t, first, []byte("hunter2"))
	oldShares := sealed.openShares(t, first)
	var err error
	if sealed.shares, err = secret.Reshare(first.RecoveryKey, "db", sealed.describeVersion(), second.Trust.Current()); err != nil {
		t.Fatal(err)
	}
	newShares := sealed.openShares(t, second)
	if value, err := secret.Combine("db", sealed.payload, sealed.digest[:], newShares); err != nil || string(value) != "hunter2" {
		t.Errorf("the new shares give %q and error %v", value, err)
	}
	if _, err := secret.Combine("db", sealed.payload, sealed.digest[:], [4][]byte{oldShares[0], newShares[1]}); !errors.Is(err, secret.ErrTooFewShares) {
		t.Errorf("an old and a new share give error %v, expected ErrTooFewShares", err)
	}
}

func TestBadInputIsRefused(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	managers, version := epoch.Trust.Current(), sealSecret(t, epoch, nil).describeVersion()
	_, _, tooLarge := secret.Seal("db", make([]byte, api.MaxSecretBytes+1), managers, epoch.Trust.Genesis().RecoveryKey)
	_, _, noRecoveryKey := secret.Seal("db", nil, managers, nil)
	_, wrongRecoveryKey := secret.Reshare(epoch.SealingKeys[0], "db", version, managers)
	_, noVersion := secret.Reshare(epoch.RecoveryKey, "db", nil, managers)
	version.KeyCommitment = nil
	_, wrongCommitment := secret.Reshare(epoch.RecoveryKey, "db", version, managers)
	_, noPayload := secret.Combine("db", nil, nil, [4][]byte{})
	for name, err := range map[string]error{
		"too large": tooLarge, "no recovery key": noRecoveryKey, "wrong recovery key": wrongRecoveryKey, "no version": noVersion,
		"wrong commitment": wrongCommitment, "no payload": noPayload, "small-order key": secret.ValidatePublicKey(make([]byte, 32)),
	} {
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
