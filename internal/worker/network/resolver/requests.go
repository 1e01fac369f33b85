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

// A request is an empty file for a name that a task has resolved, or has asked for on a large network.

func (d Directory) getRequestsPath() string { return filepath.Join(string(d), "requests") }

func (d Directory) getRequestPath(name directory.Selection) string {
	return filepath.Join(d.getRequestsPath(), url.PathEscape(name.Scope+" "+name.Name))
}

// AddRequest asks the agent to follow name, and returns when that was first done.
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

// HasRequest reports whether name has been requested.
func (d Directory) HasRequest(name directory.Selection) bool {
	_, err := os.Stat(d.getRequestPath(name))
	return err == nil
}

// ListRequests returns the requested names, newest first.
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
