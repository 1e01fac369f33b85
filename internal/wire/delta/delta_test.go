package delta

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const maxFieldBytes = 1 << 20

// createAssignmentUpdate returns an assignment update at height whose two top siblings and cluster ID do not depend on
// height.
func createAssignmentUpdate(height uint64, taskIDs ...uint64) *workerpb.AssignmentUpdate {
	createHash := func(numbers ...uint64) certificate.Hash {
		return certificate.HashLeaf(lo.Must(binary.Append(nil, binary.BigEndian, numbers)))
	}
	assignment := &workerpb.Assignment{WorkerKey: bytes.Repeat([]byte{7}, 32), ChangeCounter: height}
	for _, id := range taskIDs {
		specHash := createHash(id)
		assignment.Tasks = append(assignment.Tasks, &workerpb.AssignedTask{Id: id, Service: "web", Slot: uint32(id), SpecHash: specHash[:]})
	}
	path := &api.MerkleProof{Index: 5}
	for level := range uint64(4) {
		sibling := createHash(level, height*(1-level/2))
		path.Siblings = append(path.Siblings, sibling[:]...)
	}
	checkpoint := certificate.Checkpoint{ClusterID: createHash(), Epoch: 1, Height: height, AssignmentsRoot: createHash(height)}
	signature := &api.Signature{Signer: uint32(height % 4), Signature: []byte{byte(height)}}
	return &workerpb.AssignmentUpdate{
		Assignment: api.Encode(assignment), Path: path, Specs: [][]byte{{byte(height)}},
		Certificate: &api.CommitCertificate{Checkpoint: checkpoint.Encode(), Signatures: []*api.Signature{signature}},
	}
}

// transferUpdate passes update through both ends of a stream, and returns the message between them.
func transferUpdate(t interface{ Fatalf(string, ...any) }, sender, receiver *Base, update *workerpb.AssignmentUpdate) *workerpb.WorkerResponse {
	sent, received := &workerpb.WorkerResponse{AssignmentUpdate: update}, &workerpb.WorkerResponse{}
	sender.Compress(sent)
	if err := received.UnmarshalVT(api.Encode(sent)); err != nil {
		t.Fatalf("decode: %v", err)
	}
	if err := receiver.Expand(received, maxFieldBytes); err != nil || received.AssignmentDelta != nil || !received.AssignmentUpdate.EqualVT(update) {
		t.Fatalf("rebuilt %v with error %v, expected %v", received, err, update)
	}
	return sent
}

func TestDeltaCarriesOnlyWhatChanged(t *testing.T) {
	var sender, receiver Base
	if first := transferUpdate(t, &sender, &receiver, createAssignmentUpdate(1, 1, 2, 3, 4, 5, 6)); first.AssignmentUpdate == nil {
		t.Fatal("the first assignment update of a stream is a delta")
	}
	delta := transferUpdate(t, &sender, &receiver, createAssignmentUpdate(2, 2, 3, 5, 6, 7)).AssignmentDelta
	const taskBytes, hashBytes, integerBytes, editBytes = 45, 32, 25, 4
	for name, sizes := range map[string][2]int{
		"assignment": {len(delta.AssignmentPatch), taskBytes + 3*editBytes},
		"siblings":   {len(delta.SiblingsPatch), 2*hashBytes + 2*editBytes},
		"checkpoint": {len(delta.CheckpointPatch), integerBytes + hashBytes + 3*editBytes},
	} {
		if sizes[0] > sizes[1] {
			t.Errorf("the %s patch has %d bytes, expected at most %d", name, sizes[0], sizes[1])
		}
	}
	moved := createAssignmentUpdate(3, 7)
	moved.Path.Index++
	if transferUpdate(t, &sender, &receiver, moved).AssignmentUpdate == nil {
		t.Error("the assignment update for another leaf is a delta")
	}
}

func TestAnySequenceOfAssignmentUpdatesIsRebuiltExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sender, receiver Base
		for range 5 {
			update := createAssignmentUpdate(rapid.Uint64Range(0, 3).Draw(t, "height"), rapid.SliceOfN(rapid.Uint64Range(1, 9), 0, 12).Draw(t, "tasks")...)
			for _, field := range []*[]byte{&update.Assignment, &update.Path.Siblings, &update.Certificate.Checkpoint} {
				if rapid.IntRange(0, 4).Draw(t, "corruption") == 0 {
					*field = append((*field)[:rapid.IntRange(1, len(*field)).Draw(t, "length")], rapid.SliceOf(rapid.Byte()).Draw(t, "suffix")...)
				}
			}
			transferUpdate(t, &sender, &receiver, update)
		}
	})
}

func TestMalformedDeltaChangesNothing(t *testing.T) {
	encodeEdit := func(keep, drop, insert uint64) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, keep), drop), insert)
	}
	var sender, receiver Base
	if err := receiver.Expand(&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{}}, maxFieldBytes); err == nil {
		t.Error("a delta was accepted as the first assignment update")
	}
	transferUpdate(t, &sender, &receiver, createAssignmentUpdate(1, 1, 2))
	for _, test := range []struct {
		response        *workerpb.WorkerResponse
		expectedMessage string
	}{
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{}, AssignmentUpdate: createAssignmentUpdate(9)}, "accompany"},
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{AssignmentPatch: []byte{1, 1}}}, "assignment_patch: malformed varint"},
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{AssignmentPatch: encodeEdit(1000, 0, 0)}}, "keeps 1000"},
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{SiblingsPatch: encodeEdit(1, math.MaxUint64, 0)}}, "siblings_patch: an edit"},
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{CheckpointPatch: encodeEdit(0, 0, math.MaxUint64)}}, "checkpoint_patch: an edit"},
		{&workerpb.WorkerResponse{AssignmentDelta: &workerpb.AssignmentDelta{AssignmentPatch: append(encodeEdit(1, 0, maxFieldBytes), make([]byte, maxFieldBytes)...)}}, "limit"},
	} {
		before := test.response.CloneVT()
		if err := receiver.Expand(test.response, maxFieldBytes); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("the error is %v, expected one with %q", err, test.expectedMessage)
		}
		if !test.response.EqualVT(before) {
			t.Errorf("the response with error %q was modified", test.expectedMessage)
		}
	}
	transferUpdate(t, &sender, &receiver, createAssignmentUpdate(2, 2, 3))
}

func FuzzApplyPatch(f *testing.F) {
	base, target := createAssignmentUpdate(1, 1, 2).Assignment, createAssignmentUpdate(2, 2, 3).Assignment
	f.Add(base, diffFields(base, target))
	f.Fuzz(func(t *testing.T, base, patch []byte) {
		if result, err := applyPatch(base, patch, maxFieldBytes); err == nil && len(result) > len(base)+len(patch) {
			t.Errorf("a base of %d and a patch of %d bytes gave %d", len(base), len(patch), len(result))
		}
	})
}
