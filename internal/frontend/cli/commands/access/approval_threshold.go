package access

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// NewApprovalThresholdCommand returns `quorate approval-threshold`.
func NewApprovalThresholdCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use:   "approval-threshold [COUNT]",
		Short: "Show or set the number of administrators that a change of operators, grants or managers needs",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
			document := output.Object{}
			if len(arguments) == 1 {
				threshold, err := flagvalue.ParseCount(arguments[0])
				if err != nil {
					return app.NewUsageError("threshold %q: %w", arguments[0], err)
				}
				set := &api.SetApprovalThreshold{Threshold: threshold}
				outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: set}})
				if err != nil {
					return err
				}
				document = app.DescribeOutcome(outcome)
			}
			return printApprovalThreshold(ctx, conn, document)
		}),
	}
}

// printApprovalThreshold lists the administrators too, since the threshold protects only if different people hold their keys.
func printApprovalThreshold(ctx context.Context, conn *app.Connection, document output.Object) error {
	operators, cluster, err := readAccess(ctx, conn)
	if err != nil {
		return err
	}
	threshold, permanentCount := int(max(cluster.ApprovalThreshold, 1)), 0
	administrators := slices.DeleteFunc(operators, func(operator *api.Operator) bool { return operator.Role != api.Role_ROLE_ADMIN })
	lines := []string{fmt.Sprintf("Approval threshold: %d", threshold)}
	for _, administrator := range administrators {
		lines = append(lines, fmt.Sprintf("Administrator %s has the key %s", administrator.Name, output.FormatKey(administrator.Key)))
		if !administrator.Suspended && administrator.ExpiresAtMs == 0 {
			permanentCount++
		}
	}
	if threshold > 1 && permanentCount == threshold {
		output.PrintLine(conn.Stderr, "Warning: if one administrator's key is lost, only a restore can change operators or managers. Add another administrator.")
	}
	document["approval_threshold"], document["administrators"] = threshold, output.NewArray(administrators)
	return conn.PrintLines(document, lines...)
}
