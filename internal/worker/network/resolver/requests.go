package resolver

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/internal/wire/directory"
)

// A request is an empty file for a name that a task has resolved, or has asked for on a large network. Its modification time is that of
// its creation until the agent has fetched the name, and then that of the last query.

func (d Directory) getRequestsPath() string { return filepath.Join(string(d), "requests") }

func (d Directory) getRequestPath(name directory.Selection) string {
	return filepath.Join(d.getRequestsPath(), url.PathEscape(name.Scope+" "+name.Name))
}

// AddRequest asks the agent to follow name, and returns the modification time of the request.
func (d Directory) AddRequest(name directory.Selection) (time.Time, error) {
	if info, err := os.Stat(d.getRequestPath(name)); err == nil {
		return info.ModTime(), nil
	}
	if entries, _ := os.ReadDir(d.getRequestsPath()); len(entries) >= MaxRequests {
		return time.Time{}, fmt.Errorf("%d names have been requested", len(entries))
	}
	return time.Now(), errors.Join(
		os.MkdirAll(d.getRequestsPath(), 0o700),
		os.WriteFile(d.getRequestPath(name), nil, 0o600),
	)
}

// renewRequest records a query for a name that the agent has fetched. After a failure, the agent may drop the name earlier.
func (d Directory) renewRequest(name directory.Selection) {
	if usedAt, err := d.AddRequest(name); err == nil && time.Since(usedAt) >= requestRenewalInterval {
		_ = os.Chtimes(d.getRequestPath(name), time.Time{}, time.Now())
	}
}

// IsRequestOlderThan reports whether name has a request whose modification time is more than age ago.
func (d Directory) IsRequestOlderThan(name directory.Selection, age time.Duration) bool {
	info, err := os.Stat(d.getRequestPath(name))
	return err == nil && time.Since(info.ModTime()) > age
}

// HasRequest reports whether name has been requested.
func (d Directory) HasRequest(name directory.Selection) bool {
	_, err := os.Stat(d.getRequestPath(name))
	return err == nil
}

// ListRequests returns the requested names, the most recently used first.
func (d Directory) ListRequests() []directory.Selection {
	// The directory does not exist before the first request.
	entries, _ := os.ReadDir(d.getRequestsPath())
	requestedAt := map[directory.Selection]time.Time{}
	for _, entry := range entries {
		text, _ := url.PathUnescape(entry.Name())
		scope, name, isValid := strings.Cut(text, " ")
		if info, err := entry.Info(); isValid && err == nil {
			requestedAt[directory.Selection{Scope: scope, Name: name}] = info.ModTime()
		}
	}
	return slices.SortedFunc(maps.Keys(requestedAt), func(a, b directory.Selection) int {
		return requestedAt[b].Compare(requestedAt[a])
	})
}

// RemoveRequest withdraws a request. If that fails, ListRequests returns it again.
func (d Directory) RemoveRequest(name directory.Selection) { _ = os.Remove(d.getRequestPath(name)) }
