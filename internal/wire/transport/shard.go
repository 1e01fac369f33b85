package transport

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// shardHeaderSize is the size of an encoded shardHeader.
const shardHeaderSize = 8

// shardHeader precedes each shard of a group. Any dataCount shards of a group give its bytes.
type shardHeader struct {
	// sequence numbers the groups from 0, and wraps around.
	sequence uint32
	// groupBytes excludes the padding of the last data shard.
	groupBytes, dataCount int
	// index is below dataCount for a data shard.
	index int
}

func (h shardHeader) getShardBytes() int { return (h.groupBytes + h.dataCount - 1) / h.dataCount }

func (h shardHeader) appendFrame(frames, shard []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, uint32(shardHeaderSize+len(shard)))
	frames = binary.BigEndian.AppendUint32(frames, h.sequence)
	frames = binary.BigEndian.AppendUint16(frames, uint16(h.groupBytes))
	return append(append(frames, byte(h.dataCount), byte(h.index)), shard...)
}

func parseShard(message []byte) (header shardHeader, shard []byte, err error) {
	if len(message) <= shardHeaderSize {
		return header, nil, fmt.Errorf("a shard message has %d bytes, expected more than %d", len(message), shardHeaderSize)
	}
	header = shardHeader{
		sequence: binary.BigEndian.Uint32(message), groupBytes: int(binary.BigEndian.Uint16(message[4:])),
		dataCount: int(message[6]), index: int(message[7]),
	}
	shard = message[shardHeaderSize:]
	if header.dataCount == 0 || header.dataCount > maxDataShards || header.index >= header.dataCount+maxParityShards || len(shard) != header.getShardBytes() {
		return header, nil, fmt.Errorf("shard header %+v is invalid for %d bytes", header, len(shard))
	}
	return header, shard, nil
}

// getCodes returns the Reed-Solomon code for each number of data shards.
var getCodes = sync.OnceValue(func() (codes [maxDataShards + 1]reedsolomon.Encoder) {
	for dataCount := 1; dataCount <= maxDataShards; dataCount++ {
		// New fails only for invalid shard counts. A peer could fill the inversion cache.
		codes[dataCount], _ = reedsolomon.New(dataCount, maxParityShards, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	}
	return codes
})

// encodeGroup returns the data shards of data, followed by maxParityShards parity shards.
func encodeGroup(data []byte, dataCount int) ([][]byte, error) {
	code := getCodes()[dataCount]
	// Split would pad into spare capacity, which holds the next group.
	shards, err := code.Split(data[:len(data):len(data)])
	if err != nil {
		return nil, err
	}
	return shards, code.Encode(shards)
}

// shardGroup collects the shards of one group.
type shardGroup struct {
	header     shardHeader
	shards     [][]byte
	shardCount int
}

func (g *shardGroup) isComplete() bool { return g.shardCount > 0 && g.shardCount == g.header.dataCount }

func (g *shardGroup) addShard(header shardHeader, shard []byte) error {
	if g.shardCount == 0 {
		g.header, g.shards = header, make([][]byte, header.dataCount+maxParityShards)
	}
	if header.dataCount != g.header.dataCount || header.groupBytes != g.header.groupBytes || g.shards[header.index] != nil {
		return fmt.Errorf("shard header %+v conflicts with an earlier one of its group", header)
	}
	if !g.isComplete() {
		g.shards[header.index] = append([]byte(nil), shard...)
		g.shardCount++
	}
	return nil
}

// decode appends the bytes of a complete group to data.
func (g *shardGroup) decode(data []byte) ([]byte, error) {
	if err := getCodes()[g.header.dataCount].ReconstructData(g.shards); err != nil {
		return nil, err
	}
	end := len(data) + g.header.groupBytes
	for _, shard := range g.shards[:g.header.dataCount] {
		data = append(data, shard...)
	}
	return data[:end], nil
}
