package buildinfo

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// TestVersionIdentifiesTheSource follows a small repository with this package and scripts/version through a release.
func TestVersionIdentifiesTheSource(t *testing.T) {
	prerequisite.RequireProgram(t, "git")
	directory := t.TempDir()
	writeFile := func(name, content string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o755))
	}
	runProgram := func(name string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir, command.Stderr = directory, t.Output()
		command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_COMMITTER_DATE=2027-01-02T04:04:05+01:00")
		output, err := command.Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	requireVersions := func(ofPackage, ofProgram string) {
		t.Helper()
		require.Equal(t, ofPackage, runProgram("scripts/version"))
		require.Equal(t, ofProgram, runProgram("go", "run", "-buildvcs=true", "."))
	}
	commitFiles := func() (revision string) {
		runProgram("git", "add", ".")
		runProgram("git", "-c", "user.name=test", "-c", "user.email=test@example.org", "commit", "--quiet", "--message=change")
		return runProgram("git", "rev-parse", "--short=12", "HEAD")
	}
	for name, source := range map[string]string{"buildinfo/buildinfo.go": "buildinfo.go", "scripts/version": "../../scripts/version"} {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		writeFile(name, string(content))
	}
	writeFile("go.mod", "module example.org/program\n\ngo 1.26\n")
	writeFile("main.go", `package main; import ("os"; "example.org/program/buildinfo"); func main() { os.Stdout.WriteString(buildinfo.GetVersion()) }`)
	writeFile("CHANGELOG.md", "## Unreleased\n\n## 1.1.0\n")
	requireVersions("1.1.0+unreleased", develVersion)
	writeFile("CHANGELOG.md", "## 1.2.0\n\n## 1.1.0\n")
	requireVersions("1.2.0", develVersion)

	runProgram("git", "init", "--quiet", "--initial-branch=main")
	revision := commitFiles()
	runProgram("git", "tag", "v1.2.0")
	requireVersions("1.2.0", "v1.2.0")

	writeFile("notes.txt", "")
	requireVersions("1.2.0+20270102030405."+revision+".dirty", "v1.2.0+dirty")
	revision = commitFiles()
	requireVersions("1.2.0+20270102030405."+revision, "v1.2.1-0.20270102030405-"+revision)
}
