// Package link opens streams to the current manager set and follows its reconfigurations.
//
// Every stream starts with streampb.Hello and streampb.Welcome. The Welcome carries the reconfigurations that the
// dialer lacks. They certify themselves, so they are served to anyone and accepted from anyone, before either key is
// checked.
package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// RefusalError is a manager's refusal of a stream. The manager may merely lag, or be faulty.
type RefusalError struct{ Reason string }

// Error implements error.
func (e *RefusalError) Error() string { return "refused the connection: " + QuoteRemoteText(e.Reason) }

// UnknownKeyReason ends the refusal of a client's key by a manager that has caught up.
const UnknownKeyReason = "is not the key of an operator or of a valid join token"

// UnknownWorkerReason ends the refusal of a key that is not a worker's.
const UnknownWorkerReason = "is not the key of a worker"

// UnknownConcentratorReason ends the refusal of a key that is not in the manager's list of concentrators.
const UnknownConcentratorReason = "is not that of one of this manager's concentrators"

// ReconfigurationError reports that the dialed manager set has been replaced.
type ReconfigurationError struct {
	// Trust extends the dialer's chain by the verified reconfigurations.
	Trust *certificate.Trust
}

// Error implements error.
func (e *ReconfigurationError) Error() string {
	return fmt.Sprintf("the manager set has been replaced by that of epoch %d", e.Trust.Current().Epoch())
}

// QuoteRemoteText truncates and quotes text from a peer, so that it is safe in a terminal or a log.
func QuoteRemoteText(text string) string {
	if len(text) > maxRemoteTextBytes {
		return strconv.Quote(text[:maxRemoteTextBytes]) + "..."
	}
	return strconv.Quote(text)
}

// Accept is the server's side of the greeting. It calls authorize after Hello has arrived, and sends an error of
// authorize as the refusal. If it returns an error, the caller closes the stream.
func Accept(stream transport.Stream, trust *certificate.Trust, authorize func() error) error {
	_, err := acceptGreeting(stream, trust, func(*streampb.Hello, *streampb.Welcome) error { return authorize() })
	return err
}

// DecideFunc may add to the Welcome that responds to a valid Hello. Its error becomes the refusal.
type DecideFunc func(*streampb.Hello, *streampb.Welcome) error

func acceptGreeting(stream transport.Stream, trust *certificate.Trust, decide DecideFunc) (*streampb.Hello, error) {
	hello, welcome := &streampb.Hello{}, &streampb.Welcome{}
	if err := receiveGreeting(context.Background(), stream, hello); err != nil {
		return nil, fmt.Errorf("receive Hello: %w", err)
	}
	err := checkHello(hello, trust)
	if err == nil {
		welcome.Reconfigurations = trust.ListReconfigurationsSince(hello.Epoch)
		err = decide(hello, welcome)
	}
	if err != nil {
		welcome.Refusal = err.Error()
	}
	stream.Send(welcome)
	return hello, err
}

func checkHello(hello *streampb.Hello, trust *certificate.Trust) error {
	clusterID, epoch := trust.ClusterID(), trust.Current().Epoch()
	switch {
	case hello.ProtocolVersion != ProtocolVersion:
		return fmt.Errorf("the dialer has protocol version %d, expected %d", hello.ProtocolVersion, ProtocolVersion)
	case !bytes.Equal(hello.ClusterId, clusterID[:]):
		return fmt.Errorf("this manager belongs to cluster %s, and the dialer to another", clusterID)
	case hello.Epoch > epoch:
		return fmt.Errorf("this manager is still in epoch %d, and the dialer is in epoch %d", epoch, hello.Epoch)
	}
	return nil
}

// Dial opens one stream to manager, greets it and checks its key. The error is a *ReconfigurationError if the manager
// proves that trust is outdated, and a *RefusalError if it refuses key. ctx bounds only the dial and the greeting.
func Dial(
	ctx context.Context, network transport.Network, channel transport.Channel,
	key *certificate.PrivateKey, trust *certificate.Trust, manager *api.Manager,
) (transport.Stream, error) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stream, err := network.Dial(dialCtx, manager.Address, channel, key)
	if err != nil {
		return nil, err
	}
	return keepIfAccepted(stream, greeting{trust: trust}.greetNewConnection(ctx, stream, channel, manager))
}

