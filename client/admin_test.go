package client

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

func TestOfflineClientCatchesUpAndSavesReconfigurations(t *testing.T) {
	directory := t.TempDir()
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		path, symlink := filepath.Join(directory, "admin.yaml"), filepath.Join(directory, "link.yaml")
		pinned := Config{Name: "admin", Key: certificate.GenerateKey(), Trust: f.epoch.Trust}
		require.NoError(t, pinned.Save(path))
		require.NoError(t, os.Symlink(path, symlink))
		for index := range 3 {
			f.replaceManager(index)
		}
		config, err := LoadConfig(symlink)
		require.NoError(t, err)
		expectStatus(t, f.dialConfig(config).ScaleService(t.Context(), "web", 1), StatusApplied)
		saved, err := LoadConfig(path)
		if err != nil || saved.Trust.Current().Epoch() != 4 || saved.Key.Public() != pinned.Key.Public() || saved.Name != "admin" {
			t.Fatalf("the saved config is %+v, with error %v", saved, err)
		}
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the config file is %v, with error %v", info, err)
		}

		f.replaceManager(3)
		if err := f.dialConfig(pinned).WaitUntilReady(t.Context()); err == nil || !strings.Contains(err.Error(), "get a current config") {
			t.Errorf("a client that knows only retired managers gets %v", err)
		}
	})
}

func TestDecodeConfigAcceptsEditedFilesAndNamesErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.yaml")
	key := certificate.GenerateKey()
	require.NoError(t, (Config{Key: key, Trust: linktest.NewEpoch(t).Trust}).Save(path))
	content, _ := os.ReadFile(path)
	text := string(content)
	if _, err := decodeConfig([]byte("\ufeff# comment\r\n" + strings.ReplaceAll(text, "\n", "\r\n"))); err != nil {
		t.Errorf("a file with a byte order mark and CRLF gives %v", err)
	}
	for expected, broken := range map[string]string{
		"invalid YAML":           "",
		"version is 2":           strings.Replace(text, "version: 1", "version: 2", 1),
		"colour":                 text + "colour: red\n",
		"private_key":            strings.Replace(text, "private_key: ", "private_key: A", 1),
		"trust chain is missing": strings.Split(text, "trust:")[0],
		"trust chain":            text[:len(text)-30],
	} {
		if _, err := decodeConfig([]byte(broken)); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), encodePrivateKey(key)) {
			t.Errorf("error is %v, expected %q and no key", err, expected)
		}
	}
}

func TestSecretDelayedPastReconfigurationIsSealedAgain(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.held = true })
		time.AfterFunc(time.Second, func() {
			f.replaceManager(0)
			f.update(func() { f.held = false })
		})
		expectStatus(t, f.dial().PutSecret(t.Context(), "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil), StatusApplied)
		f.update(func() {
			put := f.executed[1].Operations[0].GetPutSecret()
			digest := secret.Digest(put.Payload)
			var shares [4][]byte
			for index, key := range f.epoch.SealingKeys {
				shares[index], _ = secret.OpenShare(key, f.epoch.Trust.Current(), index, "db", digest, put.Shares.SealedShares[index])
			}
			if value, err := secret.Combine("db", put.Payload, digest[:], shares); err != nil || string(value) != "hunter2" {
				t.Errorf("the new managers recover %q, with error %v", value, err)
			}
		})
	})
}

func TestJoinTokenSignsWithoutRevealingItsKey(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		token, outcome := f.dial().CreateJoinToken(t.Context(), JoinTokenOptions{Name: "rack", Lifetime: time.Hour, Uses: 1})
		expectStatus(t, outcome, StatusApplied)
		expiresAtMs := time.Now().Add(time.Hour).UnixMilli()
		f.replaceManager(0)
		trust, outcome := JoinWorker(t.Context(), " "+token[:80]+"\r\n"+token[80:]+"\n", &api.WorkerSpec{Name: "w"}, link.WithNetwork[Option](f.network))
		if expectStatus(t, outcome, StatusApplied); trust.Current().Epoch() != 2 {
			t.Errorf("the worker would pin epoch %d", trust.Current().Epoch())
		}
		config, _ := ParseJoinToken(token)
		seed := config.Key.Seed()
		f.update(func() {
			created := f.executed[0].Operations[0].GetCreateJoinToken()
			if !bytes.Equal(created.Key, f.executed[1].SignerKey) || created.ExpiresAtMs != expiresAtMs || bytes.Contains(api.Encode(f.executed[0]), seed[:]) {
				t.Errorf("the token is stored as %v", created)
			}
		})
		for _, broken := range []string{"", token[1:], token[:20], token[:len(token)-9], joinTokenPrefix + "."} {
			if _, err := ParseJoinToken(broken); err == nil || strings.Contains(err.Error(), encodePrivateKey(config.Key)) {
				t.Errorf("token %q gives %v", broken, err)
			}
		}
	})
}

