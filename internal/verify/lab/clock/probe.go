package clock

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

const (
	// probeVersion is "QLC1".
	probeVersion  = 0x514c4331
	probeInterval = 500 * time.Millisecond
	// probesPerSample is the number of probes of which the fastest becomes a Sample.
	probesPerSample = 10
)

// packet is a probe and its reply, which have the same size. It carries times and nothing else.
type packet struct {
	Version   uint32
	SentAt    Time
	Reference Time
	RunStart  Time
}

// Sample is one measurement of the offset from the local clock to the reference clock.
type Sample struct {
	// Offset is the reference time minus the local time. Its error is at most half of RoundTrip,
	// and less to the extent that the two directions have equal delays.
	Offset    Time `json:"offset_us"`
	RoundTrip Time `json:"round_trip_us"`
}

func receivePacket(connection net.PacketConn) (packet, net.Addr, error) {
	for {
		var buffer [64]byte
		var received packet
		count, sender, err := connection.ReadFrom(buffer[:])
		if err != nil {
			return packet{}, nil, err
		}
		if _, err := binary.Decode(buffer[:count], binary.BigEndian, &received); err == nil && received.Version == probeVersion {
			return received, sender, nil
		}
	}
}

func (p packet) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, p) // A fixed-size value always encodes.
	return encoded
}

// ServeReference responds to probes with this machine's time and with the start of the run phase, which is 0
// until it is known. It returns when connection is closed.
func ServeReference(connection net.PacketConn, getRunStart func() Time) {
	for {
		probe, sender, err := receivePacket(connection)
		if err != nil {
			return
		}
		probe.Reference, probe.RunStart = Now(), getRunStart()
		_, _ = connection.WriteTo(probe.encode(), sender) // The sender probes again after a loss.
	}
}

// Probe measures the offset to the reference at address until ctx ends. It calls onSample with the first reply and
// then with the fastest of every few. It calls onRunStart once, with the start of the run phase in local time.
func Probe(ctx context.Context, address string, onSample func(Sample), onRunStart func(Time)) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "udp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	go func() {
		for ctx.Err() == nil {
			_, _ = connection.Write(packet{Version: probeVersion, SentAt: Now()}.encode()) // The reference may not be up yet.
			_ = wait.Sleep(ctx, probeInterval)
		}
		_ = connection.Close()
	}()
	best, hasRunStart := Sample{RoundTrip: Never}, false
	for replyCount := 0; ; {
		reply, _, err := receivePacket(connection.(net.PacketConn))
		now := Now()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil || reply.SentAt > now {
			continue
		}
		if roundTrip := now - reply.SentAt; roundTrip < best.RoundTrip {
			best = Sample{Offset: reply.Reference - reply.SentAt - roundTrip/2, RoundTrip: roundTrip}
		}
		if reply.RunStart != 0 && !hasRunStart {
			hasRunStart = true
			onRunStart(reply.RunStart - best.Offset)
		}
		if replyCount%probesPerSample == 0 {
			onSample(best)
			best.RoundTrip = Never
		}
		replyCount++
	}
}
