// Package prerequisite skips tests that need a program or a privilege that the machine lacks. In continuous
// integration it fails them instead, so that no test is left out unnoticed.
package prerequisite

import (
	"os"
	"os/exec"
	"testing"
)

// SkipMissing ends the test because a prerequisite is missing. It fails the test if $CI is set, and skips it otherwise.
func SkipMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI is set, and a prerequisite is missing: "+format, arguments...)
	}
	t.Skipf("missing prerequisite: "+format, arguments...)
}

// RequireProgram returns the path of the program name in $PATH, or calls SkipMissing.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipMissing(t, "%v", err)
	}
	return path
}
