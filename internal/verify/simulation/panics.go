package simulation

import (
	"encoding/binary"
	"time"

	"github.com/quorate/quorate/certificate"
)

// panicRestartDelay is how long a manager stays down after a panic in a final block.
const panicRestartDelay = 300 * time.Millisecond

// panicInjector makes some blocks panic on some machines, as if those ran different releases, until the faults heal.
type panicInjector struct {
	// One block in blockInterval panics. isUnanimous makes it panic on all machines.
	blockInterval byte
	isUnanimous   bool
}

func (sim *simulator) drawPanics() {
	sim.panics = &panicInjector{blockInterval: drawElement[byte](sim, 2, 8, 32), isUnanimous: sim.drawChance(0.3)}
}

// mustPanic depends only on its arguments, like a deterministic bug.
func (p *panicInjector) mustPanic(m *machine, height uint64, payload []byte) bool {
	hash := certificate.HashTagged("quorate/test-panic/v1", binary.BigEndian.AppendUint64(nil, height), payload)
	mustPanic := hash[0]%p.blockInterval == 0 && (p.isUnanimous || hash[1+m.id]%2 == 0)
	if mustPanic {
		m.simulator.countEvent("panic", m)
	}
	return mustPanic
}
