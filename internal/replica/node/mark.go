package node

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/quorate/quorate/api"
)

const (
	markVersion = 1
	markSize    = 1 + 3*8
	// unknownView is the view of a mark that a peer has contradicted.
	unknownView = math.MaxUint64
)

// highWaterMark describes the signatures that may have left the process. It lives in the key directory, so it exposes
// a data directory that has gone back in time.
type highWaterMark struct {
	epoch uint64
	// sequence counts the signing records.
	sequence uint64
	// view is the highest view of a signature in epoch.
	view uint64
}

func (m highWaterMark) encode() []byte {
	encoded := []byte{markVersion}
	for _, field := range [...]uint64{m.epoch, m.sequence, m.view} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

// decodeMark returns the zero mark for an empty value.
func decodeMark(encoded []byte) (highWaterMark, error) {
	if len(encoded) == 0 {
		return highWaterMark{}, nil
	}
	if len(encoded) != markSize || encoded[0] != markVersion {
		return highWaterMark{}, fmt.Errorf("high-water mark has format version %d and %d bytes, expected %d and %d",
			encoded[0], len(encoded), markVersion, markSize)
	}
	return highWaterMark{binary.BigEndian.Uint64(encoded[1:]), binary.BigEndian.Uint64(encoded[9:]), binary.BigEndian.Uint64(encoded[17:])}, nil
}

// raiseMark durably extends the mark to cover record, which the log has synced.
func (l *blockLog) raiseMark(record *api.SigningRecord) error {
	history := record.History
	if history.Epoch > l.marked.epoch {
		l.marked = highWaterMark{epoch: history.Epoch}
	}
	if history.Epoch == l.marked.epoch {
		l.marked.view = max(l.marked.view, history.LastProposalView, history.LastBlockVoteView, history.LastSkipVoteView)
	}
	l.marked.sequence = record.Sequence
	return l.mark.Store(l.marked.encode())
}

// voidMarkView durably records that the mark's view is no bound. The peer that has shown this may be unreachable after
// a restart.
func (l *blockLog) voidMarkView() error {
	l.marked.view = unknownView
	return l.mark.Store(l.marked.encode())
}
