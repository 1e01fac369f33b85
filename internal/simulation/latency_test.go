package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// This file runs four real Cores in virtual time on the reference network, with 1 ms of processing for each hop. It
// gives the latency that the protocol and the leader policy cause, without the noise of a machine.

var latencySeed = flag.Uint64("latency-seed", 0, "run TestPrintProtocolLatency with this seed")

const (
	latencyDuration = 60 * time.Second
	noLiar          = -1
)

var roundTripMs = [4][4]time.Duration{{0, 20, 40, 60}, {20, 0, 30, 50}, {40, 30, 0, 35}, {60, 50, 35, 0}}

func getHopDelay(from, to int) time.Duration {
	return roundTripMs[from][to]*time.Millisecond/2 + time.Millisecond
}

// commandCounts is the state and the payload: how many commands of each region have been executed.
type commandCounts [4]int

type latencyManager struct {
	consensus.Application
	run       *latencyRun
	index     int
	core      *consensus.Core
	policy    *consensus.LeaderPolicy
	counters  consensus.Statistics
	wakeAt    time.Time
	proposal  *api.Block
	// committedAt is indexed by region and command.
	committedAt [4][]time.Time
}

func (m *latencyManager) BuildPayload(parent consensus.State) []byte {
	counts := parent.(commandCounts)
	for region, sentAt := range m.run.sentAt {
		arrived := sort.Search(len(sentAt), func(i int) bool { return sentAt[i].Add(getHopDelay(region, m.index)).After(m.run.now) })
		counts[region] = max(counts[region], arrived)
	}
	return fmt.Append(nil, counts[0], counts[1], counts[2], counts[3])
}

// HasWork makes the liar build each block as late as it can, so that it omits no command.
func (m *latencyManager) HasWork(parent consensus.State) bool {
	_, found := m.GetOldestPending(parent)
	return found && (m.index != m.run.liar || certificate.GetLeader(m.core.View()) == m.index)
}

func (m *latencyManager) GetOldestPending(parent consensus.State) (oldest time.Time, found bool) {
	for region, count := range parent.(commandCounts) {
		if count == len(m.run.sentAt[region]) {
			continue
		}
		if arrival := m.run.sentAt[region][count].Add(getHopDelay(region, m.index)); !arrival.After(m.run.now) && (!found || arrival.Before(oldest)) {
			oldest, found = arrival, true
		}
	}
	return oldest, found
}

func (m *latencyManager) GetOldestOmitted(after consensus.State, _ int) (time.Time, bool) {
	return m.GetOldestPending(after)
}

func (m *latencyManager) Execute(parent consensus.State, _ *certificate.Managers, _ uint64, payload []byte) (_ consensus.Execution, err error) {
	counts := parent.(commandCounts)
	if len(payload) > 0 {
		_, err = fmt.Sscan(string(payload), &counts[0], &counts[1], &counts[2], &counts[3])
	}
	return consensus.Execution{State: counts}, err
}

type timedAction struct {
	at  time.Time
	run func()
}

// latencyLie is how the liar leads: it delays each proposal, and may make its round trips look 200 ms longer.
type latencyLie struct {
	delay             time.Duration
	inflatesRoundTrip bool
}

type latencyRun struct {
	now      time.Time
	actions  []timedAction
	sentAt   [4][]time.Time
	managers [4]*latencyManager
	liar     int
	lie      latencyLie
}

// scheduleAction keeps actions sorted, latest first.
func (r *latencyRun) scheduleAction(at time.Time, run func()) {
	index := sort.Search(len(r.actions), func(i int) bool { return !r.actions[i].at.After(at) })
	r.actions = slices.Insert(r.actions, index, timedAction{at, run})
}

func (m *latencyManager) sendMessage(to consensus.PeerSet, delay time.Duration, message *api.PeerMessage) {
	for index, peer := range m.run.managers {
		if to.Contains(index) {
			copied := message.CloneVT()
			m.run.scheduleAction(m.run.now.Add(delay+getHopDelay(m.index, index)), func() {
				peer.core.Receive(m.run.now, m.index, copied)
				peer.stepCore()
			})
		}
	}
}

// sendAsLiar follows the lab's liar: it sends only its own blocks, late, its votes for them, and skip votes for others.
func (m *latencyManager) sendAsLiar(envelope consensus.Envelope) {
	if header, err := certificate.DecodeHeader(envelope.Message.Block.GetHeader().GetHeader()); err == nil && certificate.GetLeader(header.View) == m.index {
		m.proposal = envelope.Message.Block
	}
	vote := envelope.Message.Vote
	if vote == nil || (len(vote.Checkpoint) > 0) != (certificate.GetLeader(vote.View) == m.index) {
		return
	}
	if len(vote.Checkpoint) == 0 {
		m.sendMessage(envelope.To, 0, envelope.Message)
		return
	}
	m.sendMessage(envelope.To, m.run.lie.delay, &api.PeerMessage{Epoch: envelope.Message.Epoch, Block: m.proposal, Vote: vote})
}

