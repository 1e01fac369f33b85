package resolver

import (
	"encoding/json"
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// recordingWriter stores the response to a client at 127.0.0.1.
type recordingWriter struct {
	dns.ResponseWriter
	response *dns.Msg
}

func (*recordingWriter) RemoteAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (w *recordingWriter) WriteMsg(response *dns.Msg) error {
	w.response = response
	return nil
}

func TestServiceNameResolvesWhileForwardedQueriesAreAtTheLimit(t *testing.T) {
	directory := Directory(t.TempDir())
	writer := NewWriter(directory)
	for key, record := range map[Key]any{
		GetClientKey(netip.MustParseAddr("127.0.0.1")): Client{Networks: []string{"a"}},
		GetNetworkKey("a"):    Network{},
		GetNameKey("a", "db"): Name{Services: listAddresses("10.0.0.1")},
	} {
		writer.SetRecord(key, new(string(lo.Must(json.Marshal(record)))))
	}
	require.NoError(t, writer.Flush())
	forwarded, released := make(chan struct{}), make(chan struct{})
	h := newHandler(directory, func() []string {
		forwarded <- struct{}{}
		<-released
		return nil
	})
	getResponseCode := func(name string) int {
		recorder := &recordingWriter{}
		h.ServeDNS(recorder, new(dns.Msg).SetQuestion(name, dns.TypeA))
		return recorder.response.Rcode
	}
	var queries sync.WaitGroup
	defer queries.Wait()
	defer close(released)
	for range maxClientQueries {
		queries.Go(func() { getResponseCode("outside.test.") })
		<-forwarded
	}
	require.Equal(t, dns.RcodeRefused, getResponseCode("outside.test."))
	require.Equal(t, dns.RcodeSuccess, getResponseCode("db."))
}
