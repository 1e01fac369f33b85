package main

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/cluster/child"
)

// link is one direction between two nodes. An empty name stands for any client or worker.
type link struct{ from, to string }

// topology holds the delays and partitions that the proxies apply. It is safe for concurrent use.
type topology struct {
	maxRoundTrip time.Duration
	// getProcess returns the newest process of a manager, or nil.
	getProcess func(managerName string) *child.Process

	mutex      sync.Mutex
	faultyName string
	cutLinks   []link
	// healed is closed at the end of the current partition.
	healed chan struct{}
}

// findDialer returns the name of the manager that holds the other end of accepted, or "" if none does.
func (t *topology) findDialer(accepted net.Conn) string {
	for _, name := range managerNames {
		if process := t.getProcess(name); process != nil && holdsOtherEnd(process.PID(), accepted) {
			return name
		}
	}
	return ""
}

// holdsOtherEnd inspects the descriptors of the child pid, which is much cheaper than a list of the machine's sockets.
// It ignores the errors of a process that has exited, and of descriptors that are closed or are no sockets.
func holdsOtherEnd(pid int, accepted net.Conn) bool {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return false
	}
	defer unix.Close(pidfd)
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	descriptors, _ := process.FileDescriptors()
	return slices.ContainsFunc(descriptors, func(descriptor uintptr) bool {
		duplicate, err := unix.PidfdGetfd(pidfd, int(descriptor), 0)
		if err != nil {
			return false
		}
		defer unix.Close(duplicate)
		local, _ := unix.Getsockname(duplicate)
		remote, _ := unix.Getpeername(duplicate)
		return hasPortOf(local, accepted.RemoteAddr()) && hasPortOf(remote, accepted.LocalAddr())
	})
}

func hasPortOf(address unix.Sockaddr, expected net.Addr) bool {
	actual, isIPv4 := address.(*unix.SockaddrInet4)
	return isIPv4 && actual.Port == expected.(*net.TCPAddr).Port
}

// setFaulty applies to new connections.
func (t *topology) setFaulty(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.faultyName = name
}

// drawRoundTrip gives the faulty manager the shortest links among the managers. The leader policy then ranks it first,
// and the honest managers lag behind it.
func (t *topology) drawRoundTrip(connection link) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case connection.from == "":
		return rand.N(t.maxRoundTrip + 1)
	case connection.from == t.faultyName || connection.to == t.faultyName:
		return rand.N(t.maxRoundTrip/4 + 1)
	}
	return t.maxRoundTrip/2 + rand.N(t.maxRoundTrip/2+1)
}

// startPartition holds the bytes on links, as TCP would, until heal is called.
func (t *topology) startPartition(links []link) (heal func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	healed := make(chan struct{})
	t.cutLinks, t.healed = links, healed
	return func() { close(healed) }
}

func (t *topology) waitForLink(direction link) {
	t.mutex.Lock()
	isCut, healed := slices.Contains(t.cutLinks, direction), t.healed
	t.mutex.Unlock()
	if isCut {
		<-healed
	}
}
