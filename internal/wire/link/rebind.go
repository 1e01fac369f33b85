package link

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A stream never outlives its epoch, but its connection can. Both ends finish the stream with streampb.EpochEnd, and a new
// greeting starts the next one. In that greeting, a key binding proves what the TLS handshake would have.

var errEpochEnded = errors.New("the stream's epoch has ended")

// epochEndPrefix is the tag of streampb.EpochEnd.NextEpoch. It starts no other message.
var epochEndPrefix = protowire.AppendTag(nil, 1000, protowire.VarintType)

// epochStream is one epoch's use of the embedded connection.
type epochStream struct {
	transport.Stream
	// decoder belongs to the goroutine that calls Receive.
	decoder epochEndDecoder

	// mutex orders each Send before or after the change of isEnding.
	mutex sync.Mutex
	// Once isEnding is set, Send and Close do nothing, and Receive only looks for the peer's streampb.EpochEnd.
	isEnding   atomic.Bool
	closeTimer *time.Timer
}

// epochEndDecoder decodes a streampb.EpochEnd into received, and anything else into Message, unless isEnding is set.
type epochEndDecoder struct {
	api.Message
	isEnding *atomic.Bool
	received *streampb.EpochEnd
}

func (d *epochEndDecoder) UnmarshalVT(encoded []byte) error {
	switch {
	case bytes.HasPrefix(encoded, epochEndPrefix):
		d.received = &streampb.EpochEnd{}
		return api.DecodeBounded(encoded, d.received)
	case d.isEnding.Load():
		return nil
	}
	return d.Message.UnmarshalVT(encoded)
}

func (s *epochStream) Send(message api.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEnding.Load() {
		s.Stream.Send(message)
	}
}

func (s *epochStream) Receive(message api.Message) error {
	s.decoder.Message, s.decoder.isEnding = message, &s.isEnding
	defer func() { s.decoder.Message = nil }()
	for s.decoder.received == nil {
		if err := s.Stream.Receive(&s.decoder); err != nil || s.decoder.received == nil && !s.isEnding.Load() {
			return err
		}
	}
	s.beginEnding(nil, greetingTimeout)
	return errEpochEnded
}

func (s *epochStream) Close() {
	if !s.isEnding.Load() {
		s.Stream.Close()
	}
}

// beginEnding sends lastMessage, unless it is nil, and closes the connection if releaseConnection is not called within
// timeout. Only the first call has an effect.
func (s *epochStream) beginEnding(lastMessage *streampb.EpochEnd, timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnding.Swap(true) {
		return
	}
	s.closeTimer = time.AfterFunc(timeout, s.Stream.Close)
	if lastMessage != nil {
		s.Stream.Send(lastMessage)
	}
}

// releaseConnection waits for the peer's streampb.EpochEnd if the stream is ending. It returns that message if the connection
// can carry another stream, and otherwise nil.
func (s *epochStream) releaseConnection() *streampb.EpochEnd {
	if !s.isEnding.Load() {
		return nil
	}
	err := s.Receive(&streampb.EpochEnd{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.closeTimer.Stop() || !errors.Is(err, errEpochEnded) {
		return nil
	}
	return s.decoder.received
}

// dialerStream is a dialer's end of a stream, in one epoch.
type dialerStream struct {
	epochStream
	// isUsableInNextEpoch reports whether a reconfiguration has ended the epoch, and has kept the manager.
	isUsableInNextEpoch func() bool
	isForwarded         bool
}

// IsForwarded reports whether another manager carries stream, which is an argument of Config.Serve.
func IsForwarded(stream transport.Stream) bool {
	dialed, isDialed := stream.(*dialerStream)
	return isDialed && dialed.isForwarded
}

// Close keeps a connection that the next epoch can use, and closes any other.
func (s *dialerStream) Close() {
	if s.isUsableInNextEpoch() {
		s.beginEnding(nil, epochEndTimeout)
	}
	s.epochStream.Close()
}

// ServerStream is a manager's end of a stream, in one epoch.
type ServerStream struct {
	epochStream
	isRebound bool
	// hello is set by Accept.
	hello         *streampb.Hello
	hasEndedEpoch atomic.Bool
}

// ServeEpochs calls serve with the first stream of connection, and with a new one after each ServerStream.EndEpoch that
// the dialer has acknowledged. It returns the last error of serve.
func ServeEpochs(connection transport.Stream, serve func(*ServerStream) error) error {
	for isRebound := false; ; isRebound = true {
		stream := &ServerStream{epochStream: epochStream{Stream: connection}, isRebound: isRebound}
		if err := serve(stream); !stream.hasEndedEpoch.Load() || stream.releaseConnection() == nil {
			return err
		}
	}
}

// Accept is AcceptWith for a manager whose key in the current set of trust is key.
func (s *ServerStream) Accept(trust *certificate.Trust, key *certificate.PrivateKey, decide DecideFunc) error {
	return s.AcceptWith(trust, func(hello *streampb.Hello, welcome *streampb.Welcome) error {
		if err := s.BindKey(trust.Current(), key, welcome); err != nil {
			return err
		}
		return decide(hello, welcome)
	})
}

// AcceptWith is the server's side of the greeting. decide must add the key binding of a connection from an earlier epoch.
func (s *ServerStream) AcceptWith(trust *certificate.Trust, decide DecideFunc) (err error) {
	s.hello, err = acceptGreeting(s, trust, decide)
	return err
}

// BindKey adds the key binding to welcome, unless the stream is the first of its connection.
func (s *ServerStream) BindKey(managers *certificate.Managers, key *certificate.PrivateKey, welcome *streampb.Welcome) error {
	if !s.isRebound {
		return nil
	}
	exported, err := s.ExportChannelBinding()
	if err == nil {
		welcome.KeyBinding = SignKeyBinding(managers, key, exported)
	}
	return err
}

// SignKeyBinding returns streampb.Welcome.KeyBinding for the connection with channelBinding.
func SignKeyBinding(managers *certificate.Managers, key *certificate.PrivateKey, channelBinding []byte) []byte {
	return key.Sign(managers.Scope(certificate.DomainKeyBinding), channelBinding)
}

// GetReconfiguration returns the unverified reconfiguration that the dialer has sent to Accept, or nil.
func (s *ServerStream) GetReconfiguration() *api.Reconfiguration {
	return s.hello.GetLastReconfiguration()
}

// EndEpoch ends an accepted stream whose epoch trust has left, or that must begin again. It keeps the connection if the dialer can.
func (s *ServerStream) EndEpoch(trust *certificate.Trust) {
	if !s.hello.SupportsRebinding {
		s.Close()
		return
	}
	s.hasEndedEpoch.Store(true)
	s.beginEnding(&streampb.EpochEnd{NextEpoch: trust.Current().Epoch(), Reconfigurations: trust.ListReconfigurationsSince(s.hello.Epoch)}, greetingTimeout)
}

// verifyKeyBinding fails unless the peer of connection has signed it with the key of manager index.
func verifyKeyBinding(connection transport.Stream, managers *certificate.Managers, index int, signature []byte) error {
	exported, err := connection.ExportChannelBinding()
	if err == nil && !managers.VerifySignature(uint32(index), certificate.DomainKeyBinding, exported, signature) {
		return fmt.Errorf("the kept connection is not bound to this manager's key in epoch %d", managers.Epoch())
	}
	return err
}
