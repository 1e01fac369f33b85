package docker

import (
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/gate"
)

func (e *fakeEngine) enableGates() {
	e.config.lacksGates = false
	e.closeDriver()
	// A short EngineTimeout applies only from the next restart, so that it cannot hold the start.
	timeout := e.config.EngineTimeout
	e.config.EngineTimeout = 0
	e.restartAgent()
	e.config.EngineTimeout = timeout
}

// launchJob starts task 1 below an init, with the stop signal SIGUSR1.
func (e *fakeEngine) launchJob() *fakeContainer {
	e.enableGates()
	request := createTask(1)
	request.RunsToCompletion, request.Spec.StopSignal = true, "SIGUSR1"
	c := e.launchTask(request)
	require.True(e.t, e.getStatus(1).Healthy)
	e.waitUntil("the gate's record", func() (hasRun bool) {
		e.configure(func() { hasRun = c.run != nil })
		return hasRun
	})
	return c
}

// startFakeGate acts as the gate of c, if it has one.
func (e *fakeEngine) startFakeGate(c *fakeContainer) {
	for _, mounted := range c.HostConfig.Mounts {
		if mounted.Target == gate.MountPath {
			// The path of the directory may exceed the size of a socket address.
			link := filepath.Join(filepath.Dir(e.config.Host[len("unix://"):]), c.id)
			lo.Must0(os.Symlink(mounted.Source, link))
			connection := lo.Must(net.Dial("unixpacket", filepath.Join(link, "socket")))
			go func() {
				run, _ := serveFakeGate(connection.(*net.UnixConn))
				e.configure(func() { c.run = run })
			}()
		}
	}
}

// serveFakeGate records the start, and returns the locked record and the path of the command, unless the gate is not released.
func serveFakeGate(connection *net.UnixConn) (run *os.File, path string) {
	defer connection.Close()
	buffer, control := make([]byte, 64), make([]byte, 64)
	_, controlLength, _, _, _ := connection.ReadMsgUnix(buffer, control)
	if controlLength <= 0 {
		return nil, ""
	}
	message := lo.Must(unix.ParseSocketControlMessage(control[:controlLength]))[0]
	run = os.NewFile(uintptr(lo.Must(unix.ParseUnixRights(&message))[0]), "record")
	lo.Must0(binary.Write(run, binary.NativeEndian, uint32(1)))
	length, _ := connection.Read(buffer)
	return run, string(buffer[:length])
}

// recordExit ends the gate of c after signals and the command's exit. The engine does not notice that.
func (e *fakeEngine) recordExit(c *fakeContainer, exitCode int, signals ...syscall.Signal) {
	var signalMask uint64
	for _, signal := range signals {
		signalMask |= 1 << (signal - 1)
	}
	e.configure(func() {
		require.NoError(e.t, binary.Write(c.run, binary.NativeEndian, [3]uint32{1, uint32(exitCode) << 8, 0}))
		require.NoError(e.t, binary.Write(c.run, binary.NativeEndian, signalMask))
		require.NoError(e.t, c.run.Close())
	})
}
