package manager

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// verifierCache holds the precomputed keys of signers. Only keys that a state has authorized reach it.
type verifierCache struct{ verifiers sync.Map }

func (c *verifierCache) getVerifier(key certificate.PublicKey) (*certificate.Verifier, error) {
	if cached, found := c.verifiers.Load(key); found {
		return cached.(*certificate.Verifier), nil
	}
	verifier, err := certificate.NewVerifier(key)
	if err == nil {
		c.verifiers.Store(key, verifier)
	}
	return verifier, err
}

// findForgedCommand returns a command whose signature is invalid, or nil if there is none.
func (c *verifierCache) findForgedCommand(scope certificate.Scope, commands []*state.Command) *state.Command {
	var batch certificate.Batch
	for _, command := range commands {
		verifier, err := c.getVerifier(command.Signer)
		switch {
		case err != nil:
			return command
		case len(commands) >= minBatchSignatures:
			batch.Add(verifier, scope, command.Signed.Command, command.Signed.Signature)
		case !verifier.Verify(scope, command.Signed.Command, command.Signed.Signature):
			return command
		}
	}
	if index := slices.Index(batch.Verify(), false); index >= 0 {
		return commands[index]
	}
	return nil
}

// verifyCommands returns an error if any signature is invalid.
func (m *Manager) verifyCommands(commands []*state.Command) error {
	m.metrics.commandVerifications.Add(float64(len(commands)))
	var invalid atomic.Pointer[state.Command]
	processChunks(commands, func(chunk []*state.Command) {
		if command := m.verifiers.findForgedCommand(certificate.CommandScope(m.clusterID), chunk); command != nil {
			invalid.Store(command)
		}
	})
	if command := invalid.Load(); command != nil {
		return fmt.Errorf("command %s is not signed by %s", command.ID, command.Signer)
	}
	return nil
}

// admitCommands verifies commands and adds them to the pool. It drops those of signers that isAllowed refuses.
// If any is new, it forwards the small ones to each manager whose bit is set in forwardMask. It stops at the first
// batch that holds an invalid command. subscriber is nil for the commands of a peer.
func (m *Manager) admitCommands(signed []*api.SignedCommand, isAllowed func(certificate.PublicKey) bool, subscriber pool.Subscriber, forwardMask uint32) error {
	for len(signed) > 0 {
		count := 0
		for byteCount := 0; count < len(signed) && byteCount < maxAdmissionBatchBytes; count++ {
			byteCount += len(signed[count].Command)
		}
		if err := m.admitBatch(signed[:count], isAllowed, subscriber, forwardMask); err != nil {
			return err
		}
		signed = signed[count:]
	}
	return nil
}

func (m *Manager) admitBatch(signed []*api.SignedCommand, isAllowed func(certificate.PublicKey) bool, subscriber pool.Subscriber, forwardMask uint32) error {
	arrival := time.Now()
	commands := m.pool.FindVerified(signed)
	var unverified []*state.Command
	for index, known := range commands {
		if known != nil {
			continue
		}
		command, err := state.DecodeCommand(m.clusterID, signed[index])
		if err != nil {
			return err
		}
		if isAllowed(command.Signer) {
			commands[index], unverified = command, append(unverified, command)
		}
	}
	if err := m.verifyCommands(unverified); err != nil {
		return err
	}
	commands = slices.DeleteFunc(commands, func(command *state.Command) bool { return command == nil || !isAllowed(command.Signer) })
	var isAnyNew bool
	if subscriber == nil {
		isAnyNew = m.pool.AddForwarded(commands, arrival)
	} else {
		isAnyNew = m.pool.Add(commands, subscriber, arrival)
	}
	if !isAnyNew {
		return nil
	}
	m.replica.NotifyWork()
	if commands = m.announceLargeCommands(commands); forwardMask != 0 && len(commands) > 0 {
		gossip := &statepb.Gossip{}
		for _, command := range commands {
			gossip.Commands = append(gossip.Commands, command.Signed)
		}
		encoded := api.Encode(gossip)
		for peer := range certificate.ManagerCount {
			if forwardMask>>peer&1 == 1 && len(encoded) <= peerpb.MaxPayloadBytes {
				m.replica.GossipToPeer(peer, encoded)
			}
		}
	}
	return nil
}

// canSignCommands reports whether key belongs to an operator or a join token in the committed state.
func (m *Manager) canSignCommands(key certificate.PublicKey) bool {
	committed := m.states.GetLatest()
	if committed == nil {
		return false
	}
	_, isOperator := committed.State.FindOperator(key)
	return isOperator || committed.State.IsJoinToken(key)
}

// gossipLimits bounds the signatures that one peer can make the manager verify.
type gossipLimits struct{ reports, commands *rate.Limiter }

func newGossipLimits() (limits [certificate.ManagerCount]gossipLimits) {
	for index := range limits {
		limits[index].reports = rate.NewLimiter(peerReportsPerSecond, peerReportsPerSecond)
		limits[index].commands = rate.NewLimiter(peerCommandsPerSecond, statepb.MaxPayloadCommands)
	}
	return limits
}

func (a application) ReceiveGossip(from int, encoded []byte) {
	if err := a.receiveGossip(from, encoded); err != nil {
		a.metrics.invalidGossip.Inc()
		a.config.Logger.Debug("dropped gossip", "peer", from, "error", err)
	}
}

func (m *Manager) receiveGossip(from int, encoded []byte) error {
	if len(encoded) > peerpb.MaxPayloadBytes {
		return fmt.Errorf("gossip has %d bytes, limit %d", len(encoded), peerpb.MaxPayloadBytes)
	}
	gossip := &statepb.Gossip{}
	if err := api.DecodeBounded(encoded, gossip); err != nil {
		return err
	}
	if err := m.receiveAnnouncements(from, gossip); err != nil {
		return err
	}
	limits := &m.peerLimits[from]
	if gossip.Report != nil && limits.reports.Allow() {
		if int(gossip.Report.Signer) != from {
			return fmt.Errorf("report names signer %d", gossip.Report.Signer)
		}
		if err := m.reports.AddFromPeer(m.replica.GetStatus().Trust.Current(), gossip.Report); err != nil {
			return err
		}
		m.replica.NotifyWork()
	}
	if len(gossip.Commands) > 0 && limits.commands.AllowN(time.Now(), len(gossip.Commands)) {
		return m.admitCommands(gossip.Commands, m.canSignCommands, nil, 0)
	}
	return nil
}

// processChunks calls process on disjoint chunks that cover items, concurrently if there are many.
func processChunks[T any](items []T, process func(chunk []T)) {
	if len(items) < parallelThreshold {
		process(items)
		return
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(items, max(parallelThreshold/2, len(items)/runtime.GOMAXPROCS(0)+1)) {
		group.Go(func() { process(chunk) })
	}
	group.Wait()
}
