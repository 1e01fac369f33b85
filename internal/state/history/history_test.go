package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/history/historytest"
	"github.com/quorate/quorate/internal/state/table"
)

// fixture appends random events, and keeps all of them as the model.
type fixture struct {
	history history.History
	archive historytest.Archive
	sealed  []*history.Segment
	events  []*api.Event
	random  *rand.Rand
	timeMs  int64
}

func newFixture(seed uint64, retainedBytes int64) *fixture {
	return &fixture{history: history.NewWithLimits(600, retainedBytes), random: rand.New(rand.NewPCG(seed, 1)), timeMs: 1}
}

// drawName returns low indexes more often, and names that are prefixes of each other.
func (f *fixture) drawName(prefix string) string {
	return fmt.Sprint(prefix, f.random.IntN(1+f.random.IntN(12)))
}

func (f *fixture) appendBlocks(blockCount int) {
	for range blockCount {
		f.history, f.timeMs = f.history.Fork(), f.timeMs+f.random.Int64N(2)
		for range f.random.IntN(1 + f.random.IntN(40)) {
			event := &api.Event{
				Number: uint64(len(f.events) + 1), TimeMs: f.timeMs, Stream: api.EventStream(1 + f.random.IntN(1+f.random.IntN(history.StreamCount))),
				Action: "service.scale", Target: f.drawName("web"), Signer: f.drawName("operator"), Workers: []string{f.drawName("worker")},
				Changes: []*api.Change{{Field: "replicas", OldValue: f.drawName(""), NewValue: f.drawName("")}},
			}
			f.history.Append(event)
			f.events = append(f.events, event)
		}
		sealed := f.history.EndBlock(io.Discard)
		f.archive.Add(sealed)
		f.sealed = append(f.sealed, sealed...)
	}
}

func (f *fixture) selectAllPages(t *testing.T, selection history.Selection) (events []*api.Event) {
	for {
		page, err := f.history.Select(&f.archive, selection)
		require.NoError(t, err)
		events, selection.Limit = append(events, page.Events...), selection.Limit-len(page.Events)
		switch {
		case page.ResumeNumber == 0:
			return events
		case selection.IsForward:
			selection.AfterNumber = page.ResumeNumber
		default:
			selection.BeforeNumber = page.ResumeNumber
		}
	}
}

func TestSelectionsEqualALinearScan(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(seed, 30_000)
		f.appendBlocks(300)
		streams := f.history.ListStreams()
		for range 200 {
			isDrawn := func() bool { return f.random.IntN(3) == 0 }
			selection := history.Selection{IsForward: f.random.IntN(2) == 0, Limit: 1 << f.random.IntN(12)}
			expected := slices.DeleteFunc(slices.Clone(f.events), func(event *api.Event) bool {
				return event.Number <= streams[event.Stream-1].Expired.GetNumber()
			})
			keepEvents := func(isKept func(*api.Event) bool) {
				expected = slices.DeleteFunc(expected, func(event *api.Event) bool { return !isKept(event) })
			}
			addKey := func(key history.Key, isKept func(*api.Event) bool) {
				if isDrawn() {
					selection.Keys = append(selection.Keys, key)
					keepEvents(isKept)
				}
			}
			service, worker, signer, value := f.drawName("web"), f.drawName("worker"), f.drawName("operator"), f.drawName("")
			addKey(history.ServiceKey(service), func(event *api.Event) bool { return event.Target == service })
			addKey(history.WorkerKey(worker), func(event *api.Event) bool { return event.Workers[0] == worker })
			addKey(history.SignerKey(signer), func(event *api.Event) bool { return event.Signer == signer })
			addKey(history.ValueKey("replicas", value), func(event *api.Event) bool { return event.Changes[0].NewValue == value })
			if isDrawn() {
				selection.Streams = []api.EventStream{1, api.EventStream(2 + f.random.IntN(history.StreamCount-1))}
				keepEvents(func(event *api.Event) bool { return slices.Contains(selection.Streams, event.Stream) })
			}
			if isDrawn() {
				selection.AfterNumber, selection.BeforeNumber = f.random.Uint64N(uint64(len(f.events))), 1+f.random.Uint64N(uint64(2*len(f.events)))
				keepEvents(func(event *api.Event) bool {
					return selection.AfterNumber < event.Number && event.Number < selection.BeforeNumber
				})
			}
			if isDrawn() {
				selection.SinceMs, selection.UntilMs = f.random.Int64N(f.timeMs), 1+f.random.Int64N(2*f.timeMs)
				keepEvents(func(event *api.Event) bool {
					return selection.SinceMs <= event.TimeMs && event.TimeMs < selection.UntilMs
				})
			}
			if !selection.IsForward {
				slices.Reverse(expected)
			}
			expected = expected[:min(len(expected), selection.Limit)]
			if actual := f.selectAllPages(t, selection); !slices.EqualFunc(actual, expected, (*api.Event).EqualVT) {
				t.Fatalf("seed %d: selection %+v returns %d events, expected %d others", seed, selection, len(actual), len(expected))
			}
		}
	}
}

