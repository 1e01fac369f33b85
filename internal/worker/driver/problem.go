package driver

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
)

// LacksSpace reports whether the file system of directory is known to have less than minBytes or minInodes available.
func LacksSpace(directory string, minBytes, minInodes uint64) bool {
	var disk unix.Statfs_t
	if unix.Statfs(directory, &disk) != nil {
		return false
	}
	// A file system without a fixed number of blocks or inodes reports 0 for it.
	lacksBlocks := disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < minBytes
	lacksInodes := disk.Files > 0 && disk.Ffree < minInodes
	return lacksBlocks || lacksInodes
}

// AddSecretsProblem returns problem, which may be nil, combined with the fault of secretsDirectory, if it has one.
func AddSecretsProblem(problem *api.WorkerProblem, secretsDirectory string) *api.WorkerProblem {
	if !LacksSpace(secretsDirectory, minFreeSecretBytes, minFreeSecretInodes) && !errors.Is(unix.Access(secretsDirectory, unix.W_OK), unix.EROFS) {
		return problem
	}
	if !problem.BlocksTasks() {
		return &api.WorkerProblem{BlocksSecretFiles: true, Message: "the file system of --secrets-dir is full or read-only"}
	}
	combined := problem.CloneVT()
	combined.BlocksSecretFiles = true
	return combined
}
