package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const stream = api.EventStream_EVENT_STREAM_COMMANDS

// buildArchive returns an archive with three pending segments.
func buildArchive(t *testing.T) (*Archive, []*history.Segment, []*statepb.SegmentRecord) {
	events, archive := history.New(), New(filepath.Join(t.TempDir(), DirectoryName))
	var segments []*history.Segment
	for number := uint64(1); len(segments) < 3; number++ {
		events.Append(&api.Event{Number: number, Stream: stream, Action: "service.scale", Target: fmt.Sprint("web", number%100), Message: fmt.Sprintf("%300d", number)})
		segments = append(segments, events.EndBlock(io.Discard)...)
	}
	archive.Add(segments)
	return archive, segments, slices.Collect(events.ListSegments())
}

func expectMissing(t *testing.T, archive *Archive, records []*statepb.SegmentRecord, expected ...*statepb.SegmentRecord) {
	t.Helper()
	missing, err := archive.ListMissing(slices.Values(records))
	if require.NoError(t, err); !slices.Equal(missing, expected) {
		t.Fatalf("the missing segments are %v, expected %v", missing, expected)
	}
}

func TestAddedSegmentsAreReadableAtOnceAndAfterReopening(t *testing.T) {
	archive, segments, records := buildArchive(t)
	for _, source := range []*Archive{archive, New(archive.directory)} {
		expectMissing(t, source, records)
		for _, segment := range segments {
			encoded, err := source.ReadSegment(segment.Record, nil)
			require.NoError(t, err)
			block, err := source.ReadFilterBlock(segment.Record, history.FilterBlockCount-1)
			require.NoError(t, err)
			if !bytes.Equal(encoded, segment.Encode()) || !bytes.HasSuffix(history.BuildFilter(encoded), block) {
				t.Fatalf("the segment or the filter of %v differs", segment.Record)
			}
		}
	}
}

func TestDamagedFileIsNeverReadAndBecomesMissing(t *testing.T) {
	archive, _, records := buildArchive(t)
	require.NoError(t, archive.Flush())
	path := archive.getPath(records[0])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	otherContent, err := os.ReadFile(archive.getPath(records[1]))
	require.NoError(t, err)
	flipByte := func(offset int) []byte {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		return flipped
	}
	for index, damaged := range [][]byte{nil, content[:bodyOffset], content[:len(content)-1], otherContent, flipByte(len(fileMagic)), flipByte(bodyOffset + 100)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, filterErr := archive.ReadFilterBlock(records[0], 0)
		if _, err := archive.ReadSegment(records[0], nil); !errors.Is(errors.Join(filterErr, err), history.ErrUnavailable) {
			t.Fatalf("damage %d: the errors are %v and %v, expected ErrUnavailable", index, filterErr, err)
		}
		expectMissing(t, archive, records, records[0])
	}
}

func TestOnlyTheCertifiedSegmentIsAcceptedFromAPeer(t *testing.T) {
	peer, segments, records := buildArchive(t)
	archive, record := New(t.TempDir()), segments[0].Record
	forged := bytes.Replace(segments[0].Encode(), []byte("web42"), []byte("web43"), 1)
	for index, compressed := range [][]byte{{0xff}, s2.Encode(nil, forged), s2.Encode(nil, segments[1].Encode()), s2.Encode(nil, make([]byte, 64<<20))} {
		if archive.AddCompressed(record, compressed) == nil {
			t.Errorf("forgery %d was accepted", index)
		}
	}
	expectMissing(t, archive, records, records...)
	compressed, err := peer.ReadCompressed(record, nil)
	require.NoError(t, err)
	require.NoError(t, archive.AddCompressed(record, compressed))
	expectMissing(t, archive, records, records[:2]...)
}

func TestOnlyExpiredSegmentsAndTemporaryFilesAreRemoved(t *testing.T) {
	archive, _, records := buildArchive(t)
	require.NoError(t, archive.Flush())
	require.NoError(t, os.WriteFile(archive.getPath(records[0])+".tmp", nil, 0o600))
	require.NoError(t, archive.RemoveExpired([]*api.StreamInfo{{Stream: stream, Expired: records[1].Last}, {Stream: stream + 1, Expired: records[0].Last}}))
	if names, err := archive.listFiles(); err != nil || !slices.Equal(names, []string{getFileName(records[0])}) {
		t.Errorf("the files are %v with error %v, expected only the newest segment", names, err)
	}
}

func TestWriterRetriesAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive, _, records := buildArchive(t)
		require.NoError(t, os.WriteFile(archive.directory, nil, 0o600))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		failures := make(chan error, 1)
		go archive.RunWriter(ctx, func(err error) { failures <- err })
		require.Error(t, <-failures)
		require.NoError(t, os.Remove(archive.directory))
		time.Sleep(2 * writeRetryDelay)
		synctest.Wait()
		expectMissing(t, New(archive.directory), records)
	})
}
