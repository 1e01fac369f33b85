// Package resolver is the DNS server of a worker's containers. It is a process of its own, so that names keep resolving
// while no agent runs, and it communicates with the agent only through Files.
//
// A program that imports the package runs as the resolver, and not as itself, if its first argument is ProgramName.
package resolver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/internal/wire/directory"
)

// tableVersion must not change without a way to replace running resolvers, which an agent of a later release adopts.
const tableVersion = 1

// Table is all that the resolver knows.
type Table struct {
	FormatVersion int                   `json:"format_version"`
	Clients       map[netip.Addr]Client `json:"clients"`
	Networks      map[string]*Network   `json:"networks"`
}

// Client is a local task.
type Client struct {
	Networks []string `json:"networks"`
	// IsInternal makes all other names nonexistent.
	IsInternal bool `json:"is_internal"`
	// HasOwnServers makes the resolver refuse other names, so that the engine asks the task's next server.
	HasOwnServers bool `json:"has_own_servers"`
}

// Network holds the names of one network. With neither flag, the agent has yet to fetch it.
type Network struct {
	Names map[string]Addresses `json:"names"`
	// IsComplete is set if no other name exists, and IsLarge if the agent fetches other names on request.
	IsComplete bool `json:"is_complete"`
	IsLarge    bool `json:"is_large"`
}

// Addresses holds the addresses of NAME and to tasks.NAME. Without Services, the name does not exist.
type Addresses struct {
	Services []netip.Addr `json:"services"`
	Tasks    []netip.Addr `json:"tasks"`
}

// Files is the directory that holds the table, the lock of the running resolver, and an empty file for each name that a
// task has resolved, or has requested on a large network.
type Files string

func (f Files) getTablePath() string        { return filepath.Join(string(f), "names.json") }
func (f Files) getRequestDirectory() string { return filepath.Join(string(f), "requests") }

func (f Files) getRequestPath(name directory.Selection) string {
	return filepath.Join(f.getRequestDirectory(), url.PathEscape(name.Scope+" "+name.Name))
}

// WriteTable atomically replaces the table. It need not be durable, because a restart of the machine ends all tasks.
func (f Files) WriteTable(table Table) error {
	table.FormatVersion = tableVersion
	encoded, err := json.Marshal(table)
	temporaryPath := f.getTablePath() + ".new"
	if err := cmp.Or(err, os.MkdirAll(f.getRequestDirectory(), 0o700), os.WriteFile(temporaryPath, encoded, 0o600)); err != nil {
		return err
	}
	return os.Rename(temporaryPath, f.getTablePath())
}

// addRequest asks the agent to follow name, and returns when that was first done.
func (f Files) addRequest(name directory.Selection) (time.Time, error) {
	if info, err := os.Stat(f.getRequestPath(name)); err == nil {
		return info.ModTime(), nil
	}
	if entries, _ := os.ReadDir(f.getRequestDirectory()); len(entries) >= maxRequests {
		return time.Time{}, fmt.Errorf("%d names have been requested", len(entries))
	}
	return time.Now(), os.WriteFile(f.getRequestPath(name), nil, 0o600)
}

// ListRequests returns the requested names, newest first.
func (f Files) ListRequests() []directory.Selection {
	// The directory does not exist before the first table.
	entries, _ := os.ReadDir(f.getRequestDirectory())
	requestedAt := map[directory.Selection]time.Time{}
	for _, entry := range entries {
		text, _ := url.PathUnescape(entry.Name())
		scope, name, isValid := strings.Cut(text, " ")
		if info, err := entry.Info(); isValid && err == nil {
			requestedAt[directory.Selection{Scope: scope, Name: name}] = info.ModTime()
		}
	}
	return slices.SortedFunc(maps.Keys(requestedAt), func(a, b directory.Selection) int { return requestedAt[b].Compare(requestedAt[a]) })
}

// RemoveRequest withdraws a request. If that fails, ListRequests returns it again.
func (f Files) RemoveRequest(name directory.Selection) { _ = os.Remove(f.getRequestPath(name)) }
