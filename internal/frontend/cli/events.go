package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

func newStreamValue() valueType[api.EventStream] {
	streams := map[string]api.EventStream{}
	for _, stream := range api.ListEventStreams() {
		streams[apijson.FormatEnum(stream)] = stream
	}
	return newChoiceValue(streams)
}

func addEventFilterFlags(flags *pflag.FlagSet, query *api.Query) {
	flags.StringVar(&query.Service, "service", "", "only events of this service")
	flags.StringVar(&query.Worker, "node", "", "only events of this worker")
	flags.StringVar(&query.Signer, "signer", "", "only events of this operator or join token")
	flags.StringVar(&query.Action, "action", "", "only events with this action, such as service.scale")
	flags.StringVar(&query.Change, "change", "", "only events that changed `FIELD[=VALUE]`, such as replicas=0")
	newStreamValue().bind(flags, "stream", "only events of this stream (default: all but tasks and scale_downs)", func(stream api.EventStream) { query.Stream = stream })
	// A bound of 0 would be none.
	timeValue := valueType[time.Time]{"time", func(text string) (time.Time, error) { return parseSince(text, time.Now()) }}
	timeValue.bind(flags, "since", "only events from a time on, or of the last duration", func(value time.Time) { query.SinceMs = max(1, value.UnixMilli()) })
	timeValue.bind(flags, "until", "only events before a time, or from more than a duration ago", func(value time.Time) { query.UntilMs = max(1, value.UnixMilli()) })
}

func (a *app) newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "events",
		Short:   "Show who changed what, from certified state",
		Long:    "Show who changed what, from certified state. With --format json, each event is one line.",
		Example: "  quorate events --service web --change replicas=0\n  quorate events --signer ci --since 2h --until 1h",
		Args:    cobra.NoArgs,
	}
	command.AddCommand(a.newEventsExportCommand(), a.newEventsVerifyCommand())
	query, flags := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}, command.Flags()
	follow := flags.BoolP("follow", "f", false, "keep printing new events")
	flags.Uint32VarP(&query.Limit, "tail", "n", 100, "number of newest events to print; 0, the default with --since, prints all")
	addEventFilterFlags(flags, query)
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		switch {
		case query.Limit > api.MaxQueryEvents:
			return newUsageError("--tail is %d, expected at most %d, or 0 for all events", query.Limit, api.MaxQueryEvents)
		case query.UntilMs != 0 && query.UntilMs <= query.SinceMs:
			return newUsageError("--until %s is not after --since %s", formatTime(query.UntilMs), formatTime(query.SinceMs))
		case query.Limit == 0 || query.SinceMs != 0 && !flags.Changed("tail"):
			query.Limit, query.FromOldest = api.MaxQueryEvents, true
		}
		height, err := s.printEvents(ctx, query, 0)
		if subjects := strings.Fields(query.Service + " " + query.Worker + " " + query.Signer + " " + query.Action + " " + query.Change); err == nil && query.AfterEvent == 0 && len(subjects) > 0 {
			printLine(a.stderr, "Warning: no retained event concerns %s", strings.Join(subjects, " and "))
		}
		for query.Limit, query.FromOldest = api.MaxQueryEvents, true; err == nil && *follow; {
			if height, err = s.printEvents(ctx, query, height); ctx.Err() != nil {
				return nil
			} else if errors.Is(err, client.ErrRefused) {
				printLine(a.stderr, "Warning: retrying: %v", err)
				height, err = 0, nil
				_ = wait.Sleep(ctx, eventRetryDelay) // The next read checks ctx.
			}
		}
		return err
	})
	return command
}

// printEvents prints the events that query selects, and advances query past them. Unless height is 0, it first waits
// for a change since then. It returns the height that it has read.
func (s *session) printEvents(ctx context.Context, query *api.Query, height uint64) (_ uint64, err error) {
	for output := bufio.NewWriter(s.stdout); ; height = 0 {
		var result *api.QueryResult
		if result, height, err = s.client.WaitForChange(ctx, query, height); err != nil {
			return 0, err
		}
		// The writer keeps its first error for Flush.
		for _, event := range result.Events {
			if query.AfterEvent = event.Number; s.useJSON {
				_ = apijson.Write(output, event, false)
			} else {
				printLine(output, "%s", formatEvent(event))
			}
		}
		if err := output.Flush(); err != nil || !query.FromOldest || len(result.Events) < api.MaxQueryEvents {
			return height, err
		}
	}
}

func formatEvent(event *api.Event) string {
	parts := []string{formatTime(event.TimeMs), event.Action, event.Target}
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

func (a *app) newCommandCommand() *cobra.Command {
	var commandID certificate.Hash
	parseID := cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
		return commandID.UnmarshalText([]byte(arguments[0]))
	})
	return newGroup("command", "Look up or cancel commands", a.newCancelCommand(parseID, &commandID), &cobra.Command{
		Use:   "status ID",
		Short: "Resolve a command whose outcome was unknown",
		Long:  "Resolve a command whose outcome was unknown. The exit code is that of the outcome: applied, rejected or still unknown.",
		Args:  parseID,
		RunE: a.withSession(func(ctx context.Context, s *session, _ []string) error {
			result, err := s.findCommandResult(ctx, commandID)
			if err != nil {
				// A refused or rejected lookup says nothing about the command.
				return &exitError{exitUnknown, err}
			}
			outcome := newOutcome(commandID, result)
			if outcome.Err != nil {
				return &commandError{outcome, outcome.Err}
			}
			return a.printLines(describeOutcome(outcome), fmt.Sprintf("applied at height %d", result.Height))
		}),
	})
}

// findCommandResult looks among the stored results, and then in the audit trail, which outlasts them.
func (s *session) findCommandResult(ctx context.Context, id certificate.Hash) (*api.Result, error) {
	stored, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: id[:]})
	if client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
		return stored.GetCommandResult(), err
	}
	trail, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: id[:]})
	if err != nil {
		return nil, err
	}
	for _, event := range trail.Events {
		if event.Signer != "" {
			return &api.Result{CommandId: id[:], Code: event.Code, Message: event.Message, Height: event.Height}, nil
		}
	}
	return nil, fmt.Errorf("%w: command %s has no result: it has not executed yet, or it is older than the audit trail", client.ErrUnknown, id)
}

func newOutcome(id certificate.Hash, result *api.Result) client.Outcome {
	outcome := client.Outcome{Status: client.StatusApplied, CommandID: id, Result: result}
	if result.GetCode() != api.ResultCode_RESULT_CODE_APPLIED {
		outcome.Status, outcome.Err = client.StatusRejected, &client.RejectedError{Code: result.GetCode(), Message: result.GetMessage()}
	}
	return outcome
}
