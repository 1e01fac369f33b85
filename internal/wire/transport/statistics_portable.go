//go:build !linux

package transport

// readStatistics fails: only Linux is asked for the state of a connection.
func (s *socket) readStatistics() (path pathStatistics, ok bool) { return path, false }
