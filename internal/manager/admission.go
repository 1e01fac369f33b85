package manager

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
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

// splitBatches iterates over the batches of signed, with the estimated time to decode and verify each.
func splitBatches(signed []*api.SignedCommand) iter.Seq2[[]*api.SignedCommand, time.Duration] {
	return func(yield func([]*api.SignedCommand, time.Duration) bool) {
		for remaining := signed; len(remaining) > 0; {
			count, byteCount, cost := 0, 0, time.Duration(0)
			for ; count < min(len(remaining), maxAdmissionBatchCommands) && byteCount < maxAdmissionBatchBytes; count++ {
				byteCount += len(remaining[count].Command)
				cost += estimateCommandTime(remaining[count])
			}
			if !yield(remaining[:count], cost) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

func estimateCommandTime(signed *api.SignedCommand) time.Duration {
	return commandTime + link.EstimateMaxDecodeTime(len(signed.Command))
}

// decodeCommands returns those commands of signed whose signers isAllowed accepts: the ones that the pool has verified,
// and the others.
func (m *Manager) decodeCommands(
	signed []*api.SignedCommand, isAllowed func(certificate.PublicKey) bool,
) (pending, unverified []*state.Command, err error) {
	for index, command := range m.pool.FindVerified(signed) {
		target := &pending
		if command == nil {
			target = &unverified
			command, err = state.DecodeCommand(m.clusterID, signed[index])
		}
		if err != nil {
			return nil, nil, err
		}
		if isAllowed(command.Signer) {
			*target = append(*target, command)
		}
	}
	return pending, unverified, nil
}

// estimateUnusedDecodeTime returns what estimateCommandTime has assumed for fields that commands do not have.
func estimateUnusedDecodeTime(commands []*state.Command) (unused time.Duration) {
	for _, command := range commands {
		size := len(command.Signed.Command)
		unused += link.EstimateMaxDecodeTime(size) - link.EstimateDecodeTime(size, command.FieldCount)
	}
	return unused
}

// admitPeerCommands verifies the commands that peer has forwarded, and adds them to the pool. It stops at the first
// batch that holds an invalid command, and drops those beyond the peer's rate.
func (m *Manager) admitPeerCommands(peer int, signed []*api.SignedCommand) error {
	for batch, cost := range splitBatches(signed) {
		arrival := time.Now()
		if m.resources.peerCommands.GetDelay(peer, arrival) > 0 {
			return nil
		}
		pending, unverified, err := m.decodeCommands(batch, m.canSignCommands)
		commands := slices.Concat(pending, unverified)
		m.resources.peerCommands.Charge(peer, float64(cost-estimateUnusedDecodeTime(commands)), arrival)
		if err == nil {
			err = m.verifyCommands(unverified)
		}
		if err != nil {
			return err
		}
		added := m.pool.AddForwarded(commands, arrival)
		isAnyLarge := m.pool.MarkAwaited(peer, commands)
		if len(added) > 0 || isAnyLarge {
			m.replica.NotifyWork()
			m.announceLargeCommands(added)
		}
	}
	return nil
}

// admitClientCommands verifies the commands of request that client has signed, and adds them to the pool. It stops at
// the first batch that holds an invalid command.
//
// Each batch is charged in advance. CountResults refunds the verification of the commands that apply.
func (m *Manager) admitClientCommands(ctx context.Context, client *clientStream, request *api.ClientRequest) (hasNew bool, _ error) {
	key := client.stream.PeerKey()
	for batch, cost := range splitBatches(request.Commands) {
		err := m.resources.clientTime.ChargeAndWait(ctx, key, float64(cost))
		if err != nil {
			return false, err
		}
		arrival := time.Now()
		pending, decoded, err := m.decodeCommands(batch, func(signer certificate.PublicKey) bool { return signer == key })
		if err != nil {
			return false, err
		}
		// A stream that lags behind the blocks delivers executed commands. It has authenticated their signer.
		unverified := m.pool.RespondToExecuted(decoded, client)
		err = m.verifyCommands(unverified)
		if err != nil {
			return false, err
		}
		added := m.pool.Add(slices.Concat(pending, unverified), client, arrival)
		repeatedCount := len(pending) + len(decoded) - len(unverified)
		refund := estimateUnusedDecodeTime(pending) + estimateUnusedDecodeTime(decoded)
		refund += time.Duration(repeatedCount) * (commandTime - repeatedCommandTime)
		m.resources.clientTime.Charge(key, -float64(refund), time.Now())
		if len(added) > 0 {
			hasNew = true
			m.replica.NotifyWork()
			m.forwardCommands(m.announceLargeCommands(added), request.UnreachedManagers)
		}
	}
	return hasNew, nil
}

// forwardCommands sends commands to each manager whose bit is set in peerMask. It leaves those beyond their signer's
// share to pool.ListStalled.
func (m *Manager) forwardCommands(commands []*state.Command, peerMask uint32) {
	gossip := &statepb.Gossip{}
	for _, command := range commands {
		if peerMask != 0 && m.resources.admitCopy(command, time.Now()) {
			gossip.Commands = append(gossip.Commands, command.Signed)
		}
	}
	if gossip.Commands == nil {
		return
	}
	encoded := api.Encode(gossip)
	for peer := range certificate.ManagerCount {
		if peerMask>>peer&1 == 1 {
			m.replica.GossipToPeer(peer, encoded)
		}
	}
}

func (m *Manager) forwardStalledCommands(now time.Time) {
	stalled := m.pool.ListStalled(now)
	if len(stalled) == 0 {
		return
	}
	encoded := api.Encode(&statepb.Gossip{Commands: stalled})
	for peer := range certificate.ManagerCount {
		m.replica.OfferGossip(peer, encoded)
	}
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

func (a application) ReceiveGossip(from int, encoded []byte) time.Duration {
	cost, err := a.receiveGossip(from, encoded)
	if err != nil {
		a.metrics.invalidGossip.Inc()
		a.config.Logger.Debug("dropped gossip", "peer", from, "error", err)
	}
	return cost
}

func (m *Manager) receiveGossip(from int, encoded []byte) (cost time.Duration, _ error) {
	if len(encoded) > validity.MaxPayloadBytes {
		return 0, fmt.Errorf("gossip has %d bytes, limit %d", len(encoded), validity.MaxPayloadBytes)
	}
	gossip := &statepb.Gossip{}
	fieldCount, err := api.DecodeCounted(encoded, gossip)
	if err != nil {
		return link.EstimateMaxDecodeTime(len(encoded)), err
	}
	announcementCount := len(gossip.HeldCommands) + len(gossip.MissingCommands) + len(gossip.AwaitedCommands)
	cost = link.EstimateDecodeTime(len(encoded), fieldCount) + time.Duration(announcementCount)*announcementTime
	err = m.receiveAnnouncements(from, gossip)
	if err == nil && gossip.Timestamp != nil {
		cost += commandTime
		err = m.receiveTimestamp(from, gossip.Timestamp)
	}
	if err == nil && gossip.AwaitedCommands != nil {
		err = m.receiveAwaitedCommands(from, gossip.AwaitedCommands)
	}
	if err == nil && gossip.Report != nil {
		err = m.receiveReport(from, gossip.Report)
	}
	if err == nil {
		err = m.admitPeerCommands(from, gossip.Commands)
	}
	return cost, err
}

// receiveReport drops a report beyond the peer's rate.
func (m *Manager) receiveReport(from int, report *statepb.SignedReport) error {
	if m.resources.peerReports.GetDelay(from, time.Now()) > 0 {
		return nil
	}
	m.resources.peerReports.Charge(from, 1, time.Now())
	if int(report.Signer) != from {
		return fmt.Errorf("report names signer %d", report.Signer)
	}
	err := m.reports.AddFromPeer(m.replica.GetStatus().Trust.Current(), report)
	if err == nil {
		m.replica.NotifyWork()
	}
	return err
}

// processChunks calls process on disjoint chunks that cover items, concurrently if there are many. A panic reaches the caller.
func processChunks[T any](items []T, process func(chunk []T)) {
	if len(items) < parallelThreshold {
		process(items)
		return
	}
	var group errgroup.Group
	for chunk := range slices.Chunk(items, max(parallelThreshold/2, len(items)/runtime.GOMAXPROCS(0)+1)) {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			process(chunk)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		panic(err)
	}
}
