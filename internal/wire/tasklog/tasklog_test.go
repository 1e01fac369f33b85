package tasklog

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// textSource is the output of task 1 of the service web.
type textSource string

func (s textSource) ReadLog(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	if service != "web" || taskID != 1 {
		return nil, 0, errors.New("no such task")
	}
	if offset < 0 {
		offset = max(0, offset+int64(len(s)))
	}
	offset = min(offset, int64(len(s)))
	return []byte(s[offset:min(int(offset)+maxBytes, len(s))]), offset, nil
}

// slowSource takes 40% of ReadTimeout for each read.
type slowSource struct{ textSource }

func (s slowSource) ReadLog(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	time.Sleep(ReadTimeout * 2 / 5)
	return s.textSource.ReadLog(service, taskID, offset, maxBytes)
}

func TestCursorsAfterTheTimeoutArePending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for index, chunk := range readChunks(slowSource{output}, "web", slices.Repeat([]*api.LogCursor{{TaskId: 1}}, 5)).Chunks {
			// A client of the first release knows only the error.
			if isRead := index < 3; chunk.AtEnd != isRead || chunk.IsPending == isRead || (chunk.Error == "") != isRead {
				t.Errorf("chunk %d is %v", index, chunk)
			}
		}
	})
}

func createKey(seed byte) *certificate.PrivateKey { return certificate.NewKeyFromSeed([32]byte{seed}) }

const (
	output      = textSource("confidential output\n")
	expiresAtMs = 1000
)

type fixture struct {
	managers  *certificate.Managers
	workerKey *certificate.PrivateKey
	readerKey hpke.PrivateKey
}

func newFixture() *fixture {
	set := &api.ManagerSet{Epoch: 1}
	for index := range byte(certificate.ManagerCount) {
		key := createKey(index).Public()
		set.Managers = append(set.Managers, &api.Manager{SigningKey: key[:]})
	}
	return &fixture{lo.Must(certificate.NewManagers(certificate.Hash{1}, set)), createKey(9), lo.Must(secret.GenerateSealingKey())}
}

// createGrant returns the certified receipt of a grant, after edit has changed the result.
func (f *fixture) createGrant(edit func(*api.Result)) *api.Receipt {
	result := &api.Result{
		Code:     api.ResultCode_RESULT_CODE_APPLIED,
		LogGrant: &api.LogGrant{Service: "web", ReaderKey: f.readerKey.PublicKey().Bytes(), ExpiresAtMs: expiresAtMs},
	}
	edit(result)
	tree := certificate.NewMerkleTree([][]byte{api.Encode(result)})
	checkpoint := certificate.Checkpoint{ClusterID: f.managers.ClusterID(), Epoch: 1, ResultsRoot: tree.Root()}
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for index := range byte(certificate.Quorum) {
		signature := createKey(index).Sign(f.managers.Scope(certificate.DomainBlockVote), commit.Checkpoint)
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(index), Signature: signature})
	}
	return &api.Receipt{Result: api.Encode(result), Path: tree.Prove(0), Checkpoint: &api.CheckpointProof{Certificate: commit}}
}

func (f *fixture) respondToRequest(request []byte) ([]byte, error) {
	return RespondToRequest(request, f.managers, expiresAtMs-1, f.workerKey, output, nil)
}

func (f *fixture) openReply(reply, request []byte) ([]*api.LogChunk, error) {
	chunks, err := OpenReply(reply, request, f.managers.ClusterID(), f.workerKey.Public(), f.readerKey)
	return chunks.GetChunks(), err
}

