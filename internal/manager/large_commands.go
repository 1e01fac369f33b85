package manager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

var _ replica.PayloadShortener = application{}

// announceLargeCommands tells the peers which of commands are large, and returns the others.
func (m *Manager) announceLargeCommands(commands []*state.Command) (small []*state.Command) {
	var ids [][]byte
	small = commands[:0]
	for _, command := range commands {
		if pool.IsLarge(command.Signed) {
			ids = append(ids, command.ID[:])
		} else {
			small = append(small, command)
		}
	}
	if ids != nil {
		m.replica.Gossip(api.Encode(&statepb.Gossip{HeldCommands: ids}))
	}
	return small
}

func (m *Manager) receiveAnnouncements(from int, gossip *statepb.Gossip) error {
	if len(gossip.HeldCommands)+len(gossip.MissingCommands) == 0 {
		return nil
	}
	held, heldError := parseCommandIDs(gossip.HeldCommands)
	missing, missingError := parseCommandIDs(gossip.MissingCommands)
	if err := errors.Join(heldError, missingError); err != nil {
		return err
	}
	m.pool.RecordAnnouncements(from, held, missing)
	m.replica.NotifyWork()
	return nil
}

// receiveAwaitedCommands treats the pending commands with encodedIDs as forwarded by peer, and requests the others.
func (m *Manager) receiveAwaitedCommands(peer int, encodedIDs [][]byte) error {
	ids, err := parseCommandIDs(encodedIDs)
	if err != nil {
		return err
	}
	commands, missing := m.pool.FindAwaited(ids)
	if m.pool.MarkAwaited(peer, commands) {
		m.replica.NotifyWork()
	}
	m.reportMissingCommands(peer, missing)
	return nil
}

func (m *Manager) reportMissingCommands(peer int, ids [][]byte) {
	if ids != nil {
		m.replica.GossipToPeer(peer, api.Encode(&statepb.Gossip{MissingCommands: ids}))
	}
}

func parseCommandIDs(encoded [][]byte) ([]certificate.Hash, error) {
	if len(encoded) > validity.MaxPayloadCommands {
		return nil, fmt.Errorf("gossip has %d command IDs, limit %d", len(encoded), validity.MaxPayloadCommands)
	}
	ids := make([]certificate.Hash, len(encoded))
	for index, id := range encoded {
		if len(id) != len(ids[index]) {
			return nil, fmt.Errorf("command ID %d has %d bytes, expected %d", index, len(id), len(ids[index]))
		}
		ids[index] = certificate.Hash(id)
	}
	return ids, nil
}

func (m *Manager) forwardLargeCommands(now time.Time) {
	m.pool.SetBackingOff(m.replica.IsBackingOff())
	for peer, commands := range m.pool.ListLargeToForward(now) {
		if peer == m.replica.GetStatus().Index {
			continue
		}
		// With one command in each message, the transport can drop a copy whose predecessor is still queued.
		for single := range slices.Chunk(commands, 1) {
			m.replica.OfferGossip(peer, api.Encode(&statepb.Gossip{Commands: single}))
		}
	}
}

func (a application) ShortenPayload(peer int, payload []byte) ([]byte, []*peerpb.OmittedCommand) {
	return a.pool.OmitCommands(peer, payload)
}

func (a application) RestorePayload(peer int, shortened []byte, omitted []*peerpb.OmittedCommand) ([]byte, error) {
	payload, missing, err := a.pool.RestoreCommands(peer, shortened, omitted)
	a.reportMissingCommands(peer, missing)
	return payload, err
}
