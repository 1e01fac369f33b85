package bootstrap

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
)

// portLocks keeps the UDP sockets of ListenOnLoopback from the garbage collector, which would close them.
var portLocks sync.Map

// ListenOnLoopback listens on a random free port of 127.0.0.1, which stays reserved until the process exits, so that a
// restarted manager can bind it again. While the listener is closed, no outgoing connection takes the port, whatever
// the ephemeral range. Nor does another call in any process, because this one holds the UDP port of the same number.
func ListenOnLoopback() (listener net.Listener, err error) {
	for range maxListenAttempts {
		port := minLoopbackPort + rand.IntN(maxLoopbackPort-minLoopbackPort)
		address := fmt.Sprintf("127.0.0.1:%d", port)
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		var descriptor int
		if descriptor, err = reservePort(port); err == nil {
			if listener, err = net.Listen("tcp", address); err == nil {
				portLocks.Store(address, lock)
				return listener, nil
			}
			_ = syscall.Close(descriptor)
		}
		_ = lock.Close()
	}
	return nil, fmt.Errorf("no free loopback port in %d attempts: %w", maxListenAttempts, err)
}

// reservePort returns a TCP socket that is bound to port and does not listen. Linux then gives the port to no outgoing
// connection, and still to a listener, because both sockets have SO_REUSEADDR. Holding a listener instead would make a
// dead manager accept connections.
func reservePort(port int) (descriptor int, err error) {
	if descriptor, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0); err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	if err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		_ = syscall.Close(descriptor)
		return 0, fmt.Errorf("reserve port %d: %w", port, err)
	}
	return descriptor, nil
}
