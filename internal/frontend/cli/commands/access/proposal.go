package access

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

var proposalListing = listing.Definition[*api.Proposal]{
	Headers: []any{"ID", "APPROVERS", "EXPIRES", "CHANGES"},
	GetRow: func(proposal *api.Proposal) []any {
		changes := lists.Map(proposal.Changes, func(change *api.AccessChange) string { return describeChange(change, nil, nil)[0] })
		return []any{fmt.Sprintf("%x", proposal.Id), strings.Join(proposal.Approvers, ","), output.FormatTime(proposal.ExpiresAtMs), strings.Join(changes, "; ")}
	},
}

// describeChange returns a summary line, followed by lines with every other field of change and with what it replaces.
func describeChange(change *api.AccessChange, operators []*api.Operator, cluster *api.ClusterInfo) []string {
	findOperator := func(name string) *api.Operator {
		if index := slices.IndexFunc(operators, func(operator *api.Operator) bool { return operator.Name == name }); index >= 0 {
			return operators[index]
		}
		return nil
	}
	describeBounds := func(bounds *api.OperatorBounds) string { return cmp.Or(formatBounds(bounds), "the defaults") }
	describeOperator := func(summary string, operator *api.Operator) []string {
		if operator == nil {
			return []string{summary}
		}
		lines := []string{
			summary, "role: " + api.FormatRole(operator), "key: " + output.FormatKey(operator.Key), "prefix: " + cmp.Or(operator.ServicePrefix, "(none)"),
			"expires: " + formatExpiry(operator.ExpiresAtMs), "bounds: " + describeBounds(operator.Bounds),
		}
		if operator.NoExec {
			lines = append(lines, "no-exec: true")
		}
		if operator.Suspended {
			lines = append(lines, "suspended: yes")
		}
		return lines
	}
	switch kind := change.Kind.(type) {
	case *api.AccessChange_AddOperator:
		return describeOperator(fmt.Sprintf("add operator %s as %s", kind.AddOperator.Name, api.FormatRole(kind.AddOperator)), kind.AddOperator)
	case *api.AccessChange_RemoveOperator:
		return describeOperator("remove operator "+kind.RemoveOperator.Name, findOperator(kind.RemoveOperator.Name))
	case *api.AccessChange_SuspendOperator:
		return describeOperator("suspend operator "+kind.SuspendOperator.Name, findOperator(kind.SuspendOperator.Name))
	case *api.AccessChange_UpdateOperator:
		update := kind.UpdateOperator
		lines := describeOperator("update operator "+update.Name, findOperator(update.Name))
		if update.Resume {
			lines[0] = "resume operator " + update.Name
		}
		if update.ExpiresAtMs != nil {
			lines = append(lines, "new expiry: "+formatExpiry(*update.ExpiresAtMs))
		}
		if update.NoExec != nil {
			lines = append(lines, fmt.Sprint("new no-exec: ", *update.NoExec))
		}
		if update.Bounds != nil {
			lines = append(lines, "new bounds: "+describeBounds(update.Bounds))
		}
		return lines
	case *api.AccessChange_UpdateGrant:
		return slices.Concat([]string{"change the grant of service " + kind.UpdateGrant.Service},
			lists.Map(kind.UpdateGrant.AddPermissions, func(permission string) string { return "add: " + permission }),
			lists.Map(kind.UpdateGrant.RemovePermissions, func(permission string) string { return "remove: " + permission }))
	case *api.AccessChange_BeginReplacement:
		index, learner := int(kind.BeginReplacement.Index), kind.BeginReplacement.Newcomer
		old := fmt.Sprintf("at index %d", index)
		if managers := cluster.GetManagers().GetManagers(); index < len(managers) {
			old = managers[index].Name
		}
		return []string{
			fmt.Sprintf("replace manager %s by %s", old, learner.GetName()), "address: " + learner.GetAddress(),
			"signing key: " + output.FormatKey(learner.GetSigningKey()), "sealing key: " + output.FormatKey(learner.GetSealingKey()),
		}
	case *api.AccessChange_CancelReplacement:
		return []string{"cancel the manager replacement", "new manager: " + cluster.GetReplacement().GetNewcomer().GetName()}
	case *api.AccessChange_SetFeatureLevel:
		return []string{fmt.Sprintf("set the feature level to %d", kind.SetFeatureLevel.Level), fmt.Sprintf("now: %d", cluster.GetFeatureLevel())}
	case *api.AccessChange_UpdateNetwork:
		return append([]string{"change the service networks"}, kind.UpdateNetwork.FormatChanges()...)
	case *api.AccessChange_ShareNetwork:
		return append([]string{fmt.Sprintf("share network %s with prefix %s", kind.ShareNetwork.Network, kind.ShareNetwork.Prefix)},
			lists.Map(kind.ShareNetwork.Hosts, func(host string) string { return "host: " + host })...)
	case *api.AccessChange_UnshareNetwork:
		return []string{fmt.Sprintf("stop sharing network %s with prefix %s", kind.UnshareNetwork.Network, kind.UnshareNetwork.Prefix)}
	case *api.AccessChange_SetApprovalThreshold:
		return []string{fmt.Sprintf("set the approval threshold to %d", kind.SetApprovalThreshold.Threshold), fmt.Sprintf("now: %d", cluster.GetApprovalThreshold())}
	default:
		return []string{"a change of a later release"}
	}
}

