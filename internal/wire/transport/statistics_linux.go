package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// readStatistics fails unless the socket is an open, plain TCP connection.
func (s *socket) readStatistics() (path pathStatistics, ok bool) {
	if s.raw == nil {
		return path, false
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		// Kernels before 4.19, and some sandboxes, do not count the sent bytes.
		if ok = err == nil && info.Bytes_sent > 0; !ok {
			return
		}
		path = pathStatistics{
			roundTrip:         time.Duration(info.Rtt) * time.Microsecond,
			minRoundTrip:      time.Duration(info.Min_rtt) * time.Microsecond,
			outstandingBytes:  int(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked) + int(info.Notsent_bytes),
			unsentBytes:       int(info.Notsent_bytes),
			acknowledgedBytes: info.Bytes_acked,
			sentSegments:      info.Data_segs_out,
			lostSegments:      info.Total_retrans - info.Dsack_dups,
			isStalled:         info.Unacked >= info.Snd_cwnd || info.Notsent_bytes+info.Sacked+info.Lost > 0,
			segmentBytes:      int(info.Snd_mss),
		}
		if info.Retransmits > 0 && time.Duration(info.Rto)*time.Microsecond > maxRetransmissionTimeout {
			path.backedOffCount = 1
		}
	})
	return path, ok
}
