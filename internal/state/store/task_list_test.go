package store

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTaskLookupAgreesWithAScan(t *testing.T) {
	random, w, lastID := rand.New(rand.NewPCG(1, 1)), &Worker{}, uint64(0)
	for step := range 4000 {
		// The size rises above maxFingerprintedTasks and falls to 0 repeatedly.
		if isGrowing := step/200%2 == 0; len(w.Tasks) == 0 || isGrowing == (random.IntN(3) > 0) {
			lastID += 1 + random.Uint64N(3)
			w.appendTask(&Task{ID: lastID})
		} else {
			w.deleteTask(w.Tasks[random.IntN(len(w.Tasks))].ID)
		}
		for id := lastID - min(lastID, 300); id <= lastID+1; id++ {
			expected := slices.IndexFunc(w.Tasks, func(candidate *Task) bool { return candidate.ID == id })
			if position := w.findTaskPosition(id); position != expected {
				t.Fatalf("task %d is at %d of %d, expected %d", id, position, len(w.Tasks), expected)
			}
		}
	}
}
