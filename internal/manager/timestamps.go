package manager

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// getVotingSigner may be called only while the manager votes.
func (m *Manager) getVotingSigner() timestamp.Signer {
	status := m.replica.GetStatus()
	return timestamp.Signer{Managers: status.Trust.Current(), Index: status.Index, Key: status.Keys.Signing}
}

// signPendingCommands returns this follower's next timestamp for the leader of view, or nil.
func (m *Manager) signPendingCommands(parent *state.State, view uint64) *statepb.CommandTimestamp {
	ids := m.pool.TakeUnstamped(parent, view)
	if len(ids) == 0 {
		return nil
	}
	return m.getTimestampSigner().SignCommands(m.pool.GetClockMs(), ids)
}

func (m *Manager) receiveTimestamp(from int, signed *statepb.CommandTimestamp) error {
	if int(signed.Signer) != from || signed.LeafCount != 0 {
		return fmt.Errorf("timestamp has signer %d and leaf_count %d, expected its sender and no omitted IDs", signed.Signer, signed.LeafCount)
	}
	managers := m.replica.GetStatus().Trust.Current()
	err := timestamp.Verify(managers, signed)
	if err == nil {
		m.pool.AddTimestamp(managers.Epoch(), timestamp.Trim(signed))
		m.replica.NotifyWork()
	}
	return err
}

// addTimestamps adds the timestamps that the commands of payload need on parent. It drops the last commands if they lack
// a timestamp by now, or leave no room for them.
func (m *Manager) addTimestamps(parent *state.State, payload *statepb.Payload) {
	nowMs := m.pool.GetClockMs()
	commands, peerTimestamps := m.pool.ListTimestamps(parent, payload.Commands, nowMs)
	payload.Commands = payload.Commands[:len(commands)]
	for slices.ContainsFunc(peerTimestamps[:len(payload.Commands)], lo.IsNotEmpty) {
		timestamps := m.getTimestampSigner().CoverCommands(parent, commands[:len(payload.Commands)], peerTimestamps, nowMs)
		excessBytes := payload.SizeVT() + (&statepb.Payload{Timestamps: timestamps}).SizeVT() - validity.MaxPayloadBytes
		if excessBytes <= 0 {
			payload.Timestamps = timestamps
			return
		}
		for last := len(payload.Commands) - 1; excessBytes > 0 && last >= 0; last-- {
			excessBytes -= payload.Commands[last].SizeVT() + peerTimestamps[last].SizeVT()
			payload.Commands = payload.Commands[:last]
		}
	}
}

// verifyTimestamps returns an error if any signature is invalid.
func verifyTimestamps(managers *certificate.Managers, timestamps []*statepb.CommandTimestamp) error {
	var failure atomic.Pointer[error]
	processChunks(timestamps, func(chunk []*statepb.CommandTimestamp) {
		for _, signed := range chunk {
			if err := timestamp.Verify(managers, signed); err != nil {
				failure.Store(&err)
			}
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
