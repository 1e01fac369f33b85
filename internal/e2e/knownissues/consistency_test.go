package knownissues

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// noScriptMark follows the README's ID of a bug without a script or a test.
const noScriptMark = "†"

var (
	repositoryFiles = os.DirFS(repositoryRoot)
	// readmeRow captures the ID of a table row, with its noScriptMark.
	readmeRow = regexp.MustCompile(`(?m)^\| ([A-Z]+-\d+[^ ]*) \|`)
	// openJournalTitle captures the ID in the title of an entry whose bug is not fixed.
	openJournalTitle = regexp.MustCompile(`^# ([A-Z]+-\d+): .*\((open|partly fixed)\)\n`)
)

func TestReadmeListsTheIssuesOfTheTable(t *testing.T) {
	readme, err := fs.ReadFile(repositoryFiles, "README.md")
	require.NoError(t, err)
	_, section, isFound := strings.Cut(string(readme), "\n## Known issues\n")
	require.True(t, isFound, `README.md has no section "Known issues"`)
	var actual, expected []string
	for _, row := range readmeRow.FindAllStringSubmatch(section, -1) {
		actual = append(actual, row[1])
	}
	for _, issue := range knownIssues {
		if !issue.isReproduced() {
			issue.id += noScriptMark
		}
		expected = append(expected, issue.id)
	}
	assert.Equal(t, expected, actual)
}

func TestJournalAgreesWithTheTable(t *testing.T) {
	isListed := map[string]bool{}
	for _, issue := range knownIssues {
		assert.False(t, isListed[issue.id], "%s is listed twice", issue.id)
		isListed[issue.id] = true
		paths, err := fs.Glob(repositoryFiles, "journal/bugs/"+strings.ToLower(issue.id)+"-*.md")
		require.NoError(t, err)
		assert.NotEmpty(t, paths, "%s has no journal entry", issue.id)
	}
	paths, err := fs.Glob(repositoryFiles, "journal/bugs/*.md")
	require.NoError(t, err)
	for _, path := range paths {
		entry, err := fs.ReadFile(repositoryFiles, path)
		require.NoError(t, err)
		if title := openJournalTitle.FindSubmatch(entry); title != nil {
			assert.True(t, isListed[string(title[1])], "%s describes an open bug that knownIssues lacks", path)
		}
	}
}

func TestTableListsEveryScript(t *testing.T) {
	var listedPaths, executablePaths []string
	for _, issue := range knownIssues {
		assert.NotEqual(t, issue.isReproduced(), issue.noScriptReason != "", "%s needs either a reproduction or a noScriptReason", issue.id)
		for _, script := range issue.scripts {
			listedPaths = append(listedPaths, script.path)
		}
	}
	testdata := os.DirFS("testdata")
	paths, err := fs.Glob(testdata, "*/*")
	require.NoError(t, err)
	for _, path := range paths {
		info, err := fs.Stat(testdata, path)
		require.NoError(t, err)
		if info.Mode().IsRegular() && info.Mode()&0o100 != 0 {
			executablePaths = append(executablePaths, path)
		}
	}
	assert.ElementsMatch(t, listedPaths, executablePaths)
}

func TestListedGoTestsExpectTheirFailure(t *testing.T) {
	for _, issue := range knownIssues {
		if issue.test == "" {
			continue
		}
		path, function, _ := strings.Cut(issue.test, ":")
		source, err := fs.ReadFile(repositoryFiles, path)
		require.NoError(t, err)
		for _, expected := range []string{"func " + function + "(", "knownissue.ExpectFailure(", `"` + issue.id + `"`} {
			assert.True(t, bytes.Contains(source, []byte(expected)), "%s lacks %s", path, expected)
		}
	}
}
