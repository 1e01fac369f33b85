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

// Only the template's own text may separate lines and cells. While it runs, two noncharacters stand for the separators
// in values. They then become escapes, which are also correct within the output of {{json}}.
var (
	separatorMasks   = strings.NewReplacer("\n", "\uFDD0", "\t", "\uFDD1")
	separatorEscapes = strings.NewReplacer("\uFDD0", `\n`, "\uFDD1", `\t`)
)

// maskSeparators returns a copy of a JSON value in which separatorMasks has been applied to each string.
func maskSeparators(value any) any {
	switch typed := value.(type) {
	case string:
		return separatorMasks.Replace(typed)
	case []any:
		return lists.Map(typed, maskSeparators)
	case map[string]any:
		masked := make(map[string]any, len(typed))
		for key, member := range typed {
			masked[key] = maskSeparators(member)
		}
		return masked
	}
	return value
}

// WriteDocuments executes the template for each of documents.
func (t *Template) WriteDocuments(writer io.Writer, documents []any) error {
	aligned := &output.Table{}
	for _, document := range documents {
		var text strings.Builder
		if err := t.Execute(&text, maskSeparators(document)); err != nil {
			return NewUsageError("--format: %w; {{json .}} shows the fields", err)
		}
		for line := range strings.SplitSeq(text.String(), "\n") {
			cells := lists.Map(strings.Split(line, "\t"), separatorEscapes.Replace)
			if t.isTable {
				aligned.AddRow(lists.Map(cells, func(cell string) any { return cell })...)
			} else if _, err := fmt.Fprintln(writer, strings.Join(lists.Map(cells, output.Sanitize), "\t")); err != nil {
				return err
			}
		}
	}
	return aligned.Write(writer)
}