func (m *latencyManager) stepCore() {
	for {
		output := m.core.Step(m.run.now)
		requireNoError(output.Failure)
		for _, envelope := range output.Messages {
			if m.index == m.run.liar {
				m.sendAsLiar(envelope)
			} else {
				m.sendMessage(envelope.To, 0, envelope.Message)
			}
		}
		for _, committed := range output.Commits {
			for region, count := range committed.Execution.State.(commandCounts) {
				for len(m.committedAt[region]) < count {
					m.committedAt[region] = append(m.committedAt[region], m.run.now)
				}
			}
		}
		if output.WakeAt.Equal(m.run.now) {
			continue
		}
		if !output.WakeAt.IsZero() && !output.WakeAt.Equal(m.wakeAt) {
			m.wakeAt = output.WakeAt
			m.run.scheduleAction(output.WakeAt, m.stepCore)
		}
		return
	}
}

func (m *latencyManager) recordPings() {
	for peer := range m.run.managers {
		roundTrip := 2 * getHopDelay(m.index, peer)
		if peer == m.run.liar && m.run.lie.inflatesRoundTrip {
			roundTrip += 200 * time.Millisecond
		}
		if peer != m.index {
			m.policy.SetConnected(peer, true)
			m.policy.RecordPing(m.run.now, peer, true, roundTrip)
		}
	}
	m.run.scheduleAction(m.run.now.Add(100*time.Millisecond), m.recordPings)
}

func (r *latencyRun) startManager(index int) {
	m := &latencyManager{run: r, index: index}
	m.policy = consensus.NewLeaderPolicy(index, consensus.DefaultMaxTimeout, &m.counters)
	m.core = consensus.New(consensus.Config{
		Signer:      *consensus.NewSigner(getFixture().genesis.Current(), index, getFixture().keys[index][1]),
		Application: m, Policy: m.policy, Statistics: &m.counters, Root: consensus.Root{State: commandCounts{}},
	})
	m.core.SetVoting(true)
	m.recordPings()
	r.managers[index] = m
}

// measureLatency submits 400 commands a second from all regions. A command takes effect when an honest manager's
// certificate has reached both its client and a worker in a random region.
func measureLatency(t *testing.T, lie latencyLie, liar int) (p99 time.Duration, suspicions uint64) {
	random, start := rand.New(rand.NewPCG(*latencySeed, 0)), time.Unix(1e9, 0)
	r := &latencyRun{now: start, liar: liar, lie: lie}
	for index := range r.managers {
		r.startManager(index)
	}
	var submitCommand func()
	submitCommand = func() {
		region := random.IntN(4)
		r.sentAt[region] = append(r.sentAt[region], r.now)
		for index, m := range r.managers {
			r.scheduleAction(r.now.Add(getHopDelay(region, index)), m.stepCore)
		}
		if r.now.Sub(start) < latencyDuration {
			r.scheduleAction(r.now.Add(time.Duration(random.ExpFloat64()*float64(time.Second)/400)), submitCommand)
		}
	}
	for submitCommand(); r.now.Sub(start) < latencyDuration+time.Second; {
		next := r.actions[len(r.actions)-1]
		r.now, r.actions = next.at, r.actions[:len(r.actions)-1]
		next.run()
	}
	honest := slices.DeleteFunc(slices.Clone(r.managers[:]), func(m *latencyManager) bool { return m.index == liar })
	var latencies []time.Duration
	for region := range r.sentAt {
		for command, sentAt := range r.sentAt[region] {
			var toClient, toWorker []time.Duration
			workerRegion := random.IntN(4)
			for _, m := range honest {
				if command >= len(m.committedAt[region]) {
					t.Fatalf("manager %d has not committed command %d of region %d", m.index, command, region)
				}
				committed := m.committedAt[region][command].Sub(sentAt)
				toClient, toWorker = append(toClient, committed+getHopDelay(m.index, region)), append(toWorker, committed+getHopDelay(m.index, workerRegion))
			}
			latencies = append(latencies, max(slices.Min(toClient), slices.Min(toWorker)))
		}
	}
	slices.Sort(latencies)
	for _, m := range honest {
		suspicions += m.counters.Suspicions
	}
	return latencies[len(latencies)*99/100], suspicions
}

// TestPrintProtocolLatency prints the effect p99 in ms for each position and delay of the liar. An asterisk marks the
// delays that no manager suspects.
func TestPrintProtocolLatency(t *testing.T) {
	if *latencySeed == 0 {
		t.Skip("a measurement: set -latency-seed")
	}
	p99, suspicions := measureLatency(t, latencyLie{}, noLiar)
	fmt.Printf("no liar: %d ms, %d suspicions\n", p99.Milliseconds(), suspicions)
	for _, inflatesRoundTrip := range []bool{false, true} {
		for liar := range certificate.ManagerCount {
			t.Run(fmt.Sprintf("liar=%d,inflated=%t", liar, inflatesRoundTrip), func(t *testing.T) {
				t.Parallel()
				line := t.Name() + ":"
				for delayMs := range 13 {
					p99, suspicions := measureLatency(t, latencyLie{time.Duration(delayMs) * 10 * time.Millisecond, inflatesRoundTrip}, liar)
					if line += fmt.Sprintf(" %d=%d", 10*delayMs, p99.Milliseconds()); suspicions == 0 {
						line += "*"
					}
				}
				fmt.Println(line)
			})
		}
	}
}
