package architecture

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// codeWalkStep matches a numbered table row, and captures its file and its list of functions.
	codeWalkStep = regexp.MustCompile("(?m)^\\| \\d+ \\| `([^`]+)` \\| `([^|]+)` \\|")
	quotedPath   = regexp.MustCompile("`((?:api|client|docs|internal|scripts)/[\\w./]+)`")
)

func TestContributorGuideNamesExistingCode(t *testing.T) {
	guide, err := fs.ReadFile(moduleFiles, "docs/internals/contributing.md")
	require.NoError(t, err)
	for _, match := range quotedPath.FindAllStringSubmatch(string(guide), -1) {
		_, err := fs.Stat(moduleFiles, match[1])
		assert.NoError(t, err)
	}

	steps := codeWalkStep.FindAllStringSubmatch(string(guide), -1)
	require.NotEmpty(t, steps)
	for _, step := range steps {
		source, err := fs.ReadFile(moduleFiles, step[1])
		require.NoError(t, err)
		for name := range strings.SplitSeq(step[2], "`, `") {
			declaration := regexp.MustCompile(`(?m)^func (\([^)]*\) )?` + name + `\(`)
			assert.True(t, declaration.Match(source), "%s declares no function %s", step[1], name)
		}
	}
}
