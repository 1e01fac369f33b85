package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
)

// stallingConnection discards writes while isStalled is set, which a receiver cannot tell from a long stall. It also
// hides the kernel's statistics, so that only the test opens and closes lanes.
type stallingConnection struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallingConnection) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

type peerPair struct {
	network  *network
	address  string
	key      *certificate.PrivateKey
	dialed   *stream
	accepted Stream
}

func openPeerPair(t *testing.T, channel Channel, idleTimeout time.Duration) *peerPair {
	p := &peerPair{key: certificate.GenerateKey()}
	p.network = NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stallingConnection{Conn: connection}, err
	}).(*network)
	p.network.limits.idleTimeout, p.network.limits.closeTimeout = idleTimeout, testTimeout
	streams := make(chan Stream, 1)
	p.address = startServer(t, p.network, func(ctx context.Context, _ Channel, stream Stream) {
		streams <- stream
		<-ctx.Done()
	}).address
	dialed, err := p.network.Dial(t.Context(), p.address, channel, p.key)
	require.NoError(t, err)
	t.Cleanup(dialed.Close)
	dialed.Send(newMessage(1, 1))
	p.dialed, p.accepted = dialed.(*stream), waitForValue(t, streams)
	expectMessage(t, p.accepted, newMessage(1, 1))
	return p
}

// startLanes needs a concurrent Receive on the accepted stream.
func (p *peerPair) startLanes(t *testing.T, parityCount int) *laneWriter {
	lanes := p.dialed.openLanes(t.Context(), func(ctx context.Context, token laneToken) (*wire, error) {
		return p.network.dialLane(ctx, p.address, p.key, laneKey{p.dialed.peerKey, token})
	})
	if lanes == nil {
		t.Fatal("the lanes did not open")
	}
	for start := time.Now(); len(lanes.listLanes()) < laneCount; time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("%d lanes have opened, expected %d", len(lanes.listLanes()), laneCount)
		}
	}
	p.dialed.selectLanes(lanes, parityCount)
	return lanes
}

func TestMessagesKeepTheirOrderWhileLanesOpenAndClose(t *testing.T) {
	p := openPeerPair(t, ChannelPeer, time.Hour)
	go echoMessages(t.Context(), ChannelPeer, p.accepted)
	sizes := []int{0, 1, maxShardBytes, maxDataShards * maxShardBytes, 7, 2 * maxPendingGroups * maxDataShards * maxShardBytes}
	for round := range 4 {
		for index, size := range sizes {
			p.dialed.Send(newMessage(index, size))
			switch {
			case index != 1:
			case round%2 == 0:
				p.startLanes(t, round+1)
			default:
				p.dialed.selectLanes(nil, 0)
			}
		}
		for index, size := range sizes {
			expectMessage(t, p.dialed, newMessage(index, size))
		}
		if hasLanes := p.dialed.wire.laneWriter.Load() != nil; hasLanes != (round%2 == 0) {
			t.Errorf("round %d: the use of lanes is %t", round, hasLanes)
		}
	}
}

func TestStalledLanesDelayNothing(t *testing.T) {
	for parityCount := 1; parityCount <= maxParityShards; parityCount++ {
		p := openPeerPair(t, ChannelPeer, time.Hour)
		go echoMessages(t.Context(), ChannelPeer, p.accepted)
		for _, lane := range p.startLanes(t, parityCount).lanes[:parityCount] {
			lane.socket.Conn.(*stallingConnection).isStalled.Store(true)
		}
		for size := range 100 {
			expectEcho(t, p.dialed, 150*size)
		}
	}
}

