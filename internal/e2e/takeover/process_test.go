package takeover

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// managerProcessVariable makes the test binary run a manager, whose memory then holds nothing of the test's.
const managerProcessVariable = "QUORATE_TAKEOVER_MANAGER"

func TestMain(m *testing.M) {
	if os.Getenv(managerProcessVariable) == "" {
		m.Run()
	} else if err := runManager(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runManager runs a manager that records its traffic, until standard input ends.
func runManager(keyDirectory, dataDirectory, address, trafficPath string) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	traffic, err := openTraffic(trafficPath)
	if err != nil {
		return err
	}
	defer traffic.Close()
	instance, err := manager.New(manager.Config{
		KeyDirectory: keyDirectory, DataDirectory: dataDirectory, Listener: listener,
		Network: &tappedNetwork{Network: transport.NewNetwork(nil), traffic: traffic},
	})
	if err != nil {
		return err
	}
	if err := instance.Run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// moveToProcess restarts member as a child process. Its garbage collector is off, so that its memory keeps
// everything that it has ever had on the heap.
func moveToProcess(t *testing.T, member *testcluster.Manager, trafficPath string) (pid int, stop func()) {
	t.Helper()
	member.Stop()
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, member.KeyDirectory, member.DataDirectory, member.Identity.Address, trafficPath)
	command.Env, command.Stderr = []string{managerProcessVariable + "=1", "GOGC=off"}, os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	process, err := child.Start(command, child.Config{Name: member.Identity.Name})
	require.NoError(t, err)
	stop = sync.OnceFunc(func() { assert.NoError(t, errors.Join(input.Close(), process.Wait())) })
	t.Cleanup(stop)
	return process.PID(), stop
}

// scanMemory calls visit with every writable mapping of the child process pid that has resident pages, in chunks
// that overlap by more than the longest searched value.
func scanMemory(t *testing.T, pid int, visit func(chunk []byte)) (byteCount int64) {
	t.Helper()
	const chunkBytes, overlapBytes = 4 << 20, 4 << 10
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		prerequisite.SkipMissing(t, "this system does not let a process read the memory of its child: %v", err)
	}
	require.NoError(t, err)
	defer memory.Close()
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
	require.NoError(t, err)
	var start, end uint64
	var permissions string
	chunk := make([]byte, chunkBytes+overlapBytes)
	for lines := bufio.NewScanner(strings.NewReader(string(mappings))); lines.Scan(); {
		fields := strings.Fields(lines.Text())
		if strings.Contains(fields[0], "-") {
			_, err := fmt.Sscanf(lines.Text(), "%x-%x %s", &start, &end, &permissions)
			require.NoError(t, err)
		}
		if fields[0] != "Rss:" || fields[1] == "0" || !strings.HasPrefix(permissions, "rw") {
			continue
		}
		for offset := start; offset < end; offset += chunkBytes {
			// A thread's stack can be unmapped meanwhile. The positive controls show that the heap was read.
			length, _ := memory.ReadAt(chunk[:min(uint64(len(chunk)), end-offset)], int64(offset))
			visit(chunk[:length])
			byteCount += int64(length)
		}
	}
	return byteCount
}
