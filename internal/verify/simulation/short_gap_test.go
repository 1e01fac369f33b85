package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
)

// A misses 2.9 MB, and returns behind a link of 5 Mbit/s. C is down by then, so no command commits without A.
func TestCommitsResumeSoonAfterAShortGapOnASlowLink(t *testing.T) {
	const missedBytes, bytesPerSecond = 2_900_000, 5e6 / 8
	for _, commandCount := range []int{6, 30, 300} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d commands, restart %v", commandCount, isRestarted), func(t *testing.T) {
				t.Parallel()
				s := newScenario(t, 0)
				s.tuning.SnapshotWeight = 1 << 30
				s.startAllProcesses()
				s.commitCommands(3, 0, 1, 2, 3)
				s.setPartitioned(true, managerA, managerZ, managerB, managerC)
				for range commandCount {
					command := s.workload.CreateCommand(s.GetTime()).(ledger.Command)
					command.Body = make([]byte, missedBytes/commandCount)
					s.submitCommands(command)
					s.waitUntilApplied(livenessBound, managerZ, managerB, managerC)
				}
				s.runFor(5 * time.Second)
				s.cutPower(managerC)
				if isRestarted {
					s.cutPower(managerA)
					s.machines[managerA].startProcess(false)
				}
				link, startedAt := &s.network.downlinks[managerA], s.Elapsed
				link.bytesPerSecond = bytesPerSecond
				s.setPartitioned(false, managerA, managerZ, managerB, managerC)
				s.submitCommand()
				s.waitUntilApplied(time.Minute, managerA, managerB)
				t.Logf("%v and %d bytes", s.Elapsed-startedAt, link.carriedBytes)
				require.Less(t, s.Elapsed-startedAt, livenessBound, "one copy takes 4.6 s")
				require.Less(t, link.carriedBytes, 2*missedBytes)
			})
		}
	}
}
