package transport

import (
	"math"

	"golang.org/x/sys/unix"
)

// getOpenFileLimit returns the number of files that the process may have open, or 0 if that is unknown.
func getOpenFileLimit() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int64(min(limit.Cur, math.MaxInt64))
}
