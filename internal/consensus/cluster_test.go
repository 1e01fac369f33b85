package consensus_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const (
	tick         = time.Millisecond
	latency      = 10 * time.Millisecond
	pingInterval = 100 * time.Millisecond
	// faulty is the leader of view 1.
	faulty = 1
)

var honest = []int{0, 2, 3}

type member struct {
	*consensus.Core
	signer      *consensus.Signer
	policy      *leadership.Policy
	ledger      *ledger.Ledger
	application consensus.OpaqueApplication
	commits     []consensus.OpaqueCommitted
	evidence    []*api.Evidence
	// sent holds every message, delivered or not.
	sent []*peerpb.PeerMessage
	// journal has the outputs with signatures. The first syncedCount survive a restart.
	journal     []consensus.Output
	syncedCount int
	// unsignedBlocks wait for the next output with signatures.
	unsignedBlocks []*peerpb.Block
	// isDown stops the manager, and isDiskStalled its syncs.
	isDown, isDiskStalled bool
	isProbing             [certificate.ManagerCount]bool
	// backgroundBytes is Config.BackgroundExecutionBytes, and execution waits for finishExecution.
	backgroundBytes int
	execution       *consensus.BackgroundExecution
}

// cluster is four cores on a network with a fixed latency, with journals in memory.
type cluster struct {
	consensustest.Scheduler
	t         *testing.T
	members   [certificate.ManagerCount]*member
	submitted uint64
	// proposesSoleBlocks makes each block of proposeFirst the only one of its view.
	proposesSoleBlocks bool
	// intercept is optional. It sees each message, and reports whether to deliver it.
	intercept func(from, to int, message *peerpb.PeerMessage) bool
	// getSendDelay is optional. It returns for how long a manager now holds its probes and their responses.
	getSendDelay func(from int) time.Duration
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t}
	scheme := &consensustest.HashScheme{}
	for index := range c.members {
		c.members[index] = &member{signer: consensustest.NewGenesisSigner(scheme, index), ledger: &ledger.Ledger{}}
		c.members[index].application = consensus.EraseTypes(c.members[index].ledger)
		c.members[index].ledger.Install(&ledger.State{}, nil, certificate.Checkpoint{})
		c.restartMember(index)
	}
	c.exchangePings()
	c.exchangePings()
	return c
}

// newSoleBlockCluster returns a cluster in which the faulty leader ends view 1 with its first block.
func newSoleBlockCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.proposesSoleBlocks = true
	return c
}

// restartMember replaces a core with one that has only the commits and the synced part of the journal.
func (c *cluster) restartMember(index int) {
	restarted, root := c.members[index], consensus.Root{State: &ledger.State{}}
	if count := len(restarted.commits); count > 0 {
		last := restarted.commits[count-1]
		root = consensus.Root{Checkpoint: last.Checkpoint, Commit: last.Proof.Certificate, State: last.Execution.State}
	}
	restarted.policy = leadership.New(index, leadership.DefaultMaxTimeout)
	restarted.Core = consensus.New(consensus.Config{
		Signer: *restarted.signer, Application: restarted.application, Policy: restarted.policy,
		Statistics: &consensus.Statistics{}, Root: root, BackgroundExecutionBytes: restarted.backgroundBytes,
	})
	restarted.journal, restarted.isDown, restarted.isDiskStalled = restarted.journal[:restarted.syncedCount], false, false
	restarted.unsignedBlocks = nil
	var blocks []*peerpb.Block
	var records []*peerpb.SigningRecord
	for _, output := range restarted.journal {
		blocks, records = append(blocks, output.Blocks...), append(records, output.Signed)
	}
	restarted.Restore(c.GetTime(), blocks, records)
	restarted.SetVoting(true)
}

// exchangePings bypasses intercept, so that a faulty manager stays available.
func (c *cluster) exchangePings() {
	for from, sender := range c.members {
		for to, receiver := range c.members {
			ping := &peerpb.Ping{}
			sender.FillPing(c.GetTime(), to, ping)
			ping.Commit = nil
			if receiver.policy.SetConnected(from, !sender.isDown); from != to && !sender.isDown && !receiver.isDown {
				receiver.policy.RecordPing(c.GetTime(), from, true)
				c.probeLink(to, from)
				receiver.ReceivePing(c.GetTime(), from, ping)
			}
		}
	}
}

// probeLink measures the round trip from manager self to peer, unless the previous probe is outstanding.
func (c *cluster) probeLink(self, peer int) {
	prober, sentAt := c.members[self], c.GetTime()
	if c.getSendDelay == nil {
		prober.policy.RecordRoundTrip(sentAt, peer, 2*latency)
	} else if !prober.isProbing[peer] {
		prober.isProbing[peer] = true
		c.ScheduleAfter(c.getSendDelay(self)+latency, func() {
			c.ScheduleAfter(c.getSendDelay(peer)+latency, func() {
				prober.isProbing[peer] = false
				prober.policy.RecordRoundTrip(c.GetTime(), peer, c.GetTime().Sub(sentAt))
			})
		})
	}
}

func (c *cluster) sendMessage(from int, message *peerpb.PeerMessage, delay time.Duration, recipients ...int) {
	message.Epoch = 1
	for _, to := range recipients {
		c.ScheduleAfter(latency+delay, func() {
			if !c.members[to].isDown {
				c.members[to].receiveInParts(c.GetTime(), from, message)
			}
		})
	}
}

