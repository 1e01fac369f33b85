package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// createPaddedCertificate returns a valid identity with uriCount names, each of which takes 3 bytes.
func createPaddedCertificate(t *testing.T, uriCount int) tls.Certificate {
	signer := certificate.GenerateKey().TLSSigner()
	template := &x509.Certificate{SerialNumber: big.NewInt(1), URIs: slices.Repeat([]*url.URL{{Path: "a"}}, uriCount)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: signer}
}

func TestBothEndsRefuseALargeCertificate(t *testing.T) {
	for uriCount, expectedError := range map[int]string{0: "", 1000: "limit 1024", 85_000: errHandshakeTooLarge.Error()} {
		config := newTLSConfig(listALPNs(ChannelClient))
		config.Certificates = []tls.Certificate{createPaddedCertificate(t, uriCount)}
		ownConfig := newTLSConfig(listALPNs(ChannelClient))
		ownConfig.Certificates = []tls.Certificate{createPaddedCertificate(t, 0)}
		type endpoint func(net.Conn, *tls.Config) *tls.Conn
		for _, ends := range [][2]endpoint{{tls.Server, tls.Client}, {tls.Client, tls.Server}} {
			listener := listenOnLoopback(t)
			remote, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			local, err := listener.Accept()
			require.NoError(t, err)
			remoteDone := make(chan struct{})
			go func() {
				defer close(remoteDone)
				// Only the local end's result matters: a TLS client finishes before the server reads its certificate.
				_ = ends[1](remote, config).Handshake()
			}()

			_, err = runHandshake(t.Context(), ends[0](newSocket(local, testTimeout), ownConfig))
			if expectedError != "" {
				_ = local.Close()
			}
			<-remoteDone
			_, _, _ = local.Close(), remote.Close(), listener.Close()
			if expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError, "certificate with %d names", uriCount)
			}
		}
	}
}

func TestHandshakeLimitDoesNotCountTheFollowingMessages(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		const messageSize = 4 * maxHandshakeBytes
		// The server's first message may arrive together with its handshake.
		server := startServer(t, n, func(ctx context.Context, channel Channel, stream Stream) {
			stream.Send(newMessage(1, messageSize))
			echoMessages(ctx, channel, stream)
		})
		stream := dialServer(t, n, server)
		stream.Send(newMessage(2, 1))
		stream.Send(newMessage(3, messageSize))
		expectMessage(t, stream, newMessage(1, messageSize))
		expectMessage(t, stream, newMessage(2, 1))
		expectMessage(t, stream, newMessage(3, messageSize))
	})
}
