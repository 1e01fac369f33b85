package resolver

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestResponseToAProbeEndsWithTheSuffixOfItsSender(t *testing.T) {
	records, server := Directory(t.TempDir()), lo.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer server.Close()
	writeRecords(t, NewWriter(records), map[Key]any{
		ProbeKey: []byte{1}, GetProbeSuffixKey(netip.MustParseAddr("127.0.0.1")): []byte{2}, GetProbeSuffixKey(netip.MustParseAddr("127.0.0.2")): []byte{3},
	})
	go func() { _ = serveProbes(records, server) }()
	connection, response := lo.Must(net.Dial("udp4", server.LocalAddr().String())), make([]byte, 64)
	defer connection.Close()
	lo.Must(connection.Write(make([]byte, ProbeBytes)))
	require.Equal(t, []byte{1, 2}, response[ProbeBytes:lo.Must(connection.Read(response))])
}

func TestResponseToAProbeOmitsATaskWhoseProcessHasExited(t *testing.T) {
	// This exceeds PID_MAX_LIMIT of Linux.
	const unusedPID = 1<<22 + 1
	records, server := Directory(t.TempDir()), lo.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer server.Close()
	writeRecords(t, NewWriter(records), map[Key]any{
		ProbeKey: []byte{0, 0b111}, ProcessesKey: []TaskProcess{{PID: os.Getpid(), BitIndex: 8}, {PID: unusedPID, BitIndex: 9}, {PID: unusedPID, BitIndex: 16}},
	})
	go func() { _ = serveProbes(records, server) }()
	connection, response := lo.Must(net.Dial("udp4", server.LocalAddr().String())), make([]byte, 64)
	defer connection.Close()
	lo.Must(connection.Write(make([]byte, ProbeBytes)))
	require.Equal(t, []byte{0, 0b101}, response[ProbeBytes:lo.Must(connection.Read(response))])
}
