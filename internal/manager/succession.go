package manager

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/transport"
)

// serveSuccession sends the succession in the key directory, if there is one. It is public, and certifies itself.
func (m *Manager) serveSuccession(stream transport.Stream) error {
	succession, err := m.keys.LoadSuccession()
	if err == nil {
		stream.Send(succession)
	}
	return err
}

// saveRevokedAdministrators stores in the key directory what the manager tells workers, because `manager endorse` reads no state.
// saved is the result of the previous call, or nil.
func (m *Manager) saveRevokedAdministrators(saved *[]uint32) *[]uint32 {
	if m.states.GetLatest() == nil {
		return saved
	}
	isReady, revoked := m.replica.GetStatus().Ready, m.dispatcher.ListRevokedAdministrators()
	if saved == nil {
		// A damaged file is replaced.
		if stored, err := m.keys.LoadRevokedAdministrators(); err == nil {
			saved = &stored
		}
	}
	if saved != nil && !isReady {
		// A manager that replays its log or catches up may not have reached a revocation.
		revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(revoked, *saved))))
	}
	if saved != nil && slices.Equal(*saved, revoked) {
		return saved
	}
	if err := m.keys.SaveRevokedAdministrators(revoked); err != nil {
		m.config.Logger.Warn("cannot store which administrators are revoked", "error", err)
		return saved
	}
	return &revoked
}
