// Package resolver is the DNS server of a worker's containers, and tells other workers which of them still exist. It is
// a helper process, so that names keep resolving while no agent runs, and it communicates with the agent only through
// the files in a Directory.
package resolver

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/internal/storage"
)

// recordsName changes with the format of the records. The resolver of the previous release reads them until the agent has
// replaced it.
const recordsName = "records-v1"

// Key identifies a record. Its first byte is its class. A Writer stores the classes in ascending order, and then deletes
// records in descending order, so a reader that finds a Network also finds its names and clients.
type Key string

// GetNameKey returns the key of a Name that a service or a spec's host name gives.
func GetNameKey(network, name string) Key { return Key("1" + network + " " + name) }

// GetTaskKey returns the key of a Name that every task has: its default host name, or its name under in-addr.arpa.
func GetTaskKey(network, name string) Key { return Key("1" + network + "#" + name) }

// GetClientKey returns the key of a Client.
func GetClientKey(address netip.Addr) Key { return Key("2" + address.String()) }

// GetNetworkKey returns the key of a Network. It is absent while the agent has yet to fetch the network.
func GetNetworkKey(network string) Key { return Key("3" + network) }

// ProbeKey is the key of the bytes that the resolver appends to each probe.
const ProbeKey Key = "4"

// GetProbeSuffixKey returns the key of the bytes that follow those with ProbeKey in a response to the gateway of one worker.
func GetProbeSuffixKey(gateway netip.Addr) Key { return Key("7" + gateway.String()) }

// Client is a local task.
type Client struct {
	Networks []string `json:"networks,omitempty"`
	// IsInternal makes all other names nonexistent.
	IsInternal bool `json:"is_internal,omitempty"`
	// Servers replaces the machine's DNS servers.
	Servers []netip.Addr `json:"servers,omitempty"`
	// HasNextServer makes the resolver refuse other names, so that the task asks the next server in its own list.
	HasNextServer bool `json:"has_next_server,omitempty"`
}

// Network describes the names of a network.
type Network struct {
	// IsLarge is set if the agent fetches names on request. Otherwise a name without a record does not exist.
	IsLarge bool `json:"is_large,omitempty"`
}

// Name holds the responses for a name. If it is empty, the name does not exist.
type Name struct {
	// Services, Tasks and Peers are the addresses of NAME, tasks.NAME and peers.NAME.
	Services []netip.Addr `json:"services,omitempty"`
	Tasks    []netip.Addr `json:"tasks,omitempty"`
	Peers    []netip.Addr `json:"peers,omitempty"`
	// ByService divides Tasks and Peers by virtual address.
	ByService map[netip.Addr]ServiceTasks `json:"by_service,omitempty"`
	// Hosts holds the tasks with the host name NAME. A service of that name takes precedence.
	Hosts []netip.Addr `json:"hosts,omitempty"`
	// AreHostsFallback is set if no task in Hosts is serving.
	AreHostsFallback bool `json:"are_hosts_fallback,omitempty"`
	// Pointer is the host name of an address.
	Pointer string `json:"pointer,omitempty"`
}

// CombineServices derives Services, Tasks and Peers from ByService. Of several services with one name, Services and Tasks
// hold only those with the best rank, so a service that is scaled to 0 or still starting gets no clients of a running one.
func (n *Name) CombineServices() {
	n.Services, n.Tasks, n.Peers = nil, nil, nil
	bestRank := 0
	for _, service := range n.ByService {
		bestRank = max(bestRank, service.getRank())
	}
	for _, address := range slices.SortedFunc(maps.Keys(n.ByService), netip.Addr.Compare) {
		service := n.ByService[address]
		if service.getRank() == bestRank {
			n.Services, n.Tasks = append(n.Services, address), append(n.Tasks, service.Tasks...)
		}
		n.Peers = append(n.Peers, service.Peers...)
	}
}

// ServiceTasks holds the addresses of tasks.NAME and peers.NAME that belong to one service.
type ServiceTasks struct {
	Tasks []netip.Addr `json:"tasks,omitempty"`
	Peers []netip.Addr `json:"peers,omitempty"`
	// IsServing is set if Tasks holds serving tasks, and not stopping ones.
	IsServing bool `json:"is_serving,omitempty"`
}

