package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newCancelCommand(a *app.App, parseID cobra.PositionalArgs, commandID *certificate.Hash) *cobra.Command {
	var since time.Time
	command := &cobra.Command{
		Use:   "cancel ID",
		Short: "Make sure that a command whose outcome was unknown does not apply later",
		Long: "Make sure that a command whose outcome was unknown does not apply later. This fails if it has already applied,\n" +
			"or with exit code 5 if it may have applied before the oldest retained event.\n" +
			"An administrator may cancel any command but another's vote on a proposal. For another operator, it affects only a command of the same key.",
		Args: parseID,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return conn.Client.CancelCommand(ctx, *commandID) })
			if err != nil {
				return err
			}
			// The cancellation saw only the stored results, and the audit trail outlasts them.
			result, err := findCommandResult(ctx, conn, *commandID)
			if errors.Is(err, client.ErrUnknown) {
				warnOfUnknownSigner(ctx, conn)
				err = checkEventsRetained(ctx, conn, since)
			}
			// The exit code is about the canceled command, and not about the cancellation, which has applied.
			a.Applied = nil
			switch {
			case err != nil:
				return &app.ExitError{Code: app.ExitUnknown, Err: fmt.Errorf("command %s can no longer apply, but it may have applied earlier: %w", commandID, err)}
			case result.GetProposalCreated():
				return &client.RejectedError{
					Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf("command %s has already stored a proposal: see `quorate command status`", commandID),
				}
			case result.GetCode() == api.ResultCode_RESULT_CODE_APPLIED:
				return &client.RejectedError{
					Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf("command %s has already applied, at height %d", commandID, result.Height),
				}
			}
			return a.PrintOutcome(outcome, commandID.String())
		}),
	}
	flagvalue.Type[time.Time]{Name: "time", Parse: func(text string) (time.Time, error) { return flagvalue.ParseSince(text, time.Now()) }}.
		Bind(command.Flags(), "since", "a time, or a duration ago, before which the command cannot have applied", func(value time.Time) { since = value })
	return command
}

// checkEventsRetained fails if the event of a command that applied at or after since may have expired.
func checkEventsRetained(ctx context.Context, conn *app.Connection, since time.Time) error {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENT_HISTORY})
	if err != nil {
		return err
	}
	return checkExpiredEvents(result.GetEventHistory(), since)
}

func checkExpiredEvents(history *api.EventHistory, since time.Time) error {
	var newest *api.StreamPosition
	for _, info := range history.GetStreams() {
		holdsCommands := info.Stream == api.EventStream_EVENT_STREAM_ACCESS || info.Stream == api.EventStream_EVENT_STREAM_COMMANDS
		if holdsCommands && info.Expired.GetSequence() > 0 && info.Expired.TimeMs >= newest.GetTimeMs() {
			newest = info.Expired
		}
	}
	if newest == nil || since.UnixMilli() > newest.TimeMs {
		return nil
	}
	return fmt.Errorf("the events up to %s have expired; if the command was sent later, give --since", output.FormatTime(newest.TimeMs))
}

// warnOfUnknownSigner says which commands a cancellation does not cover, since the cluster has not seen the command yet.
func warnOfUnknownSigner(ctx context.Context, conn *app.Connection) {
	const prefix = "Warning: the cluster does not know this command's signer."
	// After a failed read, the first warning is the safe one.
	cluster, _ := conn.GetCluster(ctx)
	switch {
	case cluster.GetReader().GetRole() != api.Role_ROLE_ADMIN:
		output.PrintLine(conn.Stderr, "%s Without the role admin, it is canceled only if your own key signed it.", prefix)
	case cluster.GetApprovalThreshold() > 1 && cluster.GetFeatureLevel() >= 3:
		output.PrintLine(conn.Stderr, "%s It is not canceled if it is another administrator's proposal, approval or withdrawal.", prefix)
	}
}

// NewCommandCommand returns `quorate command`.
func NewCommandCommand(a *app.App) *cobra.Command {
	var commandID certificate.Hash
	parseID := cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
		return commandID.UnmarshalText([]byte(arguments[0]))
	})
	return app.NewGroup("command", "Look up or cancel commands", newCancelCommand(a, parseID, &commandID), &cobra.Command{
		Use:   "status ID",
		Short: "Resolve a command whose outcome was unknown",
		Long:  "Resolve a command whose outcome was unknown. The exit code is that of the outcome: applied, rejected, proposed or still unknown.",
		Args:  parseID,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			result, err := findCommandResult(ctx, conn, commandID)
			if err != nil {
				// A refused or rejected lookup says nothing about the command.
				return &app.ExitError{Code: app.ExitUnknown, Err: err}
			}
			ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
			defer cancel()
			outcome := conn.Client.InterpretResult(ctx, commandID, result)
			if outcome.Err != nil {
				return &app.CommandError{Outcome: outcome, Err: outcome.Err}
			}
			return a.PrintLines(app.DescribeOutcome(outcome), fmt.Sprintf("applied at height %d", outcome.Result.Height))
		}),
	})
}

// findCommandResult looks among the stored results, and then in the audit trail, which outlasts them.
func findCommandResult(ctx context.Context, conn *app.Connection, id certificate.Hash) (*api.Result, error) {
	stored, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: id[:]})
	if client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
		return stored.GetCommandResult(), err
	}
	trail, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: id[:]})
	if err != nil {
		return nil, err
	}
	for _, event := range trail.Events {
		if event.Signer != "" {
			return &api.Result{
				CommandId: id[:], Code: event.Code, Message: event.Message, Height: event.Height,
				ProposalCreated: event.Action == "proposal.create" && event.Code == api.ResultCode_RESULT_CODE_APPLIED,
			}, nil
		}
	}
	return nil, fmt.Errorf("%w: command %s has no result: it has not executed yet, or it is older than the audit trail", client.ErrUnknown, id)
}
