package transport

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func TestRemoteSignatureIsValidOnlyForAServerHandshake(t *testing.T) {
	key, transcriptHash := certificate.GenerateKey(), bytes.Repeat([]byte{7}, 32)
	public := key.Public()
	signature, err := SignServerHandshake(key, transcriptHash)
	require.NoError(t, err)
	verifyAs := func(role string) bool {
		return ed25519.Verify(public[:], append([]byte(strings.Repeat(" ", 64)+"TLS 1.3, "+role+" CertificateVerify\x00"), transcriptHash...), signature)
	}
	require.True(t, verifyAs("server"))
	require.False(t, verifyAs("client"))
	require.False(t, ed25519.Verify(public[:], transcriptHash, signature))
	_, err = SignServerHandshake(key, make([]byte, 64))
	require.ErrorContains(t, err, "64 bytes")
}
