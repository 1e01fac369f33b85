package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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

// filterKey parses the value of one --filter into a condition.
type filterKey[M any] func(value string) (func(M) bool, error)

// newTextFilter selects the items for which matches(getText(item), value) holds.
func newTextFilter[M any](matches func(text, value string) bool, getText func(M) string) filterKey[M] {
	return func(value string) (func(M) bool, error) {
		return func(item M) bool { return matches(getText(item), value) }, nil
	}
}

// newChoiceFilter accepts one of choices, which spaces separate, in any letter case.
func newChoiceFilter[M any](choices string, getChoice func(M) string) filterKey[M] {
	return func(value string) (func(M) bool, error) {
		if !slices.Contains(strings.Fields(choices), strings.ToLower(value)) {
			return nil, fmt.Errorf("expected one of %s", strings.ReplaceAll(choices, " ", "|"))
		}
		return newTextFilter(strings.EqualFold, getChoice)(value)
	}
}

// newLabelFilter accepts KEY and KEY=VALUE.
func newLabelFilter[M any](getLabels func(M) []*api.Label) filterKey[M] {
	return func(text string) (func(M) bool, error) {
		key, value, hasValue := strings.Cut(text, "=")
		return func(item M) bool {
			return slices.ContainsFunc(getLabels(item), func(label *api.Label) bool { return label.Key == key && (!hasValue || label.Value == value) })
		}, nil
	}
}

// listPrinter is a listing with the values of its flags.
type listPrinter[M any] struct {
	listing[M]
	app   *app
	quiet bool
	// conditions holds groups of alternatives. An item must satisfy one of each group.
	conditions  map[string][]func(M) bool
	filterTexts []string
}

// addFlags defines --quiet and --filter, and allows a template in --format.
func (l listing[M]) addFlags(a *app, command *cobra.Command) *listPrinter[M] {
	printer := &listPrinter[M]{listing: l, app: a, conditions: map[string][]func(M) bool{}}
	command.Flags().BoolVarP(&printer.quiet, "quiet", "q", false, "print only the column "+fmt.Sprint(l.headers[0]))
	a.addTemplateFlag(command, "format")
	if len(l.filters) > 0 {
		valueType[string]{"filter", printer.addFilter}.bind(command.Flags(), "filter,f",
			"show only items with KEY=VALUE, where KEY is "+newChoiceValue(l.filters).name,
			func(text string) { printer.filterTexts = append(printer.filterTexts, text) })
	}
	return printer
}

func (p *listPrinter[M]) addFilter(text string) (string, error) {
	key, value, _ := strings.Cut(text, "=")
	key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value)
	parseValue, err := newChoiceValue(p.filters).parse(key)
	if err != nil {
		return "", fmt.Errorf("key %q: %w", key, err)
	}
	if value == "" {
		return "", fmt.Errorf("expected %s=VALUE", key)
	}
	condition, err := parseValue(value)
	// As in Docker, all labels must match, and one value of any other key.
	if strings.HasSuffix(key, "label") {
		key = text
	}
	p.conditions[key] = append(p.conditions[key], condition)
	return text, err
}

func (p *listPrinter[M]) selectItems(items []M) []M {
	for alternatives := range maps.Values(p.conditions) {
		items = slices.DeleteFunc(items, func(item M) bool {
			return !slices.ContainsFunc(alternatives, func(holds func(M) bool) bool { return holds(item) })
		})
	}
	if len(items) == 0 && len(p.filterTexts) > 0 {
		printLine(p.app.stderr, "Warning: nothing matches --filter %s", strings.Join(p.filterTexts, " --filter "))
	}
	return items
}

func (p *listPrinter[M]) printItems(items []M) error {
	items = p.selectItems(items)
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
