package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/apijson"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// These tests need managers that misbehave, so they run in this process instead of in a script.

const controlText = "a\x1b[2Jb\r\nc\td\u009b\u202e\x7f\U000e0001é"

func findNonGraphic(text string) int {
	return strings.IndexFunc(text, func(character rune) bool { return character != '\n' && !unicode.IsGraphic(character) })
}

// runAsAdministrator runs a command line on network, which may be in memory, and returns its exit code.
func runAsAdministrator(t *testing.T, cluster *testcluster.Cluster, network transport.Network, stdout, stderr io.Writer, arguments ...string) int {
	return runApp(t.Context(), &app.App{
		Arguments: append([]string{"--config", cluster.AdminConfigPath}, arguments...), Stdin: strings.NewReader(""), Stdout: stdout, Stderr: stderr,
		ClientOptions: []client.Option{link.WithNetwork[client.Option](network)},
	})
}

// runCommand runs a command line as the administrator, requires its exit code, and returns its standard output.
func runCommand(t *testing.T, cluster *testcluster.Cluster, expectedCode int, arguments ...string) string {
	t.Helper()
	return runCommandOnNetwork(t, cluster, cluster.NewNetwork(), expectedCode, arguments...)
}

func runCommandOnNetwork(t *testing.T, cluster *testcluster.Cluster, network transport.Network, expectedCode int, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	code := runAsAdministrator(t, cluster, network, &stdout, &stderr, arguments...)
	if code != expectedCode {
		t.Fatalf("%v has exit code %d, expected %d:\n%s%s", arguments, code, expectedCode, &stdout, &stderr)
	}
	return stdout.String()
}

func TestUnknownOutcomeIsResolvedByCommandStatus(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) { response.Receipts, response.ExecutedCommands = nil, nil })
		}})
		output := runCommand(t, cluster, app.ExitUnknown, "--format", "json", "--timeout", "5s", "service", "create", "--name", "web", "nginx")
		var document struct {
			Outcome   string `json:"outcome"`
			CommandID string `json:"command_id"`
		}
		if err := json.Unmarshal([]byte(output), &document); err != nil || document.Outcome != "unknown" {
			t.Fatalf("got %s, %v", output, err)
		}
		cluster.WaitUntil(func(ctx context.Context) error {
			_, err := cluster.Client.GetService(ctx, "web")
			return err
		})
		if output := runCommand(t, cluster, 0, "command", "status", document.CommandID); !strings.HasPrefix(output, "applied") {
			t.Errorf("got %q, expected applied", output)
		}
	})
}

// signConflictingVotes returns evidence against the manager with index faultySigner, signed with the key of index signer.
func signConflictingVotes(t *testing.T, cluster *testcluster.Cluster, signer int, faultySigner uint32) []byte {
	t.Helper()
	keys, err := keystore.Open(cluster.KeyDirectories[signer])
	require.NoError(t, err)
	signVote := func(height uint64) *api.SignedStatement {
		vote := (&certificate.Checkpoint{View: 7, Height: height}).Encode()
		signature := keys.GetOldestKeys().Signing.Sign(cluster.Trust.Current().Scope(certificate.DomainBlockVote), vote)
		return &api.SignedStatement{Domain: string(certificate.DomainBlockVote), Message: vote, Signature: signature}
	}
	return api.Encode(&api.Evidence{FormatVersion: certificate.EvidenceVersion, Epoch: 1, Signer: faultySigner, First: signVote(1), Second: signVote(2)})
}

func TestStatusSeparatesClaimsFromEvidence(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var claims atomic.Pointer[api.ManagerStatus]
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if index == 3 && response.Status != nil {
					response.Status = claims.Load()
				}
			})
		}})
		genuine, forged := signConflictingVotes(t, cluster, 3, 3), signConflictingVotes(t, cluster, 3, 0)
		claims.Store(&api.ManagerStatus{
			Phase:    controlText + strings.Repeat("x", 1<<16),
			Peers:    []*api.PeerStatus{{Index: 99, Suspicion: "out of range"}, {Index: 0, Suspicion: controlText}},
			Evidence: [][]byte{forged, {1, 2, 3}, genuine, genuine},
		})

		directory := t.TempDir()
		output := runCommand(t, cluster, 0, "status", "--evidence-dir", directory)
		const proven = "manager4 signed two different block votes in view 7 of epoch 1"
		if findNonGraphic(output) >= 0 || len(output) > 1<<13 || !strings.Contains(output, "manager1 is suspected by manager4") ||
			strings.Count(output, " signed ") != 1 || !strings.Contains(output, proven) {
			t.Fatalf("unexpected status:\n%.8192q", output)
		}
		files, err := os.ReadDir(directory)
		if err != nil || len(files) != 1 {
			t.Fatalf("saved %v, %v; expected one file", files, err)
		}

		for _, member := range cluster.Managers {
			member.Stop()
		}
		path := filepath.Join(directory, files[0].Name())
		if output := runCommand(t, cluster, 0, "evidence", "verify", path); !strings.Contains(output, proven) {
			t.Errorf("got %q, expected %q", output, proven)
		}
		runCommand(t, cluster, app.ExitFailure, "receipt", "verify", path)
		require.NoError(t, app.SaveProof(path, apijson.EvidenceFormat, forged))
		runCommand(t, cluster, app.ExitFailure, "evidence", "verify", path)
	})
}

func TestCurrentTasksAreListedWhileTheHistoryIsUnavailable(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1, WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if result := new(api.QueryResult); result.UnmarshalVT(response.GetRead().GetResult()) == nil && len(result.Tasks) > 0 && result.Tasks[0].End != nil {
					response.Read, response.Error = nil, "the event archive lacks a segment"
				}
			})
		}})
		runCommand(t, cluster, 0, "service", "create", "--name", "web", "--replicas", "2", "nginx")
		runCommand(t, cluster, 0, "service", "scale", "web=1")
		var stdout, stderr strings.Builder
		code := runAsAdministrator(t, cluster, cluster.NewNetwork(), &stdout, &stderr, "service", "ps", "web")
		if code != 0 || !strings.Contains(stdout.String(), "running") || !strings.Contains(stderr.String(), "Warning: past tasks are missing") {
			t.Errorf("the exit code is %d, with the output:\n%s%s", code, &stdout, &stderr)
		}
	})
}
