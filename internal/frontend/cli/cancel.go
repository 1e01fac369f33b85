package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

func (a *app) newCancelCommand(parseID cobra.PositionalArgs, commandID *certificate.Hash) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel ID",
		Short: "Make sure that a command whose outcome was unknown does not apply later",
		Long: "Make sure that a command whose outcome was unknown does not apply later. This fails if it has already applied.\n" +
			"An administrator may cancel any command. For another operator, it affects only a command of the same key.",
		Args: parseID,
		RunE: a.withSession(func(ctx context.Context, s *session, _ []string) error {
			outcome, err := s.submit(ctx, func(ctx context.Context) client.Outcome { return s.client.CancelCommand(ctx, *commandID) })
			if err != nil {
				return err
			}
			// The cancellation saw only the stored results, and the audit trail outlasts them.
			result, err := s.findCommandResult(ctx, *commandID)
			if result.GetCode() == api.ResultCode_RESULT_CODE_APPLIED {
				return &client.RejectedError{
					Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf("command %s has already applied, at height %d", commandID, result.Height),
				}
			}
			if err != nil && !errors.Is(err, client.ErrUnknown) {
				printLine(a.stderr, "Warning: the command can no longer apply, but the check that it has not applied earlier failed: %v", err)
			}
			// Only an administrator may list the operators.
			if _, listErr := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS, Limit: 1}); result == nil && listErr != nil {
				printLine(a.stderr, "Warning: the cluster does not know this command's signer. Without the role admin, it is canceled only if your own key signed it.")
			}
			return a.printOutcome(outcome, commandID.String())
		}),
	}
}
