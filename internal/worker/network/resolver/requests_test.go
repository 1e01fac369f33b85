package resolver

import (
	"os"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
)

func TestQueryRenewsTheRequestOfAFetchedName(t *testing.T) {
	records := Directory(t.TempDir())
	writeRecords(t, NewWriter(records), map[Key]any{
		GetNetworkKey("a"): Network{IsLarge: true}, GetNameKey("a", "db"): createServiceRecord("10.0.0.1"), GetNameKey("a", "absent"): Name{},
	})
	for name, isRenewed := range map[string]bool{"db": true, "absent": true, "pending": false} {
		selection := directory.Selection{Scope: "a", Name: name}
		lo.Must(records.AddRequest(selection))
		require.NoError(t, os.Chtimes(records.getRequestPath(selection), time.Time{}, time.Now().Add(-2*time.Hour)))
		(&lookup{directory: records, networks: []string{"a"}}).findAnswer(name)
		require.Equal(t, !isRenewed, records.IsRequestOlderThan(selection, time.Hour), name)
	}
}