// getRank is 3 with a serving task, 2 with a stopping one, 1 with a starting one, and otherwise 0.
func (s ServiceTasks) getRank() int {
	switch {
	case s.IsServing:
		return 3
	case len(s.Tasks) > 0:
		return 2
	case len(s.Peers) > 0:
		return 1
	}
	return 0
}

// Directory holds the records, the resolver's log, and the requested names. It need not be durable.
type Directory string

func (d Directory) getRecordsPath() string { return filepath.Join(string(d), recordsName) }

func (k Key) getShardName() string {
	if k[0] == endpointStateClass {
		k = k[:strings.IndexByte(string(k), ' ')]
	}
	return fmt.Sprintf("%c-%d", k[0], crc32.ChecksumIEEE([]byte(k))%shardCount)
}

// readRecord reports whether the record with key exists.
func (d Directory) readRecord(key Key, record any) bool {
	var shard map[Key]json.RawMessage
	encoded, err := os.ReadFile(filepath.Join(d.getRecordsPath(), key.getShardName()))
	return err == nil && json.Unmarshal(encoded, &shard) == nil && json.Unmarshal(shard[key], record) == nil
}

// Writer stores records. It is not safe for concurrent use.
type Writer struct {
	directory Directory
	shards    map[string]map[Key]json.RawMessage
	// changedShards holds the names of the shards that differ from their files.
	changedShards map[string]bool
	// deletedKeys holds the records that the next Flush removes from shards.
	deletedKeys map[Key]bool
	// flushed describes the directory of records after the last Flush. It is nil if the files are unknown.
	flushed os.FileInfo
}

// NewWriter returns a writer whose first Flush replaces all records in directory.
func NewWriter(directory Directory) *Writer {
	return &Writer{directory: directory, shards: map[string]map[Key]json.RawMessage{}, changedShards: map[string]bool{}, deletedKeys: map[Key]bool{}}
}

// SetRecord adds or changes a record, whose value is JSON. A nil value deletes it.
func (w *Writer) SetRecord(key Key, value *string) {
	if value == nil {
		w.deletedKeys[key] = true
		return
	}
	delete(w.deletedKeys, key)
	name := key.getShardName()
	if w.shards[name] == nil {
		w.shards[name] = map[Key]json.RawMessage{}
	}
	w.shards[name][key], w.changedShards[name] = json.RawMessage(*value), true
}

// Flush writes the changed records, or all of them if something else has added or removed a file.
func (w *Writer) Flush() error {
	path := w.directory.getRecordsPath()
	current, err := os.Stat(path)
	isIntact := err == nil && w.flushed != nil && current.ModTime().Equal(w.flushed.ModTime()) &&
		current.Size() == w.flushed.Size()
	w.flushed = nil
	if !isIntact {
		if err := w.markAllChanged(); err != nil {
			return err
		}
	}
	if err := w.writeChangedShards(slices.All); err != nil {
		return err
	}
	for key := range w.deletedKeys {
		delete(w.shards[key.getShardName()], key)
		w.changedShards[key.getShardName()] = true
	}
	clear(w.deletedKeys)
	if err := w.writeChangedShards(slices.Backward); err != nil {
		return err
	}
	w.flushed, err = os.Stat(path)
	return err
}

// writeChangedShards passes the sorted names of the changed shards to iterate, and writes them in its order.
func (w *Writer) writeChangedShards(iterate func([]string) iter.Seq2[int, string]) error {
	for _, name := range iterate(slices.Sorted(maps.Keys(w.changedShards))) {
		if err := writeShard(filepath.Join(w.directory.getRecordsPath(), name), w.shards[name]); err != nil {
			return err
		}
	}
	clear(w.changedShards)
	return nil
}

func (w *Writer) markAllChanged() error {
	if err := os.MkdirAll(w.directory.getRecordsPath(), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(w.directory.getRecordsPath())
	for _, entry := range entries {
		w.changedShards[entry.Name()] = true
	}
	for name := range w.shards {
		w.changedShards[name] = true
	}
	return err
}

func writeShard(path string, shard map[Key]json.RawMessage) error {
	if len(shard) == 0 {
		return os.RemoveAll(path)
	}
	encoded, err := json.Marshal(shard)
	if err != nil {
		return err
	}
	return storage.WriteUnsyncedFile(path, encoded, time.Time{})
}
