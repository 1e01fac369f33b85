package archive

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
)

const hourCommandCount = 400 * 3600

// generateHour calls visit with the scale events of an hour at peak load. Only the first scales service-0 to zero, and
// only it has the signer thief.
func generateHour(visit func(*api.Event)) {
	random := rand.New(rand.NewPCG(1, 1))
	services := rand.NewZipf(random, 1.1, 1, 1400)
	for number := uint64(1); number <= hourCommandCount; number++ {
		service, signer, replicas := services.Uint64(), fmt.Sprint("operator-", random.IntN(32)), random.IntN(50)
		if number == 1 {
			service, signer, replicas = 0, "thief", 0
		} else if service == 0 {
			replicas++
		}
		commandID := sha256.Sum256(fmt.Append(nil, number))
		visit(&api.Event{
			Number: number, Height: number / 4, TimeMs: 1_800_000_000_000 + int64(number)*5/2, Stream: stream, Signer: signer, CommandId: commandID[:],
			Code: api.ResultCode_RESULT_CODE_APPLIED, Action: "service.scale", Target: fmt.Sprint("service-", service), Message: fmt.Sprint("replicas ", replicas),
			Changes: []*api.Change{{Field: "replicas", OldValue: fmt.Sprint(1 + random.IntN(50)), NewValue: fmt.Sprint(replicas)}},
		})
	}
}

// BenchmarkSelectInAnHour measures one manager's work for all pages of a search, with the files in the page cache.
func BenchmarkSelectInAnHour(b *testing.B) {
	events, archive := history.New(), New(b.TempDir())
	generateHour(func(event *api.Event) {
		if events.Append(event); event.Number%4 == 0 {
			archive.Add(events.EndBlock(io.Discard))
			require.NoError(b, archive.Flush())
		}
	})
	var fileBytes int64
	for record := range events.ListSegments() {
		info, err := os.Stat(archive.getPath(record))
		require.NoError(b, err)
		fileBytes += info.Size()
	}
	b.Logf("%d MiB of events, %d MiB of files", events.ListStreams()[stream-1].RetainedBytes>>20, fileBytes>>20)
	for _, test := range []struct {
		name          string
		keys          []history.Key
		expectedCount int
	}{
		{"newest", nil, 100},
		{"rare-service", []history.Key{history.ServiceKey("service-1400")}, 1},
		{"absent-service", []history.Key{history.ServiceKey("absent")}, 0},
		{"rare-signer", []history.Key{history.SignerKey("thief")}, 1},
		{"both-keys-in-every-segment", []history.Key{history.ValueKey("replicas", "0"), history.ServiceKey("service-0")}, 1},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				selection, eventCount := history.Selection{Keys: test.keys, Limit: 100, BeforeNumber: hourCommandCount + 1}, 0
				for selection.BeforeNumber > 0 {
					page, err := events.Select(archive, selection)
					require.NoError(b, err)
					eventCount, selection.BeforeNumber, selection.Limit = eventCount+len(page.Events), page.ResumeNumber, selection.Limit-len(page.Events)
				}
				if eventCount < test.expectedCount {
					b.Fatalf("the search found %d events, expected at least %d", eventCount, test.expectedCount)
				}
			}
		})
	}
}
