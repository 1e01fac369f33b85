package app

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/template"

	"github.com/docker/cli/templates"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// Template is a Go template in --format, as Docker takes it.
type Template struct {
	*template.Template
	// isTable is set by the prefix "table", which adds a header and aligns the columns that tabs separate.
	isTable bool
}

// AddTemplateFlag replaces the global --format of command by one that also takes a template. name may include a shorthand.
func (a *App) AddTemplateFlag(command *cobra.Command, name string) {
	flagvalue.Type[*Template]{Name: "table|json|TEMPLATE", Parse: func(text string) (*Template, error) {
		if a.UseJSON = strings.EqualFold(text, "json"); a.UseJSON || strings.EqualFold(text, "table") {
			return nil, nil
		}
		if !strings.Contains(text, "{{") {
			return nil, errors.New("expected one of json|table, or a template such as {{.Name}}")
		}
		text, isTable := strings.CutPrefix(text, "table ")
		parsed, err := templates.New("format").Option("missingkey=error").Parse(strings.NewReplacer(`\t`, "\t", `\n`, "\n").Replace(text))
		return &Template{parsed, isTable}, err
	}}.Bind(command.Flags(), name, "output format (default table)", func(parsed *Template) { a.Template = parsed })
}

// WriteRows gives each cell the name of its header: DESIRED STATE becomes .DesiredState.
func (t *Template) WriteRows(writer io.Writer, headers []any, rows [][]any, fieldAliases map[string]string) error {
	names := lists.Map(headers, func(header any) string {
		return strings.Join(lists.Map(strings.Fields(fmt.Sprint(header)), func(word string) string { return word[:1] + strings.ToLower(word[1:]) }), "")
	})
	if t.isTable {
		rows = append([][]any{headers}, rows...)
	}
	return t.WriteDocuments(writer, lists.Map(rows, func(row []any) any {
		fields := map[string]string{"ID": fmt.Sprint(row[0])}
		for column, cell := range row {
			fields[names[column]] = output.Sanitize(fmt.Sprint(cell))
		}
		for alias, name := range fieldAliases {
			fields[alias] = fields[name]
		}
		delete(fields, "Id")
		return fields
	}))
}

// WriteDocuments executes the template for each of documents.
func (t *Template) WriteDocuments(writer io.Writer, documents []any) error {
	aligned := &output.Table{}
	for _, document := range documents {
		var text strings.Builder
		if err := t.Execute(&text, document); err != nil {
			return NewUsageError("--format: %w; {{json .}} shows the fields", err)
		}
		for line := range strings.SplitSeq(text.String(), "\n") {
			if cells := strings.Split(line, "\t"); t.isTable {
				aligned.AddRow(lists.Map(cells, func(cell string) any { return cell })...)
			} else if _, err := fmt.Fprintln(writer, strings.Join(lists.Map(cells, output.Sanitize), "\t")); err != nil {
				return err
			}
		}
	}
	return aligned.Write(writer)
}
