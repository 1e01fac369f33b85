package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// forgeDeepBatch returns the entries of depth blocks on the committed one, with a single certificate. It signs with
// the keys of all managers, in views that they have not reached.
func (s *scenario) forgeDeepBatch(depth int) []*peerpb.SyncEntry {
	parent, state := s.machines[managerA].running.committed, s.machines[managerA].running.committedState.(*ledger.State)
	var entries []*peerpb.SyncEntry
	for index := range uint64(depth) {
		view := 100 + index
		block := s.getSigner(peerpb.GetLeader(view)).SignProposal(
			certificate.Header{View: view, Height: parent.Height + 1, ParentView: parent.View, ParentHash: parent.BlockHash}, nil, nil)
		execution := lo.Must(new(ledger.Ledger).Execute(state, nil, parent.Height+1, nil))
		parent, state = certificate.Checkpoint{
			ClusterID: parent.ClusterID, Epoch: 1, View: view, Height: parent.Height + 1,
			BlockHash: certificate.HashHeader(block.Header.Header), ParentHash: parent.Hash(), StateHash: execution.StateHash,
		}, execution.State
		entries = append(entries, &peerpb.SyncEntry{Block: block})
	}
	commit := &api.CommitCertificate{Checkpoint: parent.Encode()}
	for _, signer := range []int{managerA, managerZ, managerB} {
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(signer), Signature: s.getSigner(signer).SignBlockVote(parent, nil).Signature})
	}
	entries = append(entries, &peerpb.SyncEntry{Commit: commit})
	slices.Reverse(entries)
	return entries
}

// C is down while one certificate commits a long chain. Z then stops, so every later commit needs C.
func TestCommitsResumeAfterOneCertificateCoversALongChain(t *testing.T) {
	for _, depth := range []int{4150, 20_000} {
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			s := newScenario(t, 0)
			s.tuning.SnapshotWeight = 1 << 30
			s.startAllProcesses()
			s.commitCommands(3, 0, 1, 2, 3)
			s.runFor(time.Second)
			entries := s.forgeDeepBatch(depth)
			s.cutPower(managerC)
			s.scriptFaulty(func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
				for start := 0; message.SyncResponse != nil && start < len(entries); start += 512 {
					end := min(start+512, len(entries))
					s.sendFromFaulty(peer, &peerpb.PeerMessage{SyncResponse: &peerpb.SyncResponse{Entries: entries[start:end], Continued: end < len(entries)}})
				}
				if message.Ping == nil {
					return nil
				}
				return claimHugeHeight(message)
			})
			s.waitUntil("A and B have committed the chain", livenessBound, func() bool {
				return min(s.machines[managerA].running.committed.Height, s.machines[managerB].running.committed.Height) > uint64(depth)
			})
			s.dropFaultyMessages()
			s.runFor(time.Second)
			s.machines[managerA].killProcess()
			s.startAllProcesses()
			startedAt := s.Elapsed
			s.requireLiveness()
			t.Logf("commits resumed after %v", s.Elapsed-startedAt)
		})
	}
}

// countSyncBytes returns the bytes of the catch-up responses that each machine sends from now on.
func (s *scenario) countSyncBytes() *[maxMachines]int {
	var byteCounts [maxMachines]int
	s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
		byteCounts[from.id] += message.SyncResponse.SizeVT()
		return true
	}
	return &byteCounts
}

func TestCatchUpOfManySmallBlocksFetchesEachOnce(t *testing.T) {
	const outage, roundTrip = 30 * time.Second, 60 * time.Millisecond
	s := newScenario(t, 0)
	s.tuning.SnapshotWeight = 1 << 30
	s.visitLinks(func(_, _ int, direction *link) { direction.latency = roundTrip / 2 })
	s.startAllProcesses()
	s.commitCommands(3, 0, 1, 2, 3)
	s.cutPower(managerA)
	s.startLoad(2*time.Millisecond, outage)
	s.runFor(outage + time.Second)
	logBytes := 0
	for _, content := range s.machines[managerB].disk.copyDirectory(dataDirectoryPath) {
		logBytes += len(content)
	}
	byteCounts, startedAt := s.countSyncBytes(), s.Elapsed
	s.startAllProcesses()
	s.waitUntilApplied(outage/10, managerA)
	fetchedBytes := byteCounts[managerZ] + byteCounts[managerB] + byteCounts[managerC]
	t.Logf("%d blocks took %v and %d bytes; the log has %d", s.checker.highest.Height, s.Elapsed-startedAt, fetchedBytes, logBytes)
	if s.checker.highest.Height < 5000 || fetchedBytes > logBytes*5/4 {
		t.Errorf("fetched %d bytes for %d blocks, expected at least 5000 blocks and about the %d bytes of the log", fetchedBytes, s.checker.highest.Height, logBytes)
	}
}

func TestRequestFloodsAtMostDoubleWhatAManagerSends(t *testing.T) {
	const duration = 20 * time.Second
	measureSentBytes := func(t *testing.T, buildRequest func(s *scenario, count uint64) *peerpb.PeerMessage) (sentBytes int) {
		s := newScenario(t, 1<<20)
		s.tuning.SnapshotWeight = 1 << 30
		s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage { return message })
		s.startAllProcesses()
		s.startLoad(2500*time.Microsecond, 2*time.Second+duration)
		s.runFor(2 * time.Second)
		s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
			if from.id == managerA {
				sentBytes += message.SizeVT()
			}
			return true
		}
		for count := range uint64(duration / time.Millisecond) {
			s.sendFromFaulty(managerA, buildRequest(s, count))
			s.runFor(time.Millisecond)
		}
		s.requireLiveness()
		return sentBytes
	}
	faultFreeBytes := measureSentBytes(t, func(*scenario, uint64) *peerpb.PeerMessage { return &peerpb.PeerMessage{} })
	for name, buildRequest := range map[string]func(s *scenario, count uint64) *peerpb.PeerMessage{
		"old blocks": func(_ *scenario, count uint64) *peerpb.PeerMessage {
			return &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{Height: count % 100}}
		},
		"snapshot chunks": func(_ *scenario, count uint64) *peerpb.PeerMessage {
			return &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{Height: count, SnapshotHeight: 1}}
		},
		"start-up replies": func(*scenario, uint64) *peerpb.PeerMessage {
			return &peerpb.PeerMessage{Ping: &peerpb.Ping{Starting: true, Voting: true}}
		},
		"reconnections": func(s *scenario, _ uint64) *peerpb.PeerMessage {
			s.machines[managerA].running.runCall(func(p *process) { p.node.SetConnected(managerZ, true) })
			return &peerpb.PeerMessage{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sentBytes := measureSentBytes(t, buildRequest)
			if t.Logf("sent %d bytes, and %d without the flood", sentBytes, faultFreeBytes); sentBytes > 2*faultFreeBytes {
				t.Error("the flood more than doubles the sent bytes")
			}
		})
	}
}
