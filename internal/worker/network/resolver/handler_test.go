package resolver

import (
	"encoding/json"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func serveOnLoopback(t *testing.T, handler dns.Handler) string {
	packets := lo.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	go func() { _ = (&dns.Server{PacketConn: packets, Handler: handler}).ActivateAndServe() }()
	t.Cleanup(func() { _ = packets.Close() })
	return packets.LocalAddr().String()
}

// startUpstream responds to outside.test after delay, and says that no other name exists.
func startUpstream(t *testing.T, delay time.Duration) string {
	return serveOnLoopback(t, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		time.Sleep(delay)
		response := new(dns.Msg).SetRcode(query, dns.RcodeNameError)
		if query.Question[0].Name == "outside.test." {
			response.Rcode, response.Answer = dns.RcodeSuccess, []dns.RR{
				lo.Must(dns.NewRR("outside.test. A 192.0.2.1")),
			}
		}
		_ = writer.WriteMsg(response)
	}))
}

func listAddresses(text string) []netip.Addr { return []netip.Addr{netip.MustParseAddr(text)} }

// query returns the code and the records of the response that client gets.
func query(t *testing.T, client Client, name string, kind uint16, upstreams ...string) string {
	directory := Directory(t.TempDir())
	writer := NewWriter(directory)
	for key, record := range map[Key]any{
		GetClientKey(netip.MustParseAddr("127.0.0.1")): client,
		GetNetworkKey("a"): Network{}, GetNetworkKey("b"): Network{}, GetNetworkKey("large"): Network{IsLarge: true},
		GetNameKey("a", "db"): Name{
			Services: listAddresses("10.0.0.1"), Tasks: listAddresses("10.2.0.2"),
			Peers: listAddresses("10.2.0.3"), Hosts: listAddresses("10.2.0.4"),
		},
		GetNameKey("a", "peers.web"): Name{Services: listAddresses("10.0.0.2")},
		GetNameKey("b", "db"):        Name{Hosts: listAddresses("10.2.0.5")},
		GetNameKey("b", "tasks.db"):  Name{Hosts: listAddresses("10.2.0.6")},
		GetNameKey("b", "peers.db"):  Name{Hosts: listAddresses("10.2.0.6")},
		GetNameKey("b", "task-8"):    Name{Hosts: listAddresses("10.2.0.6")},
		GetTaskKey("a", "task-8"):    Name{Hosts: listAddresses("10.2.0.8")},
		GetNameKey("large", "db"):    Name{},
		GetTaskKey("a", "task-7"):    Name{Hosts: listAddresses("10.2.0.2")},

		GetTaskKey("a", FormatPointerName(netip.MustParseAddr("10.2.0.2"))): Name{Pointer: "task-7"},
	} {
		writer.SetRecord(key, new(string(lo.Must(json.Marshal(record)))))
	}
	require.NoError(t, writer.Flush())
	server := serveOnLoopback(t, newHandler(directory, func() []string { return upstreams }))
	response, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, kind), server)
	require.NoError(t, err)
	result := dns.RcodeToString[response.Rcode]
	for _, record := range response.Answer {
		result += " " + dns.Field(record, 1)
	}
	return result
}

