package overlay

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// polledSocket is a datagram socket that the periodic check reads without blocking. The zero value is closed.
type polledSocket struct {
	descriptor int
	isOpen     bool
}

func (s *polledSocket) open(n namespace.Namespace, family, protocol int) error {
	s.close()
	return n.Run(func() (err error) {
		s.descriptor, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
		s.isOpen = err == nil
		return err
	})
}

func (s *polledSocket) close() {
	if s.isOpen {
		_ = unix.Close(s.descriptor)
		s.isOpen = false
	}
}

// send drops a datagram that cannot be sent, which then counts as lost.
func (s *polledSocket) send(payload []byte, destination netip.AddrPort) {
	_ = unix.Sendto(
		s.descriptor,
		payload,
		0,
		&unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())},
	)
}

// drain calls receive, which may be nil, for each waiting datagram. It reports whether any has arrived, or been dropped
// for lack of room.
func (s *polledSocket) drain(receive func(payload []byte, sender netip.Addr)) (hasReceived bool) {
	var buffer [1024]byte
	for s.isOpen {
		length, sender, err := unix.Recvfrom(s.descriptor, buffer[:], 0)
		if err != nil && !errors.Is(err, unix.ENOBUFS) {
			break
		}
		hasReceived = true
		if address, isIPv4 := sender.(*unix.SockaddrInet4); isIPv4 && receive != nil {
			receive(buffer[:length], netip.AddrFrom4(address.Addr))
		}
	}
	return hasReceived
}
