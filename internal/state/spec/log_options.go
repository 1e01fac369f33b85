package spec

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
)

// The engine interprets log options in its own process, outside the limits of the task: it executes a tag as a Go template, and
// allocates the buffer of the mode non-blocking. Without a grant, the options must therefore bound its memory and its files.

const (
	maxSafeLogOptionLength = 256
	maxSafeLogFileBytes    = 1 << 30
	maxSafeLogFileCount    = 100
	maxSafeLogBufferBytes  = 32 << 20
)

// safeTagFields are the fields of a tag that the engine replaces with a short name or ID.
var safeTagFields = []string{".ID", ".FullID", ".Name", ".ImageID", ".ImageFullID", ".ImageName", ".DaemonName", ".Hostname"}

// listMissingLogOptionPermissions returns the permission for the driver of logging, if that is a local one with an unsafe option.
func listMissingLogOptionPermissions(logging *api.Logging, granted []string) []string {
	permission := permissionLogDriver + logging.ResolveDriver()
	isUnsafe := func(option *api.Label) bool { return !isSafeLogOption(option.GetKey(), option.GetValue()) }
	if logging.WritesLocalFiles() && slices.ContainsFunc(logging.GetOptions(), isUnsafe) && !slices.Contains(granted, permission) {
		return []string{permission}
	}
	return nil
}

func isSafeLogOption(key, value string) bool {
	if len(value) > maxSafeLogOptionLength {
		return false
	}
	switch key {
	case "compress", "labels", "labels-regex", "env", "env-regex":
		return true
	case "mode":
		// The buffer of the mode non-blocking counts only the bytes of lines, so max-buffer-size does not bound its memory.
		return value == "" || value == "blocking"
	case "tag":
		return isSafeLogTag(value)
	case "max-size":
		return isSizeAtMost(value, maxSafeLogFileBytes)
	case "max-buffer-size":
		return isSizeAtMost(value, maxSafeLogBufferBytes)
	case "max-file":
		count, err := strconv.ParseUint(value, 10, 64)
		return err == nil && count <= maxSafeLogFileCount
	}
	return false
}

// isSafeLogTag reports whether each action of the template tag is one of safeTagFields.
func isSafeLogTag(tag string) bool {
	for _, part := range strings.Split(tag, "{{")[1:] {
		if action, _, isClosed := strings.Cut(part, "}}"); !isClosed || !slices.Contains(safeTagFields, strings.Trim(action, " ")) {
			return false
		}
	}
	return true
}

// isSizeAtMost reports whether size, such as "10m" or "1.5 MiB", is at most maxBytes. It takes every unit as binary, and rounds a
// fraction up.
func isSizeAtMost(size string, maxBytes uint64) bool {
	number, shift := strings.TrimRight(size, " bBiI"), 0
	if index := strings.IndexAny(number, "kKmMgG"); index >= 0 && index == len(number)-1 {
		number, shift = strings.TrimRight(number[:index], " "), 10*(1+strings.IndexByte("kKmMgG", number[index])/2)
	}
	whole, fraction, _ := strings.Cut(number, ".")
	count, err := strconv.ParseUint(cmp.Or(whole, "0"), 10, 32)
	if strings.Trim(fraction, "0") != "" {
		count++
	}
	return err == nil && strings.Trim(fraction, "0123456789") == "" && count<<shift <= maxBytes
}
