package output

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"
)

// columnGap is the least number of spaces between two cells of a table.
const columnGap = 3

// Table is the text form of a list.
type Table struct {
	rows [][]string
	// widths holds the largest number of runes in each column.
	widths []int
}

// NewTable returns a table whose first row is headers.
func NewTable(headers ...any) *Table {
	t := &Table{}
	t.AddRow(headers...)
	return t
}

// AddRow formats and sanitizes cells.
func (t *Table) AddRow(cells ...any) {
	row := make([]string, len(cells))
	for column, cell := range cells {
		text, isString := cell.(string)
		if !isString {
			text = fmt.Sprint(cell)
		}
		if column == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		row[column] = Sanitize(text)
		t.widths[column] = max(t.widths[column], utf8.RuneCountInString(row[column]))
	}
	t.rows = append(t.rows, row)
}

// Write aligns the columns as text/tabwriter would, which takes several times as long.
func (t *Table) Write(writer io.Writer) error {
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
