package compose

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/docker/cli/pkg/kvfile"
	"github.com/google/shlex"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// SplitCommand splits a command string as Docker does: quotes and backslashes group, and no shell runs it.
// notice is not empty if text has shell syntax that its author may have expected to work.
func SplitCommand(text string) (words []string, notice string, err error) {
	if words, err = shlex.Split(text); err != nil {
		return nil, "", fmt.Errorf("a quote is not closed, or a backslash ends the string: %w", err)
	}
	switch {
	case slices.ContainsFunc(words, func(word string) bool {
		return slices.Contains([]string{"&&", "||", ";", "|", "&", "<", ">", ">>", "2>&1"}, word)
	}):
		notice = `no shell runs a command, so operators such as && and > are passed as arguments (write sh -c "...")`
	case strings.Count(strings.Join(words, ""), "#") < strings.Count(text, "#"):
		notice = "an unquoted # starts a comment, which was removed from the command"
	}
	return words, notice, nil
}

// ReadEnvironmentFile returns the KEY=VALUE entries of a file in the format of Docker's --env-file. Values are literal:
// quotes, # and $ mean nothing in them. A line without = takes its value from lookUp, and is omitted if that has none.
func ReadEnvironmentFile(path string, lookUp func(key string) (string, bool)) ([]string, error) {
	text, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	entries, err := kvfile.ParseFromReader(strings.NewReader(text), lookUp)
	if err != nil {
		// The library lists the bytes of a line that is not UTF-8, which may be a password.
		cause, _, _ := strings.Cut(err.Error(), ": [")
		return nil, fmt.Errorf("%s: %s", path, cause)
	}
	return entries, nil
}

// readTextFile decodes a file by its byte order mark, and converts its line endings to LF.
func readTextFile(path string) (string, error) {
	content, err := readFile(path, MaxFileBytes)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(unicode.BOMOverride(encoding.Nop.NewDecoder()), string(content))
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), err
}

func readFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if err == nil && len(content) > maxBytes {
		return nil, fmt.Errorf("file %s is larger than the limit of %d bytes", path, maxBytes)
	}
	return content, err
}

// syntaxPitfalls are the marks of copied text for which the YAML parser's own errors name no cause.
var syntaxPitfalls = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile("(?m)^```"), "is a Markdown fence"},
	{regexp.MustCompile(`(?m)^ *\t`), "is indented with a tab, and YAML needs spaces"},
	{regexp.MustCompile(`(?m)(^ *-?|:)\x{a0}`), "has a no-break space in place of a space"},
	{regexp.MustCompile(`(?m)^[^#"'\n]*[:-] +(@|\*([^\w\n-]*[/,]| +[\d*]|$))`), "has a value that starts with * or @, which YAML accepts only in quotes"},
}

// explainSyntaxError adds the likely cause to the parser's error about content.
func explainSyntaxError(content []byte, err error) error {
	for _, pitfall := range syntaxPitfalls {
		if match := pitfall.pattern.FindIndex(content); match != nil {
			lineNumber := 1 + bytes.Count(content[:match[0]], []byte{'\n'})
			return fmt.Errorf("%w (line %d %s)", err, lineNumber, pitfall.cause)
		}
	}
	return err
}