func TestSubstitutedKeyOffersAreRefused(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	managers, next := epoch.Trust.Current(), epoch.Replace(t, 0, 1).Trust.Current().Set()
	newOffer := func(signer int, change func(*api.Manager)) *api.KeyOffer {
		manager := next.Managers[1].CloneVT()
		change(manager)
		return &api.KeyOffer{Manager: manager, Signature: epoch.SigningKeys[signer].Sign(managers.Scope(certificate.DomainKeyOffer), certificate.EncodeManager(manager))}
	}
	genuine := newOffer(1, func(*api.Manager) {})
	if _, err := verifyOffer(managers, 1, genuine); err != nil {
		t.Fatal(err)
	}
	for name, offer := range map[string]*api.KeyOffer{
		"absent":                  nil,
		"another signer":          newOffer(0, func(*api.Manager) {}),
		"other keys":              {Manager: next.Managers[2], Signature: genuine.Signature},
		"another address":         newOffer(1, func(m *api.Manager) { m.Address = "elsewhere:1" }),
		"current key":             newOffer(1, func(m *api.Manager) { m.SealingKey = managers.Set().Managers[1].SealingKey }),
		"small-order signing key": newOffer(1, func(m *api.Manager) { m.SigningKey = make([]byte, 32) }),
		"small-order sealing key": newOffer(1, func(m *api.Manager) { m.SealingKey = make([]byte, 32) }),
	} {
		if _, err := verifyOffer(managers, 1, offer); err == nil {
			t.Errorf("%s: the offer was accepted", name)
		}
	}
}

func TestBackupSurvivesFaultyWitnessAndDetectsEveryChangedByte(t *testing.T) {
	behaviors := map[string]func(reply *api.BackupReply) bool{
		"false digest": func(reply *api.BackupReply) bool { reply.Digest[0]++; return true },
		"huge size":    func(reply *api.BackupReply) bool { reply.Size = 1 << 62; return true },
		"false chunks": func(reply *api.BackupReply) bool { clear(reply.Chunk); return true },
		"empty chunks": func(reply *api.BackupReply) bool { reply.Chunk = nil; return true },
		"long chunks":  func(reply *api.BackupReply) bool { reply.Chunk = make([]byte, 1<<20); return true },
		"no chunks":    func(reply *api.BackupReply) bool { return len(reply.Chunk) == 0 },
	}
	var content []byte
	for name, behavior := range behaviors {
		directory := t.TempDir()
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			var expected []byte
			f.update(func() { expected = f.getSnapshot(f.appendState("a", "b", "c")) })
			f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
				return response.Backup == nil || behavior(response.Backup)
			}, 0)
			// The faulty manager is among the first two to respond.
			startedAt := time.Now()
			f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
				if request.Backup != nil && time.Since(startedAt) == 0 {
					response.Error = "busy"
				}
				return true
			}, 2, 3)
			c, path := f.dial(), filepath.Join(directory, "backup")
			if _, err := c.CreateBackup(t.Context(), path); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			synctest.Wait()
			content, _ = os.ReadFile(path)
			var snapshot bytes.Buffer
			info, err := VerifyBackup(bytes.NewReader(content), &snapshot)
			if err != nil || !bytes.Equal(snapshot.Bytes(), expected) || info.Signer != c.key.Public() || info.Checkpoint.Height != 2 {
				t.Fatalf("%s: the backup is %+v, with error %v", name, info, err)
			}
			if entries, _ := os.ReadDir(directory); len(entries) != 1 {
				t.Errorf("%s: the directory holds %v", name, entries)
			}
		})
	}
	for index := range content {
		changed := bytes.Clone(content)
		changed[index] ^= 1
		for _, damaged := range [][]byte{changed, content[:index]} {
			if _, err := VerifyBackup(bytes.NewReader(damaged), io.Discard); err == nil {
				t.Fatalf("a backup that is damaged at offset %d verifies", index)
			}
		}
	}
	if _, err := VerifyBackup(bytes.NewReader(append(content, 0)), io.Discard); err == nil {
		t.Error("an extended backup verifies")
	}
}

func TestManagerStatusesNeedNoQuorum(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(0)
		f.setFilter(dropAllButReadiness, 1)
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			response.Status = &api.ManagerStatus{Phase: strings.Repeat("x", maxStatusBytes)}
			return true
		}, 2)
		for index, report := range f.dial().GetManagerStatuses(t.Context()) {
			if (report.Err == nil) != (index == 3) || (report.Status != nil) != (index == 3) {
				t.Errorf("manager %d has error %v", index, report.Err)
			}
		}
	})
}

func TestNewEpochIsConfirmedAfterAGapLongerThanTheReadyTimeout(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		respondsFrom := time.Now().Add(2 * DefaultReadyTimeout)
		f.setFilter(func(request *api.ClientRequest, _ *api.ClientResponse) bool {
			return request.GetRead() == nil || time.Now().After(respondsFrom)
		}, 0, 1, 2, 3)
		c := f.dial()
		if _, err := c.GetCluster(t.Context()); err == nil {
			t.Fatal("a single read succeeded during the gap")
		}
		if err := c.confirmEpoch(t.Context()); err != nil {
			t.Errorf("the confirmation failed although the managers recovered: %v", err)
		}
	})
}
