package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
)

// listing describes how a list command selects and prints items of one type.
type listing[M any] struct {
	headers []any
	// getRow returns an item's cells. The first one identifies the item, and is all that --quiet prints.
	getRow func(M) []any
	// filters has the keys of --filter.
	filters map[string]filterKey[M]
	// fieldAliases maps Docker's further names of template fields to the fields that headers give.
	fieldAliases map[string]string
}

// listPrinter is a listing with the values of its flags.
type listPrinter[M any] struct {
	listing[M]
	filterSet[M]
	app   *app
	quiet bool
}

// addFlags defines --quiet and --filter, and allows a template in --format.
func (l listing[M]) addFlags(a *app, command *cobra.Command) *listPrinter[M] {
	printer := &listPrinter[M]{listing: l, app: a}
	command.Flags().BoolVarP(&printer.quiet, "quiet", "q", false, "print only the column "+fmt.Sprint(l.headers[0]))
	a.addTemplateFlag(command, "format")
	if len(l.filters) > 0 {
		printer.bindFilterFlag(command.Flags(), "show only items", l.filters)
	}
	return printer
}

func (p *listPrinter[M]) printItems(items []M) error {
	items, err := p.selectItems(items)
	if err != nil {
		printLine(p.app.stderr, "Warning: %v", err)
	}
	switch {
	case p.quiet:
		identifiers := mapItems(items, func(item M) string { return fmt.Sprint(p.getRow(item)[0]) })
		identifiers = slices.DeleteFunc(identifiers, func(identifier string) bool { return identifier == noIdentifier })
		return p.app.printLines(identifiers, identifiers...)
	case p.app.useJSON:
		return p.app.print(mapItems(items, func(item M) any { return item }), nil)
	case p.app.template != nil:
		return p.app.template.writeRows(p.app.stdout, p.headers, mapItems(items, p.getRow), p.fieldAliases)
	}
	rows := newTable(p.headers...)
	for _, item := range items {
		rows.addRow(p.getRow(item)...)
	}
	return rows.write(p.app.stdout)
}

// noIdentifier is the first cell of an item that has no name or ID yet.
const noIdentifier = "-"

// newListCommand returns an `ls` command that prints what getItems selects from a query of kind.
func newListCommand[M proto.Message](a *app, summary string, kind api.QueryKind, getItems func(*api.QueryResult) []M, list listing[M]) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: summary, Args: cobra.NoArgs}
	printer := list.addFlags(a, command)
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		result, err := s.read(ctx, &api.Query{Kind: kind})
		if err != nil {
			return err
		}
		return printer.printItems(getItems(result))
	})
	return command
}

// addRedundantFlags accepts switches of Docker that ask for what this program always does.
func addRedundantFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flags().Bool(name, false, "accepted as in Docker; the output is the same without it")
	}
}
