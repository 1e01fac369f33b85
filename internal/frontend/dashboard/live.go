package dashboard

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
)

// Observer reads from the workers, as a *client.Client does. Each call commits a log grant.
type Observer interface {
	WatchStats(ctx context.Context, service string) iter.Seq2[[]client.TaskStats, error]
	ReadLogs(ctx context.Context, service string, options client.LogOptions, handle func(client.LogLine) error) error
}

// statsRow is the resource use of one task. A value that is unknown is empty.
type statsRow struct {
	ID      string `json:"id"`
	Slot    uint32 `json:"slot"`
	Worker  string `json:"worker"`
	CPU     string `json:"cpu"`
	Memory  string `json:"memory"`
	Traffic string `json:"traffic"`
	Cause   string `json:"cause"`
}

type logRow struct {
	// Number counts the lines since the watch began.
	Number uint64 `json:"number"`
	TimeMs int64  `json:"time_ms"`
	Text   string `json:"text"`
	// IsGap is set if Text says why output is missing.
	IsGap bool `json:"is_gap"`
}

// subscribeToWorkers adds the watches of the view live.
func (s *stream) subscribeToWorkers(ctx context.Context, changed wait.Signal) (err error) {
	watches, observer := &s.handler.watches, s.handler.Observer
	// No query has an encoding that starts with a NUL byte.
	if s.watches[sourceStats], err = watches.subscribe(ctx, "\x00stats "+s.name, watchStats(observer, s.name), changed); err != nil || s.taskID == 0 {
		return err
	}
	s.watches[sourceLogs], err = watches.subscribe(ctx, fmt.Sprint("\x00logs ", s.taskID, " ", s.name), followLogs(observer, s.name, s.taskID), changed)
	return err
}

// repeatUntilRejected runs observe again after a failure. It ends at a rejection, because each one is recorded as an event.
func repeatUntilRejected(observe func(ctx context.Context, publish func(reading)) error) producer {
	return func(ctx context.Context, publish func(reading)) {
		for {
			err := observe(ctx, publish)
			publish(reading{err: err})
			if client.GetResultCode(err) != api.ResultCode_RESULT_CODE_UNSPECIFIED || wait.Sleep(ctx, observerRetryInterval) != nil {
				return
			}
		}
	}
}

func watchStats(observer Observer, service string) producer {
	return repeatUntilRejected(func(ctx context.Context, publish func(reading)) error {
		for stats, err := range observer.WatchStats(ctx, service) {
			if err != nil {
				return err
			}
			publish(reading{stats: &stats})
		}
		return nil
	})
}

func followLogs(observer Observer, service string, taskID uint64) producer {
	return repeatUntilRejected(func(ctx context.Context, publish func(reading)) error {
		rows, lineCount := []logRow{}, uint64(0)
		publish(reading{logRows: rows})
		return observer.ReadLogs(ctx, service, client.LogOptions{Follow: true, TailLines: maxLogRows, TaskID: taskID}, func(line client.LogLine) error {
			lineCount++
			row := logRow{Number: lineCount, Text: line.Text, IsGap: line.Err != nil}
			if row.IsGap {
				row.Text = line.Err.Error()
			}
			row.Text = strings.Clone(strings.TrimSuffix(row.Text[:min(len(row.Text), maxLogRowBytes)], "\r"))
			if !line.Time.IsZero() {
				row.TimeMs = line.Time.UnixMilli()
			}
			// Appending changes no element of a published slice.
			rows = append(rows[max(0, len(rows)+1-maxLogRows):], row)
			publish(reading{logRows: slices.Clip(rows)})
			return nil
		})
	})
}

func (v *view) addLiveSections(sections map[string]any, current *readings) {
	if stats := current[sourceStats].stats; stats != nil {
		sections["stats"] = buildTable(*stats, v.page, panelPageSize, describeStats)
	}
	if rows := current[sourceLogs].logRows; rows != nil {
		sections["logs"] = rows
	}
	for name, from := range map[string]source{"stats": sourceStats, "logs": sourceLogs} {
		if err := current[from].err; err != nil {
			sections[name] = notice{summarizeError(err)}
		}
	}
}

func describeStats(task client.TaskStats) statsRow {
	row := statsRow{ID: formatTaskID(task.Task.Id), Slot: task.Task.Slot, Worker: task.Task.Worker}
	if row.CPU, row.Memory, row.Traffic = task.FormatUsage(); task.Err != nil {
		row.Cause = task.Err.Error()
	}
	return row
}
