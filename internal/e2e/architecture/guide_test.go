package architecture

import (
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxGuideWords keeps the operator's guide short enough to read whole. Details belong in docs/internals.
const maxGuideWords = 27_000

// TestOperatorGuideStaysWithinWordLimit counts as `wc -w docs/*.md` does, so tables and commands count too.
func TestOperatorGuideStaysWithinWordLimit(t *testing.T) {
	names, err := fs.Glob(moduleFiles, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	wordCount := 0
	for _, name := range names {
		content, err := fs.ReadFile(moduleFiles, name)
		require.NoError(t, err)
		wordCount += len(strings.Fields(string(content)))
	}
	assert.LessOrEqual(t, wordCount, maxGuideWords, "words in docs/*.md")
}

func TestEveryPageIsLinkedFromItsIndex(t *testing.T) {
	pages := readMarkdownPages(t, moduleFiles)
	indexByDirectory := map[string]string{"docs": "README.md", "docs/internals": "docs/internals/README.md"}
	for name := range pages {
		index, isManualPage := indexByDirectory[path.Dir(name)]
		if !isManualPage || name == index {
			continue
		}
		relativeName := strings.TrimPrefix(name, path.Dir(index)+"/")
		assert.Contains(t, pages[index].destinations, relativeName, "links of %s", index)
	}
}
