package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/template"

	"github.com/docker/cli/templates"
	"github.com/spf13/cobra"
)

// outputTemplate is a Go template in --format, as Docker takes it.
type outputTemplate struct {
	*template.Template
	// isTable is set by the prefix "table", which adds a header and aligns the columns that tabs separate.
	isTable bool
}

// addTemplateFlag replaces the global --format of command by one that also takes a template. name may include a shorthand.
func (a *app) addTemplateFlag(command *cobra.Command, name string) {
	valueType[*outputTemplate]{"table|json|TEMPLATE", func(text string) (*outputTemplate, error) {
		if a.useJSON = strings.EqualFold(text, "json"); a.useJSON || strings.EqualFold(text, "table") {
			return nil, nil
		}
		if !strings.Contains(text, "{{") {
			return nil, errors.New("expected one of json|table, or a template such as {{.Name}}")
		}
		text, isTable := strings.CutPrefix(text, "table ")
		parsed, err := templates.New("format").Option("missingkey=error").Parse(strings.NewReplacer(`\t`, "\t", `\n`, "\n").Replace(text))
		return &outputTemplate{parsed, isTable}, err
	}}.bind(command.Flags(), name, "output format (default table)", func(parsed *outputTemplate) { a.template = parsed })
}

// writeRows gives each cell the name of its header: DESIRED STATE becomes .DesiredState.
func (t *outputTemplate) writeRows(writer io.Writer, headers []any, rows [][]any, fieldAliases map[string]string) error {
	names := mapItems(headers, func(header any) string {
		return strings.Join(mapItems(strings.Fields(fmt.Sprint(header)), func(word string) string { return word[:1] + strings.ToLower(word[1:]) }), "")
	})
	if t.isTable {
		rows = append([][]any{headers}, rows...)
	}
	return t.writeDocuments(writer, mapItems(rows, func(row []any) any {
		fields := map[string]string{"ID": fmt.Sprint(row[0])}
		for column, cell := range row {
			fields[names[column]] = sanitize(fmt.Sprint(cell))
		}
		for alias, name := range fieldAliases {
			fields[alias] = fields[name]
		}
		delete(fields, "Id")
		return fields
	}))
}

func (t *outputTemplate) writeDocuments(writer io.Writer, documents []any) error {
	aligned := &table{}
	for _, document := range documents {
		var text strings.Builder
		if err := t.Execute(&text, document); err != nil {
			return newUsageError("--format: %w; {{json .}} shows the fields", err)
		}
		for line := range strings.SplitSeq(text.String(), "\n") {
			if cells := strings.Split(line, "\t"); t.isTable {
				aligned.addRow(mapItems(cells, func(cell string) any { return cell })...)
			} else if _, err := fmt.Fprintln(writer, strings.Join(mapItems(cells, sanitize), "\t")); err != nil {
				return err
			}
		}
	}
	return aligned.write(writer)
}
