package install

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// tutorialCommandTimeout includes a build with an empty cache.
const tutorialCommandTimeout = 5 * time.Minute

// tutorialStep is a command of a console block, with the output lines that the page shows after it.
type tutorialStep struct {
	command       string
	expectedLines []string
}

func readTutorialSteps(t *testing.T) (steps []tutorialStep) {
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/tutorial.md"))
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)\n```$").FindAllStringSubmatch(string(page), -1) {
		require.Equal(t, "console", block[1], "language of the block %q", block[2])
		for line := range strings.SplitSeq(block[2], "\n") {
			if command, isCommand := strings.CutPrefix(line, "$ "); isCommand {
				steps = append(steps, tutorialStep{command: command})
				continue
			}
			require.NotEmpty(t, steps, "the output line %q precedes the first command", line)
			last := &steps[len(steps)-1]
			last.expectedLines = append(last.expectedLines, line)
		}
	}
	require.NotEmpty(t, steps)
	return steps
}

// compileOutputPattern matches output that has the expected lines in order, and possibly others between them.
// In an expected line, "…" matches any text and a run of spaces matches any other.
func (s tutorialStep) compileOutputPattern() *regexp.Regexp {
	replacer := strings.NewReplacer("…", ".*", " ", " +")
	pattern := "(?m)"
	for _, line := range s.expectedLines {
		pattern += "^" + replacer.Replace(regexp.QuoteMeta(strings.Join(strings.Fields(line), " "))) + "$(?s:.*)"
	}
	return regexp.MustCompile(pattern)
}

// TestTutorialRunsAsWritten sends each command of docs/tutorial.md to one shell, and checks its output and exit code.
func TestTutorialRunsAsWritten(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "output.log")
	outputFile, err := os.Create(outputPath)
	require.NoError(t, err)
	defer outputFile.Close()

	bash := exec.Command("bash")
	bash.Dir = repositoryRoot
	bash.Env = append(bash.Environ(), "TMPDIR="+t.TempDir(), "XDG_STATE_HOME="+t.TempDir())
	bash.Stdout, bash.Stderr = outputFile, outputFile
	input, err := bash.StdinPipe()
	require.NoError(t, err)
	// The process group lets the cleanup stop the background commands after a failure.
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, bash.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-bash.Process.Pid, syscall.SIGTERM)
		_ = bash.Wait() // The signal is the expected cause of the exit.
	})

	exitCodePattern := regexp.MustCompile(`(?m)^exit code (\d+)$`)
	outputOffset := 0
	for _, step := range readTutorialSteps(t) {
		_, err := fmt.Fprintf(input, "%s\necho exit code $?\n", step.command)
		require.NoError(t, err)
		var output string
		waitForOutput := func(pattern *regexp.Regexp, timeout time.Duration) {
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				content, err := os.ReadFile(outputPath)
				require.NoError(collect, err)
				output = string(content[outputOffset:])
				assert.Regexp(collect, pattern, output)
			}, timeout, 20*time.Millisecond, "command %q", step.command)
		}
		waitForOutput(exitCodePattern, tutorialCommandTimeout)
		// A background command prints after the shell has reported its exit code.
		waitForOutput(step.compileOutputPattern(), testcluster.Timeout)
		outputOffset += len(output)

		expectsFailure := len(step.expectedLines) > 0 && strings.HasPrefix(step.expectedLines[0], "Error:")
		hasFailed := exitCodePattern.FindStringSubmatch(output)[1] != "0"
		require.Equal(t, expectsFailure, hasFailed, "failure of the command %q, with the output:\n%s", step.command, output)
	}
}
