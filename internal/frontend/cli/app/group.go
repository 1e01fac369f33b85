package app

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// NewGroup returns a command that only holds subcommands. Unlike cobra's default, an unknown one is an error.
func NewGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       rejectUnknownSubcommand,
		SuggestionsMinimumDistance: 2,
		RunE:                       func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q; the closest is %q", arguments[0], suggestions[0])
	}
	return fmt.Errorf("unknown command %q", arguments[0])
}

// RequireFlags marks flags of command as required.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// CompleteNames returns a shell completion of the names that getNames selects from a query of kind.
func (a *App) CompleteNames(kind api.QueryKind, getNames func(*api.QueryResult) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		a.Timeout = completionTimeout
		// A completion that fails offers nothing.
		_ = a.WithConnection(func(ctx context.Context, conn *Connection, _ []string) error {
			result, err := conn.Read(ctx, &api.Query{Kind: kind})
			names = lists.Map(getNames(result), output.Sanitize)
			return err
		})(command, nil)
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// SetCompletion sets the completion of each subcommand of group that takes arguments.
func SetCompletion(group *cobra.Command, complete cobra.CompletionFunc) *cobra.Command {
	for _, command := range group.Commands() {
		if name := command.Name(); name != "ls" && name != "create" {
			command.ValidArgsFunction = complete
		}
	}
	return group
}
