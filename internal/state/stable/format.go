// Package stable formats and compares text for the state machine. Its results reach the state hash, so unlike those
// of fmt, strconv, strings and unicode they do not depend on the Unicode version of the Go release. Each function
// returns what its namesake in Go 1.26 does.
package stable

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

// Sprintf is fmt.Sprintf in which %q uses Quote.
func Sprintf(format string, arguments ...any) string {
	if !strings.Contains(format, "q") {
		return fmt.Sprintf(format, arguments...)
	}
	return fmt.Sprintf(format, wrapText(arguments)...)
}

// Errorf is fmt.Errorf in which %q uses Quote.
func Errorf(format string, arguments ...any) error {
	if !strings.Contains(format, "q") {
		return fmt.Errorf(format, arguments...)
	}
	return fmt.Errorf(format, wrapText(arguments)...)
}

// wrapText converts the strings among arguments to quotedText. The architecture test allows no other type under %q.
func wrapText(arguments []any) []any {
	wrapped := slices.Clone(arguments)
	for index, argument := range arguments {
		if value := reflect.ValueOf(argument); value.Kind() == reflect.String {
			wrapped[index] = quotedText(value.String())
		}
	}
	return wrapped
}

type quotedText string

// Format implements fmt.Formatter. The precision of %q counts characters.
func (t quotedText) Format(output fmt.State, verb rune) {
	text := string(t)
	if verb != 'q' {
		_, _ = fmt.Fprintf(output, fmt.FormatString(output, verb), text)
		return
	}
	if remainingCount, isLimited := output.Precision(); isLimited {
		for offset := range text {
			if remainingCount--; remainingCount < 0 {
				text = text[:offset]
				break
			}
		}
	}
	_, _ = io.WriteString(output, Quote(text))
}

// FormatDuration returns a duration that is not negative in the form 250ms, 1.5s or 1h0m0s.
func FormatDuration(durationMs int64) string {
	if 0 < durationMs && durationMs < 1000 {
		return fmt.Sprintf("%dms", durationMs)
	}
	text := strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%03d", durationMs/1000%60, durationMs%1000), "0"), ".") + "s"
	switch minutes := durationMs / 60_000; {
	case minutes >= 60:
		return fmt.Sprintf("%dh%dm%s", minutes/60, minutes%60, text)
	case minutes > 0:
		return fmt.Sprintf("%dm%s", minutes, text)
	}
	return text
}
