package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newCancelCommand(a *app.App, parseID cobra.PositionalArgs, commandID *certificate.Hash) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel ID",
		Short: "Make sure that a command whose outcome was unknown does not apply later",
		Long: "Make sure that a command whose outcome was unknown does not apply later. This fails if it has already applied.\n" +
			"An administrator may cancel any command but another's vote on a proposal. For another operator, it affects only a command of the same key.",
		Args: parseID,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return conn.Client.CancelCommand(ctx, *commandID) })
			if err != nil {
				return err
			}
			// The cancellation saw only the stored results, and the audit trail outlasts them.
			result, err := findCommandResult(ctx, conn, *commandID)
			if result.GetCode() == api.ResultCode_RESULT_CODE_APPLIED {
				// The cancellation has applied, but has had no effect.
				a.Applied = nil
				return &client.RejectedError{
					Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf("command %s has already applied, at height %d", commandID, result.Height),
				}
			}
			if err != nil && !errors.Is(err, client.ErrUnknown) {
				output.PrintLine(a.Stderr, "Warning: the command can no longer apply, but the check that it has not applied earlier failed: %v", err)
			}
			if result == nil {
				warnOfUnknownSigner(ctx, conn)
			}
			return a.PrintOutcome(outcome, commandID.String())
		}),
	}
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
			return &api.Result{CommandId: id[:], Code: event.Code, Message: event.Message, Height: event.Height}, nil
		}
	}
	return nil, fmt.Errorf("%w: command %s has no result: it has not executed yet, or it is older than the audit trail", client.ErrUnknown, id)
}
