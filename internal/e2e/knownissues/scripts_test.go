//go:build reproductions

package knownissues

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/release"
)

const (
	// scriptTimeout bounds one attempt.
	scriptTimeout  = 300 * time.Second
	coresPerScript = 2
)

// runner holds what all scripts share.
type runner struct {
	binaryDirectory      string
	oldBinaryDirectories map[string]string // By commit.
}

func buildPrograms(t *testing.T) *runner {
	r := &runner{binaryDirectory: t.TempDir(), oldBinaryDirectories: map[string]string{}}
	output, err := exec.Command("go", "build", "-C", repositoryRoot, "-buildvcs=false", "-o", r.binaryDirectory, "./cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, issue := range knownIssues {
		for _, script := range issue.scripts {
			if commit := script.oldCommit; commit != "" && r.oldBinaryDirectories[commit] == "" {
				r.oldBinaryDirectories[commit] = filepath.Dir(release.BuildProgram(t, release.ExtractCommit(t, commit), "./cmd/quorate"))
			}
		}
	}
	return r
}

// runAttempt runs script once. The script creates its own network namespace. The PID namespace around it ends all of
// its processes at a timeout, with the shell as process 1 to reap orphans.
func (r *runner) runAttempt(ctx context.Context, script script) (outcome, string) {
	// The paths of t.TempDir are too long for the engine's sockets.
	temporaryDirectory, err := os.MkdirTemp("", "k")
	if err != nil {
		return inconclusive, err.Error()
	}
	defer func() { _ = os.RemoveAll(temporaryDirectory) }()
	ctx, cancel := context.WithTimeout(ctx, scriptTimeout)
	defer cancel()

	command := exec.CommandContext(ctx, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", `"$@"; exit $?`, "-",
		filepath.Join("internal/e2e/knownissues/testdata", script.path), r.binaryDirectory)
	command.Dir, command.WaitDelay = repositoryRoot, 5*time.Second
	command.Env = append(command.Environ(), "TMPDIR="+temporaryDirectory, "PYTHONDONTWRITEBYTECODE=1", "CONTROL=0")
	if script.oldCommit != "" {
		command.Env = append(command.Env, "OLD_BIN_DIR="+r.oldBinaryDirectories[script.oldCommit])
	}
	output, err := command.CombinedOutput()
	result := classifyExit(command.ProcessState.ExitCode(), output)
	if result == inconclusive {
		return result, fmt.Sprintf("%s(%v; context error: %v)", output, err, ctx.Err())
	}
	return result, string(output)
}

// runScript returns the outcome and the output of script. Unless its first attempt shows the bug, it makes a second:
// a stall of the machine can fail the setup, or make the script miss its trigger.
func (r *runner) runScript(ctx context.Context, script script) (outcome, string) {
	firstResult, firstOutput := r.runAttempt(ctx, script)
	if firstResult == bugPresent {
		return firstResult, firstOutput
	}
	result, output := r.runAttempt(ctx, script)
	if result == bugAbsent && firstResult != bugAbsent {
		result = inconclusive
	}
	return result, fmt.Sprintf("%s\nsecond attempt: %s", firstOutput, output)
}

// TestKnownIssues runs the scripts, which are too irregular for continuous integration. scripts/reproduce runs it.
func TestKnownIssues(t *testing.T) {
	for _, program := range []string{"unshare", "ip", "python3"} {
		prerequisite.RequireProgram(t, program)
	}
	if output, err := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "true").CombinedOutput(); err != nil {
		prerequisite.SkipMissing(t, "cannot create namespaces: %v: %s", err, output)
	}
	r := buildPrograms(t)

	// Concurrent calls of t.Run, unlike t.Parallel, start in the table's order and with a limit of their own.
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/coresPerScript))
	for _, issue := range knownIssues {
		for _, script := range issue.scripts {
			group.Go(func() error {
				t.Run(issue.id+"/"+filepath.Base(script.path), func(t *testing.T) {
					switch result, output := r.runScript(t.Context(), script); {
					case result == bugPresent:
						knownissue.ExpectFailure(t, issue.id, errors.New(output))
					case result == inconclusive:
						t.Errorf("the script of %s is inconclusive: %s", issue.id, output)
					case script.dependsOnTiming:
						t.Skipf("%s depends on timing, and did not show: %s", issue.id, output)
					default:
						t.Errorf("%s is fixed: remove it from the known issues: %s", issue.id, output)
					}
				})
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
}