func TestStreamOnLanesEndsLikeAnyOther(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		end      func(*peerPair, *laneWriter)
		expected error
	}{
		"the dialer closes":   {func(p *peerPair, _ *laneWriter) { p.dialed.Close() }, io.EOF},
		"the acceptor closes": {func(p *peerPair, _ *laneWriter) { p.accepted.Close() }, ErrClosed},
		"a lane breaks": {func(p *peerPair, lanes *laneWriter) {
			lanes.lanes[0].abort()
			p.dialed.Send(newMessage(1, laneCount*maxShardBytes))
		}, nil},
		"a partition": {func(_ *peerPair, lanes *laneWriter) {
			for _, lane := range lanes.lanes {
				lane.socket.Conn.(*stallingConnection).isStalled.Store(true)
			}
		}, os.ErrDeadlineExceeded},
	} {
		p := openPeerPair(t, ChannelPeer, defaultLimits.idleTimeout)
		result := startDraining(p.accepted)
		test.end(p, p.startLanes(t, 1))
		if err := waitForValue(t, result); test.expected != nil && !errors.Is(err, test.expected) {
			t.Errorf("%s: Receive returned %v, expected %v", name, err, test.expected)
		}
	}
}

func TestLaneNeedsTheKeyAndTheTokenOfItsStream(t *testing.T) {
	t.Parallel()
	p := openPeerPair(t, ChannelPeer, time.Hour)
	startDraining(p.accepted)
	announced := laneToken{1}
	require.NoError(t, p.dialed.wire.writeFrames(&buffer{appendFragment(nil, priorityControl, announced[:], true)}))
	dialLane := func(key *certificate.PrivateKey, token laneToken, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		lane, err := p.network.dialLane(ctx, p.address, key, laneKey{p.dialed.peerKey, token})
		if err == nil {
			t.Cleanup(lane.abort)
		}
		return err
	}
	if dialLane(certificate.GenerateKey(), announced, time.Second) == nil || dialLane(p.key, laneToken{2}, time.Second) == nil {
		t.Error("a lane with another key or token was confirmed")
	}
	for range laneCount {
		require.NoError(t, dialLane(p.key, announced, testTimeout))
	}
	if dialLane(p.key, announced, testTimeout) == nil {
		t.Errorf("more than %d lanes were confirmed", laneCount)
	}
}

func TestInvalidControlFramesFailTheStream(t *testing.T) {
	announcement := appendFragment(nil, priorityControl, make([]byte, len(laneToken{})), true)
	for name, test := range map[string]struct {
		channel Channel
		frames  []byte
	}{
		"lanes for a client":     {ChannelClient, announcement},
		"a switch without lanes": {ChannelPeer, appendFragment(nil, priorityControl, nil, true)},
		"a short token":          {ChannelPeer, appendFragment(nil, priorityControl, []byte{1}, true)},
		"too many announcements": {ChannelPeer, bytes.Repeat(announcement, 100*maxLaneAnnouncementBurst)},
	} {
		t.Run(name, func(t *testing.T) {
			p := openPeerPair(t, test.channel, time.Hour)
			_ = p.dialed.wire.writeFrames(&buffer{bytes.Clone(test.frames)})
			_ = waitForValue(t, startDraining(p.accepted))
		})
	}
}

func TestAnyDataCountShardsRestoreTheirGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reader := newLaneReader(t.Context(), testTimeout)
		reader.nextSequence = math.MaxUint32 - 1
		var expected []byte
		var messages [][]byte
		for offset, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 50), 1, 4).Draw(t, "groups") {
			header := shardHeader{sequence: reader.nextSequence + uint32(offset), groupBytes: len(data), dataCount: rapid.IntRange(1, maxDataShards).Draw(t, "dataCount")}
			shards, err := encodeGroup(data, header.dataCount)
			if err != nil {
				t.Fatal(err)
			}
			for _, header.index = range rapid.SliceOfNDistinct(rapid.IntRange(0, len(shards)-1), header.dataCount, len(shards), rapid.ID).Draw(t, "indexes") {
				messages = append(messages, header.appendFrame(nil, shards[header.index])[frameHeaderSize:])
			}
			expected = append(expected, data...)
		}
		for _, message := range rapid.Permutation(messages).Draw(t, "order") {
			if err := reader.addShard(message); err != nil {
				t.Fatal(err)
			}
		}
		reader.cancel(io.EOF)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %x with error %v, expected %x", actual, err, expected)
		}
	})
}

