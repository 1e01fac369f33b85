package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http/httptrace"
	"net/netip"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

// Tasks share the machine's ports, so the task that is being replaced, or any other process, may respond to a probe.

var probeAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// probeOwnListener is driver.ProbeNetwork that passes only if a descendant of rootPID responds.
func probeOwnListener(ctx context.Context, check *api.HealthCheck, rootPID int) error {
	port := uint16(cmp.Or(check.HttpPort, check.TcpPort))
	foreignError := fmt.Errorf("port %d is served by a process that does not belong to this task", port)
	for range maxSharedPortAttempts {
		listeners, err := listSockets(port, 0)
		if err != nil || len(listeners) == 0 {
			return cmp.Or(err, fmt.Errorf("no process listens on %v", netip.AddrPortFrom(probeAddress, port)))
		}
		ownedCount, err := countOwnedSockets(rootPID, listeners)
		if err != nil || ownedCount == 0 {
			return cmp.Or(err, foreignError)
		}
		if ownedCount == len(listeners) || check.HttpPort == 0 {
			return driver.ProbeNetwork(ctx, check, probeAddress.String())
		}
		// With SO_REUSEPORT, the kernel selects one of the listeners for each connection.
		var isOwned bool
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isOwned = isAcceptedBy(ctx, rootPID, port, info.Conn) }}
		if err := driver.ProbeNetwork(httptrace.WithClientTrace(ctx, trace), check, probeAddress.String()); isOwned || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return foreignError
}

// isAcceptedBy waits until a process has accepted connection, and reports whether it descends from rootPID.
func isAcceptedBy(ctx context.Context, rootPID int, port uint16, connection net.Conn) bool {
	// The server may accept and close the connection between two polls.
	ctx, cancel := context.WithTimeout(ctx, acceptTimeout)
	defer cancel()
	var accepted []string
	// After an error or a timeout, there is no socket to count.
	_ = wait.Until(ctx, acceptPollInterval, func() bool {
		var err error
		accepted, err = listSockets(port, connection.LocalAddr().(*net.TCPAddr).AddrPort().Port())
		return err != nil || len(accepted) > 0
	})
	ownedCount, _ := countOwnedSockets(rootPID, accepted)
	return ownedCount > 0
}

// listSockets returns, as the targets of links in /proc/PID/fd, the sockets of processes that serve port on probeAddress:
// the one that is connected to remotePort or, if that is 0, the listeners.
func listSockets(port, remotePort uint16) (sockets []string, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	//nolint:staticcheck // The suggested netlink interface needs a kernel module and address family that /proc does not.
	for _, readTable := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} {
		table, err := readTable()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, socket := range table {
			servesProbes := socket.LocalAddr.Equal(probeAddress.AsSlice()) || socket.LocalAddr.IsUnspecified()
			if socket.Inode != 0 && socket.LocalPort == uint64(port) && socket.RemPort == uint64(remotePort) && servesProbes {
				sockets = append(sockets, fmt.Sprintf("socket:[%d]", socket.Inode))
			}
		}
	}
	return sockets, nil
}

// countOwnedSockets returns how many of sockets are open in the descendants of rootPID, or in their sessions.
func countOwnedSockets(rootPID int, sockets []string) (int, error) {
	processes, err := listProcesses(func(int) bool { return true })
	isMember, remaining := map[int]bool{rootPID: true}, slices.Clone(sockets)
	for memberCount := 0; memberCount < len(isMember); {
		memberCount = len(isMember)
		for _, stat := range processes {
			if isMember[stat.PPID] || isMember[stat.Session] {
				isMember[stat.PID] = true
			}
		}
	}
	for pid := range isMember {
		process, openError := procfs.NewProc(pid)
		if openError != nil {
			// The process has exited.
			continue
		}
		targets, readError := process.FileDescriptorTargets()
		if errors.Is(readError, fs.ErrPermission) && pid != rootPID {
			// A process with file capabilities hides its descriptors, and must still be able to become healthy.
			return len(sockets), nil
		}
		remaining = slices.DeleteFunc(remaining, func(socket string) bool { return slices.Contains(targets, socket) })
	}
	return len(sockets) - len(remaining), err
}
