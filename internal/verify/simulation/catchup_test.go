package simulation

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The checker reports any height that a manager applies twice or out of order.
func TestCatchUpRacesLiveCommitsAndAppliesEachHeightOnce(t *testing.T) {
	s := newScenario(t, 0)
	var oldResponse *peerpb.SyncResponse
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if oldResponse == nil && len(message.SyncResponse.GetEntries()) > 0 {
			oldResponse = message.SyncResponse
		}
		return message
	})
	s.startAllProcesses()
	s.commitCommands(2, 0, 1, 2, 3)
	s.cutPower(managerA)
	s.startLoad(5*time.Millisecond, 3*time.Second)
	s.runFor(2 * time.Second)
	s.startAllProcesses()
	s.runFor(time.Second)
	s.requireLiveness()

	s.runFor(time.Second)
	replayCount, current := 0, s.machines[managerA].running
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if message.SyncResponse != nil {
			replayCount++
			return &peerpb.PeerMessage{SyncResponse: oldResponse}
		}
		return claimHugeHeight(message)
	})
	committed, writeCount := current.committed, current.machine.disk.writeCount
	if s.runFor(time.Second); replayCount == 0 || current.committed != committed || current.machine.disk.writeCount != writeCount {
		t.Fatalf("%d old responses changed the state or the disk of a current manager", replayCount)
	}
}

func claimHugeHeight(message *peerpb.PeerMessage) *peerpb.PeerMessage {
	if message.Ping != nil {
		message = message.CloneVT()
		message.Ping.Height = math.MaxUint64
	}
	return message
}

func TestCatchUpIgnoresAPeerThatWithholdsTricklesOrCorrupts(t *testing.T) {
	for name, rewrite := range map[string]func(*peerpb.SyncResponse) *peerpb.SyncResponse{
		"withholds": func(*peerpb.SyncResponse) *peerpb.SyncResponse { return nil },
		"trickles": func(response *peerpb.SyncResponse) *peerpb.SyncResponse {
			response.Entries, response.Continued = response.Entries[:min(len(response.Entries), 1)], true
			return response
		},
		"corrupts": func(response *peerpb.SyncResponse) *peerpb.SyncResponse {
			response.Chunk = append(response.Chunk, 0)
			for _, entry := range response.Entries {
				if entry.Block != nil {
					entry.Block.Payload = []byte("forged")
				}
			}
			return response
		},
		"offers its own snapshot": func(response *peerpb.SyncResponse) *peerpb.SyncResponse {
			digest := sha256.Sum256([]byte("forged"))
			for _, offer := range response.Offers {
				offer.Manifest.Size, offer.Manifest.ChunkDigests = 6, digest[:]
			}
			response.Chunk, response.IsChunkCompressed = []byte("forged"), false
			return response
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3000)
			s.useFrequentSnapshots()
			s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
				if message.SyncResponse == nil {
					return claimHugeHeight(message)
				}
				if response := rewrite(message.SyncResponse.CloneVT()); response != nil {
					return &peerpb.PeerMessage{SyncResponse: response}
				}
				return nil
			})
			s.network.links[managerZ][managerA].latency = 0
			s.startAllProcesses()
			s.commitCommands(2, 0, 1, 2, 3)
			s.cutPower(managerA)
			s.commitCommands(longOutageCommands, managerB, managerC)
			s.startAllProcesses()
			if s.waitUntilApplied(500*time.Millisecond, managerA); s.counts["snapshot transferred"] != 1 {
				t.Fatalf("expected one snapshot transfer: %v", s.counts)
			}
		})
	}
}

func TestStarvedManagerStillCommitsAndServesReads(t *testing.T) {
	s := newScenario(t, 0)
	s.scriptFaulty(func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if peer == managerA && message.Ping == nil {
			return nil
		}
		return message
	})
	s.startAllProcesses()
	s.commitCommands(1, managerA)
	for range 30 {
		s.commitCommands(1, managerZ)
		s.checker.startRead()
		s.waitUntilApplied(200*time.Millisecond, managerA, managerB, managerC)
	}
	s.requireLiveness()
}