// FuzzShards sends two shards, and checks that the reader yields no more than a group can hold.
func FuzzShards(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 3, 2, 0, 7, 7}, []byte{0, 0, 0, 0, 0, 3, 2, 4, 7, 7})
	f.Add([]byte{0, 0, 0, 0, 0, 1, 0, 0, 7}, []byte{0, 0, 2, 0, 0, 1, 1, 9, 7})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		reader := newLaneReader(t.Context(), testTimeout)
		reader.cancel(io.EOF)
		_, _ = reader.addShard(first), reader.addShard(second)
		if data, err := io.ReadAll(reader); err != nil || len(data) > len(first)+len(second) {
			t.Errorf("read %d bytes with error %v from shards of %d and %d", len(data), err, len(first), len(second))
		}
	})
}

// FuzzFrames checks that no input yields an oversized message or leaves bytes charged to the key.
func FuzzFrames(f *testing.F) {
	f.Add(appendFragment(appendFragment(nil, priorityBulk, []byte{1}, false), priorityBulk, []byte{2}, true))
	f.Add(appendFragment(nil, priorityControl, make([]byte, len(laneToken{})), true))
	f.Fuzz(func(t *testing.T, frames []byte) {
		const maxBytes = maxFirstMessageBytes
		quota := fairshare.NewQuota[certificate.PublicKey](fairshare.Resource{}, fairshare.QuotaLimits{KeyLimit: 2 * maxBytes})
		receiver := &wire{source: bytes.NewReader(frames), budget: &streamBudget{quota: quota}}
		for message, err := receiver.readMessage(maxBytes); err == nil; message, err = receiver.readMessage(maxBytes) {
			if len(message.data) > min(maxBytes, len(frames)) {
				t.Errorf("read a message of %d bytes from %d", len(message.data), len(frames))
			}
		}
		if receiver.releaseReceivedBytes(); receiver.budget.usedBytes != 0 {
			t.Errorf("%d bytes stay charged", receiver.budget.usedBytes)
		}
	})
}

func TestLanePolicyFollowsLossAndBacksOffUnderCongestion(t *testing.T) {
	var policy lanePolicy
	path, now, usesLanes, parityCount := pathStatistics{minRoundTrip: 30 * time.Millisecond}, time.Unix(0, 0), false, 0
	for _, phase := range []struct {
		name                 string
		duration, queueDelay time.Duration
		lossPercent          uint32
		expectsLanes         bool
		expectedParity       int
	}{
		{"no loss", time.Minute, 0, 0, false, 0},
		{"loss begins", time.Second, 0, 1, true, 2},
		{"bulk data builds its queue", time.Second, targetQueueDelay, 1, true, 2},
		{"heavy loss", 20 * time.Second, 0, 5, true, 3},
		{"brief congestion", laneCheckInterval, time.Second, 5, true, 0},
		{"its pause ends", minLanePause, 0, 5, true, 3},
		{"the parity congests the link again", laneCheckInterval, time.Second, 5, true, 0},
		{"the second pause is longer", minLanePause, 0, 5, true, 0},
		{"lasting congestion", maxCongestedLaneDuration, time.Second, 1, false, 0},
		{"congestion without lanes", time.Minute, time.Second, 1, false, 0},
		{"congestion ends", time.Second, 0, 1, true, 2},
		{"loss ends", 2 * time.Minute, 0, 0, false, 0},
	} {
		for range phase.duration / laneCheckInterval {
			path.sentSegments, path.lostSegments = path.sentSegments+100, path.lostSegments+phase.lossPercent
			path.roundTrip, now = path.minRoundTrip+phase.queueDelay, now.Add(laneCheckInterval)
			usesLanes, parityCount = policy.chooseLanes(path, usesLanes, now)
		}
		if usesLanes != phase.expectsLanes || parityCount != phase.expectedParity {
			t.Errorf("%s: got lanes %t with %d parity shards, expected %t with %d", phase.name, usesLanes, parityCount, phase.expectsLanes, phase.expectedParity)
		}
	}
}
