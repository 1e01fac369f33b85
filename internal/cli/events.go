package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/apijson"
	"github.com/quorate/quorate/internal/wait"
)

func (a *app) newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "Show who signed what, from certified state",
		Long:  "Show who signed what, from certified state. With --format json, each event is one line.",
		Args:  cobra.NoArgs,
	}
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}
	flags := command.Flags()
	follow := flags.BoolP("follow", "f", false, "keep printing new events")
	flags.Uint32VarP(&query.Limit, "tail", "n", 100, "number of newest events to print; 0 prints all that are retained")
	flags.StringVar(&query.Service, "service", "", "only events of this service")
	flags.StringVar(&query.Worker, "node", "", "only events of this worker")
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		if query.Limit == 0 {
			query.Limit = math.MaxUint32
		}
		height, err := s.printEvents(ctx, query, 0)
		if err == nil && query.AfterEvent == 0 && query.Service+query.Worker != "" {
			printLine(a.stderr, "Warning: no retained event concerns %s", strings.TrimSpace(query.Service+" "+query.Worker))
		}
		for query.Limit = math.MaxUint32; err == nil && *follow; {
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
	for ; ; height = 0 {
		var result *api.QueryResult
		if result, height, err = s.client.WaitForChange(ctx, query, height); err != nil {
			return 0, err
		}
		for _, event := range result.Events {
			if s.useJSON {
				err = apijson.Write(s.stdout, event, false)
			} else {
				_, err = fmt.Fprintln(s.stdout, sanitize(formatEvent(event)))
			}
			if err != nil {
				return 0, err
			}
			query.AfterEvent = event.Number
		}
		if len(result.NextPageToken) == 0 {
			return height, nil
		}
	}
}

func formatEvent(event *api.Event) string {
	parts := []string{formatTime(event.TimeMs), event.Action, event.Target}
	if event.Signer != "" {
		parts = append(parts, "by "+event.Signer, apijson.FormatEnum(event.Code), fmt.Sprintf("command=%x", event.CommandId))
	}
	if event.Message != "" {
		parts = append(parts, "("+event.Message+")")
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
