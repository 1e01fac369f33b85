package architecture

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// journalIndexLine matches a list item that links to an entry and summarizes it.
var journalIndexLine = regexp.MustCompile(`(?m)^- \[[^]]+\]\(([^)]+)\): \S`)

func TestJournalIndexListsEveryEntryOnce(t *testing.T) {
	const indexPath = "journal/README.md"
	index, err := fs.ReadFile(moduleFiles, indexPath)
	require.NoError(t, err)
	lineCounts := map[string]int{}
	for _, match := range journalIndexLine.FindAllSubmatch(index, -1) {
		lineCounts[string(match[1])]++
	}

	entryPaths, err := fs.Glob(moduleFiles, "journal/*.md")
	require.NoError(t, err)
	require.Greater(t, len(entryPaths), 1, "journal/ has no entry")
	for _, entryPath := range entryPaths {
		if entryPath != indexPath {
			assert.Equal(t, 1, lineCounts[path.Base(entryPath)], "number of lines for %s in %s", entryPath, indexPath)
		}
	}
}

var updateIndex = flag.Bool("update", false, "rewrite journal/bugs/README.md")

const bugIndexIntroduction = `# Bugs

Each entry records one bug: who found it, how it showed, its cause, its fix and its test. Its title ends with its status in
parentheses, unless the bug is fixed. ` + "`scripts/generate`" + ` writes this page from the titles.
`

// bugTitle captures the summary and the status in the first line of an entry.
var bugTitle = regexp.MustCompile(`^# (.*?)(?: \((open|partly fixed|open below level [56]|inherent)\))?\n`)

var digitRun = regexp.MustCompile(`\d+`)

// padNumbers returns a key by which loss-9 sorts before loss-10.
func padNumbers(name string) string {
	return digitRun.ReplaceAllStringFunc(name, func(digits string) string { return fmt.Sprintf("%08s", digits) })
}

func TestBugIndexListsEveryEntryWithItsStatus(t *testing.T) {
	const indexPath = "journal/bugs/README.md"
	entryPaths, err := fs.Glob(moduleFiles, "journal/bugs/[a-z]*.md")
	require.NoError(t, err)
	slices.SortFunc(entryPaths, func(a, b string) int { return strings.Compare(padNumbers(a), padNumbers(b)) })
	linesByStatus := map[string]string{}
	for _, entryPath := range entryPaths {
		entry, err := fs.ReadFile(moduleFiles, entryPath)
		require.NoError(t, err)
		title := bugTitle.FindSubmatch(entry)
		require.NotNil(t, title, "%s does not begin with a title", entryPath)
		linesByStatus[string(title[2])] += fmt.Sprintf("- [%s](%s)\n", title[1], path.Base(entryPath))
	}
	expected := bugIndexIntroduction
	for _, section := range [][2]string{
		{"open", "Open"}, {"partly fixed", "Partly fixed"},
		{"open below level 6", "Open below feature level 6"},
		{"open below level 5", "Open below feature level 5"}, {"inherent", "Inherent limits"}, {"", "Fixed"},
	} {
		if lines := linesByStatus[section[0]]; lines != "" {
			expected += fmt.Sprintf("\n## %s\n\n%s", section[1], lines)
		}
	}
	if *updateIndex {
		require.NoError(t, os.WriteFile(filepath.Join("../../..", indexPath), []byte(expected), 0o644))
	}
	actual, err := fs.ReadFile(moduleFiles, indexPath)
	require.NoError(t, err)
	assert.Equal(t, expected, string(actual), "run scripts/generate")
}
