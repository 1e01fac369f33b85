package output

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
)

// Sanitize escapes every rune that a terminal could interpret instead of displaying: control characters, line
// breaks, bidirectional overrides and invalid UTF-8.
func Sanitize(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var safe strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			safe.WriteRune(character)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return safe.String()
}

// PrintLine writes one sanitized line.
func PrintLine(writer io.Writer, format string, arguments ...any) {
	fmt.Fprintln(writer, Sanitize(fmt.Sprintf(format, arguments...)))
}
