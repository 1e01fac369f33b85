package store

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func listTaskValues(list *TaskList) (values []Task) {
	for t := range list.All() {
		values = append(values, *t)
	}
	return values
}

func TestTaskListAgreesWithASliceAndLeavesItsParentIntact(t *testing.T) {
	random, list, sequence := rand.New(rand.NewPCG(1, 1)), &TaskList{}, uint64(0)
	var expected []Task
	template, largestCount := &Template{}, 0
	for step := range 2400 {
		parent, parentExpected := list, slices.Clone(expected)
		if step%7 == 0 {
			// A sibling claims the next cell of the shared buffer first.
			sibling := *parent
			sibling.detach()
			sibling.put(sibling.Len(), &Task{ID: 1 << 62})
		}
		list = new(*parent)
		list.detach()
		// The size rises above maxScannedTasks and falls to 0 repeatedly.
		switch isGrowing := step/600%2 == 0; {
		case len(expected) == 0 || isGrowing == (random.IntN(5) > 0):
			sequence += 1 << random.IntN(18)
			expected = append(expected, Task{ID: sequence << WorkerIndexBits, Template: template})
			list.put(list.Len(), &expected[len(expected)-1])
		default:
			index := random.IntN(len(expected))
			list.remove(expected[index].ID)
			expected = slices.Delete(expected, index, index+1)
		}
		if len(expected) > 0 {
			index := random.IntN(len(expected))
			expected[index].Revision, expected[index].Held, expected[index].Slot = uint64(step), step%3 == 0, random.Uint32N(600)
			list.put(index, &expected[index])
		}
		require.True(t, slices.Equal(expected, listTaskValues(list)), "tasks after step %d", step)
		require.True(t, slices.Equal(parentExpected, listTaskValues(parent)), "tasks of the parent after step %d", step)
		require.Equal(t, lo.CountBy(expected, func(t Task) bool { return t.Held }), int(list.heldCount), "held tasks after step %d", step)
		slotNumber := random.Uint32N(600)
		expectedIDs := lo.FilterMap(expected, func(t Task, _ int) (uint64, bool) { return t.ID, t.Slot == slotNumber })
		require.Equal(t, expectedIDs, lo.Map(slices.Collect(list.ListInSlot(0, slotNumber)), func(t *Task, _ int) uint64 { return t.ID }), "slot %d", slotNumber)
		// Most neighbors of an ID belong to no task.
		for _, taskID := range lo.FlatMap(parentExpected, func(t Task, _ int) []uint64 {
			return []uint64{t.ID, t.ID - 1, t.ID + 1, t.ID + 1<<WorkerIndexBits}
		}) {
			expectedIndex, found := slices.BinarySearchFunc(expected, taskID, func(t Task, id uint64) int { return cmp.Compare(t.ID, id) })
			if !found {
				expectedIndex = -1
			}
			if index := list.findIndex(taskID); index != expectedIndex {
				t.Fatalf("task %d is at %d of %d, expected %d", taskID, index, list.Len(), expectedIndex)
			}
		}
		largestCount = max(largestCount, list.Len())
	}
	require.Greater(t, largestCount, maxScannedTasks)
}

func TestTaskListKeepsNoLargeSpecOfAnExitedTask(t *testing.T) {
	list, large := &TaskList{}, &Template{Encoded: make([]byte, 2<<10)}
	list.put(0, &Task{ID: 1, Template: &Template{}})
	list.put(1, &Task{ID: 2, Template: large})
	list.remove(2)
	for position := range list.records.Len() {
		require.NotSame(t, large, list.records.Get(position).Template)
	}
}
