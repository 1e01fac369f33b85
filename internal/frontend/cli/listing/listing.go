package listing

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// Definition describes how a list command selects and prints items of one type.
type Definition[M any] struct {
	Headers []any
	// GetRow returns an item's cells. The first one identifies the item, and is all that --quiet prints.
	GetRow func(M) []any
	// Filters has the keys of --filter.
	Filters map[string]FilterKey[M]
	// FieldAliases maps Docker's further names of template fields to the fields that headers give.
	FieldAliases map[string]string
}

// Printer is a listing with the values of its flags.
type Printer[M any] struct {
	Definition[M]
	FilterSet[M]
	app   *app.App
	quiet bool
}

// AddFlags defines --quiet and --filter, and allows a template in --format.
func (l Definition[M]) AddFlags(a *app.App, command *cobra.Command) *Printer[M] {
	printer := &Printer[M]{Definition: l, app: a}
	command.Flags().BoolVarP(&printer.quiet, "quiet", "q", false, "print only the column "+fmt.Sprint(l.Headers[0]))
	a.AddTemplateFlag(command, "format")
	if len(l.Filters) > 0 {
		printer.BindFilterFlag(command.Flags(), "show only items", l.Filters)
	}
	return printer
}

// PrintItems prints the items that satisfy the filters, in the selected format.
func (p *Printer[M]) PrintItems(items []M) error {
	items, err := p.SelectItems(items)
	if err != nil {
		output.PrintLine(p.app.Stderr, "Warning: %v", err)
	}
	switch {
	case p.quiet:
		identifiers := lists.Map(items, func(item M) string { return fmt.Sprint(p.GetRow(item)[0]) })
		identifiers = slices.DeleteFunc(identifiers, func(identifier string) bool { return identifier == NoIdentifier })
		return p.app.PrintLines(identifiers, identifiers...)
	case p.app.UseJSON:
		return p.app.Print(lists.Map(items, func(item M) any { return item }), nil)
	case p.app.Template != nil:
		return p.app.Template.WriteRows(p.app.Stdout, p.Headers, lists.Map(items, p.GetRow), p.FieldAliases)
	}
	rows := output.NewTable(p.Headers...)
	for _, item := range items {
		rows.AddRow(p.GetRow(item)...)
	}
	return rows.Write(p.app.Stdout)
}

// NoIdentifier is the first cell of an item that has no name or ID yet.
const NoIdentifier = "-"

// NewListCommand returns an `ls` command that prints what getItems selects from a query of kind.
func NewListCommand[M proto.Message](
	a *app.App, summary string, kind api.QueryKind, getItems func(*api.QueryResult) []M, list Definition[M],
) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: summary, Args: cobra.NoArgs}
	printer := list.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		result, err := conn.Read(ctx, &api.Query{Kind: kind})
		if err != nil {
			return err
		}
		return printer.PrintItems(getItems(result))
	})
	return command
}

// AddRedundantFlags accepts switches of Docker that ask for what this program always does.
func AddRedundantFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flags().Bool(name, false, "accepted as in Docker; the output is the same without it")
	}
}
