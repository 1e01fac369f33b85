// Package export copies the event history to a file that verifies offline.
//
// The file is JSON Lines of api.ExportRecord: a header, then rounds. A round has, for each stream, a gap if events
// had expired and the events since the last round, and ends with a checkpoint that three managers have signed.
package export

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/apijson"
)

const (
	formatVersion = 1
	// maxLineBytes admits a checkpoint with thousands of reconfigurations.
	maxLineBytes = 16 << 20
	// batchBytes is the amount of text that is decoded in parallel.
	batchBytes = 4 << 20
)

// Gap describes consecutive events of a stream that a file lacks. All its values are certified.
type Gap struct {
	Stream                      api.EventStream
	FirstSequence, LastSequence uint64
	// The events happened within these cluster times. SinceMs is 0 at the start of a stream.
	SinceMs, UntilMs int64
}

// Summary describes the certified records that Verify has read or Update has added.
type Summary struct {
	// Streams are those that the file holds.
	Streams    []api.EventStream
	EventCount uint64
	Gaps       []Gap
	// Apart from Gaps, the file holds every event of Streams up to this height and cluster time.
	Height uint64
	TimeMs int64
}

// chain is the progress of one stream.
type chain struct {
	sequence, number uint64
	timeMs           int64
	hash             certificate.Hash
	// hasUncertifiedEvents forbids a gap, after which no checkpoint could certify them.
	hasUncertifiedEvents bool
	// completeNumber is the Event.Number up to which an export has finished this stream.
	completeNumber uint64
	// openGap lacks its end, which the next event or checkpoint certifies.
	openGap *Gap
}

// verifier checks records in the order of the file.
type verifier struct {
	trust *certificate.Trust
	// streams holds those of the header and their overflow streams, which a cluster can gain during an export.
	streams []api.EventStream
	chains  map[api.EventStream]*chain
	// summary includes the records after the last checkpoint, of which there are uncertifiedCount.
	summary          Summary
	uncertifiedCount int
	encoded          []byte
	// highestNumber is the highest Event.Number so far.
	highestNumber uint64
}

func (v *verifier) addRecord(record *api.ExportRecord) error {
	fieldCount := 0
	for _, isSet := range [...]bool{record.Header != nil, record.Event != nil, record.Gap != nil, record.Checkpoint != nil} {
		if isSet {
			fieldCount++
		}
	}
	switch {
	case fieldCount != 1:
		return fmt.Errorf("the record has %d members, expected 1", fieldCount)
	case (v.chains == nil) != (record.Header != nil):
		return errors.New("the first record, and no other, must be the header")
	case record.Header != nil:
		return v.addHeader(record.Header)
	case record.Checkpoint != nil:
		return v.addCheckpoint(record.Checkpoint)
	}
	stream := record.Event.GetStream() | record.Gap.GetStream()
	target := v.chains[stream]
	if target == nil {
		return fmt.Errorf("the header does not list the stream %s", apijson.FormatEnum(stream))
	}
	if v.uncertifiedCount++; record.Gap != nil {
		return target.addGap(record.Gap)
	}
	return v.addEvent(target, record.Event)
}

func (v *verifier) addHeader(header *api.ExportHeader) error {
	switch clusterID := v.trust.ClusterID(); {
	case header.FormatVersion != formatVersion:
		return fmt.Errorf("the format version is %d, expected %d", header.FormatVersion, formatVersion)
	case !bytes.Equal(header.ClusterId, clusterID[:]):
		return fmt.Errorf("the events are those of cluster %x, expected %s", header.ClusterId, clusterID)
	case len(header.Streams) == 0:
		return errors.New("the header lists no stream")
	}
	v.chains, v.summary.Streams = map[api.EventStream]*chain{}, header.Streams
	for index, stream := range header.Streams {
		// No checkpoint certifies this order, against which addEvent checks that of the events.
		if index > 0 && stream <= header.Streams[index-1] {
			return fmt.Errorf("the stream %s is repeated or out of order in the header", apijson.FormatEnum(stream))
		}
	}
	v.streams = api.AddOverflowStreams(header.Streams...)
	for _, stream := range v.streams {
		v.chains[stream] = &chain{}
	}
	return nil
}

func (c *chain) moveTo(position *api.StreamPosition) {
	c.sequence, c.number, c.timeMs, c.hash = position.GetSequence(), position.GetNumber(), position.GetTimeMs(), certificate.GetChainHash(position)
}

func (c *chain) addGap(gap *api.ExportGap) error {
	if c.hasUncertifiedEvents || gap.Last.GetSequence() <= c.sequence {
		return fmt.Errorf("the gap in the stream %s does not follow a certified event", apijson.FormatEnum(gap.Stream))
	}
	if c.openGap == nil {
		c.openGap = &Gap{Stream: gap.Stream, FirstSequence: c.sequence + 1, SinceMs: c.timeMs}
	}
	c.moveTo(gap.Last)
	return nil
}

func (v *verifier) closeGap(target *chain, untilMs int64) {
	if gap := target.openGap; gap != nil {
		gap.LastSequence, gap.UntilMs, target.openGap = target.sequence, untilMs, nil
		v.summary.Gaps = append(v.summary.Gaps, *gap)
	}
}

