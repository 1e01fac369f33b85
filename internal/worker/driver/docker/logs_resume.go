package docker

import (
	"bytes"
	"io"
	"os"
)

// The log file may have the only copy of lines that the engine has rotated away. After a restart, the agent therefore keeps the
// file, reads all that the engine has, and appends what follows the file's last line.

// logScanBytes is the size of each read in the search for the last line of a log.
const logScanBytes = 1 << 20

// logEnd identifies the last line of a log: the last of lineCount lines that start with timestamp.
type logEnd struct {
	timestamp string
	lineCount int
}

// lineScanner finds the timestamps of lines that arrive in parts.
type lineScanner struct {
	prefix []byte
}

// scanPart takes the next part of a line. If that ends a line with a timestamp, it returns the timestamp, and otherwise "".
func (s *lineScanner) scanPart(part []byte) (timestamp string) {
	s.prefix = append(s.prefix, part[:min(len(part), timestampBytes-len(s.prefix))]...)
	if !bytes.HasSuffix(part, []byte{'\n'}) {
		return ""
	}
	if bytes.HasSuffix(s.prefix, []byte("Z ")) && len(s.prefix) == timestampBytes {
		timestamp = string(s.prefix)
	}
	s.prefix = s.prefix[:0]
	return timestamp
}

// truncateToLastLine cuts file, the log of t, back to the last complete line that its container has written, and returns that line.
// Without one, it cuts file back to the output of earlier runs and of the collector.
func (d *Driver) truncateToLastLine(t *task, file *os.File) (last logEnd, err error) {
	size := d.claimLog(t.getIdentity())
	keptSize := min(size, max(t.LogOffset, t.output.collected.LogSize))
	var scanner lineScanner
	for offset := keptSize; offset < size; {
		var data []byte
		if data, offset, err = d.logs.Read(t.Service, t.ID, offset, logScanBytes); err != nil {
			return logEnd{}, err
		} else if len(data) == 0 {
			break
		}
		for part := range bytes.Lines(data) {
			offset += int64(len(part))
			timestamp := scanner.scanPart(part)
			if timestamp == "" {
				continue
			}
			if timestamp != last.timestamp {
				last = logEnd{timestamp: timestamp}
			}
			last.lineCount, keptSize = last.lineCount+1, offset
		}
	}
	return last, file.Truncate(keptSize)
}

// resumingWriter discards the lines up to copied, and writes the others to output. copied.lineCount is 0 once it has passed that line.
type resumingWriter struct {
	output  io.Writer
	copied  logEnd
	scanner lineScanner
}

func (w *resumingWriter) Write(data []byte) (int, error) {
	skippedBytes := 0
	for part := range bytes.Lines(data) {
		if w.copied.lineCount == 0 {
			break
		}
		if skippedBytes += len(part); w.scanner.scanPart(part) == w.copied.timestamp {
			w.copied.lineCount--
		}
	}
	writtenBytes, err := w.output.Write(data[skippedBytes:])
	return skippedBytes + writtenBytes, err
}
