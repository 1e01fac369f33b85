package memlock

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// getLockedKiB returns the resident memory of this process that the kernel cannot swap out.
func getLockedKiB() int {
	summary := lo.Must(os.ReadFile("/proc/self/smaps_rollup"))
	return lo.Must(strconv.Atoi(string(regexp.MustCompile(`Locked:\s+(\d+)`).FindSubmatch(summary)[1])))
}

func TestFilesAreLockedUntilUnlock(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "key"), make([]byte, 64<<10), 0o400))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o400))
	files := lo.Must(LockDirectory(directory))
	if lockedKiB := getLockedKiB(); lockedKiB != 64 {
		t.Errorf("%d KiB are locked, expected 64", lockedKiB)
	}
	if files.Unlock(); getLockedKiB() != 0 {
		t.Errorf("%d KiB are locked after Unlock, expected 0", getLockedKiB())
	}
}

func TestLaterAllocationsAreLockedUnlessTheLimitIsFinite(t *testing.T) {
	err := LockProcess()
	defer func() { require.NoError(t, unix.Munlockall()) }()
	lockedKiB := getLockedKiB()
	allocation := lo.Must(unix.Mmap(-1, 0, 32<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { require.NoError(t, unix.Munmap(allocation)) }()
	copy(allocation, bytes.Repeat([]byte{1}, len(allocation)))
	addedKiB := getLockedKiB() - lockedKiB
	if err == nil && addedKiB < len(allocation)>>10 || err != nil && (addedKiB != 0 || !strings.Contains(err.Error(), "RLIMIT_MEMLOCK")) {
		t.Errorf("LockProcess returned %v, and %d KiB of %d new KiB are locked", err, addedKiB, len(allocation)>>10)
	}
}
