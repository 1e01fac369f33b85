package store

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// setRandomField sets one exported field of task, so that it also covers those that are added later.
func setRandomField(task *Task, random *rand.Rand) {
	switch field := reflect.ValueOf(task).Elem().Field(random.IntN(reflect.TypeFor[Task]().NumField())); {
	case !field.CanSet():
	case field.Type() == reflect.TypeFor[*TaskVolumes]():
		task.Volumes = NewTaskVolumes([]*statepb.TaskMountRecord{{CopyId: random.Uint64()}})
	case field.Kind() == reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
	case field.Kind() == reflect.Bool:
		field.SetBool(true)
	case field.CanUint():
		field.SetUint(uint64(random.Uint32() >> random.IntN(32)))
	case field.CanInt():
		field.SetInt(1)
	}
}

func TestAssignmentHasTheEncodingOfItsMessage(t *testing.T) {
	random, st := rand.New(rand.NewPCG(1, 1)), New(5)
	var encoder assignmentEncoder
	for range 200 {
		w := NewDetachedWorker(WorkerStatus{Spec: &api.WorkerSpec{Key: make([]byte, 32)}})
		w.ChangeCounter = uint64(random.Uint32() >> random.IntN(40))
		expected := &workerpb.Assignment{WorkerKey: w.Spec.Key, ChangeCounter: w.ChangeCounter}
		var taskID uint64
		for range random.IntN(20) {
			task := &Task{}
			for range random.IntN(4) {
				setRandomField(task, random)
			}
			taskID += 1 + uint64(random.Uint32())
			task.ID, task.Template = taskID, NewTemplate(1, strings.Repeat("s", 1+random.IntN(120)), random.IntN(4) == 0, &api.TaskSpec{})
			w.Tasks.put(w.Tasks.Len(), task)
			if !task.IsStopping() {
				entry := &workerpb.AssignedTask{
					Id: taskID, Service: task.Template.ServiceName, Slot: task.GetPublicSlot(), SpecHash: task.Template.Hash[:], Address: task.Address,
				}
				fillOtherFields(entry, task)
				expected.Tasks = append(expected.Tasks, entry)
			}
		}
		require.Equal(t, api.Encode(expected), encoder.encode(st, w))
	}
}
