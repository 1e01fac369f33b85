package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

func TestMergedLinesAreInTimeOrderWhereverChunksEnd(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tasks []*loggedTask
		for id := range uint64(4) {
			tasks = append(tasks, &loggedTask{info: &api.TaskInfo{Id: id}, lines: tasklog.NewLineReader(), budgetBytes: 1, hasEnded: true})
		}
		outputs := make([][]byte, len(tasks))
		var expected, actual []string
		for second := range int64(200) {
			// The last task writes nothing, and the first one only at the start.
			index := 1 + random.IntN(2)
			if second < 20 {
				index = random.IntN(3)
			}
			expected = append(expected, fmt.Sprint("line ", second))
			outputs[index] = fmt.Appendf(outputs[index], "%s line %d\n", time.Unix(second, 0).UTC().Format(time.RFC3339Nano), second)
		}
		for slices.ContainsFunc(tasks, func(task *loggedTask) bool { return task.budgetBytes > 0 }) {
			for index, task := range tasks {
				if task.budgetBytes > 0 && len(task.queue) == 0 {
					offset := task.lines.GetOffset()
					unread := outputs[index][offset:]
					length := min(1+random.IntN(300), len(unread))
					task.addChunk(&api.LogChunk{Offset: offset, Data: unread[:length], AtEnd: length == len(unread)}, true)
				}
			}
			for _, line := range dequeueOldestLines(tasks) {
				actual = append(actual, line.Text)
			}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestGapLineOfAWorkerIsAnErrorInItsPlace(t *testing.T) {
	task := &loggedTask{info: &api.TaskInfo{}, lines: tasklog.NewLineReader()}
	task.addChunk(&api.LogChunk{Data: []byte("a\n" + tasklog.GapLine + "\nb\n"), AtEnd: true}, false)
	lines := dequeueOldestLines([]*loggedTask{task})
	require.Len(t, lines, 3)
	require.ErrorIs(t, lines[1].Err, errLogGap)
}

func TestGapHasTheTimeOfTheNextLine(t *testing.T) {
	const gap = tasklog.GapLine + "\n"
	task := &loggedTask{info: &api.TaskInfo{}, lines: tasklog.NewLineReader()}
	task.addChunk(&api.LogChunk{Data: []byte("2026-01-01T00:00:01Z a\n" + gap + "2026-01-01T00:00:02Z b\n2026-01-01T00:00:03Z c\n" + gap), AtEnd: true}, true)
	var endTimes []time.Time
	for _, line := range task.queue {
		endTimes = append(endTimes, line.GapEndTime)
	}
	require.Equal(t, []time.Time{{}, time.Date(2026, 1, 1, 0, 0, 2, 0, time.UTC), {}, {}, {}}, endTimes)
}
