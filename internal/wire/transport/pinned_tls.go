package transport

import (
	"crypto/tls"
	"fmt"

	"github.com/quorate/quorate/certificate"
)

// NewPinnedTLSConfig returns the configuration of either side of a TLS connection that carries no Stream. The handshake fails unless
// the peer negotiates protocol, and proves a key that isExpected accepts.
func NewPinnedTLSConfig(protocol string, key *certificate.PrivateKey, isExpected func(certificate.PublicKey) bool) (*tls.Config, error) {
	config, err := newClientTLSConfig([]string{protocol}, key)
	if err != nil {
		return nil, err
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return config.GetClientCertificate(nil) }
	verifyProtocol := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyProtocol(state); err != nil {
			return err
		}
		if peerKey, _ := getPeerKey(state); !isExpected(peerKey) {
			return fmt.Errorf("the peer has the unexpected key %s", peerKey)
		}
		return nil
	}
	return config, nil
}

// GetPeerKey returns the key that the peer of connection has proved in a completed handshake.
func GetPeerKey(connection *tls.Conn) (certificate.PublicKey, error) {
	return getPeerKey(connection.ConnectionState())
}
