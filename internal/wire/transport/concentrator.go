package transport

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
)

// concentratorALPNPrefix starts the application protocol of a worker's connection to a concentrator. The index of the
// concentrator's manager follows. A faulty manager therefore cannot direct the fleet at another manager, or at one of that
// manager's concentrators: the handshake fails before its key exchange.
const concentratorALPNPrefix = alpnPrefix + string(ChannelWorker) + "+manager"

// serverSignaturePrefix precedes the transcript hash in what a TLS 1.3 server signs (RFC 8446, section 4.4.3).
var serverSignaturePrefix = []byte(strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00")

// SignServerHandshake signs transcriptHash as a TLS server. The result is valid for no client and in no certificate.Domain.
func SignServerHandshake(key *certificate.PrivateKey, transcriptHash []byte) ([]byte, error) {
	if len(transcriptHash) != sha256.Size && len(transcriptHash) != sha512.Size384 {
		return nil, fmt.Errorf("the transcript hash has %d bytes, expected %d or %d", len(transcriptHash), sha256.Size, sha512.Size384)
	}
	return key.TLSSigner().Sign(rand.Reader, slices.Concat(serverSignaturePrefix, transcriptHash), crypto.Hash(0))
}

// RemoteIdentity is a server's key whose private half is in another process.
type RemoteIdentity interface {
	GetPublicKey() certificate.PublicKey
	// SignHandshake returns the result of SignServerHandshake.
	SignHandshake(ctx context.Context, transcriptHash []byte) ([]byte, error)
}

// concentratorRole is the value of concentratorKey in a context. getIdentity is nil for a dial.
type concentratorRole struct {
	protocol    string
	getIdentity func(context.Context) (RemoteIdentity, error)
}

type concentratorKey struct{}

// WithConcentratorDial returns a context with which Network.Dial reaches only a concentrator of manager index, on ChannelWorker.
func WithConcentratorDial(ctx context.Context, index int) context.Context {
	return WithConcentratorServer(ctx, index, nil)
}

// WithConcentratorServer returns a context with which Network.Serve accepts only the dials of WithConcentratorDial. It
// calls getIdentity for each handshake, instead of getKey.
func WithConcentratorServer(ctx context.Context, index int, getIdentity func(context.Context) (RemoteIdentity, error)) context.Context {
	return context.WithValue(ctx, concentratorKey{}, concentratorRole{concentratorALPNPrefix + strconv.Itoa(index), getIdentity})
}

func findConcentratorRole(ctx context.Context) (role concentratorRole, found bool) {
	role, found = ctx.Value(concentratorKey{}).(concentratorRole)
	return role, found
}

func isConcentratorALPN(protocol string) bool {
	return strings.HasPrefix(protocol, concentratorALPNPrefix)
}

// admitHandshake is a tls.Config.GetConfigForClient. Package tls would refuse an unknown application protocol only after
// the key exchange.
func (s *server) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	isServed := func(protocol string) bool { return slices.Contains(s.config.NextProtos, protocol) }
	if slices.ContainsFunc(hello.SupportedProtos, isConcentratorALPN) && !slices.ContainsFunc(hello.SupportedProtos, isServed) {
		return nil, errors.New("the dialer expects a concentrator of another manager")
	}
	return s.throttle.waitForTurn(hello)
}

// getConcentratorLimits gives the handshakes of workers all processors but one, because the process serves nobody else.
// A worker leaves a silent concentrator sooner than a manager, also during the handshake.
func getConcentratorLimits(base limits) *limits {
	base.workerHandshakeCount = max(base.workerHandshakeCount, runtime.GOMAXPROCS(0)-1)
	base.handshakeQueueTimeout = min(base.handshakeQueueTimeout, base.keepaliveInterval+concentratorReplyTimeout/2)
	return &base
}

// newServerTLSConfig returns the configuration of a server that has its handshakes signed by getIdentity.
func (r concentratorRole) newServerTLSConfig() *tls.Config {
	type cacheEntry struct {
		key     certificate.PublicKey
		encoded []byte
	}
	var cache atomic.Pointer[cacheEntry]
	config := newTLSConfig([]string{r.protocol})
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		// The key exchange is done, and the waits for the manager need no processor.
		pending := hello.Context().Value(pendingKey{}).(*pendingConnection)
		pending.socket.runReadHook()
		identity, err := r.getIdentity(pending.ctx)
		if err != nil {
			return nil, err
		}
		cached := cache.Load()
		if cached == nil || cached.key != identity.GetPublicKey() {
			cached = &cacheEntry{key: identity.GetPublicKey()}
			cached.encoded, err = encodeCertificate(ed25519.PublicKey(cached.key[:]), certificate.GenerateKey().TLSSigner())
			if err != nil {
				return nil, err
			}
			cache.Store(cached)
		}
		return &tls.Certificate{Certificate: [][]byte{cached.encoded}, PrivateKey: remoteSigner{pending.ctx, identity}}, nil
	}
	return config
}

// remoteSigner is the crypto.Signer of one handshake.
type remoteSigner struct {
	ctx      context.Context
	identity RemoteIdentity
}

func (s remoteSigner) Public() crypto.PublicKey {
	key := s.identity.GetPublicKey()
	return ed25519.PublicKey(key[:])
}

func (s remoteSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	transcriptHash, found := bytes.CutPrefix(message, serverSignaturePrefix)
	if !found {
		return nil, errors.New("the message to sign is not a TLS 1.3 server's CertificateVerify")
	}
	return s.identity.SignHandshake(s.ctx, transcriptHash)
}