// The transfer takes longer than the peers would retain the snapshot and the log behind it. Simulated time and a
// slower link substitute for a snapshot of hundreds of MiB.
func TestSlowSnapshotTransferCompletesWithoutStallingCommits(t *testing.T) {
	s := newScenario(t, 64<<10)
	s.tuning.SnapshotWeight, s.tuning.ChunkBytes, s.tuning.SegmentBytes = 2<<10, 1<<10, 1
	s.network.bytesPerSecond = 2 << 10
	s.startAllProcesses()
	s.commitCommands(longOutageCommands+100, 0, 1, 2, 3)
	s.replaceDataOfA(nil)
	s.startAllProcesses()
	startedAt := s.Elapsed
	for hasBroken := false; s.counts["snapshot transferred"] == 0; s.runFor(20 * time.Millisecond) {
		if !hasBroken && s.Elapsed > startedAt+8*time.Second {
			hasBroken = true
			s.setPartitioned(true, managerA, managerZ, managerB, managerC)
			s.setPartitioned(false, managerA, managerZ, managerB, managerC)
		}
		s.submitCommand()
		if s.waitUntilApplied(250*time.Millisecond, managerB); s.Elapsed > startedAt+15*time.Second {
			t.Fatal("the transfer started again, or has stalled")
		}
	}
	s.network.bytesPerSecond = 0
	if s.requireLiveness(); s.counts["snapshot transferred"] != 1 {
		t.Fatalf("the manager needed %d snapshots", s.counts["snapshot transferred"])
	}
}

// Each forged certificate, and a valid one with an invalid fourth signature, goes through every entry point of a manager
// that has no other peer.
func TestForgedCommitIsRefusedAtEveryEntryPoint(t *testing.T) {
	source := newScenario(t, 0)
	block, _ := source.captureConflictingBlocks()
	source.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: block})
	source.waitUntil("B has voted", time.Second, func() bool { return source.findSentVote(managerB, 1) != nil })
	encoded := source.findSentVote(managerB, 1).Checkpoint
	managers := consensustest.GetGenesis().Current()
	signAs := func(set *certificate.Managers, domain certificate.Domain, signers ...uint32) (signatures []*api.Signature) {
		for _, signer := range signers {
			signatures = append(signatures, &api.Signature{Signer: signer, Signature: source.scheme.Sign(set, signer, nil, domain, encoded)})
		}
		return signatures
	}
	twoVotes := signAs(managers, certificate.DomainBlockVote, 1, 2)
	nextEpoch := lo.Must(certificate.NewManagers(managers.ClusterID(), consensustest.BuildManagerSet(2, [...]int{0, 1, 2, 3})))
	certificates := map[string][]*api.Signature{
		"valid":              append([]*api.Signature{{Signer: 3, Signature: []byte("junk")}}, signAs(managers, certificate.DomainBlockVote, 1, 2, 3)...),
		"two signers":        twoVotes,
		"a repeated signer":  signAs(managers, certificate.DomainBlockVote, 1, 1, 2),
		"another domain":     slices.Concat(twoVotes, signAs(managers, certificate.DomainProposal, 3)),
		"another epoch":      slices.Concat(twoVotes, signAs(nextEpoch, certificate.DomainBlockVote, 3)),
		"index out of range": slices.Concat(twoVotes, signAs(managers, certificate.DomainBlockVote, 4)),
	}
	var content bytes.Buffer
	application := &ledger.Ledger{}
	lo.Must0(application.WriteSnapshot(lo.Must(application.Execute(&ledger.State{}, managers, 1, block.Payload)).State, &content))
	digest := sha256.Sum256(content.Bytes())
	manifest := &peerpb.SnapshotManifest{FormatVersion: 1, Checkpoint: encoded, Size: uint64(content.Len()), ChunkSize: 512, ChunkDigests: digest[:]}
	entryPoints := map[string]func(*api.CommitCertificate) []*peerpb.PeerMessage{
		"commit": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			return []*peerpb.PeerMessage{{Commit: commit, Block: block}}
		},
		"ping": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			return []*peerpb.PeerMessage{{Ping: &peerpb.Ping{Commit: commit}, Block: block}}
		},
		"justification": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			return []*peerpb.PeerMessage{{Justification: &peerpb.Justification{View: 2, Commit: commit}, Block: block}}
		},
		"start-up reply": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			return []*peerpb.PeerMessage{{StartupReply: &peerpb.StartupReply{Commit: commit}, Block: block}}
		},
		"catch-up": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			return []*peerpb.PeerMessage{{SyncResponse: &peerpb.SyncResponse{Entries: []*peerpb.SyncEntry{{Commit: commit}, {Block: block}}}}}
		},
		"snapshot": func(commit *api.CommitCertificate) []*peerpb.PeerMessage {
			offer := &peerpb.SnapshotOffer{Manifest: manifest, Proof: &api.CheckpointProof{Certificate: commit}}
			return []*peerpb.PeerMessage{
				{SyncResponse: &peerpb.SyncResponse{Height: 1, Offers: []*peerpb.SnapshotOffer{offer}}},
				{SyncResponse: &peerpb.SyncResponse{SnapshotHeight: 1, Chunk: content.Bytes()}},
			}
		},
	}
	for entryName, buildMessages := range entryPoints {
		for name, signatures := range certificates {
			s := newScenario(t, 0)
			target := s.startIsolated()
			for _, message := range buildMessages(&api.CommitCertificate{Checkpoint: encoded, Signatures: signatures}) {
				s.deliverDirectly(target, message, managerZ, managerB)
			}
			if s.requireNoViolation(); (target.committed.Height == 1) != (name == "valid") {
				t.Errorf("%s through %s led to height %d", name, entryName, target.committed.Height)
			}
		}
	}
}