// receiveInParts splits a long response as the replica does.
func (m *member) receiveInParts(now time.Time, from int, message *peerpb.PeerMessage) {
	if len(message.FetchedBlocks) > 0 {
		message = message.CloneVT()
	}
	for _, part := range consensus.SplitResponse(message) {
		m.Receive(now, from, part)
	}
}

func (c *cluster) stepMember(index int) {
	stepped := c.members[index]
	for hasMore := !stepped.isDown; hasMore; {
		if !stepped.isDiskStalled {
			stepped.ConfirmSynced(len(stepped.journal) - stepped.syncedCount)
			stepped.syncedCount = len(stepped.journal)
		}
		output := stepped.Step(c.GetTime())
		if stepped.unsignedBlocks = append(stepped.unsignedBlocks, output.Blocks...); output.Signed != nil {
			stepped.journal = append(stepped.journal, consensus.Output{Blocks: stepped.unsignedBlocks, Signed: output.Signed})
			stepped.unsignedBlocks = nil
		}
		if hasMore = output.WakeAt.Equal(c.GetTime()); output.Failure != nil {
			c.t.Fatalf("manager %d: %v", index, output.Failure)
		}
		if output.Execution != nil {
			require.Nil(c.t, stepped.execution, "manager %d has begun a second execution", index)
			stepped.execution = output.Execution
		}
		if len(output.Commits) > 0 {
			stepped.application.Commit(output.Commits)
		}
		stepped.commits, stepped.evidence = append(stepped.commits, output.Commits...), append(stepped.evidence, output.Evidence...)
		for _, envelope := range output.Messages {
			stepped.sent = append(stepped.sent, envelope.Message)
			for to := range c.members {
				if envelope.To.Contains(to) && (c.intercept == nil || c.intercept(index, to, envelope.Message)) {
					c.sendMessage(index, envelope.Message, 0, to)
				}
			}
		}
	}
}

// deliverNow hands message to one manager, bypassing the network.
func (c *cluster) deliverNow(from, to int, message *peerpb.PeerMessage) {
	message.Epoch = 1
	c.members[to].Receive(c.GetTime(), from, message)
	c.stepMember(to)
}

func (c *cluster) runTick() {
	c.Elapsed += tick
	for c.RunNextEvent(c.Elapsed) {
	}
	if c.Elapsed%pingInterval == 0 {
		c.exchangePings()
	}
	for index := range c.members {
		c.stepMember(index)
	}
}

func (c *cluster) submitCommand() {
	c.submitted++
	for _, target := range c.members {
		target.ledger.Submit(c.GetTime(), ledger.Command{Number: c.submitted})
	}
}

// runLoad submits a command every 3 ms for duration.
func (c *cluster) runLoad(duration time.Duration) {
	for index := range duration / tick {
		if index%3 == 0 {
			c.submitCommand()
		}
		c.runTick()
	}
}

func (c *cluster) runUntil(description string, limit time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := c.GetTime().Add(limit); !condition(); c.runTick() {
		if c.GetTime().After(deadline) {
			c.t.Fatalf("after %v it is still not true that %s", limit, description)
		}
	}
}

// requireCommit submits a command, and checks that the given managers apply all commands within limit.
func (c *cluster) requireCommit(limit time.Duration, indexes ...int) {
	c.t.Helper()
	c.submitCommand()
	c.runUntil("all commands have applied", limit, func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return c.members[index].ledger.GetCommitted().Applied != c.submitted })
	})
}

func (c *cluster) dropFaultyMessages() {
	c.intercept = func(from, _ int, _ *peerpb.PeerMessage) bool { return from != faulty }
}

// findSuspect returns the peer that manager index suspects, or -1.
func (c *cluster) findSuspect(index int) int {
	for _, peer := range c.members[index].policy.DescribePeers(c.GetTime()) {
		if peer.Suspicion != "" {
			return int(peer.Index)
		}
	}
	return -1
}

// proposal is a block with the checkpoint that its execution gives.
type proposal struct {
	*peerpb.Block
	checkpoint certificate.Checkpoint
}

// proposeFirst returns a block of view 1 by manager 1. Different variants give different blocks.
func (c *cluster) proposeFirst(variant uint32) proposal {
	if c.members[1].View() == 0 {
		// The leader's own core supplies the epoch's first header, and its messages are dropped.
		c.dropFaultyMessages()
		c.members[1].ledger.Submit(c.GetTime(), ledger.Command{Number: 1})
		c.stepMember(1)
	}
	header, err := certificate.DecodeHeader(c.members[1].journal[0].Blocks[0].Header.Header)
	require.NoError(c.t, err)
	header.IsOpen = !c.proposesSoleBlocks
	payload := binary.BigEndian.AppendUint32([]byte{12: 4}, variant)
	block := c.members[1].signer.SignProposal(header, payload, &peerpb.Justification{View: 1})
	execution, err := (&ledger.Ledger{}).Execute(&ledger.State{}, nil, 1, payload)
	require.NoError(c.t, err)
	return proposal{block, certificate.Checkpoint{
		ClusterID: header.ClusterID, Epoch: 1, View: 1, Height: 1, BlockHash: certificate.HashHeader(block.Header.Header),
		ParentHash: header.ParentHash, StateHash: execution.StateHash,
	}}
}

func (c *cluster) signVote(signer int, target proposal) *peerpb.Vote {
	return c.members[signer].signer.SignBlockVote(target.checkpoint, target.Header)
}

func (c *cluster) signSkip(signer int, view uint64) *peerpb.Vote {
	return c.members[signer].signer.SignSkipVote(view)
}
