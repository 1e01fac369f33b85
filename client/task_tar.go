package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/link"
)

const (
	// maxTarErrorBytes is how much of the error output of tar a copy keeps.
	maxTarErrorBytes = 1 << 10
	// maxTarLineBytes is the length at which a line of that output is split. It exceeds a path whose bytes are all escaped.
	maxTarLineBytes = 20 << 10
)

// tarError is an exit code of tar other than 0.
type tarError struct {
	exitCode int
	output   []byte
	// lacksDirectory is set if tar has said that a path does not exist, or is no directory.
	lacksDirectory bool
}

func (e *tarError) Error() string {
	return fmt.Sprintf("tar in the task exited with %d: %s", e.exitCode, link.QuoteRemoteText(strings.TrimSpace(string(e.output))))
}

// tarMessages reads the error output of tar, whose exit code does not tell a file that has grown from one that it has padded with zeros.
type tarMessages struct {
	options CopyOptions
	// line is the incomplete last line.
	line []byte
	// failure has the start of the lines that are no warnings.
	failure        tarError
	hasChangedFile bool
}

func (m *tarMessages) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		if m.line = append(m.line, part...); bytes.HasSuffix(part, []byte{'\n'}) || len(m.line) >= maxTarLineBytes {
			m.finishLine()
		}
	}
	return len(data), nil
}

func (m *tarMessages) finishLine() {
	text := strings.TrimPrefix(strings.TrimSuffix(string(m.line), "\n"), "tar: ")
	if name, found := strings.CutSuffix(text, ": file changed as we read it"); found {
		if m.hasChangedFile = true; m.options.OnChange != nil {
			m.options.OnChange(strings.TrimPrefix(name, "./"))
		}
	} else if name, found := strings.CutSuffix(text, ": socket ignored"); found {
		m.options.reportSkip(strings.TrimPrefix(name, "./"))
	} else {
		m.failure.output = append(m.failure.output, m.line[:min(len(m.line), maxTarErrorBytes-len(m.failure.output))]...)
		m.failure.lacksDirectory = m.failure.lacksDirectory ||
			slices.ContainsFunc([]string{": No such file or directory", ": Not a directory"}, func(suffix string) bool { return strings.HasSuffix(text, suffix) })
	}
	m.line = m.line[:0]
}

// checkExitCode returns a *tarError unless tar has succeeded. GNU tar exits with 1 if a file has changed, and then has another
// message too if that has become shorter.
func (m *tarMessages) checkExitCode(exitCode int) error {
	m.finishLine()
	if m.failure.exitCode = exitCode; exitCode == 0 || exitCode == 1 && m.hasChangedFile && len(m.failure.output) == 0 {
		return nil
	}
	return &m.failure
}

// runTar runs command, which is tar or executes it.
func (c *Client) runTar(ctx context.Context, task *api.TaskReference, options CopyOptions, input io.Reader, output io.Writer, command ...string) error {
	messages := &tarMessages{options: options}
	exitCode, err := c.Exec(ctx, task, ExecOptions{
		// GNU tar takes further options from TAR_OPTIONS, and would replace escape sequences in the names that it is given.
		// Its messages must not be translated.
		Command: command, Environment: []string{"TAR_OPTIONS=--no-unquote", "LC_MESSAGES=C", "LC_ALL="},
		User: options.User, Manager: options.Manager, Stdin: input, Stdout: output, Stderr: messages,
	})
	if err != nil {
		return err
	}
	return messages.checkExitCode(exitCode)
}
