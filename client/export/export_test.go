package export_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/export"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

const commands = api.EventStream_EVENT_STREAM_COMMANDS

var errInterrupted = errors.New("interrupted")

// source is a real cluster whose command events appear to expire, and whose reads can fail.
type source struct {
	*client.Client
	expired *api.StreamPosition
	// remainingEvents is the number of events after which a read fails, unless it is negative.
	remainingEvents int
}

func (s *source) GetEventCheckpoint(ctx context.Context) (*api.ExportCheckpoint, error) {
	checkpoint, err := s.Client.GetEventCheckpoint(ctx)
	if err == nil {
		checkpoint.History.Streams[commands-1].Expired = s.expired
	}
	return checkpoint, err
}

func (s *source) ListEvents(ctx context.Context, query *api.Query) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		for event, err := range s.Client.ListEvents(ctx, query) {
			if event.GetStream() == commands && event.Sequence <= s.expired.GetSequence() {
				continue
			}
			if s.remainingEvents--; s.remainingEvents == -1 {
				err = errInterrupted
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

type fixture struct {
	t       *testing.T
	cluster *testcluster.Cluster
	source  *source
	path    string
}

func newFixture(t *testing.T, start testcluster.StartFunc) *fixture {
	cluster := start(testcluster.Options{})
	require.NoError(t, cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "app", Command: []string{"\u202e\n\"é"}}}).Err)
	return &fixture{t, cluster, &source{Client: cluster.Client, remainingEvents: -1}, filepath.Join(t.TempDir(), "events.jsonl")}
}

func (f *fixture) addEvents(eventCount int) {
	var operations []*api.Operation
	for index := range eventCount {
		operations = append(operations, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web", Replicas: uint32(index % 3)}}})
	}
	f.cluster.Apply(operations...)
}

func (f *fixture) expireEvents() {
	checkpoint, err := f.cluster.Client.GetEventCheckpoint(f.t.Context())
	require.NoError(f.t, err)
	f.source.expired = checkpoint.History.Streams[commands-1].Head
}

func (f *fixture) updateFile() error {
	file, err := export.Open(f.path, f.cluster.Trust)
	if err != nil {
		return err
	}
	_, err = file.Update(f.t.Context(), f.source)
	return errors.Join(err, file.Close())
}

func (f *fixture) readFile() []byte {
	content, err := os.ReadFile(f.path)
	require.NoError(f.t, err)
	return content
}

// expectExport updates the file, and checks the number of its command events and the sequences of its gaps.
func (f *fixture) expectExport(eventCount int, gapSequences ...uint64) {
	f.t.Helper()
	require.NoError(f.t, f.updateFile())
	summary, err := export.Verify(bytes.NewReader(f.readFile()), f.cluster.Trust)
	require.NoError(f.t, err)
	var sequences []uint64
	for _, gap := range summary.Gaps {
		sequences = append(sequences, gap.FirstSequence, gap.LastSequence)
	}
	if actual := bytes.Count(f.readFile(), []byte(`"action":"service.`)); actual != eventCount || !slices.Equal(sequences, gapSequences) {
		f.t.Fatalf("the file has %d command events and the gaps %v, expected %d and %v", actual, sequences, eventCount, gapSequences)
	}
}

func TestExportResumesFromAnyPrefixOfItsFile(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		f.addEvents(3)
		f.expectExport(4)
		f.addEvents(3)
		f.expectExport(7)
		content := f.readFile()
		for size := bytes.IndexByte(content, '\n') + 1; size < len(content); size += 257 {
			// A power loss can leave zeros, also before complete lines.
			for _, damage := range []string{"", "\x00\x00\x00"} {
				require.NoError(t, os.WriteFile(f.path, append(content[:size:size], damage...), 0o600))
				f.expectExport(7)
			}
		}
		require.NoError(t, os.WriteFile(f.path, append(content, "\x00\x00\n"...), 0o600))
		f.expectExport(7)
	})
}

func TestInterruptedExportKeepsItsEventsAndSpansBatches(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		for range 7 {
			f.addEvents(4000)
		}
		f.source.remainingEvents = 26_000
		if err := f.updateFile(); !errors.Is(err, errInterrupted) {
			t.Fatalf("error is %v, expected the interruption", err)
		}
		if _, err := export.Verify(bytes.NewReader(f.readFile()), f.cluster.Trust); err == nil || !strings.Contains(err.Error(), "no checkpoint certifies the last 26000") {
			t.Errorf("error is %v, expected one about 26,000 uncertified records", err)
		}
		f.source.remainingEvents = 2500
		f.expectExport(28_001)
		// The search for the last checkpoint crosses several reads.
		f.addEvents(4000)
		f.source.remainingEvents = 3900
		if err := f.updateFile(); !errors.Is(err, errInterrupted) {
			t.Fatalf("error is %v, expected the interruption", err)
		}
		f.expectExport(32_001)
	})
}

