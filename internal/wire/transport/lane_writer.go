package transport

import (
	"math"
	"sync"
)

// A lost packet stalls a TCP connection for more than a round trip, and shrinks its congestion window. So while a
// dialed Peer stream loses packets, it writes to laneCount additional connections, its lanes. Each write becomes
// groups of erasure-coded shards, and each shard is one packet on another lane. The receiver restores the same byte
// stream from the shards that arrive first. Retransmission and congestion control remain those of TCP.

// laneWriter is the sending end of a set of lanes.
type laneWriter struct {
	mutex    sync.Mutex
	lanes    []*wire
	isClosed bool

	// The remaining fields belong to the stream's writer.
	parityCount int
	nextLane    int
	sequence    uint32
	frame       []byte
}

// addLane takes ownership of lane, and returns the number of lanes.
func (w *laneWriter) addLane(lane *wire) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		lane.abort()
	} else {
		w.lanes = append(w.lanes, lane)
	}
	return len(w.lanes)
}

func (w *laneWriter) listLanes() []*wire {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lanes
}

func (w *laneWriter) write(data []byte) error {
	lanes := w.listLanes()
	for len(data) > 0 {
		size := min(len(data), maxDataShards*maxShardBytes)
		header := shardHeader{sequence: w.sequence, groupBytes: size, dataCount: (size + maxShardBytes - 1) / maxShardBytes}
		shards, err := encodeGroup(data[:size], header.dataCount)
		if err != nil {
			return err
		}
		// Each shard may pass over its share of the spare lanes, so no lane gets two shards of a group.
		shards = shards[:header.dataCount+w.parityCount]
		for index, shard := range shards {
			header.index = index
			w.frame = header.appendFrame(w.frame[:0], shard)
			if _, err := w.chooseLane(lanes, len(lanes)/len(shards)).connection.Write(w.frame); err != nil {
				return err
			}
		}
		w.sequence++
		data = data[size:]
	}
	return nil
}

// chooseLane returns the first of the next candidateCount lanes that can transmit at once, or else the last of them.
func (w *laneWriter) chooseLane(lanes []*wire, candidateCount int) *wire {
	for ; ; candidateCount-- {
		lane := lanes[w.nextLane]
		w.nextLane = (w.nextLane + 1) % len(lanes)
		if candidateCount <= 1 {
			return lane
		}
		if path, _ := lane.socket.readStatistics(); !path.isStalled {
			return lane
		}
	}
}

// readStatistics returns the sums over all lanes, and their shortest round trips.
func (w *laneWriter) readStatistics() (total pathStatistics, ok bool) {
	total.roundTrip, total.minRoundTrip = math.MaxInt64, math.MaxInt64
	for _, lane := range w.listLanes() {
		path, ok := lane.socket.readStatistics()
		if !ok {
			return pathStatistics{}, false
		}
		total.roundTrip, total.minRoundTrip = min(total.roundTrip, path.roundTrip), min(total.minRoundTrip, path.minRoundTrip)
		total.outstandingBytes += path.outstandingBytes
		total.unsentBytes += path.unsentBytes
		total.acknowledgedBytes += path.acknowledgedBytes
		total.sentSegments += path.sentSegments
		total.lostSegments += path.lostSegments
		total.backedOffCount += path.backedOffCount
	}
	return total, true
}

// close does not block. The kernel still delivers what has been written.
func (w *laneWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	for _, lane := range w.lanes {
		lane.abort()
	}
}