// readAccess returns the operators and the cluster.
func readAccess(ctx context.Context, conn *app.Connection) ([]*api.Operator, *api.ClusterInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS})
	if err != nil {
		return nil, nil, err
	}
	cluster, err := conn.GetCluster(ctx)
	return result.Operators, cluster, err
}

func getProposal(ctx context.Context, conn *app.Connection, id certificate.Hash) (*api.Proposal, error) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	return conn.Client.GetProposal(ctx, id)
}

// describeProposal returns a proposal, and its complete text.
func describeProposal(ctx context.Context, conn *app.Connection, id certificate.Hash) (*api.Proposal, []string, error) {
	proposal, err := getProposal(ctx, conn, id)
	if err != nil {
		return nil, nil, err
	}
	operators, cluster, err := readAccess(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	lines := []string{
		fmt.Sprintf("Proposal %s, open until %s", id, output.FormatTime(proposal.ExpiresAtMs)),
		fmt.Sprintf("Approved by %s; the threshold is %d", strings.Join(proposal.Approvers, ", "), cluster.ApprovalThreshold),
	}
	for index, change := range proposal.Changes {
		described := describeChange(change, operators, cluster)
		lines = append(lines, fmt.Sprintf("%d. %s", index+1, described[0]))
		lines = append(lines, lists.Map(described[1:], func(line string) string { return "     " + line })...)
		if change.GetAddOperator().GetRole() == api.Role_ROLE_ADMIN {
			lines = append(lines, "   Confirm this key with its owner. Whoever holds two administrator keys can approve their own proposals.")
		}
	}
	return proposal, lines, nil
}

// NewProposalCommand returns `quorate proposal`.
func NewProposalCommand(a *app.App) *cobra.Command {
	var id certificate.Hash
	parseID := cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
		if id.UnmarshalText([]byte(arguments[0])) != nil {
			return fmt.Errorf("the ID is %.80q, expected all %d hexadecimal digits", arguments[0], 2*len(id))
		}
		return nil
	})
	inspect := &cobra.Command{
		Use: "inspect ID", Short: "Show every field of a proposal", Args: parseID,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			proposal, lines, err := describeProposal(ctx, conn, id)
			if err != nil {
				return err
			}
			return a.PrintLines(proposal, lines...)
		}),
	}
	approve := &cobra.Command{Use: "approve ID", Short: "Show a proposal, and approve it after confirmation", Args: parseID}
	isConfirmed := approve.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	approve.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		return approveProposal(ctx, conn, id, *isConfirmed)
	})
	withdraw := &cobra.Command{
		Use: "withdraw ID", Short: "Take back your own proposal or approval", Args: parseID,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return conn.Client.WithdrawProposal(ctx, id) })
			if err != nil {
				return err
			}
			return a.PrintOutcome(outcome, id.String())
		}),
	}
	return app.NewGroup("proposal", "Review the changes that wait for another administrator",
		listing.NewListCommand(a, "List the open proposals", api.QueryKind_QUERY_KIND_PROPOSALS, (*api.QueryResult).GetProposals, proposalListing),
		inspect, approve, withdraw)
}

func approveProposal(ctx context.Context, conn *app.Connection, id certificate.Hash, isConfirmed bool) error {
	_, lines, err := describeProposal(ctx, conn, id)
	if err != nil {
		return err
	}
	for _, line := range lines {
		output.PrintLine(conn.Stderr, "%s", line)
	}
	if !isConfirmed && !askForConfirmation(ctx, conn.App, "Approve?") {
		return errors.New("nothing was approved: answer y, or pass --yes")
	}
	outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return conn.Client.ApproveProposal(ctx, id) })
	if err != nil {
		return err
	}
	document, message := app.DescribeOutcome(outcome), "Approved; the changes have applied"
	if !outcome.Result.ProposalApplied {
		message = "Approved; the proposal needs further approvals"
	}
	document["proposal_id"], document["proposal_applied"] = id, outcome.Result.ProposalApplied
	return conn.PrintLines(document, message)
}

// askForConfirmation reports whether the next line of standard input is y or yes.
func askForConfirmation(ctx context.Context, a *app.App, question string) bool {
	fmt.Fprintf(a.Stderr, "%s [y/N] ", question)
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(io.LimitReader(a.Stdin, 64)).ReadString('\n')
		lines <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case line := <-lines:
		return line == "y" || line == "yes"
	case <-ctx.Done():
		return false
	}
}
