package docker

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// findProblem returns the gravest fault that keeps this worker from running some containers, or nil. engineDirectory
// is the engine's data root, or "" if that is unknown.
func (d *Driver) findProblem(engineDirectory string) *api.WorkerProblem {
	for _, directory := range []string{engineDirectory, d.config.Directory} {
		if isDiskFull(directory) {
			return overlay.NewProblem(
				api.ProblemScope_PROBLEM_SCOPE_CONTAINERS,
				fmt.Errorf("the disk of %s is full", directory),
			)
		}
	}
	if d.router == nil {
		return overlay.NewProblem(api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS, d.routerError)
	}
	return d.router.GetProblem()
}

// isDiskFull reports whether the file system of directory is known to lack the room for another container.
func isDiskFull(directory string) bool {
	var disk unix.Statfs_t
	if unix.Statfs(directory, &disk) != nil {
		return false
	}
	// A file system without a fixed number of blocks or inodes reports 0 for it.
	lacksBlocks := disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < minFreeDiskBytes
	lacksInodes := disk.Files > 0 && disk.Ffree < minFreeInodes
	return lacksBlocks || lacksInodes
}
