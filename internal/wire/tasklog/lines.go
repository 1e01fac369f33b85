package tasklog

import (
	"bytes"

	"github.com/quorate/quorate/api"
)

// GapLine is the line that a worker writes to a log in place of output that it has lost. It has no timestamp. A client of release 0.5.0 prints it.
const GapLine = "[quorate: some output is missing here]"

// LineReader turns the chunks of one task's output into lines, and says which offset to request next.
type LineReader struct {
	offset int64
	// partial is the output before offset that has not been returned.
	partial []byte
	// hasStarted is set by the first chunk, and skipsLine while the start of the current line is unknown.
	hasStarted, skipsLine bool
	// tailWindow is how many bytes from the end are searched for the last tailLines lines. It is 0 afterwards.
	tailWindow int64
	tailLines  int
}

// NewLineReader returns a reader that starts at the oldest retained output.
func NewLineReader() *LineReader { return &LineReader{} }

// NewTailReader returns a reader that starts lineCount lines before the current end.
func NewTailReader(lineCount int) *LineReader { return newTailReader(lineCount, minTailWindowBytes) }

func newTailReader(lineCount int, window int64) *LineReader {
	return &LineReader{offset: -window, tailWindow: window, tailLines: lineCount}
}

// GetOffset returns the offset of the next cursor.
func (r *LineReader) GetOffset() int64 { return r.offset }

// AddChunk takes the response to the cursor at GetOffset. It returns the completed lines without their terminators,
// whether output was lost before them, and whether the reader has reached the end of the output so far.
func (r *LineReader) AddChunk(chunk *api.LogChunk) (lines []string, hasGap, atEnd bool) {
	hasGap = r.hasStarted && chunk.Offset != r.offset
	if !r.hasStarted || hasGap {
		r.hasStarted, r.skipsLine, r.partial = true, chunk.Offset > 0, nil
	}
	r.offset, r.partial = chunk.Offset+int64(len(chunk.Data)), append(r.partial, chunk.Data...)
	if r.tailWindow == 0 {
		return r.splitLines(), hasGap, chunk.AtEnd
	}
	if !chunk.AtEnd && int64(len(r.partial)) < r.tailWindow {
		return nil, false, false
	}
	hasEarlierOutput := r.skipsLine && int64(len(r.partial)) >= r.tailWindow
	lines = r.splitLines()
	// A last line without a terminator counts, although it is returned later.
	completeCount := r.tailLines
	if completeCount == 0 {
		r.partial = nil
	} else if len(r.partial) > 0 && !r.skipsLine {
		completeCount--
	}
	if len(lines) < completeCount && hasEarlierOutput && r.tailWindow < MaxBacklogBytes {
		*r = *newTailReader(r.tailLines, 4*r.tailWindow)
		return nil, false, false
	}
	r.tailWindow = 0
	return lines[max(0, len(lines)-completeCount):], false, chunk.AtEnd
}

// splitLines removes the complete lines from r.partial. It splits a line longer than maxLineBytes.
func (r *LineReader) splitLines() []string {
	var lines []string
	for {
		line, rest, found := bytes.Cut(r.partial, []byte{'\n'})
		if len(line) > maxLineBytes {
			line, rest = r.partial[:maxLineBytes], r.partial[maxLineBytes:]
		} else if !found {
			r.partial = bytes.Clone(r.partial)
			return lines
		}
		if !r.skipsLine {
			lines = append(lines, string(bytes.TrimSuffix(line, []byte{'\r'})))
		}
		r.partial, r.skipsLine = rest, false
	}
}

// Flush returns the last line if it has no terminator.
func (r *LineReader) Flush() []string {
	if len(r.partial) == 0 || r.tailWindow != 0 {
		return nil
	}
	r.partial = append(r.partial, '\n')
	return r.splitLines()
}
