package transport

// ProgressReporter is implemented by a Stream that can tell that a large message is on its way.
type ProgressReporter interface {
	// GetIncompleteBytes returns the announced size of the messages that have begun to arrive. The stream fails if their
	// bytes stop for its idle timeout.
	GetIncompleteBytes() int64
}

func (s *stream) GetIncompleteBytes() int64 { return s.wire.incompleteBytes.Load() }
