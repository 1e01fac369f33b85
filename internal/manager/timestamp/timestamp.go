// Package timestamp proves that a command existed before the rights that it relies on expired.
//
// Cluster time stands still during an outage, and a faulty leader can have a block of its own become final without an honest
// vote. So a block with such a command is valid only if two managers, of which one is honest, have signed that they held the
// command before the expiry.
package timestamp

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

const idBytes = len(certificate.Hash{})

// Signer signs the timestamps of the manager with Index in Managers.
type Signer struct {
	Managers *certificate.Managers
	Index    int
	Key      *certificate.PrivateKey
}

// SignCommands returns the timestamp of 1 to validity.MaxTimestampCommands ids.
func (s Signer) SignCommands(clockMs int64, ids []certificate.Hash) *statepb.CommandTimestamp {
	signed := &statepb.CommandTimestamp{Signer: uint32(s.Index), ClockMs: clockMs}
	for _, id := range ids {
		signed.CommandIds = append(signed.CommandIds, id[:]...)
	}
	signed.Signature = s.Key.Sign(s.Managers.Scope(certificate.DomainTimestamp), encodeStatement(signed))
	return signed
}

func encodeStatement(signed *statepb.CommandTimestamp) []byte {
	root := computeRoot(signed)
	return append(binary.BigEndian.AppendUint64(nil, uint64(signed.ClockMs)), root[:]...)
}

func checkShape(signed *statepb.CommandTimestamp) error {
	if size := len(signed.CommandIds); signed.Signer >= certificate.ManagerCount || size%idBytes != 0 || size > validity.MaxTimestampCommands*idBytes {
		return fmt.Errorf("timestamp has signer %d and %d bytes of command_ids, expected a manager's index and up to %d IDs",
			signed.Signer, size, validity.MaxTimestampCommands)
	}
	if signed.LeafCount > validity.MaxTimestampCommands || !hasValidLayout(signed) {
		return fmt.Errorf("timestamp has leaf_count %d and listed_mask %#x, which do not match %d bytes of command_ids and %d of omitted_hashes",
			signed.LeafCount, signed.ListedMask, len(signed.CommandIds), len(signed.OmittedHashes))
	}
	return nil
}

// Verify returns an error unless signed is well-formed, and one of managers has signed it.
func Verify(managers *certificate.Managers, signed *statepb.CommandTimestamp) error {
	err := checkShape(signed)
	if err == nil && !managers.VerifySignature(signed.Signer, certificate.DomainTimestamp, encodeStatement(signed), signed.Signature) {
		err = fmt.Errorf("timestamp is not signed by manager %d of epoch %d", signed.Signer, managers.Epoch())
	}
	return err
}

// Trim drops the unknown fields of signed, which no signature covers.
func Trim(signed *statepb.CommandTimestamp) *statepb.CommandTimestamp {
	return &statepb.CommandTimestamp{
		Signer: signed.Signer, ClockMs: signed.ClockMs, CommandIds: signed.CommandIds, Signature: signed.Signature,
		LeafCount: signed.LeafCount, ListedMask: signed.ListedMask, OmittedHashes: signed.OmittedHashes,
	}
}

// ListCommands iterates over the IDs of the well-formed timestamp signed.
func ListCommands(signed *statepb.CommandTimestamp) iter.Seq[certificate.Hash] {
	return func(yield func(certificate.Hash) bool) {
		for id := range slices.Chunk(signed.CommandIds, idBytes) {
			if !yield(certificate.Hash(id)) {
				return
			}
		}
	}
}

// coverage holds the commands of a block that need timestamps, by ID.
type coverage map[certificate.Hash]*coveredCommand

type coveredCommand struct {
	deadlineAtMs int64
	signerMask   uint
}

func newCoverage(parent *state.State, commands []*state.Command) coverage {
	created := coverage{}
	for _, command := range commands {
		if deadlineAtMs := parent.GetTimestampDeadline(command); deadlineAtMs != 0 {
			created[command.ID] = &coveredCommand{deadlineAtMs: deadlineAtMs}
		}
	}
	return created
}

// addTimestamp reports whether the well-formed timestamp signed adds a timely signer to any command.
func (c coverage) addTimestamp(signed *statepb.CommandTimestamp) (isUsed bool) {
	for id := range ListCommands(signed) {
		if covered := c[id]; covered != nil && signed.ClockMs < covered.deadlineAtMs && covered.signerMask>>signed.Signer&1 == 0 {
			covered.signerMask, isUsed = covered.signerMask|1<<signed.Signer, true
		}
	}
	return isUsed
}

// CheckCoverage requires timely timestamps of two managers for each of commands that needs them on parent. It refuses a
// timestamp that adds no signer to such a command, so the commands bound their number. It verifies no signature.
func CheckCoverage(parent *state.State, commands []*state.Command, timestamps []*statepb.CommandTimestamp) error {
	required := newCoverage(parent, commands)
	for index, signed := range timestamps {
		if err := checkShape(signed); err != nil {
			return err
		}
		if !required.addTimestamp(signed) {
			return fmt.Errorf("timestamp %d adds no signer to a command that needs one", index)
		}
	}
	for _, command := range commands {
		if covered := required[command.ID]; covered != nil && bits.OnesCount(covered.signerMask) < certificate.Witnesses {
			return fmt.Errorf("command %s lacks timestamps of %d managers before its expiry at %d ms", command.ID, certificate.Witnesses, covered.deadlineAtMs)
		}
	}
	return nil
}

// addPeerTimestamp adds the signer of complete, which lists all of its IDs, to each command for which it is timely and the first.
// It returns the timestamp that lists only those.
func (c coverage) addPeerTimestamp(complete *statepb.CommandTimestamp) *statepb.CommandTimestamp {
	keptMask, leafIndex := uint64(0), 0
	for id := range ListCommands(complete) {
		if covered := c[id]; covered != nil && covered.signerMask == 0 && covered.deadlineAtMs > complete.ClockMs {
			covered.signerMask, keptMask = 1<<complete.Signer, keptMask|1<<leafIndex
		}
		leafIndex++
	}
	return omitCommands(complete, keptMask)
}

// CoverCommands returns the timestamps of a leader's block with commands on parent. peerTimestamps has a timely one of another
// manager, with all of its IDs, for each command that needs it, and otherwise nil. clockMs is before the expiry of each command.
func (s Signer) CoverCommands(parent *state.State, commands []*state.Command, peerTimestamps []*statepb.CommandTimestamp, clockMs int64) (timestamps []*statepb.CommandTimestamp) {
	required := newCoverage(parent, commands)
	var ids []certificate.Hash
	for index, command := range commands {
		covered := required[command.ID]
		if covered == nil {
			continue
		}
		if ids = append(ids, command.ID); covered.signerMask == 0 {
			timestamps = append(timestamps, required.addPeerTimestamp(peerTimestamps[index]))
		}
	}
	for chunk := range slices.Chunk(ids, validity.MaxTimestampCommands) {
		timestamps = append(timestamps, s.SignCommands(clockMs, chunk))
	}
	return timestamps
}
