package store

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A field that is added to AssignedTask fails this test until appendAssignedTask writes it.
func TestAssignmentHasTheEncodingOfItsMessage(t *testing.T) {
	require.Equal(t, 6, new(workerpb.AssignedTask).ProtoReflect().Descriptor().Fields().Len())
	random := rand.New(rand.NewPCG(1, 1))
	drawNumber := func() uint32 { return random.Uint32() >> random.IntN(40) }
	for range 200 {
		w := &Worker{workerDetails: &workerDetails{}, ChangeCounter: uint64(drawNumber())}
		w.Spec = &api.WorkerSpec{Key: make([]byte, 32)}
		expected := &workerpb.Assignment{WorkerKey: w.Spec.Key, ChangeCounter: w.ChangeCounter}
		var taskID uint64
		for range random.IntN(20) {
			taskID += 1 + uint64(drawNumber())<<WorkerIndexBits
			template := NewTemplate(1, strings.Repeat("s", 1+random.IntN(200)), random.IntN(4) == 0, &api.TaskSpec{CpuMillis: drawNumber()})
			task := &Task{ID: taskID, Template: template, Slot: drawNumber(), Address: drawNumber(), Held: random.IntN(2) == 0}
			task.RemovedAt = uint64(CountIf(random.IntN(4) == 0))
			w.Tasks.put(w.Tasks.Len(), task)
			if !task.IsStopping() {
				expected.Tasks = append(expected.Tasks, &workerpb.AssignedTask{
					Id: taskID, Service: template.ServiceName, Slot: task.GetPublicSlot(), SpecHash: template.Hash[:],
					Address: task.Address, Held: task.Held,
				})
			}
		}
		require.Equal(t, api.Encode(expected), appendAssignment(nil, w))
	}
}
