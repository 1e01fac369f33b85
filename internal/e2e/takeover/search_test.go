package takeover

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/worker"
)

// The names of the values that a manager does hold. They are the positive controls of the search.
const (
	ownSigningKey    = "its own signing key"
	ownShare         = "its own share"
	environmentValue = "an environment variable"
)

// search looks for named values: raw, in hexadecimal, and in both base64 alphabets.
type search struct {
	encodings map[string][][]byte
	found     map[string]bool
	zeros     []byte
}

func newSearch(values map[string][]byte) *search {
	s := &search{encodings: map[string][][]byte{}, found: map[string]bool{}, zeros: make([]byte, 8<<20)}
	for name, value := range values {
		s.encodings[name] = [][]byte{
			value, hex.AppendEncode(nil, value), base64.RawStdEncoding.AppendEncode(nil, value), base64.RawURLEncoding.AppendEncode(nil, value),
		}
	}
	return s
}

func (s *search) scanBytes(content []byte) {
	if bytes.HasPrefix(s.zeros, content) {
		return
	}
	for name, encodings := range s.encodings {
		if slices.ContainsFunc(encodings, func(encoded []byte) bool { return bytes.Contains(content, encoded) }) {
			s.found[name] = true
		}
	}
}

func (s *search) scanFiles(t *testing.T, root string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		s.scanBytes(content)
		return err
	}))
}

// requireFound checks that exactly the expected values were found since the last call.
func (s *search) requireFound(t *testing.T, source string, expected ...string) {
	t.Helper()
	if found := slices.Sorted(maps.Keys(s.found)); !slices.Equal(found, slices.Sorted(slices.Values(expected))) {
		t.Errorf("the stolen manager's %s holds %q, expected %q", source, found, expected)
	}
	clear(s.found)
}

func getSeed(key *certificate.PrivateKey) []byte {
	seed := key.Seed()
	return seed[:]
}

// listSensitiveValues returns every credential of the cluster, and the positive controls.
func (s *scenario) listSensitiveValues() map[string][]byte {
	t, stored, recoveryKey := s.t, s.findRecordedSecret(), s.loadRecoveryKey()
	dataKey, err := secret.OpenFrom(recoveryKey, "quorate/secret-recovery/v1 "+secretName, stored.Payload.RecoverySealedKey)
	require.NoError(t, err)
	recoveryBytes, err := recoveryKey.Bytes()
	require.NoError(t, err)
	token, err := client.ParseJoinToken(s.joinToken)
	require.NoError(t, err)
	values := map[string][]byte{
		"the secret's plaintext":  s.secretValue,
		"the secret's data key":   dataKey,
		"the recovery key":        recoveryBytes,
		"the join token":          getSeed(token.Key),
		"the administrator's key": getSeed(s.AdminConfig.Key),
		"the deployer's key":      getSeed(s.operatorKey),
		"the joined worker's key": getSeed(s.joinedWorkerKey),
		environmentValue:          []byte(s.environmentValue),
	}
	for index, member := range s.Managers {
		keys := s.loadKeys(member)
		shares, _ := s.openShares(stored.Payload, stored.Shares, keys)
		keyName, shareName := "the signing key of "+member.Identity.Name, "the share of "+member.Identity.Name
		if index == stolenIndex {
			keyName, shareName = ownSigningKey, ownShare
		}
		values[keyName], values[shareName] = getSeed(keys.Signing), shares[index]
	}
	for _, running := range s.Workers {
		identity, err := worker.LoadIdentity(running.DataDirectory)
		require.NoError(t, err)
		values["the key of "+identity.Name] = getSeed(identity.Key)
	}
	return values
}

func TestStolenManagerHoldsNoCredentialButItsOwn(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	stolen := s.Managers[stolenIndex]
	pid, stopProcess := moveToProcess(t, stolen, s.trafficPath)
	s.populate()
	s.findRecordedCommand(func(operation *api.Operation) bool { return operation.GetRemoveWorker() != nil })
	values := s.listSensitiveValues()
	replicas := uint32(secretReplicas)
	s.WaitUntil(func(ctx context.Context) error {
		traffic, err := os.ReadFile(s.trafficPath)
		if !bytes.Contains(traffic, values[ownShare]) {
			// A manager that lags refuses its share, and a worker that has two others does not ask again until its next task.
			replicas++
			return errors.Join(err, s.Client.ScaleService(ctx, secretService, replicas).Err, errors.New("the stolen manager has not given its share to a worker"))
		}
		return nil
	})

	searched := newSearch(values)
	byteCount := scanMemory(t, pid, searched.scanBytes)
	searched.requireFound(t, fmt.Sprintf("memory of %d MiB", byteCount>>20), ownSigningKey, ownShare, environmentValue)
	stopProcess()
	searched.scanFiles(t, s.trafficPath)
	searched.requireFound(t, "decrypted traffic", ownShare, environmentValue)
	searched.scanFiles(t, stolen.DataDirectory)
	searched.requireFound(t, "data directory", environmentValue)
	// The signing journal in the key directory may still hold blocks.
	searched.scanFiles(t, stolen.DataDirectory)
	searched.scanFiles(t, stolen.KeyDirectory)
	searched.requireFound(t, "disk", ownSigningKey, environmentValue)
	t.Logf("searched %d MiB of memory for %d values", byteCount>>20, len(values))
}
