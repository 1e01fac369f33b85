package cli

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/docker/go-units"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

// sanitize escapes every rune that a terminal could interpret instead of displaying: control characters, line
// breaks, bidirectional overrides and invalid UTF-8.
func sanitize(text string) string {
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

// printLine writes one sanitized line.
func printLine(writer io.Writer, format string, arguments ...any) {
	fmt.Fprintln(writer, sanitize(fmt.Sprintf(format, arguments...)))
}

// printNotices prints lines to standard error, as one block for the whole invocation.
func (a *app) printNotices(lines []string) {
	for _, line := range lines {
		label := "Notice:"
		if a.hasPrintedNotice {
			label = ""
		}
		a.hasPrintedNotice = true
		printLine(a.stderr, "%-7s %s", label, line)
	}
}

// restrictOutputFile makes standard output private if it is a regular file, which a shell creates readable by all.
// A command calls it before it prints a credential.
func (a *app) restrictOutputFile() error {
	file, isFile := a.stdout.(*os.File)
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

// columnGap is the least number of spaces between two cells of a table.
const columnGap = 3

// table is the text form of a list.
type table struct {
	rows [][]string
	// widths holds the largest number of runes in each column.
	widths []int
}

func newTable(headers ...any) *table {
	t := &table{}
	t.addRow(headers...)
	return t
}

// addRow formats and sanitizes cells.
func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for column, cell := range cells {
		text, isString := cell.(string)
		if !isString {
			text = fmt.Sprint(cell)
		}
		if column == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		row[column] = sanitize(text)
		t.widths[column] = max(t.widths[column], utf8.RuneCountInString(row[column]))
	}
	t.rows = append(t.rows, row)
}

// write aligns the columns as text/tabwriter would, which takes several times as long.
func (t *table) write(writer io.Writer) error {
	buffered := bufio.NewWriterSize(writer, 64<<10)
	var line []byte
	for _, row := range t.rows {
		line = line[:0]
		for column, cell := range row {
			line = append(line, cell...)
			for range t.widths[column] - utf8.RuneCountInString(cell) + columnGap {
				line = append(line, ' ')
			}
		}
		// Flush returns the error of any write.
		_, _ = buffered.Write(append(bytes.TrimRight(line, " "), '\n'))
	}
	return buffered.Flush()
}

// object is a JSON object.
type object = apijson.Object

// newArray returns messages as a JSON array.
func newArray[M proto.Message](messages []M) []any {
	return mapItems(messages, func(message M) any { return message })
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
