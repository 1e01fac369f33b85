package consensus_test

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/simulation/ledger"
)

const (
	tick    = time.Millisecond
	latency = 10 * time.Millisecond
)

// hashScheme lets tests sign a million messages.
type hashScheme struct{ seed maphash.Seed }

func (s hashScheme) Sign(managers *certificate.Managers, signer uint32, _ *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte {
	type statement struct {
		scope   certificate.Scope
		signer  uint32
		message uint64
	}
	return binary.BigEndian.AppendUint64(nil, maphash.Comparable(s.seed, statement{managers.Scope(domain), signer, maphash.Bytes(s.seed, message)}))
}

func (s hashScheme) Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool {
	return signer < certificate.ManagerCount && bytes.Equal(s.Sign(managers, signer, nil, domain, message), signature)
}

type member struct {
	*consensus.Core
	signer   *consensus.Signer
	policy   *consensus.LeaderPolicy
	ledger   *ledger.Ledger
	commits  []consensus.Committed
	evidence []*api.Evidence
	// sent holds every message, delivered or not.
	sent []*api.PeerMessage
}

type delivery struct {
	at       time.Time
	from, to int
	message  *api.PeerMessage
}

// cluster is four cores on a network with a fixed latency, without disks.
type cluster struct {
	t         *testing.T
	now       time.Time
	members   [certificate.ManagerCount]*member
	inFlight  []delivery
	submitted uint64
	// intercept is optional. It sees each message, and reports whether to deliver it.
	intercept func(from, to int, message *api.PeerMessage) bool
}

func buildManagers(t *testing.T, clusterID certificate.Hash, epoch uint64) *certificate.Managers {
	set := &api.ManagerSet{Epoch: epoch}
	for index := range byte(certificate.ManagerCount) {
		key := certificate.NewKeyFromSeed([32]byte{index}).Public()
		set.Managers = append(set.Managers, &api.Manager{SigningKey: key[:]})
	}
	managers, err := certificate.NewManagers(clusterID, set)
	if err != nil {
		t.Fatal(err)
	}
	return managers
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, now: time.Unix(1e9, 0)}
	managers, scheme := buildManagers(t, certificate.Hash{1}, 1), hashScheme{maphash.MakeSeed()}
	for index := range c.members {
		statistics := &consensus.Statistics{}
		added := &member{
			signer: &consensus.Signer{Scheme: scheme, Managers: managers, Index: index},
			policy: consensus.NewLeaderPolicy(index, consensus.DefaultMaxTimeout, statistics), ledger: &ledger.Ledger{},
		}
		added.ledger.Install(&ledger.State{}, nil, certificate.Checkpoint{})
		added.Core = consensus.New(consensus.Config{
			Signer: *added.signer, Application: added.ledger, Policy: added.policy, Statistics: statistics, Root: consensus.Root{State: &ledger.State{}},
		})
		added.SetVoting(true)
		c.members[index] = added
	}
	return c
}

func (c *cluster) sendMessage(from int, message *api.PeerMessage, delay time.Duration, recipients ...int) {
	message.Epoch = 1
	for _, to := range recipients {
		c.inFlight = append(c.inFlight, delivery{c.now.Add(latency + delay), from, to, message})
	}
}

func (c *cluster) stepMember(index int) {
	stepped := c.members[index]
	for peer := range c.members {
		stepped.policy.SetConnected(peer, true)
		stepped.policy.RecordPing(c.now, peer, true, 2*latency)
	}
	for hasMore := true; hasMore; {
		output := stepped.Step(c.now)
		if hasMore = output.WakeAt.Equal(c.now); output.Failure != nil {
			c.t.Fatalf("manager %d: %v", index, output.Failure)
		}
		if len(output.Commits) > 0 {
			stepped.ledger.Commit(output.Commits)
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
func (c *cluster) deliverNow(from, to int, message *api.PeerMessage) {
	message.Epoch = 1
	c.members[to].Receive(c.now, from, message)
	c.stepMember(to)
}

func (c *cluster) runTick() {
	c.now = c.now.Add(tick)
	c.inFlight = slices.DeleteFunc(c.inFlight, func(next delivery) bool {
		if next.at.After(c.now) {
			return false
		}
		c.members[next.to].Receive(c.now, next.from, next.message)
		return true
	})
	for index := range c.members {
		c.stepMember(index)
	}
}

func (c *cluster) submitCommand() {
	c.submitted++
	for _, target := range c.members {
		target.ledger.Submit(c.now, ledger.Command{Number: c.submitted})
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

func (c *cluster) runUntil(what string, limit time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(limit); !condition(); c.runTick() {
		if c.now.After(deadline) {
			c.t.Fatalf("after %v it is still not true that %s", limit, what)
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

func (c *cluster) silenceLiar() {
	c.intercept = func(from, _ int, _ *api.PeerMessage) bool { return from != liar }
}

// findSuspect returns the peer that manager index suspects, or -1.
func (c *cluster) findSuspect(index int) int {
	for _, peer := range c.members[index].policy.DescribePeers(c.now) {
		if peer.Suspicion != "" {
			return int(peer.Index)
		}
	}
	return -1
}

// proposal is a block with the checkpoint that its execution gives.
type proposal struct {
	*api.Block
	checkpoint certificate.Checkpoint
}

// proposeFirst returns a block of view 1 by manager 1. Different variants give different blocks.
func (c *cluster) proposeFirst(variant uint32) proposal {
	if c.members[1].View() == 0 {
		// The leader's own core supplies the epoch's first header, and is not heard.
		c.silenceLiar()
		c.members[1].ledger.Submit(c.now, ledger.Command{Number: 1})
		c.stepMember(1)
	}
	header, err := certificate.DecodeHeader(c.members[1].sent[0].Block.Header.Header)
	if err != nil {
		c.t.Fatal(err)
	}
	payload := binary.BigEndian.AppendUint32([]byte{12: 4}, variant)
	block := c.members[1].signer.SignProposal(header, payload, &api.Justification{View: 1})
	execution, err := (&ledger.Ledger{}).Execute(&ledger.State{}, nil, 1, payload)
	if err != nil {
		c.t.Fatal(err)
	}
	return proposal{block, certificate.Checkpoint{
		ClusterID: header.ClusterID, Epoch: 1, View: 1, Height: 1, BlockHash: certificate.HashHeader(block.Header.Header),
		ParentHash: header.ParentHash, StateHash: execution.StateHash,
	}}
}

func (c *cluster) signVote(signer int, target proposal) *api.Vote {
	return c.members[signer].signer.SignBlockVote(target.checkpoint, target.Header)
}

func (c *cluster) signSkip(signer int, view uint64) *api.Vote {
	return c.members[signer].signer.SignSkipVote(view)
}
