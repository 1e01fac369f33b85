package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryReplacementAppliesAndNamesAnExistingTest(t *testing.T) {
	for _, bug := range plantedBugs {
		if _, err := bug.buildMutant("../../.."); err != nil {
			t.Errorf("%s: %v", bug.name, err)
		}
		directory, name, _ := strings.Cut(bug.test, " ")
		paths, _ := filepath.Glob(filepath.Join("../../..", directory, "*_test.go"))
		if !slices.ContainsFunc(paths, func(path string) bool {
			source, err := os.ReadFile(path)
			return err == nil && strings.Contains(string(source), "\nfunc "+name+"(")
		}) {
			t.Errorf("%s: package %s has no %s", bug.name, directory, name)
		}
	}
}

func TestOnlyAFailureCausedByTheBugCountsAsCaught(t *testing.T) {
	root := t.TempDir()
	for name, content := range map[string]string{
		"go.mod":    "module example\n",
		"quorum.go": "package example\n\nfunc hasQuorum(count int) bool { return count >= 3 }\n",
		"quorum_test.go": `package example

import "testing"

func TestQuorum(t *testing.T) { if hasQuorum(2) { t.Error("two votes are a quorum") } }
func TestFailing(t *testing.T) { t.Error("this test always fails") }
`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
	for _, testCase := range []struct {
		original, replacement, test string
		expected                    error
	}{
		{">= 3", ">= 2", "TestQuorum", nil},
		{">= 3", ">= 4", "TestQuorum", errSurvived},
		{">= 3", ">= undefined", "TestQuorum", errBuildFailed},
		{">= 3", "/(count-2) > 0", "TestQuorum", errNoVerdict},
		{">= 5", ">= 2", "TestQuorum", errNotApplicable},
		{"count", "total", "TestQuorum", errNotApplicable},
		{">= 3", ">= 2", "TestFailing", errNoBaseline},
		{">= 3", ">= 2", "TestAbsent", errNoBaseline},
	} {
		bug := plantedBug{file: "quorum.go", original: testCase.original, replacement: testCase.replacement, test: ". " + testCase.test}
		if output, err := bug.checkCaught(t.Context(), root); !errors.Is(err, testCase.expected) {
			t.Errorf("%+v: error is %v, expected %v\n%s", bug, err, testCase.expected, output)
		}
	}
}
