package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
)

// createCertificate wraps key in a self-signed certificate. Peers read only its public key: the TLS handshake, not
// the certificate's signature, proves possession.
func createCertificate(key *certificate.PrivateKey) (*tls.Certificate, error) {
	if key == nil {
		return nil, errors.New("the TLS identity key is nil")
	}
	signer := key.TLSSigner()
	encoded, err := encodeCertificate(signer.Public(), signer)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: signer}, nil
}

func encodeCertificate(subject crypto.PublicKey, issuer crypto.Signer) ([]byte, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, subject, issuer)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return encoded, nil
}

func getPeerKey(state tls.ConnectionState) (certificate.PublicKey, error) {
	if count := len(state.PeerCertificates); count != 1 {
		return certificate.PublicKey{}, fmt.Errorf("the peer sent %d certificates, expected 1", count)
	}
	if size := len(state.PeerCertificates[0].Raw); size > maxCertificateBytes {
		return certificate.PublicKey{}, fmt.Errorf("the peer sent a certificate of %d bytes, limit %d", size, maxCertificateBytes)
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return certificate.PublicKey{}, fmt.Errorf("the peer has a %s key, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	return certificate.ParsePublicKey(key)
}

func newTLSConfig(protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		ClientAuth: tls.RequireAnyClientCert,
		// There is no chain to verify. The handshake signature is still checked, and the layer above checks PeerKey.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == "" {
				return fmt.Errorf("the peer negotiated no application protocol, expected one of %q", protocols)
			}
			_, err := getPeerKey(state)
			return err
		},
		// A resumed session would outlive a change of keys.
		SessionTicketsDisabled: true,
		// Small first records help browsers render early. Here they only add system calls.
		DynamicRecordSizingDisabled: true,
	}
}

func newClientTLSConfig(protocols []string, key *certificate.PrivateKey) (*tls.Config, error) {
	identity, err := createCertificate(key)
	if err != nil {
		return nil, err
	}
	config := newTLSConfig(protocols)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return identity, nil }
	return config, nil
}

func newServerTLSConfig(protocols []string, getKey func() *certificate.PrivateKey) *tls.Config {
	type cacheEntry struct {
		key      *certificate.PrivateKey
		identity *tls.Certificate
	}
	var cache atomic.Pointer[cacheEntry]
	config := newTLSConfig(protocols)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		key := getKey()
		if cached := cache.Load(); cached != nil && cached.key == key {
			return cached.identity, nil
		}
		identity, err := createCertificate(key)
		if err == nil {
			cache.Store(&cacheEntry{key, identity})
		}
		return identity, err
	}
	return config
}

func (s *stream) ExportChannelBinding() ([]byte, error) {
	state := s.wire.connection.ConnectionState()
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
}
