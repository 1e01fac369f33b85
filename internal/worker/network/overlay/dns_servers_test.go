package overlay

import (
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestResolverDoesNotForwardToAnUnspecifiedAddress(t *testing.T) {
	for _, server := range []string{"0.0.0.0", "::", "::ffff:0.0.0.0", "::%lo", "::ffff:127.0.0.1"} {
		p, address := newRecordedPlanner(), ConvertAddress(getTaskAddress(0, 2))
		p.setTasks(map[uint64]*localTask{1: {Attachment: &Attachment{Address: address, DNSServers: []netip.Addr{netip.MustParseAddr(server)}}}})
		var client resolver.Client
		require.NoError(t, json.Unmarshal([]byte(p.writtenRecords[resolver.GetClientKey(address)]), &client))
		require.Equal(t, resolver.Client{HasNextServer: true}, client, server)
	}
}
