package docker

import (
	"os"
	"path/filepath"
	"strconv"
)

// The gates of 0.4.0, the release of feature level 4, write no record. These are the files that its agent leaves instead.

// hasLevel4ExitCodeLoss reports whether that release has found that the engine may have lost the exit code of t.
func (d *Driver) hasLevel4ExitCodeLoss(t *task) bool {
	return d.hasStateFile(t, ".exit-requested") || d.hasStateFile(t, ".exit-code-lost")
}

// isBehindLevel4Gate reports whether t has a gate that the agent of that release has not released.
func (d *Driver) isBehindLevel4Gate(t *task) bool {
	if d.router == nil {
		return false
	}
	_, err := os.Stat(filepath.Join(d.router.GetGatesDirectory(), strconv.FormatUint(t.ID, 10), "unreleased"))
	return err == nil
}
