package knownissues

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../../.."

var (
	repositoryFiles = os.DirFS(repositoryRoot)
	// issueRow captures the ID of a table row, and the mark of a bug without a reproduction.
	issueRow = regexp.MustCompile(`(?m)^\| \[([A-Z]+-\d+)([†‡]?)\]\(`)
	// journalTitle captures the ID and the status in the title of an entry whose bug is not fixed.
	journalTitle = regexp.MustCompile(`^# ([A-Z]+-\d+): .*\((open|partly fixed|open below level [56]|inherent)\)\n`)
	// quotedID captures an ID in the source of a test.
	quotedID = regexp.MustCompile(`"((?:CLIENT|HALT|LOSS|NET|SEC|TASK|TEST|TOOL)-\d+)"`)
)

// listedIssue is a row of a table of known issues.
type listedIssue struct {
	// statuses are those that the journal may give it.
	statuses     []string
	isReproduced bool
}

func readListedIssues(t *testing.T) map[string]listedIssue {
	issues := map[string]listedIssue{}
	for path, statuses := range map[string][]string{
		"README.md":                              {"open", "partly fixed"},
		"docs/internals/earlier-level-issues.md": {"open below level 6", "open below level 5", "inherent"},
	} {
		page, err := fs.ReadFile(repositoryFiles, path)
		require.NoError(t, err)
		for _, row := range issueRow.FindAllStringSubmatch(string(page), -1) {
			assert.NotContains(t, issues, row[1], "%s is listed twice", row[1])
			issues[row[1]] = listedIssue{statuses: statuses, isReproduced: row[2] == ""}
		}
	}
	require.NotEmpty(t, issues)
	return issues
}

// readJournalStatuses returns the status of each bug that is not fixed.
func readJournalStatuses(t *testing.T) map[string]string {
	paths, err := fs.Glob(repositoryFiles, "journal/bugs/*.md")
	require.NoError(t, err)
	statuses := map[string]string{}
	for _, path := range paths {
		entry, err := fs.ReadFile(repositoryFiles, path)
		require.NoError(t, err)
		if title := journalTitle.FindStringSubmatch(string(entry)); title != nil {
			statuses[title[1]] = title[2]
		}
	}
	return statuses
}

// findReproducedIDs returns the IDs of the scripts, and those in the Go tests that expect a failure.
func findReproducedIDs(t *testing.T) map[string]bool {
	isReproduced := map[string]bool{}
	for _, issue := range knownIssues {
		isReproduced[issue.id] = true
	}
	require.NoError(t, fs.WalkDir(repositoryFiles, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.Contains(path, "knownissue") {
			return err
		}
		source, err := fs.ReadFile(repositoryFiles, path)
		if strings.Contains(string(source), "knownissue.ExpectFailure(") {
			for _, match := range quotedID.FindAllStringSubmatch(string(source), -1) {
				isReproduced[match[1]] = true
			}
		}
		return err
	}))
	return isReproduced
}

func TestTablesJournalAndReproductionsAgree(t *testing.T) {
	issues, statuses, isReproduced := readListedIssues(t), readJournalStatuses(t), findReproducedIDs(t)
	for id, issue := range issues {
		assert.Contains(t, issue.statuses, statuses[id], "status of %s in the journal", id)
		assert.Equal(t, issue.isReproduced, isReproduced[id], "%s has a reproduction", id)
	}
	for id, status := range statuses {
		_, isListed := issues[id]
		assert.True(t, isListed || status == "inherent", "the journal has %s as %s, and no table lists it", id, status)
	}
	for id := range isReproduced {
		assert.Contains(t, statuses, id, "a test expects the failure of a bug that the journal has as fixed")
	}
}

func TestTableListsEveryScript(t *testing.T) {
	var listedPaths, executablePaths []string
	for _, issue := range knownIssues {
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
