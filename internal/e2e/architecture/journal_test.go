package architecture

import (
	"io/fs"
	"path"
	"regexp"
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
