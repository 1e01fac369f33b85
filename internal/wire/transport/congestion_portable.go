//go:build !linux

package transport

// replaceBBR does nothing: only Linux is asked for the congestion control of a connection.
func (s *socket) replaceBBR() {}

// disableRetransmissionBackoff does nothing, because only Linux has that option.
func (s *socket) disableRetransmissionBackoff() {}
