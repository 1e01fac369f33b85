// Package release gives tests the source and the programs of earlier releases, built from the repository's history.
package release

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// The releases, by the newest feature level that each supports.
const (
	Level1Commit = "741d9ee6fb9b5d67e88b9302c3c0ee11c17cffd8"
	Level2Commit = "4e8f58e699001a87c0fdb26f7c0a8b05078d2b44"
	Level3Commit = "5f91c20454f8033fbb2ad72ef8be7bd6a1b3412c"
	Level4Commit = "b72cdbf0ccd1908a9bd84aee54be7e5c4846d0a0"
	Level5Commit = "1a39c0b64a6696e1c7375ac49e0d78491f543d32"
)

// RunForEachRelease runs test as a subtest for the source of each release.
func RunForEachRelease(t *testing.T, test func(t *testing.T, sourceDirectory string)) {
	for name, commit := range map[string]string{"0.1.0": Level1Commit, "0.2.0": Level2Commit, "0.3.0": Level3Commit, "0.4.0": Level4Commit, "0.5.0": Level5Commit} {
		t.Run(name, func(t *testing.T) { test(t, ExtractCommit(t, commit)) })
	}
}

// ExtractCommit returns a temporary directory that holds the source of commit, which is a prerequisite.
//
//test:deterministic
func ExtractCommit(t testing.TB, commit string) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		prerequisite.SkipMissing(t, "git does not find commit %s: %v", commit, err)
	}
	sourceDirectory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	repositoryRoot := runProgram(t, exec.Command("git", "rev-parse", "--show-toplevel"))
	runProgram(t, exec.Command("git", "-C", repositoryRoot, "archive", "--output", archivePath, commit))
	runProgram(t, exec.Command("tar", "--extract", "--file", archivePath, "--directory", sourceDirectory))
	return sourceDirectory
}

// BuildProgram compiles packagePath, which is relative to sourceDirectory, with environment added to the test's, and
// returns the path of the executable.
//
//test:deterministic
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
