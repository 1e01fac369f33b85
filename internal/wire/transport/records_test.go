package transport

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"regexp"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// recordEncoder encodes a client's TLS 1.3 records (RFC 8446), because crypto/tls cannot be made to update its keys.
type recordEncoder struct {
	cipherSuite uint16
	secret      []byte
	sequence    uint64
	records     []byte
}

// dialRecordEncoder completes a handshake. The caller writes the encoder's records to the connection.
func dialRecordEncoder(t *testing.T, server *testServer, channel Channel) (net.Conn, *recordEncoder) {
	keyLog, raw := &bytes.Buffer{}, dialTCP(t, server)
	config := lo.Must(newClientTLSConfig(listALPNs(channel), certificate.GenerateKey()))
	config.KeyLogWriter = keyLog
	connection := tls.Client(raw, config)
	require.NoError(t, connection.HandshakeContext(t.Context()))
	secret := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1]
	return raw, &recordEncoder{cipherSuite: connection.ConnectionState().CipherSuite, secret: lo.Must(hex.DecodeString(secret))}
}

func (e *recordEncoder) expandLabel(label string, size int) []byte {
	label = "tls13 " + label
	return lo.Must(hkdf.Expand(sha256.New, e.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size))
}

func (e *recordEncoder) addRecord(contentType byte, content []byte) {
	aead := lo.Must(chacha20poly1305.New(e.expandLabel("key", chacha20poly1305.KeySize)))
	if e.cipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		aead = lo.Must(cipher.NewGCM(lo.Must(aes.NewCipher(e.expandLabel("key", aes.BlockSize)))))
	}
	nonce := binary.BigEndian.AppendUint64(make([]byte, 4), e.sequence)
	subtle.XORBytes(nonce, nonce, e.expandLabel("iv", len(nonce)))
	plaintext := append(bytes.Clone(content), contentType)
	header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(plaintext)+aead.Overhead()))
	e.records = aead.Seal(append(e.records, header...), nonce, plaintext, header)
	e.sequence++
}

func (e *recordEncoder) addData(data []byte) { e.addRecord(23, data) }

func (e *recordEncoder) addKeyUpdate() {
	// TLS ignores this unencrypted change_cipher_spec record, whose small size must not make up for the update.
	e.records = append(e.records, 20, 3, 3, 0, 1, 1)
	e.addRecord(22, []byte{24, 0, 0, 1, 0})
	e.secret, e.sequence = e.expandLabel("traffic upd", sha256.Size), 0
}

// A key update costs the receiver as much as a request, and reaches no handler that could charge a key for it.
// crypto/tls accepts 16 of them before each byte of a message.
func TestOnlyRareKeyUpdatesAreAccepted(t *testing.T) {
	message := newMessage(1, 200)
	frame := appendFragment(nil, priorityUrgent, api.Encode(message), true)
	for _, channel := range []Channel{ChannelClient, ChannelWorker, ChannelPeer} {
		for updateCount, isAccepted := range map[int]bool{0: true, 2: true, len(frame): false} {
			runOnNetwork(t, func(t *testing.T, n *network) {
				results := make(chan error, 1)
				server := startServer(t, n, func(_ context.Context, _ Channel, accepted Stream) {
					err := accepted.Receive(&api.MerkleProof{})
					if err == nil {
						err = accepted.Receive(&api.MerkleProof{})
					}
					results <- err
				})
				connection, encoder := dialRecordEncoder(t, server, channel)
				defer connection.Close()
				for index := range frame {
					if index < updateCount {
						encoder.addKeyUpdate()
					}
					encoder.addData(frame[index : index+1])
				}
				encoder.addData(frame)
				_, _ = connection.Write(encoder.records) // The server may close the connection first.
				err := waitForValue(t, results)
				require.Equal(t, isAccepted, err == nil, "channel %s, %d key updates: error %v", channel, updateCount, err)
			})
		}
	}
}
