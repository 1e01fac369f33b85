package pacer

import "time"

const (
	// latenessProbeCount is about the number of recent probes that a lateness describes.
	latenessProbeCount = 32
	maxLateFraction    = 0.5
)

// lateness is the moving fraction of probes that are late or lost. It shows congestion also where a few timely responses
// keep the window from being halved.
type lateness struct {
	fraction float64
	// exceededAt is the time of the last late probe that has left fraction above maxLateFraction.
	exceededAt time.Time
}

func (l *lateness) recordProbe(isLate bool, now time.Time) {
	l.fraction -= l.fraction / latenessProbeCount
	if !isLate {
		return
	}
	if l.fraction += 1.0 / latenessProbeCount; l.fraction > maxLateFraction {
		l.exceededAt = now
	}
}
