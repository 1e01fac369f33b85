package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTaskLookupAgreesWithAScan(t *testing.T) {
	random, w, lastID := rand.New(rand.NewPCG(1, 1)), &worker{}, uint64(0)
	for step := range 4000 {
		// The size rises above maxFingerprintedTasks and falls to 0 repeatedly.
		if isGrowing := step/200%2 == 0; len(w.tasks) == 0 || isGrowing == (random.IntN(3) > 0) {
			lastID += 1 + random.Uint64N(3)
			w.appendTask(&task{id: lastID})
		} else {
			w.deleteTask(w.tasks[random.IntN(len(w.tasks))].id)
		}
		for id := lastID - min(lastID, 300); id <= lastID+1; id++ {
			expected := slices.IndexFunc(w.tasks, func(candidate *task) bool { return candidate.id == id })
			if position := w.findTaskPosition(id); position != expected {
				t.Fatalf("task %d is at %d of %d, expected %d", id, position, len(w.tasks), expected)
			}
		}
	}
}
