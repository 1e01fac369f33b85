package pool

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// OmitCommands returns payload without the pending commands that peer has announced, and their positions.
func (p *Pool) OmitCommands(peer int, payload []byte) (shortened []byte, omitted []*peerpb.OmittedCommand) {
	copiedBytes := 0
	for offset := 0; len(payload)-offset > MinLargeCommandBytes; {
		signed, signedEnd := readBytesField(payload[offset:])
		if signedEnd < 0 {
			break
		}
		offset += signedEnd
		// The first field of a SignedCommand is the command. Any other field has a hash that nobody has announced.
		command, commandEnd := readBytesField(signed)
		if len(command) < MinLargeCommandBytes {
			continue
		}
		if id := certificate.HashCommand(command); p.isPendingAndAnnounced(peer, id) {
			end := offset - len(signed) + commandEnd
			shortened, copiedBytes = append(shortened, payload[copiedBytes:end-len(command)]...), end
			omitted = append(omitted, &peerpb.OmittedCommand{Offset: uint32(len(shortened)), Id: id[:]})
		}
	}
	if omitted == nil {
		return payload, nil
	}
	return append(shortened, payload[copiedBytes:]...), omitted
}

// readBytesField returns the value and the end of the first field of encoded. The end is negative unless that field
// is length-delimited.
func readBytesField(encoded []byte) (value []byte, end int) {
	_, wireType, tagSize := protowire.ConsumeTag(encoded)
	if tagSize < 0 || wireType != protowire.BytesType {
		return nil, -1
	}
	value, size := protowire.ConsumeBytes(encoded[tagSize:])
	if size < 0 {
		return nil, -1
	}
	return value, tagSize + size
}

func (p *Pool) isPendingAndAnnounced(peer int, id certificate.Hash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.largeEntries[id] != nil && p.announced[peer].getValue(id)
}

// RestoreCommands undoes the OmitCommands of peer. If the pool lacks commands, it returns their IDs and no payload.
// A command counts as lacking after maxRestoreCount uses, so that a peer pays in bytes for the work that it causes.
func (p *Pool) RestoreCommands(peer int, shortened []byte, omitted []*peerpb.OmittedCommand) (payload []byte, missing [][]byte, err error) {
	commands, size, previousOffset := make([][]byte, len(omitted)), len(shortened), uint32(0)
	for index, reference := range omitted {
		if len(reference.Id) != len(certificate.Hash{}) || reference.Offset < previousOffset || uint64(reference.Offset) > uint64(len(shortened)) {
			return nil, nil, fmt.Errorf("omitted command %d has an ID of %d bytes and offset %d, expected %d bytes and an offset from %d to %d",
				index, len(reference.Id), reference.Offset, len(certificate.Hash{}), previousOffset, len(shortened))
		}
		if commands[index], previousOffset = p.useLargeCommand(peer, certificate.Hash(reference.Id)), reference.Offset; commands[index] == nil {
			missing = append(missing, reference.Id)
		}
		if size += max(len(commands[index]), MinLargeCommandBytes); size > validity.MaxPayloadBytes {
			return nil, nil, fmt.Errorf("the restored payload has more than %d bytes", validity.MaxPayloadBytes)
		}
	}
	if missing != nil {
		return nil, missing, nil
	}
	payload, previousOffset = make([]byte, 0, size), 0
	for index, reference := range omitted {
		payload, previousOffset = append(append(payload, shortened[previousOffset:reference.Offset]...), commands[index]...), reference.Offset
	}
	return append(payload, shortened[previousOffset:]...), nil, nil
}

func (p *Pool) useLargeCommand(peer int, id certificate.Hash) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := p.largeEntries[id]
	if pending == nil || pending.large.restoreCounts[peer] == maxRestoreCount {
		return nil
	}
	pending.large.restoreCounts[peer]++
	return pending.command.Signed.Command
}
