//go:build !linux

package transport

// getOpenFileLimit returns 0: only Linux is asked for the limit.
func getOpenFileLimit() int64 { return 0 }
