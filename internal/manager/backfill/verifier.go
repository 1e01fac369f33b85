package backfill

import (
	"context"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// runVerifier finds damage in the segments that no query reads, while the peers still have copies.
func (b *Backfiller) runVerifier(ctx context.Context) {
	if wait.Until(ctx, archiveRetryDelay, func() bool { return b.config.CheckReady() == nil && b.config.States.GetLatest() != nil }) != nil {
		return
	}
	b.config.Archive.Missing.Notify()
	records := b.listStoredSegments()
	b.unverifiedCount.Store(int64(len(records)))
	b.verifySegments(ctx, records, 0)
	for wait.Sleep(ctx, verificationInterval) == nil {
		b.verifySegments(ctx, b.listStoredSegments(), verificationDelay)
	}
}

func (b *Backfiller) listStoredSegments() []*statepb.SegmentRecord {
	records := slices.Collect(b.config.States.GetLatest().State.ListSegments())
	return slices.DeleteFunc(records, func(record *statepb.SegmentRecord) bool { return !b.config.Archive.HasSegment(record) })
}

// verifySegments waits for delay after each of records. The archive removes a damaged file, which Run then copies.
func (b *Backfiller) verifySegments(ctx context.Context, records []*statepb.SegmentRecord, delay time.Duration) {
	var unreadableCount int64
	for _, record := range records {
		// A segment may expire during the pass.
		if err := b.config.Archive.VerifyFile(record); err != nil && b.config.States.GetLatest().State.HasSegment(record) {
			b.config.Logger.Warn("verifying an event segment failed", "error", err)
			// A copy from a peer may already have replaced the file.
			if b.config.Archive.HasSegment(record) && b.config.Archive.VerifyFile(record) != nil {
				unreadableCount++
			}
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
	b.unverifiedCount.Store(unreadableCount)
}
