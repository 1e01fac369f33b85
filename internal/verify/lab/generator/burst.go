package generator

import (
	"time"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Burst describes CommandCount commands within Length from At on, on top of Options.CommandRate.
type Burst struct {
	CommandCount int
	At, Length   time.Duration
	// Interval, unless 0, repeats the burst until the end of the run phase.
	Interval time.Duration
	// IsDistinct makes each command of a burst scale another service. The setup adds services of one replica if there
	// are too few.
	IsDistinct bool
}

// arrival is a command whose content is drawn after all earlier ones, because it depends on them.
type arrival struct {
	atMs        float64
	drawCommand func() trace.Event
}

// countBursts returns the number of bursts in a run phase of duration.
func (b Burst) countBursts(duration time.Duration) int {
	if b.Interval <= 0 {
		return 1
	}
	return 1 + int(max(duration-b.At-1, 0)/b.Interval)
}

func (g *generator) drawBursts() (arrivals []arrival) {
	burst := g.options.Burst
	for repetition := range burst.countBursts(g.options.Duration) {
		var serviceIndexes []int
		if burst.IsDistinct {
			serviceIndexes = g.random.Perm(len(g.services))
		}
		startMs := trace.ToMilliseconds(burst.At + time.Duration(repetition)*burst.Interval)
		for index, atMs := range g.drawTimes(burst.CommandCount, startMs, trace.ToMilliseconds(burst.Length)) {
			drawCommand := g.drawCommand
			if burst.IsDistinct {
				drawCommand = func() trace.Event { return g.drawScaleOf(serviceIndexes[index]) }
			}
			arrivals = append(arrivals, arrival{atMs, drawCommand})
		}
	}
	return arrivals
}
