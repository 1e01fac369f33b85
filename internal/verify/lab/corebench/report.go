package corebench

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// Report holds the figures of a run that has passed its checks.
type Report struct {
	PayloadsPerSecond float64 `json:"payloads_per_second"`
	// P50Ms and P99Ms count from a payload's due time until it commits on the replica that submitted it.
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	PayloadCount uint64  `json:"payload_count"`
	BlockCount   uint64  `json:"block_count"`
	Chain        string  `json:"chain"`
}

// FormatSummary returns the figures as lines of text.
func (r Report) FormatSummary() string {
	return fmt.Sprintf("rate     %.0f payloads/s\nlatency  p50 %.1f, p99 %.1f ms\nchecked  %d payloads committed exactly once in %d blocks; all replicas have hash chain %.16s\n",
		r.PayloadsPerSecond, r.P50Ms, r.P99Ms, r.PayloadCount, r.BlockCount, r.Chain)
}

func countPayloads(streams [certificate.ManagerCount]stream) (count uint64) {
	for _, origin := range streams {
		count += origin.Count
	}
	return count
}

// checkFinalStates requires that all replicas have one hash chain, and have committed exactly what was submitted.
func checkFinalStates(submitted [certificate.ManagerCount]stream, finals [certificate.ManagerCount]finalResult) error {
	for index, final := range finals {
		if final.State.Chain != finals[0].State.Chain {
			return fmt.Errorf("replica %d has hash chain %x, but replica 0 has %x", index, final.State.Chain[:], finals[0].State.Chain[:])
		}
		if final.State.Streams != submitted {
			return fmt.Errorf("replica %d committed %+v, but the origins submitted %+v", index, final.State.Streams, submitted)
		}
	}
	return nil
}

func buildReport(duration time.Duration, loads [certificate.ManagerCount]loadResult, final finalResult) Report {
	report := Report{PayloadCount: countPayloads(final.State.Streams), BlockCount: final.BlockCount, Chain: hex.EncodeToString(final.State.Chain[:])}
	var samples []sample
	for _, load := range loads {
		samples = append(samples, load.Samples...)
		report.PayloadsPerSecond += float64(load.TimelyCount) / duration.Seconds()
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.Latency, b.Latency) })
	var rank uint64
	for _, next := range samples {
		if rank*100 < report.PayloadCount*50 {
			report.P50Ms = next.Latency.Seconds() * 1000
		}
		if rank*100 < report.PayloadCount*99 {
			report.P99Ms = next.Latency.Seconds() * 1000
		}
		rank += next.Count
	}
	return report
}
