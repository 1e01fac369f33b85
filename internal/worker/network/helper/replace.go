package helper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FileSelector reports whether descriptor is the expected file.
type FileSelector func(descriptor int) bool

// ReplaceIfOutdated restarts the helper if it runs another executable than the caller. For each of selectors, the successor gets
// the matching file of its predecessor, so a socket stays open, and queues what arrives meanwhile.
func (p Process) ReplaceIfOutdated(ctx context.Context, selectors []FileSelector) error {
	candidates, err := procfs.AllProcs()
	index := slices.IndexFunc(candidates, p.isInstance)
	if index < 0 {
		return err
	}
	instance := candidates[index]
	own, ownErr := os.Stat("/proc/self/exe")
	running, runningErr := os.Stat(fmt.Sprintf("/proc/%d/exe", instance.PID))
	if err := errors.Join(ownErr, runningErr); err != nil || os.SameFile(own, running) {
		return err
	}
	return p.replaceInstance(ctx, instance, selectors)
}

func (p Process) replaceInstance(ctx context.Context, instance procfs.Proc, selectors []FileSelector) error {
	pidfd, err := unix.PidfdOpen(instance.PID, 0)
	if err != nil {
		return fmt.Errorf("open the process of %s: %w", p.Name, err)
	}
	defer unix.Close(pidfd)
	// The PID may have been reused before PidfdOpen.
	if !p.isInstance(instance) {
		return nil
	}
	// The helper may have moved its files to other descriptors.
	descriptors, err := instance.FileDescriptors()
	if err != nil {
		return err
	}
	files := make([]*os.File, len(selectors))
	for index, isSelected := range selectors {
		if files[index], err = copyFile(pidfd, descriptors, isSelected); err != nil {
			return fmt.Errorf("copy file %d of %s: %w", index, p.Name, err)
		}
		defer files[index].Close()
	}
	if err := p.Stop(ctx); err != nil {
		return err
	}
	return p.Start(files...)
}

func copyFile(pidfd int, descriptors []uintptr, isSelected FileSelector) (*os.File, error) {
	for _, descriptor := range descriptors {
		copied, err := unix.PidfdGetfd(pidfd, int(descriptor), 0)
		switch {
		case errors.Is(err, unix.EBADF):
			// The process has closed it since the listing.
		case err != nil:
			return nil, err
		case isSelected(copied):
			return os.NewFile(uintptr(copied), "inherited"), nil
		default:
			_ = unix.Close(copied)
		}
	}
	return nil, os.ErrNotExist
}
