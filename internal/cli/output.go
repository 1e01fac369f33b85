package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/docker/go-units"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/apijson"
)

// sanitize escapes every rune that a terminal could interpret instead of displaying: control characters, line
// breaks, bidirectional overrides and invalid UTF-8.
func sanitize(text string) string {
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

// printLine writes one sanitized line.
func printLine(writer io.Writer, format string, arguments ...any) {
	fmt.Fprintln(writer, sanitize(fmt.Sprintf(format, arguments...)))
}

// table is the text form of a list. Cells are sanitized when it is written.
type table struct{ rows [][]any }

func newTable(headers ...any) *table { return &table{rows: [][]any{headers}} }

func (t *table) addRow(cells ...any) { t.rows = append(t.rows, cells) }

func (t *table) write(writer io.Writer) error {
	var text bytes.Buffer
	aligned := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	for _, row := range t.rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = sanitize(fmt.Sprint(cell))
		}
		fmt.Fprintln(aligned, strings.Join(cells, "\t"))
	}
	if err := aligned.Flush(); err != nil {
		return err
	}
	trimmed := make([]byte, 0, text.Len())
	for line := range bytes.Lines(text.Bytes()) {
		trimmed = append(append(trimmed, bytes.TrimRight(line, " \n")...), '\n')
	}
	_, err := writer.Write(trimmed)
	return err
}

// object is a JSON object.
type object = apijson.Object

// writeJSON writes value as one JSON document, indented or on one line, that is also safe for a terminal.
func writeJSON(writer io.Writer, value any, indent bool) error {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if indent {
		encoder.SetIndent("", "  ")
	}
	if err := encoder.Encode(value); err != nil {
		return err
	}
	var safe bytes.Buffer
	safe.Grow(encoded.Len())
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsGraphic(character) {
			safe.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	_, err := safe.WriteTo(writer)
	return err
}

func convertMessages[M proto.Message](messages []M) []object {
	return mapItems(messages, func(message M) object { return apijson.ConvertMessage(message) })
}

func formatKey(key []byte) string { return base64.RawURLEncoding.EncodeToString(key) }

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

func formatAge(unixMilliseconds int64) string {
	return strings.ToLower(units.HumanDuration(time.Since(time.UnixMilli(unixMilliseconds)))) + " ago"
}

func formatCPUs(millis uint32) string { return strconv.FormatFloat(float64(millis)/1000, 'f', -1, 64) }

func formatMemory(mebibytes uint32) string { return units.BytesSize(float64(mebibytes) * units.MiB) }

func formatLabels(labels []*api.Label) string {
	return joinItems(labels, func(label *api.Label) string { return label.Key + "=" + label.Value })
}

func joinItems[T any](items []T, format func(T) string) string {
	return strings.Join(mapItems(items, format), ",")
}
