package audit

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/apijson"
)

func newStreamValue() flagvalue.Type[api.EventStream] {
	streams := map[string]api.EventStream{}
	for _, stream := range api.ListEventStreams() {
		streams[apijson.FormatEnum(stream)] = stream
	}
	return flagvalue.NewChoice(streams)
}

func addEventFilterFlags(flags *pflag.FlagSet, query *api.Query) {
	flags.StringVar(&query.Service, "service", "", "only events of this service")
	flags.StringVar(&query.Worker, "node", "", "only events of this worker")
	flags.StringVar(&query.Signer, "signer", "", "only events of this operator or join token")
	flags.StringVar(&query.Action, "action", "", "only events with this action, such as service.scale")
	flags.StringVar(&query.Change, "change", "", "only events that changed `FIELD[=VALUE]`, such as replicas=0")
	newStreamValue().Bind(flags, "stream", "only events of this stream (default: all but tasks and scale_downs)", func(stream api.EventStream) { query.Stream = stream })
	// A bound of 0 would be none.
	timeValue := flagvalue.Type[time.Time]{Name: "time", Parse: func(text string) (time.Time, error) { return flagvalue.ParseSince(text, time.Now()) }}
	timeValue.Bind(flags, "since", "only events from a time on, or of the last duration", func(value time.Time) { query.SinceMs = max(1, value.UnixMilli()) })
	timeValue.Bind(flags, "until", "only events before a time, or from more than a duration ago", func(value time.Time) { query.UntilMs = max(1, value.UnixMilli()) })
}

// NewEventsCommand returns `quorate events`.
func NewEventsCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:     "events",
		Short:   "Show who changed what, from certified state",
		Long:    "Show who changed what, from certified state. With --format json, each event is one line.",
		Example: "  quorate events --service web --change replicas=0\n  quorate events --signer ci --since 2h --until 1h",
		Args:    cobra.NoArgs,
	}
	command.AddCommand(newEventsExportCommand(a), newEventsVerifyCommand(a))
	query, flags := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}, command.Flags()
	follow := flags.BoolP("follow", "f", false, "keep printing new events")
	flags.Uint32VarP(&query.Limit, "tail", "n", 100, "number of newest events to print; without the flag, rejections do not count. 0, the default with --since, prints all")
	addEventFilterFlags(flags, query)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		switch {
		case query.Limit > api.MaxQueryEvents:
			return app.NewUsageError("--tail is %d, expected at most %d, or 0 for all events", query.Limit, api.MaxQueryEvents)
		case query.UntilMs != 0 && query.UntilMs <= query.SinceMs:
			return app.NewUsageError("--until %s is not after --since %s", output.FormatTime(query.UntilMs), output.FormatTime(query.SinceMs))
		case query.Limit == 0 || query.SinceMs != 0 && !flags.Changed("tail"):
			query.Limit, query.FromOldest = api.MaxQueryEvents, true
		}
		var height uint64
		var err error
		if query.FromOldest || flags.Changed("tail") || query.Stream != api.EventStream_EVENT_STREAM_UNSPECIFIED {
			height, err = printEvents(ctx, conn, query, 0)
		} else {
			height, err = printRecentEvents(ctx, conn, query)
		}
		if subjects := strings.Fields(query.Service + " " + query.Worker + " " + query.Signer + " " + query.Action + " " + query.Change); err == nil && query.AfterEvent == 0 && len(subjects) > 0 {
			output.PrintLine(a.Stderr, "Warning: no retained event concerns %s", strings.Join(subjects, " and "))
		}
		for query.Limit, query.FromOldest = api.MaxQueryEvents, true; err == nil && *follow; {
			if height, err = printEvents(ctx, conn, query, height); ctx.Err() != nil {
				return nil
			} else if client.IsTransient(err) {
				output.PrintLine(a.Stderr, "Warning: retrying: %v", err)
				height, err = 0, nil
				_ = wait.Sleep(ctx, eventRetryDelay) // The next read checks ctx.
			}
		}
		return err
	})
	return command
}

// printRecentEvents prints the newest events, and an older one for each rejection among them: any key can cause
// rejections that name any target, and must not hide its changes that way. It advances query like printEvents.
func printRecentEvents(ctx context.Context, conn *app.Connection, query *api.Query) (height uint64, err error) {
	newest, height, err := conn.Client.Read(ctx, query)
	if err != nil {
		return 0, err
	}
	events := newest.Events
	rejectionCount := len(events) - len(slices.DeleteFunc(slices.Clone(events), isRejection))
	if len(events) == int(query.Limit) && rejectionCount > 0 {
		olderQuery := query.CloneVT()
		olderQuery.BeforeEvent, olderQuery.Limit, olderQuery.OmitRejections = events[0].Number, uint32(rejectionCount), true
		older, err := conn.Read(ctx, olderQuery)
		if err != nil {
			return 0, err
		}
		// Feature level 2 ignores OmitRejections.
		events = append(slices.DeleteFunc(older.Events, isRejection), events...)
	}
	return height, writeEvents(conn, query, events)
}

func isRejection(event *api.Event) bool {
	return event.Stream == api.EventStream_EVENT_STREAM_REJECTIONS
}

// printEvents prints the events that query selects, and advances query past them. Unless height is 0, it first waits
// for a change since then. It returns the height that it has read.
func printEvents(ctx context.Context, conn *app.Connection, query *api.Query, height uint64) (_ uint64, err error) {
	for ; ; height = 0 {
		var result *api.QueryResult
		if result, height, err = conn.Client.WaitForChange(ctx, query, height); err != nil {
			return 0, err
		}
		err = writeEvents(conn, query, result.Events)
		if err != nil || !query.FromOldest || len(result.Events) < api.MaxQueryEvents {
			return height, err
		}
	}
}

// writeEvents advances query past events.
func writeEvents(conn *app.Connection, query *api.Query, events []*api.Event) error {
	// The writer keeps its first error for Flush.
	writer := bufio.NewWriter(conn.Stdout)
	for _, event := range events {
		query.AfterEvent = event.Number
		if conn.UseJSON {
			_ = apijson.Write(writer, event, false)
		} else {
			output.PrintLine(writer, "%s", formatEvent(event))
		}
	}
	return writer.Flush()
}

// formatTarget returns one word. The target of a rejected command is any text, and must not pass for the rest of the line.
func formatTarget(target string) string {
	if target == "" || spec.ValidateName("target", target) == nil {
		return target
	}
	return strings.ReplaceAll(strconv.QuoteToASCII(target), " ", `\x20`)
}

func formatEvent(event *api.Event) string {
	parts := []string{output.FormatTime(event.TimeMs), event.Action, formatTarget(event.Target)}
	if event.Signer != "" {
		// The event of a task names the command that caused it, and has no code.
		if parts = append(parts, "by "+event.Signer); event.Code != api.ResultCode_RESULT_CODE_UNSPECIFIED {
			parts = append(parts, apijson.FormatEnum(event.Code))
		}
		parts = append(parts, fmt.Sprintf("command=%x", event.CommandId))
	}
	if task := event.Task; task != nil {
		parts = append(parts, fmt.Sprintf("task=%d", task.Id))
	}
	if len(event.Workers) > 0 {
		parts = append(parts, "nodes="+strings.Join(event.Workers, ","))
	}
	// The message of an applied operation only summarizes its changes.
	if details := cmp.Or(api.FormatChanges(event.Changes), event.Message); details != "" {
		parts = append(parts, "("+details+")")
	}
	return strings.Join(parts, " ")
}
