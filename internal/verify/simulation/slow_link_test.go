package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
)

// A misses 16 MB of commands, and returns behind a slow link. With a snapshot of that size, it has lost its data too.
func TestCatchUpOnASlowLinkFetchesLittleTwice(t *testing.T) {
	const commandCount, commandBytes = 32, 500 << 10
	const missedBytes = commandCount * commandBytes
	for _, megabits := range []int{3, 10} {
		for _, snapshotBytes := range []int{0, missedBytes} {
			t.Run(fmt.Sprintf("%d Mbit, snapshot of %d bytes", megabits, snapshotBytes), func(t *testing.T) {
				t.Parallel()
				s := newScenario(t, snapshotBytes)
				s.tuning.SnapshotWeight = 1 << 30
				s.startAllProcesses()
				s.commitCommands(3, 0, 1, 2, 3)
				s.cutPower(managerA)
				if snapshotBytes > 0 {
					s.wipeData(managerA)
					s.workload.(*ledgerWorkload).lacksGenesis = true
				}
				for count := 0; count < commandCount && snapshotBytes == 0; count++ {
					command := s.workload.CreateCommand(s.GetTime()).(ledger.Command)
					command.Body = make([]byte, commandBytes)
					s.submitCommands(command)
					s.waitUntilApplied(livenessBound, managerZ, managerB, managerC)
				}
				link := &s.network.downlinks[managerA]
				link.bytesPerSecond = megabits * 1e6 / 8
				transferTime, startedAt := missedBytes*time.Second/time.Duration(link.bytesPerSecond), s.Elapsed
				s.startAllProcesses()
				s.startLoad(250*time.Millisecond, 2*transferTime)
				s.waitUntil("A votes", 2*transferTime, func() bool {
					running := s.machines[managerA].running
					return running != nil && running.status.Phase == node.PhaseVoting
				})
				t.Logf("%v and %d bytes, where one copy takes %v", s.Elapsed-startedAt, link.carriedBytes, transferTime)
				require.Greater(t, link.carriedBytes, missedBytes)
				require.Less(t, link.carriedBytes, missedBytes*3/2)
			})
		}
	}
}
