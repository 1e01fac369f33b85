package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// startWithSnapshots returns an idle cluster whose logs no longer reach back to the genesis.
func startWithSnapshots(t *testing.T) *scenario {
	s := newScenario(t, 3000)
	s.useFrequentSnapshots()
	s.startAllProcesses()
	s.commitCommands(longOutageCommands, 0, 1, 2, 3)
	s.runFor(time.Second)
	return s
}

func (i directoryImage) listPaths(part string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i)), func(path string) bool { return !strings.Contains(path, part) })
}

// isKeptOn reports whether the data directory is unchanged, apart from the sync marker that a start adds to the log.
func (i directoryImage) isKeptOn(target *disk) bool {
	return maps.EqualFunc(target.copyDirectory(dataDirectoryPath), i, bytes.HasPrefix)
}

// The checker fails if any manager rejoins.
func TestLostDataDirectoriesHealWhileOneHonestManagerHasTheData(t *testing.T) {
	for name, test := range map[string]struct {
		wiped          []int
		isFaultyAbsent bool
	}{
		"one, beside an absent faulty manager": {[]int{managerA}, true},
		"two":                                  {[]int{managerA, managerB}, false},
		"two, beside an absent faulty manager": {[]int{managerA, managerB}, true},
		"three":                                {[]int{managerA, managerZ, managerB}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithSnapshots(t)
			if test.isFaultyAbsent {
				s.dropFaultyMessages()
			}
			s.wipeData(test.wiped...)
			s.startAllProcesses()
			if s.requireLiveness(); s.counts["snapshot transferred"] != len(test.wiped) {
				t.Errorf("%d snapshots were transferred, expected %d", s.counts["snapshot transferred"], len(test.wiped))
			}
		})
	}
}

// A was down while the others took their snapshots. B attests its own, and is then A's second attester.
func TestLaggingManagerCatchesUpBesideAWipedOne(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerZ, managerB, managerC)
	s.runFor(time.Second)
	s.dropFaultyMessages()
	s.wipeData(managerB)
	s.startAllProcesses()
	s.requireLiveness()
}

// A was down while the others took their snapshots, and B and C have each lost another one.
func TestStalledManagerGetsASnapshotFromPeersThatHaveNoneInCommon(t *testing.T) {
	s := startWithSnapshots(t)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerZ, managerB, managerC)
	s.runFor(time.Second)
	s.dropFaultyMessages()
	for _, index := range []int{managerB, managerC} {
		s.machines[index].killProcess()
		disk := s.machines[index].disk
		paths := s.listSnapshotFiles(index)
		for _, path := range paths {
			// C loses its newest snapshot, and B all others.
			if isNewest := path == paths[len(paths)-1]; isNewest == (index == managerC) {
				lo.Must0(disk.memory.Remove(path))
			}
		}
	}
	// The replay must not rebuild the newer one.
	s.tuning.SnapshotWeight = 1 << 30
	s.startAllProcesses()
	// A must catch up before the signature of Z would count.
	s.waitUntilApplied(4500*time.Millisecond, managerA)
	s.requireLiveness()
}

// A attests a snapshot that only Z still offers.
func TestWithheldSnapshotDoesNotDelayAWipedManager(t *testing.T) {
	s := startWithSnapshots(t)
	var oldOffers *peerpb.PeerMessage
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		switch {
		case message.SyncResponse == nil:
			return message
		case message.SyncResponse.SnapshotHeight != 0:
			return nil
		}
		oldOffers = cmp.Or(oldOffers, message)
		return oldOffers
	})
	s.deliverDirectly(s.machines[managerZ].running, &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{NeedsSnapshot: true}}, managerA)
	s.commitCommands(15, 0, 1, 2, 3)
	s.runFor(time.Second)
	s.network.links[managerZ][managerA].latency = 0
	s.wipeData(managerA)
	s.startAllProcesses()
	s.waitUntilApplied(500*time.Millisecond, managerA)
}

func TestClusterWithoutDataDoesNotStartASecondHistory(t *testing.T) {
	s := startWithSnapshots(t)
	height := s.checker.highest.Height
	s.wipeData(0, 1, 2, 3)
	s.startAllProcesses()
	s.runFor(livenessBound)
	for _, wiped := range s.machines {
		if s.requireNoViolation(); wiped.running.status.Phase != node.PhaseStarting || s.checker.highest.Height != height {
			t.Errorf("%s is %s at height %d, expected it to wait for the data", wiped, wiped.running.status.Phase, wiped.running.committed.Height)
		}
	}
}

