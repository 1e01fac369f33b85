package state

import (
	"math"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Blocks form a chain, so the time to transfer, hash and sync one command delays all later ones. Each key therefore has
// a budget of bytes, which cluster time refills. A command beyond it waits, whichever manager leads.

// GetChargedBytes returns what the command takes from its signer's byte budget. It is 0 for an ordinary command.
func (c *Command) GetChargedBytes() int {
	return max(len(c.Signed.Command)+chargedBytesPerField*c.FieldCount-FreeCommandBytes, 0)
}

// getByteRate returns how many bytes a key's budget gains in a second.
func (s *State) getByteRate() int64 {
	return max(MinByteRate, byteRatePerWorker*int64(s.Fleet().CountWorkers()))
}

// getUsedBytes returns the part of usage, which may be nil, that has not been refilled yet.
func (s *State) getUsedBytes(usage *statepb.ByteUsage) int64 {
	elapsedMs := min(s.header.TimeMs-usage.GetAtMs(), maxByteRefillMs)
	return max(usage.GetByteCount()-elapsedMs*s.getByteRate()/1000, 0)
}

// GetByteBudget returns what is left of the budget of signer. A block may hold a charged command as long as the budget
// is positive after the signer's earlier commands in it, so the largest command is never starved by smaller ones.
func (s *State) GetByteBudget(signer certificate.PublicKey) int {
	if s.IsLevel1() {
		return math.MaxInt32
	}
	usage, _ := s.byteUsages.Get(string(signer[:]))
	return int(ByteBurstSeconds*s.getByteRate() - s.getUsedBytes(usage))
}

// IsByteBudgetLow reports whether commands of signer may have had to wait for the budget within the last second.
func (s *State) IsByteBudgetLow(signer certificate.PublicKey) bool {
	return s.byteUsages.Len() > 0 && int64(s.GetByteBudget(signer)) < s.getByteRate()
}

// chargeBytes charges all commands of a block, also those that produced no result.
func (s *State) chargeBytes(commands []*Command) {
	for _, command := range commands {
		if charged := command.GetChargedBytes(); charged > 0 {
			key := string(command.Signer[:])
			usage, _ := s.byteUsages.Get(key)
			s.byteUsages.Set(key, &statepb.ByteUsage{ByteCount: s.getUsedBytes(usage) + int64(charged), AtMs: s.header.TimeMs})
		}
	}
}

// sweepByteUsages visits one row, which the height selects.
func (s *State) sweepByteUsages() {
	if count := uint64(s.byteUsages.Len()); count > 0 {
		if key, usage, _ := s.byteUsages.GetAt(int(s.header.Height % count)); s.getUsedBytes(usage) == 0 {
			s.byteUsages.Delete(key)
		}
	}
}
