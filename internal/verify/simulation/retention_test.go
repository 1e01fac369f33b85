package simulation

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func (s *scenario) measureLog(index int) int {
	disk := s.machines[index].disk
	return disk.measureDirectory(node.GetLogDirectory(dataDirectoryPath))
}

func TestRestartsDoNotSuspendLogCompaction(t *testing.T) {
	const restartCount, commandsPerRestart = 40, 5
	s := startWithSnapshots(t)
	for range restartCount {
		s.commitCommands(commandsPerRestart, 0, 1, 2, 3)
		s.runFor(200 * time.Millisecond)
		s.machines[managerA].killProcess()
		s.startAllProcesses()
		s.waitForPhase(managerA, node.PhaseVoting)
	}
	if restarted, other := s.measureLog(managerA), s.measureLog(managerB); restarted > 2*other {
		t.Errorf("the restarted manager has %d bytes of log, and another one %d", restarted, other)
	}
}

// While A is down, the test sends a request in its name, which makes the peers keep the log that A lacks.
func TestManagerTakesASnapshotOnlyWhenThatIsFasterThanTheBlocks(t *testing.T) {
	for name, test := range map[string]struct{ snapshotPadding, expectedSnapshotCount int }{
		"small snapshot": {3 << 10, 1},
		"large snapshot": {1 << 20, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, test.snapshotPadding)
			s.tuning.SnapshotWeight, s.tuning.SegmentBytes = 16<<10, 1
			s.network.bytesPerSecond = 1 << 20
			s.startAllProcesses()
			s.commitCommands(3, 0, 1, 2, 3)
			s.runFor(time.Second)
			request := &peerpb.SyncRequest{Height: s.machines[managerA].running.committed.Height - 1}
			s.cutPower(managerA)
			for _, index := range []int{managerZ, managerB, managerC} {
				s.deliverDirectly(s.machines[index].running, &peerpb.PeerMessage{SyncRequest: request}, managerA)
			}
			s.startLoad(2*time.Millisecond, 5*time.Second)
			s.runFor(6 * time.Second)
			s.startAllProcesses()
			s.waitUntilApplied(livenessBound, managerA)
			if count := s.counts["snapshot transferred"]; count != test.expectedSnapshotCount {
				t.Errorf("%d snapshots were transferred, expected %d", count, test.expectedSnapshotCount)
			}
		})
	}
}
