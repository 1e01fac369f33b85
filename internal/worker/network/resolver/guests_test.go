package resolver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
)

func TestLargeGuestScopeDelaysNoQueryForAnotherDomain(t *testing.T) {
	records, guests := Directory(t.TempDir()), directory.GetGuestScope("public")
	writer := NewWriter(records)
	writer.SetRecord(GetNetworkKey("public"), new(`{}`))
	writer.SetRecord(GetNetworkKey(guests), new(`{"is_large": true}`))
	require.NoError(t, writer.Flush())
	for name, expected := range map[string]string{
		"example.com": "", "shop_web": "shop_web", "tasks.shop_web": "shop_web", "2.0.66.10.in-addr.arpa": "2.0.66.10.in-addr.arpa",
	} {
		l := lookup{directory: records, networks: []string{"public", guests}}
		require.Nil(t, l.findAnswer(name))
		if expected == "" {
			require.Empty(t, l.pending)
		} else {
			require.Contains(t, l.pending, directory.Selection{Scope: guests, Name: expected})
		}
	}
}
