package guard

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The methods of this file only read the guard. None of them authorizes an action.

// GetManagers returns the manager set of the current epoch.
func (g *Guard) GetManagers() *certificate.Managers { return g.managers }

// GetMark returns the position of the newest checkpoint that was verified for this worker's assignment.
func (g *Guard) GetMark() Position { return g.mark }

// GetAssignment returns the newest verified assignment, or nil. Only AuthorizeAction permits acting on it.
func (g *Guard) GetAssignment() *workerpb.Assignment { return g.assignment }

// CountCertificateChecks returns the number of certificates whose signatures were checked.
func (g *Guard) CountCertificateChecks() uint64 { return g.verifiedCount }

// GetUnresponsiveManagers returns a bit for each manager that has not confirmed the epoch within the lease duration.
func (g *Guard) GetUnresponsiveManagers(now time.Time) (mask uint32) {
	for index, confirmedAt := range g.confirmedAt {
		if GetAge(confirmedAt, now) >= streampb.LeaseDuration {
			mask |= 1 << index
		}
	}
	return mask
}

// NeedsRead reports whether the worker lacks authority and a read from manager index would help to gain it.
func (g *Guard) NeedsRead(index int, now time.Time) bool {
	err := g.CheckLease(now)
	return err != nil && (g.assignment == nil || GetAge(g.readAt[index], now) >= streampb.LeaseDuration/2)
}
