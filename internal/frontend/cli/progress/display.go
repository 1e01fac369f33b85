package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/quorate/quorate/internal/frontend/cli/output"
)

const progressBarColumns = 20

// progressDisplay redraws one line on a terminal, and elsewhere prints a line when it changes.
type progressDisplay struct {
	writer io.Writer
	// columns is 0 unless writer is a terminal.
	columns         int
	newest, printed string
	printedAt       time.Time
	// warnings holds those of the goals that were reached.
	warnings []string
}

func newProgressDisplay(writer io.Writer) *progressDisplay {
	display := &progressDisplay{writer: writer}
	if file, isFile := writer.(*os.File); isFile {
		display.columns, _, _ = term.GetSize(int(file.Fd()))
	}
	return display
}

func (d *progressDisplay) update(current observation) {
	d.newest = output.Sanitize(current.String())
	if d.columns > 0 && current.total > 0 {
		filled := int(uint64(min(current.completed, current.total)) * progressBarColumns / uint64(current.total))
		d.newest = fmt.Sprintf("[%-*s] %s", progressBarColumns, strings.Repeat("=", filled), d.newest)
	}
	if d.columns > 0 || time.Since(d.printedAt) >= progressLineInterval {
		d.flush()
	}
}

func (d *progressDisplay) flush() {
	if d.newest == d.printed {
		return
	}
	d.printed, d.printedAt = d.newest, time.Now()
	if d.columns > 0 {
		fmt.Fprintf(d.writer, "\r\x1b[K%.*s", d.columns-1, d.newest)
	} else {
		fmt.Fprintln(d.writer, d.newest)
	}
}

func (d *progressDisplay) finish() {
	d.flush()
	if d.columns > 0 && d.printed != "" {
		fmt.Fprintln(d.writer)
	}
	d.newest, d.printed, d.printedAt = "", "", time.Time{}
}
