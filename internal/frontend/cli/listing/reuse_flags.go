package listing

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// ReuseFlags returns a printer of l with the flags that another Definition has added to command, and that have been parsed.
func (l Definition[M]) ReuseFlags(a *app.App, command *cobra.Command) (*Printer[M], error) {
	printer := &Printer[M]{Definition: l, app: a, quiet: command.Flag("quiet").Value.String() == "true"}
	if flag := command.Flag("filter"); flag != nil {
		for _, text := range flag.Annotations[filterTextsAnnotation] {
			parsed, err := parseFilter(l.Filters, text)
			if err != nil {
				return nil, &app.ExitError{Code: app.ExitUsage, Err: fmt.Errorf("--filter %q: %w", text, err)}
			}
			printer.Given = append(printer.Given, parsed)
		}
	}
	return printer, nil
}

// filterTextsAnnotation is the annotation of the flag --filter that lists its values.
const filterTextsAnnotation = "filter-texts"
