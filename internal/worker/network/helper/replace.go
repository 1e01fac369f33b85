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

// ReplaceIfOutdated restarts the helper if it runs another executable than the caller. The successor gets the fileCount files
// of its predecessor, so a socket among them stays open, and queues what arrives meanwhile.
func (p Process) ReplaceIfOutdated(ctx context.Context, fileCount int) error {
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
	return p.replaceInstance(ctx, instance, fileCount)
}

func (p Process) replaceInstance(ctx context.Context, instance procfs.Proc, fileCount int) error {
	pidfd, err := unix.PidfdOpen(instance.PID, 0)
	if err != nil {
		return fmt.Errorf("open the process of %s: %w", p.Name, err)
	}
	defer unix.Close(pidfd)
	// The PID may have been reused before PidfdOpen.
	if !p.isInstance(instance) {
		return nil
	}
	files := make([]*os.File, fileCount)
	for index := range files {
		descriptor, err := unix.PidfdGetfd(pidfd, FirstDescriptor+index, 0)
		if err != nil {
			return fmt.Errorf("copy descriptor %d of %s: %w", FirstDescriptor+index, p.Name, err)
		}
		files[index] = os.NewFile(uintptr(descriptor), p.Name)
		defer files[index].Close()
	}
	if err := p.Stop(ctx); err != nil {
		return err
	}
	return p.Start(files...)
}
