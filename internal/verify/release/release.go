// Package release gives tests the source and the programs of the previous release, built from the repository's history.
package release

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// Commit is the previous release, which supports feature level 1.
const Commit = "741d9ee6fb9b5d67e88b9302c3c0ee11c17cffd8"

// ExtractSource returns a temporary directory that holds the source of Commit. That commit is a prerequisite.
func ExtractSource(t testing.TB) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", Commit).Run(); err != nil {
		prerequisite.SkipMissing(t, "git does not find commit %s: %v", Commit, err)
	}
	sourceDirectory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	repositoryRoot := runProgram(t, exec.Command("git", "rev-parse", "--show-toplevel"))
	runProgram(t, exec.Command("git", "-C", repositoryRoot, "archive", "--output", archivePath, Commit))
	runProgram(t, exec.Command("tar", "--extract", "--file", archivePath, "--directory", sourceDirectory))
	return sourceDirectory
}

// BuildProgram compiles packagePath, which is relative to sourceDirectory, with environment added to the test's, and
// returns the path of the executable.
func BuildProgram(t testing.TB, sourceDirectory, packagePath string, environment ...string) string {
	t.Helper()
	executablePath := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	// With -trimpath the build cache does not depend on sourceDirectory.
	command := exec.Command("go", "build", "-C", sourceDirectory, "-trimpath", "-buildvcs=false", "-o", executablePath, packagePath)
	command.Env = append(command.Environ(), environment...)
	runProgram(t, command)
	return executablePath
}

func runProgram(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}
