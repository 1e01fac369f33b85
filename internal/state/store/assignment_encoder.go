package store

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The tags of the first fields of workerpb.Assignment and of workerpb.AssignedTask. Each is one byte.
const (
	tagWorkerKey     = 1<<3 | byte(protowire.BytesType)
	tagChangeCounter = 2<<3 | byte(protowire.VarintType)
	tagTask          = 3<<3 | byte(protowire.BytesType)

	tagTaskID   = 1<<3 | byte(protowire.VarintType)
	tagService  = 2<<3 | byte(protowire.BytesType)
	tagSlot     = 3<<3 | byte(protowire.VarintType)
	tagSpecHash = 4<<3 | byte(protowire.BytesType)
	tagAddress  = 5<<3 | byte(protowire.Fixed32Type)
)

// assignmentEncoder writes the bytes that api.Encode would write for a workerpb.Assignment. Each change of a worker encodes
// all its tasks before the vote and again for the push, so the fields that every task has are written without a message.
// The encoding is in the order of the field numbers, and so continues with that of a message with the other fields.
type assignmentEncoder struct {
	otherFields     workerpb.Assignment
	otherTaskFields workerpb.AssignedTask
	encoded         []byte
}

// encode returns the assignment of w, which is valid until the next call.
func (e *assignmentEncoder) encode(st *Store, w *Worker) []byte {
	buffer := protowire.AppendBytes(append(e.encoded[:0], tagWorkerKey), w.Spec.GetKey())
	buffer = appendVarintField(buffer, tagChangeCounter, w.ChangeCounter)
	hasCopies := false
	for t := range w.Tasks.All() {
		if !t.IsStopping() {
			buffer, hasCopies = e.appendTask(buffer, t), hasCopies || len(t.Volumes.getCopyIDs()) > 0
		}
	}
	st.Catalog.fillAssignment(&e.otherFields, w, hasCopies)
	e.encoded = api.AppendEncoded(buffer, &e.otherFields)
	return e.encoded
}

func (e *assignmentEncoder) appendTask(buffer []byte, t *Task) []byte {
	buffer = append(buffer, tagTask, 0)
	start := len(buffer)
	buffer = appendVarintField(buffer, tagTaskID, t.ID)
	if length := t.Template.shortNameLength; length != 0 {
		buffer = append(append(buffer, tagService, length), t.Template.shortName[:length]...)
	} else {
		buffer = protowire.AppendString(append(buffer, tagService), t.Template.ServiceName)
	}
	buffer = appendVarintField(buffer, tagSlot, uint64(t.GetPublicSlot()))
	buffer = append(append(buffer, tagSpecHash, byte(len(t.Template.Hash))), t.Template.Hash[:]...)
	if t.Address != 0 {
		buffer = binary.LittleEndian.AppendUint32(append(buffer, tagAddress), t.Address)
	}
	if hasOtherFields(t) {
		fillOtherFields(&e.otherTaskFields, t)
		buffer = api.AppendEncoded(buffer, &e.otherTaskFields)
	}
	size := uint64(len(buffer) - start)
	if protowire.SizeVarint(size) == 1 {
		buffer[start-1] = byte(size)
		return buffer
	}
	var prefix [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, start-1, start, binary.AppendUvarint(prefix[:0], size)...)
}

// hasOtherFields is true whenever fillOtherFields sets a field to a value other than its default.
func hasOtherFields(t *Task) bool {
	return t.Held || t.RunsToCompletion || t.ChecksImageVolumes || t.GPUMask|t.RequiredVolumeMask|t.AdoptedVolumeMask != 0 ||
		t.OfflineRestart != nil || t.Volumes != nil
}

// fillOtherFields sets the fields of entry that follow its address.
func fillOtherFields(entry *workerpb.AssignedTask, t *Task) {
	entry.Held, entry.RunsToCompletion, entry.GpuMask, entry.OfflineRestart = t.Held, t.RunsToCompletion, t.GPUMask, t.OfflineRestart
	entry.RequiredVolumeMask, entry.AdoptedVolumeMask = t.RequiredVolumeMask, t.AdoptedVolumeMask
	entry.CopyIds, entry.ChecksImageVolumes = t.Volumes.getCopyIDs(), t.ChecksImageVolumes
}

func appendVarintField(buffer []byte, tag byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, tag), value)
}