func TestRelayCanNeitherReadForgeNorReplay(t *testing.T) {
	f := newFixture()
	grant, cursors := f.createGrant(func(*api.Result) {}), []*api.LogCursor{{TaskId: 1}, {TaskId: 2}}
	request := EncodeRequest(grant, cursors)
	reply := lo.Must(f.respondToRequest(request))
	if chunks := lo.Must(f.openReply(reply, request)); string(chunks[0].Data) != string(output) || !chunks[0].AtEnd || chunks[1].Error == "" {
		t.Fatalf("the chunks are %v", chunks)
	}
	if bytes.Contains(reply, []byte("confidential")) {
		t.Error("the reply holds plaintext")
	}

	rewritten := lo.Must(decodeRequest(request))
	rewritten.Cursors[0].Offset = 5
	forgeries := map[string][]byte{
		"the reply to an equal request":    lo.Must(f.respondToRequest(EncodeRequest(grant, cursors))),
		"the reply to a rewritten request": lo.Must(f.respondToRequest(api.Encode(rewritten))),
		"a reply signed by a manager":      lo.Must(RespondToRequest(request, f.managers, 0, createKey(0), textSource("forged"), nil)),
		"an empty reply":                   nil,
	}
	for index := range reply {
		flipped := bytes.Clone(reply)
		flipped[index] ^= 1
		forgeries[fmt.Sprint("a reply with a flipped bit in byte ", index)] = flipped
	}
	for name, forged := range forgeries {
		if _, err := f.openReply(forged, request); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestWorkerRefusesInvalidRequests(t *testing.T) {
	f := newFixture()
	cursors := []*api.LogCursor{{TaskId: 1}}
	encodeEdited := func(edit func(*api.Result)) []byte { return EncodeRequest(f.createGrant(edit), cursors) }
	valid := f.createGrant(func(*api.Result) {})
	twoSignatures, otherReader := valid.CloneVT(), valid.CloneVT()
	twoSignatures.Checkpoint.Certificate.Signatures = twoSignatures.Checkpoint.Certificate.Signatures[:2]
	otherReader.Result = newFixture().createGrant(func(*api.Result) {}).Result
	for _, test := range []struct {
		request  []byte
		expected string
	}{
		{nil, "format version 0"},
		{make([]byte, maxRequestBytes+1), "limit"},
		{EncodeRequest(valid, slices.Repeat(cursors, MaxCursors+1)), "65 cursors"},
		{EncodeRequest(nil, cursors), "log grant"},
		{EncodeRequest(twoSignatures, cursors), "2 distinct managers"},
		{EncodeRequest(otherReader, cursors), "Merkle proof"},
		{encodeEdited(func(r *api.Result) { r.LogGrant = nil }), "grants no log access"},
		{encodeEdited(func(r *api.Result) { r.Code = api.ResultCode_RESULT_CODE_PERMISSION_DENIED }), "grants no log access"},
		{encodeEdited(func(r *api.Result) { r.LogGrant.ExpiresAtMs-- }), "expired"},
		{encodeEdited(func(r *api.Result) { r.LogGrant.ReaderKey = nil }), "seal"},
	} {
		if _, err := f.respondToRequest(test.request); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected %q", err, test.expected)
		}
	}

	request := encodeEdited(func(r *api.Result) { r.LogGrant.Service = "other" })
	if chunks := lo.Must(f.openReply(lo.Must(f.respondToRequest(request)), request)); len(chunks[0].Data) != 0 {
		t.Errorf("the grant of another service gives %q", chunks[0].Data)
	}
}

func TestLinesDoNotDependOnChunkSize(t *testing.T) {
	long := strings.Repeat("x", minTailWindowBytes)
	for _, test := range []struct {
		text      string
		tailLines int
		expected  []string
	}{
		{"a\r\n\nb", -1, []string{"a", "", "b"}},
		{strings.Repeat("y", maxLineBytes+1) + "\n", -1, []string{strings.Repeat("y", maxLineBytes), "y"}},
		{"a\nb\nc\n", 2, []string{"b", "c"}},
		{"a\nb\n", 5, []string{"a", "b"}},
		{"a\nb\n", 0, nil},
		{"one\ntwo\nthree", 1, []string{"three"}},
		{"one\ntwo\nthree", 2, []string{"two", "three"}},
		{"one\ntwo", 0, nil},
		{"a\n" + long + "y", 1, []string{long + "y"}},
		{"", 3, nil},
		{strings.Repeat(long+"\n", 9) + "end\n", 6, append(slices.Repeat([]string{long}, 5), "end")},
	} {
		for _, chunkBytes := range []int{3, 4096, MaxReplyDataBytes} {
			reader := NewLineReader()
			if test.tailLines >= 0 {
				reader = NewTailReader(test.tailLines)
			}
			var lines []string
			for atEnd := false; !atEnd; {
				data, offset, _ := textSource(test.text).ReadLog("web", 1, reader.GetOffset(), chunkBytes)
				var completed []string
				completed, _, atEnd = reader.AddChunk(&api.LogChunk{Offset: offset, Data: data, AtEnd: len(data) < chunkBytes})
				lines = append(lines, completed...)
			}
			if lines = append(lines, reader.Flush()...); !slices.Equal(lines, test.expected) {
				t.Errorf("%.20q with tail %d in chunks of %d gives %.20q", test.text, test.tailLines, chunkBytes, lines)
			}
		}
	}
}

func TestGapIsReportedAndJoinsNoLines(t *testing.T) {
	reader := NewLineReader()
	reader.AddChunk(&api.LogChunk{Data: []byte("first\nsec")})
	lines, hasGap, _ := reader.AddChunk(&api.LogChunk{Offset: 100, Data: []byte("nth\ntenth\n")})
	if !hasGap || !slices.Equal(lines, []string{"tenth"}) {
		t.Errorf("the lines are %q and hasGap is %v", lines, hasGap)
	}
}

func (f *fixture) encodeRequestOf(operatorKey certificate.PublicKey) []byte {
	grant := f.createGrant(func(result *api.Result) { result.LogGrant.OperatorKey = operatorKey[:] })
	return api.Encode(&api.LogRequest{FormatVersion: formatVersion, Grant: grant})
}

func TestManagerRelaysAGrantOnlyForItsOperator(t *testing.T) {
	f, operatorKey := newFixture(), createKey(20).Public()
	for _, senderKey := range []certificate.PublicKey{operatorKey, createKey(21).Public()} {
		if err := CheckRequest(f.encodeRequestOf(operatorKey), f.managers, 0, senderKey); (err == nil) != (senderKey == operatorKey) {
			t.Errorf("the request of %s with a grant of %s has error %v", senderKey, operatorKey, err)
		}
	}
}

// A faulty manager can relay a request that CheckRequest refuses.
func TestWorkerRefusesARequestThatHonestManagersRefuse(t *testing.T) {
	f := newFixture()
	request := f.encodeRequestOf(createKey(20).Public())
	if CheckRequest(request, f.managers, 0, createKey(0).Public()) == nil {
		t.Fatal("an honest manager relays the grant of another key")
	}
	isRevoked := func(key []byte) bool { return certificate.PublicKey(key) == createKey(20).Public() }
	if _, err := RespondToRequest(request, f.managers, 0, f.workerKey, output, isRevoked); err == nil {
		t.Fatal("the worker responds to the grant of a revoked operator")
	}
}
