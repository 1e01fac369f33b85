package transport

import (
	"strings"

	"golang.org/x/sys/unix"
)

// lossBasedAlgorithms is in order of preference. Linux permits Reno to every process.
var lossBasedAlgorithms = []string{"cubic", "reno"}

// disableRetransmissionBackoff keeps the first six retransmission timeouts from doubling while few packets are in flight. A trunk shares
// a lossy link with thousands of connections, and three doublings would delay the heartbeats of all of them by 4 s.
func (s *socket) disableRetransmissionBackoff() {
	if s.raw != nil {
		// After a failure, the timeouts double.
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		})
	}
}

// replaceBBR selects a loss-based congestion control for the socket, if the host's default is BBR.
//
// Every 10 s, BBR limits a flow that is never idle to four packets for 200 ms, to measure its round trip. The blocks
// and votes behind them are then late enough to depose an honest leader.
func (s *socket) replaceBBR() {
	if s.raw == nil {
		return
	}
	// After a failure, the stream works with the host's algorithm.
	_ = s.raw.Control(func(descriptor uintptr) {
		current, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if err != nil || !strings.HasPrefix(current, "bbr") {
			return
		}
		for _, algorithm := range lossBasedAlgorithms {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
			if err == nil {
				return
			}
		}
	})
}
