package transport

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"net"
	"regexp"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// encodeKeyUpdates returns records of TLS_AES_128_GCM_SHA256 with a KeyUpdate after each byte of data.
func encodeKeyUpdates(trafficSecret, data []byte) (records []byte) {
	expandLabel := func(label string, size byte) []byte {
		info := string([]byte{0, size, byte(len("tls13 " + label))}) + "tls13 " + label + "\x00"
		return lo.Must(hkdf.Expand(sha256.New, trafficSecret, info, int(size)))
	}
	appendRecord := func(sequence byte, plaintext ...byte) {
		header, nonce := []byte{23, 3, 3, 0, byte(len(plaintext) + 16)}, expandLabel("iv", 12)
		nonce[11] ^= sequence
		sealer := lo.Must(cipher.NewGCM(lo.Must(aes.NewCipher(expandLabel("key", 16)))))
		records = sealer.Seal(append(records, header...), nonce, plaintext, header)
	}
	for _, value := range data {
		appendRecord(0, value, 23)
		appendRecord(1, 24, 0, 0, 1, 0, 22)
		trafficSecret = expandLabel("traffic upd", sha256.Size)
	}
	return records
}

func TestManyKeyUpdatesEndTheStream(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		failures := make(chan error, 1)
		server := startServer(t, n, func(_ context.Context, _ Channel, stream Stream) { failures <- drainStream(stream) })
		for _, channel := range []Channel{ChannelClient, ChannelWorker} {
			var keyLog bytes.Buffer
			config := lo.Must(newClientTLSConfig(listALPNs(channel), certificate.GenerateKey()))
			config.KeyLogWriter = &keyLog
			connection := tls.Client(dialTCP(t, server), config)
			require.NoError(t, connection.Handshake())
			if connection.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
				t.Skip("the processor lacks AES instructions")
			}
			secret := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1]
			// The server may close the connection during these calls.
			_, _ = connection.NetConn().Write(encodeKeyUpdates(lo.Must(hex.DecodeString(secret)), append([]byte{0, 0, 15, 0}, make([]byte, 3000)...)))
			_ = connection.NetConn().(*net.TCPConn).CloseWrite()
			require.ErrorIs(t, waitForValue(t, failures), errRecordsWithoutData, "channel %s", channel)
			_ = connection.NetConn().Close()
		}
	})
}
