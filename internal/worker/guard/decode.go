package guard

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// UnverifiedUpdate is an assignment update that has only been decoded.
type UnverifiedUpdate struct {
	*workerpb.AssignmentUpdate
	decodedAssignment
	checkpoint certificate.Checkpoint
}

// decodedAssignment depends only on the encoded assignment, and is never modified.
type decodedAssignment struct {
	assignment *workerpb.Assignment
	specHashes map[certificate.Hash]struct{}
}

// GetClaimedAssignment returns the decoded assignment, which nothing has verified.
func (u *UnverifiedUpdate) GetClaimedAssignment() *workerpb.Assignment { return u.assignment }

// ListClaimedSpecs iterates over the distinct spec hashes of the claimed assignment.
func (u *UnverifiedUpdate) ListClaimedSpecs() iter.Seq[certificate.Hash] {
	return maps.Keys(u.specHashes)
}

// DecodeAssignmentUpdate checks the size and the format of update, and no signature.
func DecodeAssignmentUpdate(update *workerpb.AssignmentUpdate) (UnverifiedUpdate, error) {
	return new(SharedDecoder).DecodeAssignmentUpdate(update)
}

// SharedDecoder decodes an assignment once for the four managers that push it. It is safe for concurrent use, and a
// caller waits only for the decoding of the same bytes, so a faulty manager cannot delay the others.
type SharedDecoder struct {
	last atomic.Pointer[sharedAssignment]
}

type sharedAssignment struct {
	encoded []byte
	decode  func() (decodedAssignment, error)
}

// DecodeAssignmentUpdate is the function of that name. It retains update.Assignment, which must not be modified.
func (d *SharedDecoder) DecodeAssignmentUpdate(update *workerpb.AssignmentUpdate) (UnverifiedUpdate, error) {
	encoded, shared := update.GetAssignment(), d.last.Load()
	if shared == nil || !bytes.Equal(shared.encoded, encoded) {
		shared = &sharedAssignment{encoded, sync.OnceValues(func() (decodedAssignment, error) { return decodeAssignment(encoded) })}
		d.last.Store(shared)
	}
	decoded, err := shared.decode()
	if err != nil {
		return UnverifiedUpdate{}, err
	}
	checkpoint, err := certificate.DecodeCheckpoint(update.GetCertificate().GetCheckpoint())
	return UnverifiedUpdate{AssignmentUpdate: update, decodedAssignment: decoded, checkpoint: checkpoint}, err
}

func decodeAssignment(encoded []byte) (decodedAssignment, error) {
	if len(encoded) > MaxAssignmentBytes {
		return decodedAssignment{}, fmt.Errorf("assignment has %d bytes, limit %d", len(encoded), MaxAssignmentBytes)
	}
	assignment := &workerpb.Assignment{}
	err := api.CheckFieldCount(encoded, assignment, MaxAssignmentFields)
	if err == nil {
		err = assignment.UnmarshalVT(encoded)
	}
	if err != nil {
		return decodedAssignment{}, fmt.Errorf("assignment: %w", err)
	}
	specHashes := map[certificate.Hash]struct{}{}
	for _, task := range assignment.Tasks {
		if len(task.SpecHash) != len(certificate.Hash{}) {
			return decodedAssignment{}, fmt.Errorf("task %d has a spec hash of %d bytes", task.Id, len(task.SpecHash))
		}
		specHashes[certificate.Hash(task.SpecHash)] = struct{}{}
	}
	return decodedAssignment{assignment, specHashes}, nil
}
