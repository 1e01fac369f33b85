package state

import (
	"cmp"
	"math"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Blocks form a chain, so the time to transfer, hash and sync one command delays all later ones. Each key therefore has
// a budget of bytes, which cluster time refills. A command beyond it waits, whichever manager leads.

// GetChargedBytes returns what command takes from its signer's byte budget at the cluster's feature level. It is 0 for
// an ordinary command.
func (s *State) GetChargedBytes(command *Command) int {
	return s.getSessions().getChargedBytes(command)
}

func (c sessionController) getChargedBytes(command *Command) int {
	charged := command.computeCharge(cmp.Or(command.chargeLevel, c.getChargeLevel()))
	if charged == 0 && !c.IsBelowLevel4() && hasScanCost(command.interpretAtLevel(c.getSchemaLevel()).Body) {
		// Only its execution shows its cost, but it must wait for the budget.
		return 1
	}
	return charged
}

func (c *Command) computeCharge(level uint32) int {
	return max(len(c.Signed.Command)+chargedBytesPerField*c.countFields(level)-FreeCommandBytes, 0)
}

// getByteRate returns how many bytes a key's budget gains in a second.
func (c *clusterContext) getByteRate() int64 {
	return max(MinByteRate, byteRatePerWorker*int64(c.Fleet().CountWorkers()))
}

// getUsedBytes returns the part of usage, which may be nil, that has not been refilled yet.
func (c sessionController) getUsedBytes(usage *statepb.ByteUsage) int64 {
	elapsedMs := min(c.header.TimeMs-usage.GetAtMs(), maxByteRefillMs)
	return max(usage.GetByteCount()-elapsedMs*c.getByteRate()/1000, 0)
}

// GetByteBudget returns what is left of the budget of signer. A block may hold a charged command as long as the budget
// is positive after the signer's earlier commands in it, so the largest command is never starved by smaller ones.
func (s *State) GetByteBudget(signer certificate.PublicKey) int {
	return s.getSessions().getByteBudget(signer)
}

func (c sessionController) getByteBudget(signer certificate.PublicKey) int {
	if c.IsLevel1() {
		return math.MaxInt32
	}
	usage, _ := c.byteUsages.Get(string(signer[:]))
	return int(ByteBurstSeconds*c.getByteRate() - c.getUsedBytes(usage))
}

// IsByteBudgetLow reports whether commands of signer may have had to wait for the budget within the last second.
func (s *State) IsByteBudgetLow(signer certificate.PublicKey) bool {
	return s.byteUsages.Len() > 0 && int64(s.GetByteBudget(signer)) < s.getByteRate()
}

// chargeBytes charges all commands of a block, also those that produced no result.
func (c sessionController) chargeBytes(commands []*Command) {
	for _, command := range commands {
		c.chargeSigner(command.Signer, c.getChargedBytes(command))
	}
}

func (c sessionController) chargeSigner(signer certificate.PublicKey, byteCount int) {
	if byteCount > 0 {
		key := string(signer[:])
		usage, _ := c.byteUsages.Get(key)
		c.byteUsages.Set(key, &statepb.ByteUsage{ByteCount: c.getUsedBytes(usage) + int64(byteCount), AtMs: c.header.TimeMs})
	}
}

// sweepByteUsages visits one row, which the height selects.
func (c sessionController) sweepByteUsages() {
	if count := uint64(c.byteUsages.Len()); count > 0 {
		if key, usage, _ := c.byteUsages.GetAt(int(c.header.Height % count)); c.getUsedBytes(usage) == 0 {
			c.byteUsages.Delete(key)
		}
	}
}