func TestResponseDependsOnTheClient(t *testing.T) {
	t.Parallel()
	member, upstream := Client{Networks: []string{"a"}}, startUpstream(t, 0)
	for _, test := range []struct {
		client         Client
		kind           uint16
		name, expected string
	}{
		{member, dns.TypeA, "DB.", "NOERROR 10.0.0.1"},
		{member, dns.TypeA, "tasks.db.", "NOERROR 10.2.0.2"},
		{member, dns.TypeA, "peers.db.", "NOERROR 10.2.0.3"},
		{member, dns.TypeA, "peers.web.", "NOERROR 10.0.0.2"},
		{member, dns.TypeAAAA, "db.", "NOERROR"},
		{member, dns.TypeA, "task-7.", "NOERROR 10.2.0.2"},
		{member, dns.TypePTR, "2.0.2.10.in-addr.arpa.", "NOERROR task-7."},
		{member, dns.TypeA, "outside.test.", "NOERROR 192.0.2.1"},
		{Client{Networks: []string{"b"}}, dns.TypeA, "db.", "NOERROR 10.2.0.5"},
		{Client{Networks: []string{"b"}}, dns.TypeA, "task-7.", "NXDOMAIN"},
		{Client{Networks: []string{"b", "a"}}, dns.TypeA, "db.", "NOERROR 10.0.0.1"},
		{Client{Networks: []string{"b", "a"}}, dns.TypeA, "tasks.db.", "NOERROR 10.2.0.2"},
		{Client{Networks: []string{"b", "a"}}, dns.TypeA, "peers.db.", "NOERROR 10.2.0.3"},
		{Client{Networks: []string{"b", "a"}}, dns.TypeA, "task-8.", "NOERROR 10.2.0.8"},
		{Client{Networks: []string{"b"}}, dns.TypeA, "tasks.db.", "NOERROR 10.2.0.6"},
		{Client{Networks: []string{"large"}}, dns.TypeA, "db.", "NXDOMAIN"},
		{member, dns.TypeA, "DB.A.", "NOERROR 10.0.0.1"},
		{member, dns.TypeA, "tasks.db.a.", "NOERROR 10.2.0.2"},
		{member, dns.TypeA, "task-7.a.", "NOERROR 10.2.0.2"},
		{member, dns.TypeA, "db.b.", "NXDOMAIN"},
		{Client{Networks: []string{"a", "b"}}, dns.TypeA, "db.b.", "NOERROR 10.2.0.5"},
		{Client{Networks: []string{"a", "b"}}, dns.TypeA, "task-7.b.", "NXDOMAIN"},
		{Client{}, dns.TypeA, "db.", "NXDOMAIN"},
		{Client{IsInternal: true}, dns.TypeA, "outside.test.", "NXDOMAIN"},
		{Client{HasNextServer: true}, dns.TypeA, "outside.test.", "REFUSED"},
		{Client{Networks: []string{"pending"}}, dns.TypeA, "db.", "SERVFAIL"},
		// The host on b must not substitute for a service that may be on the other network.
		{Client{Networks: []string{"b", "pending"}}, dns.TypeA, "db.", "SERVFAIL"},
	} {
		require.Equal(t, test.expected, query(t, test.client, test.name, test.kind, upstream), "%+v", test)
	}
}

func TestSlowUpstreamIsAwaitedWhileTheNextOneIsAsked(t *testing.T) {
	t.Parallel()
	silent := serveOnLoopback(t, dns.HandlerFunc(func(dns.ResponseWriter, *dns.Msg) {}))
	require.Equal(
		t,
		"NOERROR 192.0.2.1",
		query(t, Client{}, "outside.test.", dns.TypeA, startUpstream(t, 2*time.Second), silent),
	)
	require.Equal(t, "NOERROR 192.0.2.1", query(t, Client{}, "outside.test.", dns.TypeA, silent, startUpstream(t, 0)))
	require.Equal(t, "SERVFAIL", query(t, Client{}, "outside.test.", dns.TypeA))
}

func TestResponseAboveTheQuerysLimitIsForwarded(t *testing.T) {
	t.Parallel()
	const recordCount = 100
	upstream := serveOnLoopback(t, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		response := new(dns.Msg).SetReply(query)
		response.Answer = slices.Repeat([]dns.RR{lo.Must(dns.NewRR("large.test. A 192.0.2.1"))}, recordCount)
		_ = writer.WriteMsg(response)
	}))
	directory := Directory(t.TempDir())
	writer := NewWriter(directory)
	writer.SetRecord(GetClientKey(netip.MustParseAddr("127.0.0.1")), new("{}"))
	require.NoError(t, writer.Flush())
	server := serveOnLoopback(t, newHandler(directory, func() []string { return []string{upstream} }))
	createQuery := func() *dns.Msg { return new(dns.Msg).SetQuestion("large.test.", dns.TypeA) }
	for _, query := range []*dns.Msg{createQuery(), createQuery().SetEdns0(1232, false)} {
		require.Len(t, lo.Must(exchangeQuery(query, "udp", server)).Answer, recordCount)
	}
}
