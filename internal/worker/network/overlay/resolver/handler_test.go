package resolver

import (
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// startServer serves table to a client on loopback, and returns the server's address.
func startServer(t *testing.T, client Client, names map[string]Addresses, upstreams ...string) string {
	files, packets := Files(t.TempDir()), lo.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	require.NoError(t, files.WriteTable(Table{
		Clients:  map[netip.Addr]Client{netip.MustParseAddr("127.0.0.1"): client},
		Networks: map[string]*Network{"a": {Names: names, IsComplete: true}, "pending": {}},
	}))
	server := &dns.Server{PacketConn: packets, Handler: newHandler(files, func() []string { return upstreams })}
	go func() { _ = server.ActivateAndServe() }()
	t.Cleanup(func() { _ = packets.Close() })
	return packets.LocalAddr().String()
}

func TestResponseDependsOnTheClient(t *testing.T) {
	parseList := func(text string) []netip.Addr { return []netip.Addr{netip.MustParseAddr(text)} }
	member := Client{Networks: []string{"a"}}
	upstream := startServer(t, Client{Networks: member.Networks, IsInternal: true}, map[string]Addresses{"outside.test": {Services: parseList("192.0.2.1")}})
	names := map[string]Addresses{"db": {Services: parseList("244.0.0.1"), Tasks: parseList("240.0.0.2")}}
	for _, test := range []struct {
		client         Client
		kind           uint16
		name, expected string
	}{
		{member, dns.TypeA, "DB.", "NOERROR 244.0.0.1"},
		{member, dns.TypeA, "tasks.db.", "NOERROR 240.0.0.2"},
		{member, dns.TypeAAAA, "db.", "NOERROR"},
		{member, dns.TypeA, "outside.test.", "NOERROR 192.0.2.1"},
		{Client{}, dns.TypeA, "db.", "NXDOMAIN"},
		{Client{IsInternal: true}, dns.TypeA, "outside.test.", "NXDOMAIN"},
		{Client{HasOwnServers: true}, dns.TypeA, "outside.test.", "REFUSED"},
		{Client{Networks: []string{"pending"}}, dns.TypeA, "db.", "SERVFAIL"},
	} {
		response, _, err := (&dns.Client{Timeout: 10 * pendingTimeout}).Exchange(new(dns.Msg).SetQuestion(test.name, test.kind), startServer(t, test.client, names, upstream))
		require.NoError(t, err)
		actual := dns.RcodeToString[response.Rcode]
		for _, record := range response.Answer {
			actual += " " + record.(*dns.A).A.String()
		}
		if actual != test.expected {
			t.Errorf("%+v gets %q", test, actual)
		}
	}
}
