package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

const (
	scriptTimeout      = 90 * time.Second
	scriptPollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"quorate":     func() { os.Exit(Main()) },
		"test-server": runTestServer,
		"test-probe":  runTestProbe,
		"test-watch":  runTestWatch,
		"http-get":    runHTTPGet,
	})
}

// TestScripts runs the transcripts in testdata against real processes. Besides testscript's own commands, they use:
//
//	exits CODE PROGRAM ARG...            run a program and require its exit code
//	retry-until REGEXP PROGRAM ARG...    run a program until its output matches
//	capture VARIABLE REGEXP [FILE]       set a variable to the first group of a match in FILE or stdout
//	allocate-port VARIABLE...            set variables to free loopback ports
//	start NAME PROGRAM ARG...            run a program in the background, with its output in NAME.log
//	start-dev NAME ARG...                start `quorate dev` and wait for its ready line
//	wait-for-log NAME REGEXP             wait until NAME.log matches
//	signal SIGNAL NAME|PID_FILE...       signal a background program, or a development cluster's child
//	terminate NAME...                    send SIGTERM and require exit code 0
//	wait-for-exit NAME CODE              wait until a background program exits with CODE
//	wait-for-tasks SERVICE COUNT         wait until that many task processes exist, and print their PIDs
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                "testdata",
		RequireUniqueNames: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("XDG_STATE_HOME", filepath.Join(env.WorkDir, "state"))
			// The race detector otherwise delays each exit by a second.
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			serverPath, err := exec.LookPath("test-server")
			env.Setenv("DOCKER_HOST", "unix://"+filepath.Join(env.WorkDir, "absent"))
			env.Setenv("BIN", filepath.Dir(serverPath))
			started := newBackground(env.T(), env.WorkDir)
			env.Values[backgroundKey{}] = started
			env.Defer(started.cleanUp)
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":          withArguments(2, requireExitCode),
			"retry-until":    withArguments(2, retryUntilMatch),
			"capture":        withArguments(2, captureVariable),
			"allocate-port":  withArguments(1, allocatePorts),
			"start":          withArguments(2, startProgram),
			"start-dev":      withArguments(1, startDevCluster),
			"wait-for-log":   withArguments(2, waitForLog),
			"signal":         withArguments(2, signalPrograms),
			"terminate":      withArguments(1, terminatePrograms),
			"wait-for-exit":  withArguments(2, waitForExit),
			"wait-for-tasks": withArguments(2, waitForTasks),
		},
	})
}

func withArguments(minCount int, run func(*testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(script *testscript.TestScript, negated bool, arguments []string) {
		if negated || len(arguments) < minCount {
			script.Fatalf("expected no ! and at least %d arguments", minCount)
		}
		run(script, arguments)
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(script *testscript.TestScript, check func() error) {
	deadline := time.Now().Add(scriptTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			script.Fatalf("after %v: %v", scriptTimeout, err)
		}
		time.Sleep(scriptPollInterval)
	}
}

func compilePattern(pattern string) *regexp.Regexp { return regexp.MustCompile("(?m)" + pattern) }

func requireExitCode(script *testscript.TestScript, arguments []string) {
	code := 0
	err := script.Exec(arguments[1], arguments[2:]...)
	if exit, found := errors.AsType[*exec.ExitError](err); found {
		code = exit.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(code) != arguments[0] {
		script.Fatalf("exit code %d, expected %s", code, arguments[0])
	}
}

func retryUntilMatch(script *testscript.TestScript, arguments []string) {
	pattern := compilePattern(arguments[0])
	var output []byte
	waitUntil(script, func() (err error) {
		// TestScript.Exec would log every attempt.
		if output, err = newCommand(script, arguments[1:]).CombinedOutput(); !pattern.Match(output) {
			return errors.Join(fmt.Errorf("no match for %s in:\n%s", pattern, output), err)
		}
		return nil
	})
	fmt.Fprintf(script.Stdout(), "%s", output)
}

func newCommand(script *testscript.TestScript, arguments []string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = script.MkAbs(".")
	for _, name := range []string{"PATH", "XDG_STATE_HOME", "GORACE", "GOCOVERDIR", app.ConfigVariable} {
		command.Env = append(command.Env, name+"="+script.Getenv(name))
	}
	return command
}

func captureVariable(script *testscript.TestScript, arguments []string) {
	match := compilePattern(arguments[1]).FindStringSubmatch(script.ReadFile(append(arguments, "stdout")[2]))
	if len(match) < 2 {
		script.Fatalf("no match for %s", arguments[1])
	}
	script.Setenv(arguments[0], strings.TrimSpace(match[1]))
}

func allocatePorts(script *testscript.TestScript, names []string) {
	for _, name := range names {
		listener, err := bootstrap.ListenOnLoopback()
		script.Check(err)
		defer listener.Close()
		script.Setenv(name, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
}
