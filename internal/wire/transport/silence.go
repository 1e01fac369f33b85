package transport

import "context"

// SilenceFunc is called by a read that has had no data for its idle timeout. If it returns nil, the read fails. Otherwise the read
// continues, until the silence has lasted streampb.HeartbeatTimeout or abort has discarded the connection, and then calls onEnd.
type SilenceFunc func(abort func()) (onEnd func(hasData bool))

type silenceKey struct{}

// WithSilenceFunc returns a context with which Network.Dial opens a stream that calls onSilence.
func WithSilenceFunc(ctx context.Context, onSilence SilenceFunc) context.Context {
	return context.WithValue(ctx, silenceKey{}, onSilence)
}

// observeSilence must precede the reads that follow the handshake.
func (s *socket) observeSilence(ctx context.Context, limits *limits) {
	s.onSilence, _ = ctx.Value(silenceKey{}).(SilenceFunc)
	s.maxSilence = limits.workerIdleTimeout
}

// extendRead continues a read that has failed with idleError, if onSilence asks for that.
func (s *socket) extendRead(buffer []byte, idleError error) (int, error) {
	onEnd := s.onSilence(func() {
		s.discardUnsentOnClose()
		_ = s.Close()
	})
	if onEnd == nil {
		return 0, idleError
	}
	count, err := s.readWithin(buffer, s.maxSilence-s.idleTimeout)
	onEnd(count > 0)
	return count, err
}
