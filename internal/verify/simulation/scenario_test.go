package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The managers of scripted scenarios. Z is the faulty manager, and leads view 1.
const (
	managerA = 0
	managerZ = 1
	managerB = 2
	managerC = 3
)

const (
	scenarioLatency = 5 * time.Millisecond
	// longOutageCommands make more blocks than a core serves by hash, so a manager that misses them needs catch-up.
	longOutageCommands = 2*consensus.WindowBlocks + 50
)

// scenario is a simulator without random faults. The checker runs as in any other.
type scenario struct {
	*simulator
	t *testing.T
}

func newScenario(t *testing.T, snapshotPadding int) *scenario {
	options := getOptions()
	options.NewWorkload = func(_ *certificate.Trust, random *rand.Rand) Workload {
		return &ledgerWorkload{random: random, snapshotPadding: snapshotPadding}
	}
	s := &scenario{newSimulator(1, options), t}
	s.visitLinks(func(_, _ int, direction *link) { direction.latency = scenarioLatency })
	return s
}

func (s *scenario) useFrequentSnapshots() {
	s.tuning.SnapshotWeight, s.tuning.ChunkBytes, s.tuning.SegmentBytes = 2<<10, 512, 1
}

// scriptFaulty makes Z the faulty manager. rewrite returns what Z sends in place of a message of its node, or nil.
func (s *scenario) scriptFaulty(rewrite func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage) {
	s.addByzantineManager(managerZ).script = func(sender *process, peer int, message *peerpb.PeerMessage) {
		if message = rewrite(peer, message); message != nil {
			s.sendMessage(sender.machine, peer, message, 0)
		}
	}
}

func (s *scenario) dropFaultyMessages() {
	s.scriptFaulty(func(int, *peerpb.PeerMessage) *peerpb.PeerMessage { return nil })
}

func (s *scenario) getSigner(index int) *consensus.Signer {
	return consensustest.NewGenesisSigner(s.scheme, index)
}

func (s *scenario) sendFromFaulty(peer int, message *peerpb.PeerMessage) {
	message.Epoch = 1
	s.sendMessage(s.machines[managerZ], peer, message, 0)
}

func (s *scenario) requireNoViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s *scenario) waitUntil(description string, limit time.Duration, condition func() bool) {
	s.t.Helper()
	isTrue := s.runUntil(limit, condition)
	if s.requireNoViolation(); !isTrue {
		s.t.Fatalf("after %v it is still not true that %s", limit, description)
	}
}

func (s *scenario) waitForPhase(index int, phase node.Phase) {
	s.t.Helper()
	s.waitUntil("the manager is "+string(phase), livenessBound, func() bool {
		return s.machines[index].running != nil && s.machines[index].running.status.Phase == phase
	})
}

// commitCommands commits count commands, one after the other, on the given machines.
func (s *scenario) commitCommands(count int, indexes ...int) {
	s.t.Helper()
	for range count {
		s.submitCommand()
		s.waitUntilApplied(livenessBound, indexes...)
	}
}

func (s *scenario) waitUntilApplied(limit time.Duration, indexes ...int) {
	s.t.Helper()
	last := s.commands[len(s.commands)-1]
	s.waitUntil("the last command has applied", limit, func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool {
			running := s.machines[index].running
			return running == nil || running.committedState == nil || !running.IsApplied(last)
		})
	})
}

// startLoad submits a command and a read at every interval, for duration.
func (s *scenario) startLoad(interval, duration time.Duration) {
	for delay := interval; delay <= duration; delay += interval {
		s.ScheduleAfter(delay, func() {
			s.submitCommand()
			s.checker.startRead()
		})
	}
}

func (s *scenario) requireLiveness() {
	s.t.Helper()
	s.checkLiveness()
	s.requireNoViolation()
}

func (s *scenario) cutPower(indexes ...int) {
	for _, index := range indexes {
		s.machines[index].killProcess()
		s.machines[index].disk.losePower(false)
	}
}

// replaceDataOfA stops A and gives it image as its data directory.
func (s *scenario) replaceDataOfA(image directoryImage) {
	s.cutPower(managerA)
	s.machines[managerA].disk.replaceDirectory(dataDirectoryPath, image)
	s.machines[managerA].isDegraded = true
}

func (s *scenario) wipeData(indexes ...int) {
	for _, index := range indexes {
		s.cutPower(index)
		s.machines[index].disk.replaceDirectory(dataDirectoryPath, nil)
	}
}

func (s *scenario) loseJournalOfA() {
	s.cutPower(managerA)
	s.machines[managerA].loseJournal()
}

// setPartitioned closes or reopens the streams between one machine and others.
func (s *scenario) setPartitioned(isPartitioned bool, index int, others ...int) {
	for _, other := range others {
		s.network.links[index][other].isPartitioned = isPartitioned
	}
	s.updateLinks()
}

// findSentVote returns the first vote that an honest manager has sent in a view of epoch 1, or nil.
func (s *scenario) findSentVote(index int, view uint64) *peerpb.Vote {
	sent := s.checker.getStatements(statementKey{1, view, index})
	if len(sent.blockVotes) > 0 {
		return sent.blockVotes[0].vote
	}
	return sent.closingVote.vote
}

// captureConflictingBlocks starts the cluster, keeps Z's proposal of view 1 back, and returns it with a conflicting
// one. From then on Z sends only pings and start-up replies, both empty.
func (s *scenario) captureConflictingBlocks() (first, second *peerpb.Block) {
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		switch {
		case message.Block != nil && first == nil:
			first = message.Block
		case message.Ping != nil:
			return &peerpb.PeerMessage{Ping: &peerpb.Ping{Voting: true, Starting: message.Ping.Starting}}
		case message.StartupReply != nil:
			return &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{}}
		}
		return nil
	})
	s.startAllProcesses()
	s.submitCommand()
	s.waitUntil("Z has proposed", time.Second, func() bool { return first != nil })
	header := lo.Must(certificate.DecodeHeader(first.Header.Header))
	return first, s.getSigner(managerZ).SignProposal(header, nil, first.Justification)
}

func (s *scenario) signMatchingVote(honest *peerpb.Vote) *peerpb.PeerMessage {
	return &peerpb.PeerMessage{Vote: s.getSigner(managerZ).SignBlockVote(lo.Must(certificate.DecodeCheckpoint(honest.Checkpoint)), honest.Header)}
}
