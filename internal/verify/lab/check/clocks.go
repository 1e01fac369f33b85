package check

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// source is one history file.
type source struct {
	*history.Header
	records []history.Record
	// offsets is sorted by time. Each applies until the next, and the first also before its time.
	offsets  []timedSample
	maxError clock.Time
}

type timedSample struct {
	at clock.Time
	clock.Sample
}

// listRecords yields the records with their times on the reference clock.
func (s *source) listRecords() iter.Seq[history.Record] {
	return func(yield func(history.Record) bool) {
		offsets := s.offsets
		for _, record := range s.records {
			for len(offsets) > 1 && offsets[1].at <= record.Time {
				offsets = offsets[1:]
			}
			record.Time += offsets[0].Offset
			if !yield(record) {
				return
			}
		}
	}
}

func (s *source) getStartTime() clock.Time { return s.records[0].Time + s.offsets[0].Offset }

// convertUnixTime converts a wall clock time, as this machine's wall clock stood when the component started.
func (s *source) convertUnixTime(unixMicros int64) clock.Time {
	return s.records[0].Time + clock.Time(unixMicros-s.UnixMicros)
}

func (s *source) listClockSamples() []timedSample {
	var samples []timedSample
	for _, record := range s.records {
		if record.Clock != nil {
			samples = append(samples, timedSample{at: record.Time, Sample: *record.Clock})
		}
	}
	return samples
}

// alignClocks chooses each source's offsets to the primary replay's clock, and sorts the sources by their start.
func (c *checker) alignClocks() {
	c.primary = c.sources[0]
	machineSamples := map[string][]timedSample{}
	for _, s := range c.sources {
		if slices.ContainsFunc(s.records, func(record history.Record) bool { return record.Stage == history.StageEnrolled }) {
			c.primary = s
		}
		if s.offsets = s.listClockSamples(); len(s.offsets) > len(machineSamples[s.Machine]) {
			machineSamples[s.Machine] = s.offsets
		}
	}
	for _, s := range c.sources {
		samples := s.offsets
		if len(samples) == 0 && s.Machine != c.primary.Machine {
			samples = machineSamples[s.Machine]
		}
		// Cloned virtual machines can share a name, so the samples must not contradict it.
		contradictsZero := func(sample timedSample) bool { return max(sample.Offset, -sample.Offset) > sample.RoundTrip/2+1 }
		switch {
		case s.Machine == c.primary.Machine && !slices.ContainsFunc(samples, contradictsZero):
			s.offsets = []timedSample{{}}
		case len(samples) == 0:
			s.offsets = []timedSample{{Sample: clock.Sample{Offset: c.primary.convertUnixTime(s.UnixMicros) - s.records[0].Time}}}
			c.report.Clock.Unsynchronized = append(c.report.Clock.Unsynchronized, s.Name)
		default:
			s.offsets = selectFastestSamples(samples)
		}
		report := &c.report.Clock
		for i, offset := range s.offsets {
			s.maxError = max(s.maxError, offset.RoundTrip/2)
			step := offset.Offset - s.offsets[max(i-1, 0)].Offset
			report.MaxStepMs = max(report.MaxStepMs, convertToMs(max(step, -step)))
		}
		report.MaxErrorMs = max(report.MaxErrorMs, convertToMs(s.maxError))
	}
	slices.SortStableFunc(c.sources, func(a, b *source) int { return cmp.Compare(a.getStartTime(), b.getStartTime()) })
}

// selectFastestSamples replaces each sample by the one nearby that waited least in queues.
func selectFastestSamples(samples []timedSample) []timedSample {
	selected := slices.Clone(samples)
	first := 0
	for i := range selected {
		for samples[first].at.Add(clockWindow) < selected[i].at {
			first++
		}
		for _, nearby := range samples[first:] {
			if nearby.at > selected[i].at.Add(clockWindow) {
				break
			}
			if nearby.RoundTrip < selected[i].RoundTrip {
				selected[i].Sample = nearby.Sample
			}
		}
	}
	return selected
}

func convertToMs(elapsed clock.Time) float64 { return trace.ToMilliseconds(elapsed.Sub(0)) }