// startIsolated starts only A, and makes it ask two peers for blocks.
func (s *scenario) startIsolated() *process {
	s.machines[managerA].startProcess(false)
	target := s.machines[managerA].running
	target.node.SetSyncConnected(managerZ, true)
	target.node.SetSyncConnected(managerB, true)
	s.deliverDirectly(target, &peerpb.PeerMessage{Ping: &peerpb.Ping{Height: 1}}, managerZ, managerB)
	return target
}

func (s *scenario) deliverDirectly(target *process, message *peerpb.PeerMessage, senders ...int) {
	message.Epoch = 1
	for _, sender := range senders {
		target.runCall(func(*process) { target.node.Receive(s.GetTime(), sender, message) })
	}
	s.runFor(2 * node.DefaultTuning.PingInterval)
}

func TestMutatedSignedMessagesCauseNoPanicAndNoStall(t *testing.T) {
	for seed := range uint64(10) {
		s := newScenario(t, 1000)
		s.random = newSimulator(seed, Options{}).random
		s.useFrequentSnapshots()
		s.startAllProcesses()
		s.commitCommands(3, managerA)
		s.cutPower(managerA)
		s.commitCommands(longOutageCommands, managerB)
		faulty := s.addByzantineManager(managerZ)
		faulty.script = func(sender *process, peer int, message *peerpb.PeerMessage) {
			for range 3 {
				mutated := faulty.mutateMessage(faulty.getSigner(sender), message)
				consensus.VisitSignatures(mutated, func(uint32, *api.SignedStatement) bool { return true })
				s.sendMessage(sender.machine, peer, mutated, 0)
			}
			s.sendMessage(sender.machine, peer, message, 0)
		}
		s.startAllProcesses()
		s.commitCommands(25, managerA)
		s.requireLiveness()
	}
}

func TestEndlessCatchUpResponseDoesNotDelayOtherSources(t *testing.T) {
	s := newScenario(t, 3000)
	s.useFrequentSnapshots()
	s.startAllProcesses()
	s.commitCommands(2, 0, 1, 2, 3)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerB)
	flood := &peerpb.SyncResponse{Continued: true, Entries: slices.Repeat([]*peerpb.SyncEntry{{Commit: &api.CommitCertificate{}}}, 500)}
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if message.SyncResponse != nil {
			return nil
		}
		return claimHugeHeight(message)
	})
	for delay := range 200 {
		s.ScheduleAfter(time.Duration(delay)*scenarioLatency, func() { s.sendFromFaulty(managerA, &peerpb.PeerMessage{SyncResponse: flood}) })
	}
	s.startAllProcesses()
	s.waitUntilApplied(500*time.Millisecond, managerA)
}
