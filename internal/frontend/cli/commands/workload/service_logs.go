package workload

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// logTimeLayout has a fixed width, so that lines sort by time.
const logTimeLayout = "2006-01-02T15:04:05.000000000Z07:00"

func newServiceLogsCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "logs SERVICE",
		Short: "Print the output of a service's tasks",
		Long:  "Print the output of a service's tasks. Workers sign it and encrypt it to this process, so no manager can read or forge it.",
		Args:  cobra.ExactArgs(1),
	}
	var options client.LogOptions
	flags := command.Flags()
	flags.BoolVarP(&options.Follow, "follow", "f", false, "keep printing new output")
	flags.Uint64Var(&options.TaskID, "task", 0, "only the task with this ID")
	flagvalue.Type[int]{Name: "string", Parse: parseTailLines}.Bind(flags, "tail,n", "lines to print from the end of each task's output (default all)",
		func(count int) { options.TailLines = count })
	raw := flags.Bool("raw", false, "omit the task and worker before each line")
	showsTimestamps := flags.BoolP("timestamps", "t", false, "show when each line of a container was written")
	omitsTaskIDs := flags.Bool("no-task-ids", false, "omit the task ID before each line")
	listing.AddRedundantFlags(command, "no-trunc", "no-resolve", "details")
	var since time.Time
	flagvalue.Type[time.Time]{Name: "time", Parse: func(text string) (time.Time, error) { return flagvalue.ParseSince(text, time.Now()) }}.
		Bind(flags, "since", "omit the lines of containers from before a time, or from more than a duration ago", func(value time.Time) { since = value })
	warnOfMissingTime := sync.OnceFunc(func() {
		output.PrintLine(a.Stderr, "Warning: the output of stand-ins has no times, so --since does not filter it")
	})

	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		failureCount := 0
		err := conn.Client.ReadLogs(ctx, names[0], options, func(line client.LogLine) error {
			source := fmt.Sprintf("%s.%d@%s", formatTaskName(line.Service, line.Slot), line.TaskID, line.Worker)
			if *omitsTaskIDs {
				source = formatTaskName(line.Service, line.Slot) + "@" + line.Worker
			}
			if !line.GapEndTime.IsZero() && line.GapEndTime.Before(since) {
				return nil
			}
			if line.Err != nil {
				failureCount++
				output.PrintLine(a.Stderr, "Warning: %s: %v", source, line.Err)
				return nil
			}
			if !since.IsZero() && line.Time.IsZero() {
				warnOfMissingTime()
			} else if line.Time.Before(since) {
				return nil
			}
			if a.UseJSON {
				document := output.Object{
					"service": line.Service, "slot": line.Slot, "task_id": apijson.TaskID(line.TaskID), "worker": line.Worker, "text": line.Text,
				}
				if !line.Time.IsZero() {
					document["time"] = line.Time.Format(logTimeLayout)
				}
				return apijson.Write(a.Stdout, document, false)
			}
			// Tabs are common in logs, and can hide nothing.
			text := strings.Join(lists.Map(strings.Split(strings.TrimSuffix(line.Text, "\r"), "\t"), output.Sanitize), "\t")
			if !*raw {
				text = output.Sanitize(source) + " | " + text
			}
			if *showsTimestamps && !line.Time.IsZero() {
				text = line.Time.Format(logTimeLayout) + " " + text
			}
			_, err := fmt.Fprintln(a.Stdout, text)
			return err
		})
		if options.Follow && ctx.Err() != nil {
			return nil
		}
		if err == nil && failureCount > 0 {
			a.Printed = true
			return fmt.Errorf("the output has %d gaps", failureCount)
		}
		return err
	})
	return command
}

// parseTailLines converts Docker's --tail to client.LogOptions.TailLines, in which 0 means all and -1 none.
func parseTailLines(text string) (int, error) {
	if strings.EqualFold(text, "all") || text == "-1" {
		return 0, nil
	}
	count, err := flagvalue.ParseCount(text)
	return cmp.Or(int(count), -1), err
}
