package manager

import "github.com/quorate/quorate/internal/wire/transport"

// serveSuccession sends the succession in the key directory, if there is one. It is public, and certifies itself.
func (m *Manager) serveSuccession(stream transport.Stream) error {
	succession, err := m.keys.LoadSuccession()
	if err == nil {
		stream.Send(succession)
	}
	return err
}