func TestDamagedDataIsSetAsideAndNeverOverwritten(t *testing.T) {
	s := startWithSnapshots(t)
	disk, expected := s.machines[managerA].disk, directoryImage{}
	for number, suffix := range []string{".log", ".snapshot", ".log"} {
		image := disk.copyDirectory(dataDirectoryPath)
		paths := disk.copyDirectory(dataDirectoryPath + "/replica").listPaths(suffix)
		path := paths[len(paths)-1]
		image[path][10] ^= 1
		name := strings.TrimPrefix(strings.TrimPrefix(path, dataDirectoryPath+"/replica/"), "snapshots/")
		expected[fmt.Sprintf("%s/replica.discarded.%d/%s", dataDirectoryPath, number+1, name)] = image[path]
		s.replaceDataOfA(image)
		s.startAllProcesses()
		s.commitCommands(10, 0, 1, 2, 3)
	}
	image := disk.copyDirectory(dataDirectoryPath)
	for path, content := range expected {
		if !slices.Equal(image[path], content) {
			t.Errorf("%s has %d bytes, expected the %d damaged ones", path, len(image[path]), len(content))
		}
	}
}

func TestDamagedSnapshotIsRebuiltWithoutPeers(t *testing.T) {
	s := startWithSnapshots(t)
	image := s.machines[managerA].disk.copyDirectory(dataDirectoryPath)
	image[slices.Max(image.listPaths(".snapshot"))][10] ^= 1
	s.replaceDataOfA(image)
	s.setPartitioned(true, managerA, managerZ, managerB, managerC)
	s.startAllProcesses()
	s.waitUntilApplied(0, managerA)
}

// otherBuild computes another state hash for every block.
type otherBuild struct{ *ledger.Ledger }

func (b otherBuild) Execute(parent *ledger.State, managers *certificate.Managers, height uint64, payload []byte) (ledger.Execution, error) {
	b.CorruptExecution()
	return b.Ledger.Execute(parent, managers, height, payload)
}

func TestBuildThatReplaysTheLogDifferentlyStopsAndKeepsTheData(t *testing.T) {
	s := newScenario(t, 0)
	s.startAllProcesses()
	s.commitCommands(5, 0, 1, 2, 3)
	s.runFor(time.Second)
	for _, upgraded := range s.machines {
		upgraded.killProcess()
		before := upgraded.disk.copyDirectory(dataDirectoryPath)
		_, err := node.Open(node.Config{
			FS: upgraded.disk.memory, DataDirectory: dataDirectoryPath, Keys: upgraded.keys, Application: consensus.EraseTypes(otherBuild{&ledger.Ledger{}}),
			Environment: &process{machine: upgraded}, Scheme: s.scheme, Random: s.entropy, Logger: slog.New(slog.DiscardHandler),
			Statistics: &upgraded.statistics, Tuning: s.tuning,
		}, s.GetTime())
		if !errors.Is(err, consensus.ErrDiverged) || !strings.Contains(err.Error(), "replays the log in /data differently") {
			t.Errorf("Open returned %v, expected it to name the replay", err)
		}
		if !before.isKeptOn(upgraded.disk) {
			t.Errorf("the data directory of %s has changed", upgraded)
		}
	}
	s.startAllProcesses()
	s.requireLiveness()
}

func TestDivergedManagerKeepsItsSnapshotsUntilItHasAReplacement(t *testing.T) {
	s := startWithSnapshots(t)
	diverged := s.machines[managerA]
	diverged.killProcess()
	before := diverged.disk.copyDirectory(dataDirectoryPath)
	s.setPartitioned(true, managerA, managerB, managerC)
	diverged.startProcess(true)
	if s.runFor(livenessBound); !before.isKeptOn(diverged.disk) {
		t.Fatal("the data directory has changed although only one peer attests a snapshot")
	}
	s.healFaults()
	s.requireLiveness()
	if kept := diverged.disk.copyDirectory(dataDirectoryPath).listPaths("discarded.1/snapshots/"); len(kept) != len(before.listPaths(".snapshot")) {
		t.Errorf("the snapshots that were set aside are %v, expected all of %v", kept, before.listPaths(".snapshot"))
	}
	s.cutPower(managerA)
	s.startAllProcesses()
	s.requireLiveness()
}
