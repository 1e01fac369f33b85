package containers

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	blockPattern  = regexp.MustCompile("(?ms)^```(yaml|console)\n(.*?)\n```$")
	imagePattern  = regexp.MustCompile(`image: (\S+)`)
	copyIDPattern = regexp.MustCompile(`\b[0-9a-f]{16}\b`)
)

// pageRunner runs the examples of a page. The first line of a YAML block is a comment with its file's name. In a console
// block, a line that starts with $ is a command, and the others are lines of its output: … matches any text, and a copy
// ID stands for the same real one throughout the page.
type pageRunner struct {
	*fixture
	realIDs map[string]string
}

func TestVolumesPageRunsAsWritten(t *testing.T) { runPage(newFixture(t, 3), "volumes.md") }

// runPage runs all examples of a page of the operator's guide.
func runPage(f *fixture, name string) {
	t, runner := f.t, pageRunner{f, map[string]string{}}
	page, err := os.ReadFile("../../../docs/" + name)
	require.NoError(t, err)
	blocks := blockPattern.FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		if block[1] == "yaml" {
			runner.writeStackFile(block[2])
			continue
		}
		runner.runConsoleBlock(block[2])
	}
}

func (r pageRunner) runConsoleBlock(content string) {
	for _, step := range strings.Split("\n"+content, "\n$ quorate ")[1:] {
		lines := strings.Split(step, "\n")
		r.runStep(lines[0], lines[1:])
	}
}

func (r pageRunner) writeStackFile(content string) {
	for _, match := range imagePattern.FindAllStringSubmatch(content, -1) {
		r.pushImage(match[1], match[1])
	}
	comment, _, _ := strings.Cut(content, "\n")
	r.writeFile(strings.TrimPrefix(comment, "# "), imagePattern.ReplaceAllString(content, "image: REGISTRY/$1"))
}

func (r pageRunner) runStep(arguments string, expectedLines []string) {
	output, err := r.runCommand(copyIDPattern.ReplaceAllStringFunc(arguments, func(id string) string { return r.realIDs[id] }))
	expectsFailure := len(expectedLines) > 0 && strings.HasPrefix(expectedLines[0], "Error:")
	require.Equal(r.t, expectsFailure, err != nil, "failure of quorate %s, with the output:\n%s", arguments, output)
	for _, line := range expectedLines {
		pattern := strings.NewReplacer(" … ", " .*", "…", ".*", " ", " +").Replace(regexp.QuoteMeta(strings.Join(strings.Fields(line), " ")))
		match := regexp.MustCompile("(?m)^" + copyIDPattern.ReplaceAllString(pattern, "([0-9a-f]{16})")).FindStringSubmatch(output)
		require.NotNil(r.t, match, "quorate %s prints no line %q:\n%s", arguments, line, output)
		for index, id := range copyIDPattern.FindAllString(line, -1) {
			if r.realIDs[id] == "" {
				r.realIDs[id] = match[index+1]
			}
			require.Equal(r.t, r.realIDs[id], match[index+1], "the copy %s in the output of quorate %s:\n%s", id, arguments, output)
		}
	}
}