func TestExpiredEventsAreGaps(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		f.expireEvents()
		f.addEvents(2)
		f.expectExport(2, 1, 1)
		f.addEvents(5)
		f.source.remainingEvents = 2
		if err := f.updateFile(); !errors.Is(err, errInterrupted) {
			t.Fatalf("error is %v, expected the interruption", err)
		}
		// Nothing can certify the two events of the interrupted round any more.
		f.expireEvents()
		f.expectExport(2, 1, 1, 4, 8)
		f.addEvents(1)
		f.expectExport(3, 1, 1, 4, 8)
	})
}

func TestExportVerifiesAcrossAManagerReplacement(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		f.expectExport(1)
		options := client.ReplaceOptions{OldName: f.cluster.Managers[3].Identity.Name, Newcomer: f.cluster.AddLearner().Identity}
		require.NoError(t, f.cluster.Client.ReplaceManager(t.Context(), options))
		f.addEvents(2)
		f.expectExport(3)
	})
}

func TestEveryEditOfAnExportFailsVerification(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		f.addEvents(4)
		f.expectExport(5)
		content := string(f.readFile())
		lines := strings.SplitAfter(content, "\n")
		replaceFirst := func(pattern, replacement string) string {
			match := regexp.MustCompile(pattern).FindString(content)
			return strings.Replace(content, match, replacement, 1)
		}
		edits := map[string]string{
			"changed signer":      replaceFirst(`"signer":"admin"`, `"signer":"alice"`),
			"changed value":       replaceFirst(`"new_value":"0"`, `"new_value":"9"`),
			"added member":        replaceFirst(`"action":`, `"note":1,"action":`),
			"repeated member":     replaceFirst(`"signer":`, `"signer":"alice","signer":`),
			"repeated record":     replaceFirst(`"event":`, `"event":{"action":"operator.remove","signer":"alice"},"event":`),
			"changed time":        replaceFirst(`"time_ms":\d+,"writes_hash"`, `"time_ms":1,"writes_hash"`),
			"changed signature":   replaceFirst(`"signature":"\w{8}`, `"signature":"00000000`),
			"removed stream":      strings.Replace(regexp.MustCompile(`(?m)^\{"event".*\n`).ReplaceAllString(content, ""), `"commands",`, "", 1),
			"swapped events":      strings.Join(slices.Concat(lines[:1], lines[2:3], lines[1:2], lines[3:]), ""),
			"gap after an event":  strings.Join(slices.Concat(lines[:2], []string{`{"gap":{"stream":"commands","last":{"sequence":2}}}` + "\n"}, lines[3:]), ""),
			"gap with wrong hash": strings.Join(slices.Concat(lines[:1], []string{`{"gap":{"stream":"commands","last":{"sequence":1}}}` + "\n"}, lines[2:]), ""),
			"appended event":      content + strings.Replace(lines[5], `"sequence":5`, `"sequence":6`, 1),
			"empty file":          "",
			"swapped streams":     replaceFirst(`"access","commands"`, `"commands","access"`),
			"repeated stream":     replaceFirst(`"access","commands"`, `"access","access","commands"`),
		}
		for index, line := range lines[:len(lines)-1] {
			edits["removed "+line] = strings.Join(slices.Concat(lines[:index], lines[index+1:]), "")
		}
		for name, edited := range edits {
			if _, err := export.Verify(strings.NewReader(edited), f.cluster.Trust); err == nil {
				t.Errorf("%s: the file verifies", name)
			}
		}
		_, err := export.Verify(strings.NewReader("\ufeff"+strings.ReplaceAll(content, "\n", "\r\n")+"\r\n"), f.cluster.Trust)
		require.NoError(t, err)

		genesis := f.cluster.Trust.Genesis().CloneVT()
		genesis.Nonce = []byte("another cluster")
		otherTrust, err := certificate.NewTrust(api.Encode(genesis))
		require.NoError(t, err)
		if _, err := export.Open(f.path, otherTrust); err == nil || !strings.Contains(err.Error(), "those of cluster") || string(f.readFile()) != content {
			t.Errorf("error is %v, expected one about another cluster, and an unchanged file", err)
		}
		file, err := export.Open(f.path, f.cluster.Trust)
		require.NoError(t, err)
		defer file.Close()
		if err := f.updateFile(); err == nil || !strings.Contains(err.Error(), "another process") {
			t.Errorf("error of a second writer is %v", err)
		}
	})
}