func (v *verifier) addEvent(target *chain, event *api.Event) error {
	if event.Sequence != target.sequence+1 {
		return fmt.Errorf("event %d has the sequence %d in the stream %s, expected %d: events are missing, repeated or out of order",
			event.Number, event.Sequence, apijson.FormatEnum(event.Stream), target.sequence+1)
	}
	if event.Number < target.completeNumber {
		return fmt.Errorf("event %d of the stream %s follows the later event %d of another stream: events were moved",
			event.Number, apijson.FormatEnum(event.Stream), target.completeNumber)
	}
	v.highestNumber = max(v.highestNumber, event.Number)
	// A round returns to an earlier stream only after an interruption, and then with events that have happened since.
	for _, stream := range v.streams[:slices.Index(v.streams, event.Stream)] {
		v.chains[stream].completeNumber = v.highestNumber
	}
	v.closeGap(target, event.TimeMs)
	v.encoded = api.AppendEncoded(v.encoded[:0], event)
	target.sequence, target.number, target.timeMs = event.Sequence, event.Number, event.TimeMs
	target.hash, target.hasUncertifiedEvents = certificate.ExtendEventChain(target.hash, v.encoded), true
	v.summary.EventCount++
	return nil
}

func findStream(history *api.EventHistory, stream api.EventStream) *api.StreamInfo {
	if index := slices.IndexFunc(history.GetStreams(), func(info *api.StreamInfo) bool { return info.GetStream() == stream }); index >= 0 {
		return history.Streams[index]
	}
	return nil
}

func (v *verifier) addCheckpoint(certified *api.ExportCheckpoint) error {
	checkpoint, err := certificate.VerifyEventCheckpoint(v.trust, certified)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	for _, stream := range v.streams {
		target, info := v.chains[stream], findStream(certified.History, stream)
		switch head := info.GetHead(); {
		case info == nil && !stream.IsOverflow():
			return fmt.Errorf("the cluster has no stream %s", apijson.FormatEnum(stream))
		case head.GetSequence() != target.sequence:
			return fmt.Errorf("the stream %s ends at sequence %d, and the checkpoint at %d", apijson.FormatEnum(stream), target.sequence, head.GetSequence())
		case certificate.GetChainHash(head) != target.hash:
			return fmt.Errorf("the stream %s differs from what the managers signed: a record since the previous checkpoint was changed", apijson.FormatEnum(stream))
		}
		v.closeGap(target, info.GetHead().GetTimeMs())
		target.moveTo(info.GetHead())
		target.hasUncertifiedEvents = false
	}
	v.summary.Height, v.summary.TimeMs, v.uncertifiedCount = checkpoint.Height, certified.History.TimeMs, 0
	return nil
}

// addLines verifies the lines of input, and returns how many it has accepted.
func (v *verifier) addLines(input io.Reader) (lineCount int, err error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	for {
		var lines [][]byte
		for byteCount := 0; byteCount < batchBytes && scanner.Scan(); byteCount += len(scanner.Bytes()) + 1 {
			lines = append(lines, bytes.Clone(scanner.Bytes()))
		}
		if len(lines) == 0 {
			return lineCount, scanner.Err()
		}
		records, decodeErrors := decodeLines(lines)
		for index, record := range records {
			if err = decodeErrors[index]; err == nil && record != nil {
				err = v.addRecord(record)
			}
			if err != nil {
				return lineCount, err
			}
			lineCount++
		}
	}
}

// decodeLines returns a nil record for a blank line.
func decodeLines(lines [][]byte) ([]*api.ExportRecord, []error) {
	records, decodeErrors, workerCount := make([]*api.ExportRecord, len(lines)), make([]error, len(lines)), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for worker := range min(workerCount, len(lines)) {
		group.Go(func() {
			for index := worker; index < len(lines); index += workerCount {
				if len(bytes.TrimSpace(lines[index])) > 0 {
					records[index] = &api.ExportRecord{}
					decodeErrors[index] = apijson.Decode(lines[index], records[index])
				}
			}
		})
	}
	group.Wait()
	return records, decodeErrors
}

// Verify checks offline that every record of input is certified by the cluster of trust, and that every missing event
// is in a gap of the summary. A file that was cut at a checkpoint verifies, with that checkpoint's time. The file must
// hold streams, or all if there are none.
func Verify(input io.Reader, trust *certificate.Trust, streams ...api.EventStream) (*Summary, error) {
	v := &verifier{trust: trust}
	switch lineCount, err := v.addLines(input); {
	case err != nil:
		return nil, fmt.Errorf("line %d: %w", lineCount+1, err)
	case v.uncertifiedCount > 0:
		return nil, fmt.Errorf("no checkpoint certifies the last %d records: run the export again to complete the file", v.uncertifiedCount)
	case v.summary.Height == 0:
		return nil, errors.New("the file has no checkpoint")
	}
	for _, stream := range defaultToAllStreams(streams) {
		if v.chains[stream] == nil {
			return nil, fmt.Errorf("the file lacks the stream %s", apijson.FormatEnum(stream))
		}
	}
	return &v.summary, nil
}

func defaultToAllStreams(streams []api.EventStream) []api.EventStream {
	if len(streams) == 0 {
		return api.ListEventStreams()
	}
	return streams
}