func TestStreamsAreBoundedAndTheirChainsCoverAllEvents(t *testing.T) {
	const retainedBytes = 20_000
	f := newFixture(1, retainedBytes)
	f.appendBlocks(300)
	var chainHashes [history.StreamCount]certificate.Hash
	var sequences [history.StreamCount]uint64
	streams := f.history.ListStreams()
	for _, event := range f.events {
		index := event.Stream - 1
		chainHashes[index] = certificate.ExtendEventChain(chainHashes[index], api.Encode(event))
		if sequences[index]++; event.Sequence != sequences[index] {
			t.Fatalf("event %d has sequence %d, expected %d", event.Number, event.Sequence, sequences[index])
		}
		if expired := streams[index].Expired; expired.GetNumber() == event.Number && certificate.GetChainHash(expired) != chainHashes[index] {
			t.Errorf("the expired position %v has another chain hash than event %d", expired, event.Number)
		}
	}
	for index, stream := range streams {
		if certificate.GetChainHash(stream.Head) != chainHashes[index] || stream.Head.Sequence != sequences[index] || stream.RetainedBytes > retainedBytes+600 {
			t.Errorf("stream is %v, expected sequence %d, chain hash %s and about %d bytes at most", stream, sequences[index], chainHashes[index], retainedBytes)
		}
	}
	if streams[0].Expired == nil || streams[history.StreamCount-1].Expired != nil {
		t.Errorf("streams are %v, expected expired events in the busiest and none in the quietest", streams)
	}
}

func encodeSnapshot(t *testing.T, source *history.History) []byte {
	var buffer bytes.Buffer
	writer := table.NewWriter(&buffer)
	source.WriteSnapshot(writer, history.StreamCount)
	require.NoError(t, writer.Flush())
	return buffer.Bytes()
}

func TestHistoryFromASnapshotSealsTheSameSegments(t *testing.T) {
	original, reloaded := newFixture(2, 20_000), newFixture(2, 20_000)
	for range 50 {
		original.appendBlocks(5)
		reloaded.appendBlocks(5)
		reader := table.NewReader(bytes.NewReader(encodeSnapshot(t, &reloaded.history)))
		reloaded.history = history.ReadSnapshot(reader, history.StreamCount)
		reloaded.history.CopyLimits(&original.history)
		require.NoError(t, reader.Finish())
	}
	isEqual := func(left, right *history.Segment) bool {
		return left.Record.EqualVT(right.Record) && bytes.Equal(left.Encode(), right.Encode())
	}
	if !slices.EqualFunc(original.sealed, reloaded.sealed, isEqual) || !bytes.Equal(encodeSnapshot(t, &original.history), encodeSnapshot(t, &reloaded.history)) {
		t.Fatal("the segments or the snapshots differ")
	}
}

func TestEveryChangeOfASegmentFailsVerification(t *testing.T) {
	f := newFixture(3, 1<<20)
	f.appendBlocks(30)
	for _, segment := range f.sealed {
		require.NoError(t, history.VerifySegment(segment.Record, segment.Encode()))
	}
	segment := f.sealed[len(f.sealed)-1]
	for offset := range history.GetEncodedSize(segment.Record) {
		flipped := segment.Encode()
		flipped[offset] ^= 1
		if history.VerifySegment(segment.Record, flipped) == nil || history.VerifySegment(segment.Record, segment.Encode()[:offset]) == nil {
			t.Fatalf("the segment verifies after a change or a truncation at offset %d", offset)
		}
	}
}

func TestMissingSegmentIsAnErrorAndFiltersSkipSegments(t *testing.T) {
	f := newFixture(4, 1<<20)
	f.appendBlocks(100)
	selection := history.Selection{Keys: []history.Key{history.ServiceKey("absent")}, Limit: 1}
	if _, err := f.history.Select(history.NoArchive{}, selection); !errors.Is(err, history.ErrUnavailable) {
		t.Errorf("error without an archive is %v, expected ErrUnavailable", err)
	}
	if events := f.selectAllPages(t, selection); len(events) > 0 || f.archive.ReadCount > 0 {
		t.Errorf("the search returned %d events and read %d of %d segments, expected none", len(events), f.archive.ReadCount, len(f.sealed))
	}
}

func TestBudgetLimitsOneKeyInOneStreamAndRefills(t *testing.T) {
	const stream, burstBytes, bytesPerSecond = api.EventStream_EVENT_STREAM_ACCESS, 16 << 20, 1 << 10
	f, signer := newFixture(5, 1<<20), certificate.PublicKey{1}
	event := &api.Event{Number: 1, TimeMs: 1, Stream: stream, Sequence: 1, Message: string(make([]byte, 1000))}
	exhaustBudget := func() (byteCount int) {
		for ; f.history.GetBudgetDelayMs(signer, stream, event.TimeMs) == 0; byteCount += event.SizeVT() {
			f.history.ChargeBudget(signer, event)
		}
		return byteCount
	}
	for _, expected := range []int{burstBytes, 1000 * bytesPerSecond} {
		if byteCount := exhaustBudget(); byteCount < expected*99/100 || byteCount > expected+event.SizeVT() {
			t.Errorf("the key wrote %d bytes at time %d, expected about %d", byteCount, event.TimeMs, expected)
		}
		if f.history.GetBudgetDelayMs(certificate.PublicKey{2}, stream, event.TimeMs) > 0 || f.history.GetBudgetDelayMs(signer, stream+1, event.TimeMs) > 0 {
			t.Error("the exhausted budget delays another key or stream")
		}
		event.TimeMs += 1000 * 1000
	}
	for _, expected := range []int{1, 0} {
		if f.appendBlocks(20); f.history.CountBudgets() != expected {
			t.Errorf("%d budgets are stored at time %d, expected %d", f.history.CountBudgets(), f.timeMs, expected)
		}
		f.timeMs = event.TimeMs + 1000*burstBytes/bytesPerSecond
	}
}
