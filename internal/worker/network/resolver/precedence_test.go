package resolver

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
)

func writeRecords(t *testing.T, writer *Writer, records map[Key]any) {
	for key, record := range records {
		writer.SetRecord(key, new(string(lo.Must(json.Marshal(record)))))
	}
	require.NoError(t, writer.Flush())
}

func createServiceRecord(address string) Name {
	return Name{Services: listAddresses(address), Tasks: listAddresses(address)}
}

func TestNameOfALaterNetworkWaitsForTheEarlierOnes(t *testing.T) {
	const ownAddress, sharedAddress = "10.0.0.1", "10.0.0.2"
	large := map[Key]any{GetNetworkKey("own"): Network{IsLarge: true}}
	for name, test := range map[string]struct {
		query            string
		initial, fetched map[Key]any
		// expected is empty for SERVFAIL.
		expected string
	}{
		"large network has the name":   {"redis.", large, map[Key]any{GetNameKey("own", "redis"): createServiceRecord(ownAddress)}, ownAddress},
		"large network lacks the name": {"redis.", large, map[Key]any{GetNameKey("own", "redis"): Name{}}, sharedAddress},
		"name is never fetched":        {"redis.", large, nil, ""},
		"tasks are never fetched":      {"tasks.redis.", large, nil, ""},
		"network is never fetched":     {"redis.", nil, nil, ""},
		"network arrives late": {
			"tasks.redis.", nil, map[Key]any{GetNetworkKey("own"): Network{}, GetNameKey("own", "redis"): createServiceRecord(ownAddress)}, ownAddress,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				records := Directory(t.TempDir())
				writer := NewWriter(records)
				writeRecords(t, writer, lo.Assign(test.initial, map[Key]any{
					GetClientKey(netip.MustParseAddr("127.0.0.1")): Client{Networks: []string{"own", "shared"}},
					GetNetworkKey("shared"):                        Network{}, GetNameKey("shared", "redis"): createServiceRecord(sharedAddress),
				}))
				// The query can be answered before the last record is written.
				var fetch sync.WaitGroup
				defer fetch.Wait()
				fetch.Go(func() {
					time.Sleep(time.Second)
					writeRecords(t, writer, test.fetched)
				})
				recorder := &recordingWriter{}
				newHandler(records, nil).ServeDNS(recorder, new(dns.Msg).SetQuestion(test.query, dns.TypeA))
				if test.expected == "" {
					require.Equal(t, dns.RcodeServerFailure, recorder.response.Rcode)
				} else {
					require.Equal(t, test.expected, dns.Field(recorder.response.Answer[0], 1))
				}
				require.Equal(t, test.initial != nil || test.fetched != nil, records.HasRequest(directory.Selection{Scope: "own", Name: "redis"}))
			})
		})
	}
}

func TestNameOfALaterNetworkResolvesWithoutTheAgent(t *testing.T) {
	const address = "10.0.0.2"
	for _, query := range []string{"db.", "tasks.db.", "task-7.", "redis.private.", "tasks.redis.private."} {
		synctest.Test(t, func(t *testing.T) {
			records := Directory(t.TempDir())
			writeRecords(t, NewWriter(records), map[Key]any{
				GetClientKey(netip.MustParseAddr("127.0.0.1")): Client{Networks: []string{"front", "private"}},
				GetNetworkKey("front"):                         Network{IsLarge: true}, GetNameKey("front", "db"): Name{},
				GetNetworkKey("private"): Network{}, GetTaskKey("private", "task-7"): Name{Hosts: listAddresses(address)},
				GetNameKey("private", "db"): createServiceRecord(address), GetNameKey("private", "redis"): createServiceRecord(address),
			})
			recorder := &recordingWriter{}
			newHandler(records, nil).ServeDNS(recorder, new(dns.Msg).SetQuestion(query, dns.TypeA))
			require.Len(t, recorder.response.Answer, 1, query)
			require.Equal(t, address, dns.Field(recorder.response.Answer[0], 1), query)
		})
	}
}

func TestNamesOfAGrownNetworkStayUntilItIsMarkedAsLarge(t *testing.T) {
	records, networkKey, nameKey := Directory(t.TempDir()), GetNetworkKey("own"), GetNameKey("own", "redis")
	writer := NewWriter(records)
	writeRecords(t, writer, map[Key]any{networkKey: Network{}, nameKey: createServiceRecord("10.0.0.1")})
	// A directory in place of the network's shard stops Flush at that write.
	shardPath := filepath.Join(records.getRecordsPath(), networkKey.getShardName())
	require.NoError(t, os.Remove(shardPath))
	require.NoError(t, os.Mkdir(shardPath, 0o700))
	writer.SetRecord(nameKey, nil)
	writer.SetRecord(networkKey, new(`{"is_large": true}`))
	require.Error(t, writer.Flush())
	require.True(t, records.readRecord(nameKey, new(Name)))

	require.NoError(t, os.Remove(shardPath))
	require.NoError(t, writer.Flush())
	require.False(t, records.readRecord(nameKey, new(Name)))
}
