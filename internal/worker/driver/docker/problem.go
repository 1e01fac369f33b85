package docker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// findProblem returns the most severe fault that keeps this worker from running some containers, or nil.
func (d *Driver) findProblem(setup engineSetup) *api.WorkerProblem {
	if setup.accessError != nil && !d.lacksFileAccess {
		return overlay.NewProblem(api.ProblemScope_PROBLEM_SCOPE_CONTAINERS, fmt.Errorf("the engine has changed, so restart the worker: %w", setup.accessError))
	}
	problem := d.findDiskOrNetworkProblem(setup.directories)
	if d.lacksFileAccess {
		problem.BlocksSecretFiles = true
	}
	return driver.AddSecretsProblem(problem, d.config.SecretsDirectory)
}

func (d *Driver) findDiskOrNetworkProblem(engineDirectories []string) *api.WorkerProblem {
	for _, directory := range slices.Concat(engineDirectories, []string{d.config.Directory}) {
		if driver.LacksSpace(directory, minFreeDiskBytes, minFreeInodes) {
			return overlay.NewProblem(
				api.ProblemScope_PROBLEM_SCOPE_CONTAINERS,
				fmt.Errorf("the disk of %s is full", directory),
			)
		}
	}
	if err := d.checkDisksWritable(engineDirectories); err != nil {
		return overlay.NewProblem(api.ProblemScope_PROBLEM_SCOPE_CONTAINERS, err)
	}
	if d.routerError != nil {
		return overlay.NewProblem(api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS, d.routerError)
	}
	return d.router.GetProblem()
}

// checkDisksWritable writes nothing, so it neither wears a disk nor blocks on a frozen one.
func (d *Driver) checkDisksWritable(engineDirectories []string) error {
	file, err := os.OpenFile(d.lock.Path(), os.O_WRONLY, 0)
	if err == nil {
		_ = file.Close()
	} else if errors.Is(err, unix.EROFS) || errors.Is(err, unix.EIO) {
		return fmt.Errorf("the disk of %s is read-only or has failed", d.config.Directory)
	}
	if index := slices.IndexFunc(engineDirectories, d.isFileSystemReadOnly); index >= 0 {
		return fmt.Errorf("the disk of %s is read-only", engineDirectories[index])
	}
	return nil
}

// isFileSystemReadOnly reads the state of the file system of directory, and not that of its mount: the agent may lack
// access to the engine's directory, or have a read-only view of it.
func (d *Driver) isFileSystemReadOnly(directory string) bool {
	// In a container, the agent may lack the directory, and have a read-only root.
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	table, err := os.Open(filepath.Join(d.config.procDirectory, "self/mountinfo"))
	if err != nil {
		return false
	}
	defer table.Close()
	mounts, _ := mountinfo.GetMountsFromReader(table, func(info *mountinfo.Info) (skip, stop bool) {
		return info.Mountpoint != resolved && !isBelow(resolved, info.Mountpoint), false
	})
	innermost := &mountinfo.Info{}
	for _, info := range mounts {
		if len(info.Mountpoint) >= len(innermost.Mountpoint) {
			innermost = info
		}
	}
	// After an error, ext4 of Linux 6.15 and later shows the second option instead of the first.
	options := strings.Split(innermost.VFSOptions, ",")
	return slices.Contains(options, "ro") || slices.Contains(options, "emergency_ro")
}