// greetNewConnection greets manager, and checks its key. It closes stream if it returns an error.
func (g greeting) greetNewConnection(ctx context.Context, stream transport.Stream, channel transport.Channel, manager *api.Manager) error {
	if chain := g.trust.ListReconfigurationsSince(max(g.trust.Current().Epoch()-1, 1)); channel == transport.ChannelClient &&
		len(chain) > 0 && chain[0].SizeVT() <= maxHelloReconfigurationBytes {
		g.lastReconfiguration = chain[0]
	}
	err := g.greetManager(ctx, stream, func(*streampb.Welcome) error {
		if peerKey := stream.PeerKey(); !bytes.Equal(peerKey[:], manager.SigningKey) {
			return fmt.Errorf("the server has key %s, which is not this manager's key in epoch %d of cluster %s",
				peerKey, g.trust.Current().Epoch(), g.trust.ClusterID())
		}
		return nil
	})
	if err != nil {
		stream.Close()
	}
	return err
}

// greeting is what a dialer says in streampb.Hello.
type greeting struct {
	trust               *certificate.Trust
	supportsRebinding   bool
	lastReconfiguration *api.Reconfiguration
	// concentrators, if set, receives the addresses in the Welcome.
	concentrators         *concentratorList
	hasTriedConcentrators bool
	// listedAddresses, if set, receives them too, also on a client's stream.
	listedAddresses *[]string
}

// checkReconfigurations returns a *ReconfigurationError if reconfigurations extend trust, and nil if they add nothing.
func checkReconfigurations(trust *certificate.Trust, reconfigurations []*api.Reconfiguration) error {
	for _, reconfiguration := range reconfigurations {
		// A valid reconfiguration can be padded, and would be persisted with its padding.
		if size := reconfiguration.SizeVT(); size > maxReconfigurationBytes {
			return fmt.Errorf("reconfiguration has %d bytes, limit %d", size, maxReconfigurationBytes)
		}
	}
	extended, err := trust.Extend(reconfigurations...)
	if err == nil && extended != trust {
		return &ReconfigurationError{Trust: extended}
	}
	return err
}

func (g greeting) greetManager(ctx context.Context, stream transport.Stream, checkKey func(*streampb.Welcome) error) error {
	clusterID := g.trust.ClusterID()
	stream.Send(&streampb.Hello{
		ProtocolVersion: ProtocolVersion, ClusterId: clusterID[:], Epoch: g.trust.Current().Epoch(), SupportsRebinding: g.supportsRebinding,
		LastReconfiguration: g.lastReconfiguration, SupportsConcentrators: g.concentrators != nil, HasTriedConcentrators: g.hasTriedConcentrators,
	})
	welcome := &streampb.Welcome{}
	if err := receiveGreeting(ctx, stream, welcome); err != nil {
		return fmt.Errorf("receive Welcome: %w", err)
	}
	// A survivor of a replacement has a new key, so its reconfigurations are read before its key is checked.
	if err := checkReconfigurations(g.trust, welcome.Reconfigurations); err != nil {
		return err
	}
	if err := checkKey(welcome); err != nil {
		return err
	}
	if g.listedAddresses != nil {
		*g.listedAddresses = welcome.ConcentratorAddresses
	}
	if g.concentrators != nil {
		g.concentrators.setAddresses(welcome.ConcentratorAddresses)
		if welcome.IsReferral {
			return errReferred
		}
	}
	if welcome.Refusal != "" {
		return &RefusalError{Reason: welcome.Refusal}
	}
	return nil
}

// receiveGreeting receives one message, and closes stream if ctx or greetingTimeout ends first.
func receiveGreeting(ctx context.Context, stream transport.Stream, message api.GeneratedMessage) error {
	ctx, cancel := context.WithTimeoutCause(ctx, greetingTimeout, errGreetingTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, stream.Close)
	_, err := ReceiveBounded(stream, message)
	if !stop() {
		return context.Cause(ctx)
	}
	return err
}

var errGreetingTimeout = errors.New("no message within " + greetingTimeout.String())
