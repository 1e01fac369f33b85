package simulation

import (
	"runtime"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const (
	// Each message pays for allocatedBytesPerMessage, and allocatedBytesPerByte for each of its bytes.
	allocatedBytesPerMessage = 1 << 10
	allocatedBytesPerByte    = 8
	// A step is charged at most maxStepBytes, since it may also have summarized the journal or started a snapshot.
	maxStepBytes = 16 << 10
	// A peer may cause allocatedBurstBytes more than it has paid for.
	allocatedBurstBytes = 48 << 10
)

// workChecker bounds the work of each honest manager's event loop for the messages of each peer, by their number and
// size. The measure is the memory that the process allocates meanwhile, which unlike time does not depend on the
// machine's load. It does not see a loop that allocates nothing.
type workChecker struct {
	simulator *simulator
	receivers [certificate.ManagerCount]receiverWork
}

type receiverWork struct {
	// unpaidBytes is indexed by the sender.
	unpaidBytes [certificate.ManagerCount]int
	// hasFaultyInput is set from a message of the faulty manager until the next step.
	hasFaultyInput bool
}

// measureMessage calls receive, which handles message, and charges that to sender.
func (c *workChecker) measureMessage(sender, receiver *machine, message *peerpb.PeerMessage, receive func()) {
	work, sentBytes := &c.receivers[receiver.id], c.simulator.sentBytes
	allocatedBytes := measureAllocations(receive)
	paidBytes := allocatedBytesPerMessage + allocatedBytesPerByte*message.SizeVT()
	work.hasFaultyInput = work.hasFaultyInput || !sender.isHonest()
	// The simulator's own handling of a response would count too. Responses have a bound of their own.
	if c.simulator.sentBytes == sentBytes {
		c.chargeSender(sender.id, receiver, allocatedBytes-paidBytes)
	}
}

// measureStep calls step. If that follows a message of the faulty manager and has no result, it counts as its work.
func (c *workChecker) measureStep(m *machine, step func()) {
	work := &c.receivers[m.id]
	if !work.hasFaultyInput {
		step()
		return
	}
	work.hasFaultyInput = false
	before := c.simulator.getUsage()
	committed := m.running.committed
	allocatedBytes := measureAllocations(step)
	if c.simulator.getUsage() == before && m.running.committed == committed {
		c.chargeSender(c.simulator.byzantine.owner, m, min(allocatedBytes, maxStepBytes))
	}
}

func (c *workChecker) chargeSender(senderID int, receiver *machine, byteCount int) {
	unpaid := &c.receivers[receiver.id].unpaidBytes[senderID]
	*unpaid = max(*unpaid+byteCount, 0)
	c.simulator.recordLevel("unpaid allocations", *unpaid/maxStepBytes)
	c.simulator.checkBound(receiver, "bytes allocated for one peer above its share", *unpaid, allocatedBurstBytes)
}

func measureAllocations(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
