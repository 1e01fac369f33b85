package simulation

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// snapshotlessApplication yields neither a snapshot nor its manifest, like a manager whose data disk hangs.
type snapshotlessApplication struct{ consensus.OpaqueApplication }

func (snapshotlessApplication) WriteSnapshot(consensus.OpaqueState, io.Writer) error {
	return errDiskFailed
}

// suspendSnapshots lasts until the given managers restart.
func (s *scenario) suspendSnapshots(indexes ...int) {
	for _, index := range indexes {
		running := s.machines[index].running
		running.OpaqueApplication = snapshotlessApplication{running.OpaqueApplication}
	}
}

func (s *scenario) listSnapshotFiles(index int) []string {
	return s.machines[index].disk.copyDirectory(dataDirectoryPath).listPaths(".snapshot")
}

// requireRecoveryFromOwnManifests wipes the given managers. They must catch up before a peer's signature would count.
func (s *scenario) requireRecoveryFromOwnManifests(indexes ...int) {
	s.t.Helper()
	s.wipeData(indexes...)
	s.startAllProcesses()
	s.waitUntilApplied(1500*time.Millisecond, indexes...)
	s.requireLiveness()
}

func TestVotersThatMissedSnapshotsRecoverFromOneManager(t *testing.T) {
	s := startWithSnapshots(t)
	s.suspendSnapshots(managerA, managerZ, managerB)
	for range 3 {
		s.commitCommands(longOutageCommands/2, 0, 1, 2, 3)
		// The replay writes a snapshot before any ping has arrived.
		s.runFor(time.Second)
		s.cutPower(managerC)
		paths := s.listSnapshotFiles(managerC)
		require.NoError(t, s.machines[managerC].disk.memory.Remove(paths[len(paths)-1]))
		s.setPartitioned(true, managerC, managerA, managerZ, managerB)
		s.startAllProcesses()
		s.runFor(time.Second)
		s.setPartitioned(false, managerC, managerA, managerZ, managerB)
	}
	s.requireRecoveryFromOwnManifests(managerA, managerZ, managerB)

	s.commitUntilSnapshotsSettle(0, 1, 2, 3)
	require.Len(t, s.listSnapshotFiles(managerC), 2)
}

// commitUntilSnapshotsSettle commits several snapshots' worth of commands, with time for pings between them.
func (s *scenario) commitUntilSnapshotsSettle(indexes ...int) {
	for range 30 {
		s.commitCommands(1, indexes...)
		s.runFor(2 * s.tuning.PingInterval)
	}
}

// Z has every manifest, B is down, and A votes without snapshots.
func TestManifestsOfOnePeerDoNotReleaseTheSnapshotOfAnother(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerB)
	s.commitCommands(longOutageCommands, managerA, managerZ, managerC)
	s.suspendSnapshots(managerA)
	s.commitCommands(longOutageCommands, managerA, managerZ, managerC)
	s.dropFaultyMessages()
	s.requireRecoveryFromOwnManifests(managerA)
}

func TestOneAbsentManagerRetainsNoSnapshot(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerA)
	s.commitUntilSnapshotsSettle(managerZ, managerB, managerC)
	require.Len(t, s.listSnapshotFiles(managerC), 2)
}

// requestExtraSnapshots makes the given managers take a snapshot that the others lack, by requests in the name of Z.
func (s *scenario) requestExtraSnapshots(indexes ...int) {
	for range 6 {
		for _, index := range indexes {
			s.deliverDirectly(s.machines[index].running, &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{NeedsSnapshot: true}}, managerZ)
		}
		s.runFor(500 * time.Millisecond)
	}
}

func TestRequestedSnapshotsDoNotDisplaceTheCommonOne(t *testing.T) {
	for name, targets := range map[string][]int{"manifests": {managerA, managerB}, "files": {managerC}} {
		t.Run(name, func(t *testing.T) {
			s := startWithSnapshots(t)
			// No further snapshot is scheduled.
			s.tuning.SnapshotWeight = 1 << 30
			s.cutPower(0, 1, 2, 3)
			for range 10 {
				s.startAllProcesses()
				s.setPartitioned(false, managerC, managerA, managerB)
				s.commitCommands(1, 0, 1, 2, 3)
				s.runFor(time.Second)
				// After the restart, the targets get no ping from the other side.
				s.setPartitioned(true, managerC, managerA, managerB)
				for _, index := range targets {
					s.machines[index].killProcess()
				}
				s.startAllProcesses()
				previousFiles := s.listSnapshotFiles(targets[0])
				s.requestExtraSnapshots(targets...)
				require.NotEqual(t, previousFiles, s.listSnapshotFiles(targets[0]))
			}
			s.setPartitioned(false, managerC, managerA, managerB)
			// Otherwise the targets could attest a snapshot of the last block.
			s.commitCommands(1, 0, 1, 2, 3)
			s.dropFaultyMessages()
			s.requireRecoveryFromOwnManifests(managerA, managerB)
		})
	}
}

// A salvage needs two managers with the state.
func TestLaggingSurvivorCatchesUpFromTheOnlyOtherOne(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerZ, managerB, managerC)
	s.runFor(time.Second)
	s.cutPower(managerZ, managerB)
	s.machines[managerC].killProcess()
	s.machines[managerC].startProcess(false)
	s.machines[managerA].startProcess(false)
	s.waitUntilApplied(livenessBound, managerA)
	require.Equal(t, 1, s.counts["snapshot transferred"])
}

func TestPingsCarryManifestSignaturesOfTheNewEpochAfterAReplacement(t *testing.T) {
	s := startWithSnapshots(t)
	s.prepareLearner()
	// No further snapshot is scheduled.
	s.tuning.SnapshotWeight = 1 << 30
	s.cutPower(0, 1, 2, 3)
	s.startAllProcesses()
	var signature *peerpb.ManifestSignature
	s.network.filter = func(from, to *machine, message *peerpb.PeerMessage) bool {
		if from.id == managerA && to.id == managerB && message.Ping != nil {
			signature = message.Ping.ManifestSignature
		}
		return true
	}
	s.commitCommands(1, 0, 1, 2, 3)
	s.runFor(time.Second)
	previous := signature
	require.EqualValues(t, 1, previous.GetEpoch())
	s.submitReconfiguration(s.machines[learner], managerZ)
	s.waitUntil("A signs a manifest in epoch 2", livenessBound, func() bool { return signature.GetEpoch() == 2 })
	require.Equal(t, previous.Height, signature.Height)
}

func TestLaggingSurvivorCatchesUpBesideAPeerThatOnlyClaimsToBeAhead(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerZ, managerB, managerC)
	s.runFor(time.Second)
	s.cutPower(managerB)
	s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
		return from.id != managerZ || message.Ping != nil
	}
	s.machines[managerA].startProcess(false)
	s.waitUntilApplied(livenessBound, managerA)
	require.Equal(t, 1, s.counts["snapshot transferred"])
}
