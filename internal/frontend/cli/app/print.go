package app

import (
	"fmt"
	"os"

	"github.com/samber/lo"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// PrintNotices prints lines to standard error, as one block for the whole invocation. It omits those of earlier calls, which a
// retried command repeats.
func (a *App) PrintNotices(lines []string) {
	for _, line := range lo.Without(lines, a.printedNotices...) {
		label := "Notice:"
		if len(a.printedNotices) > 0 {
			label = ""
		}
		a.printedNotices = append(a.printedNotices, line)
		output.PrintLine(a.Stderr, "%-7s %s", label, line)
	}
}

// RestrictOutputFile makes standard output private if it is a regular file, which a shell creates readable by all.
// A command calls it before it prints a credential.
func (a *App) RestrictOutputFile() error {
	file, isFile := a.Stdout.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() && info.Mode().Perm()&0o077 != 0 {
		err = file.Chmod(info.Mode().Perm() &^ 0o077)
	}
	if err != nil {
		return fmt.Errorf("standard output would get a token, and cannot be made private: %w", err)
	}
	return nil
}

// Print writes value with --format json, and otherwise calls printText.
func (a *App) Print(value any, printText func() error) error {
	if !a.UseJSON {
		return printText()
	}
	a.Printed = true
	return apijson.Write(a.Stdout, value, true)
}

// PrintLines is print with a text form of whole lines.
func (a *App) PrintLines(value any, lines ...string) error {
	return a.Print(value, func() error {
		for _, line := range lines {
			if _, err := fmt.Fprintln(a.Stdout, output.Sanitize(line)); err != nil {
				return err
			}
		}
		return nil
	})
}

// PrintOutcome prints the names that an applied command concerns.
func (a *App) PrintOutcome(outcome client.Outcome, names ...string) error {
	document := DescribeOutcome(outcome)
	document["names"] = names
	return a.PrintLines(document, names...)
}

// DescribeOutcome returns the JSON form of outcome.
func DescribeOutcome(outcome client.Outcome) output.Object {
	document := output.Object{"outcome": outcome.Status}
	if !outcome.CommandID.IsZero() {
		document["command_id"] = outcome.CommandID
	}
	if result := outcome.Result; result != nil {
		document["code"], document["height"] = apijson.FormatEnum(result.Code), result.Height
	}
	return document
}
