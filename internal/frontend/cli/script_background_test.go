package cli

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"
)

type backgroundKey struct{}

// background holds the processes of one script.
type background struct {
	t         testscript.T
	directory string
	programs  map[string]*program
	// tasks maps the PID of each task that has been seen under a program to its environment, which is unique.
	tasks map[int][]string
}

type program struct {
	command *exec.Cmd
	exited  chan struct{}
}

func newBackground(t testscript.T, directory string) *background {
	return &background{t: t, directory: directory, programs: map[string]*program{}, tasks: map[int][]string{}}
}

func getBackground(script *testscript.TestScript) *background {
	return script.Value(backgroundKey{}).(*background)
}

func (p *program) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func getProgram(script *testscript.TestScript, name string) *program {
	found := getBackground(script).programs[name]
	if found == nil {
		script.Fatalf("no program %q was started", name)
	}
	return found
}

func startProgram(script *testscript.TestScript, arguments []string) {
	name, programs := arguments[0], getBackground(script).programs
	if earlier := programs[name]; earlier != nil && !earlier.hasExited() {
		script.Fatalf("program %q is still running", name)
	}
	output, err := os.Create(script.MkAbs(name + ".log"))
	script.Check(err)
	defer output.Close()
	started := &program{command: newCommand(script, arguments[1:]), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = output, output
	script.Check(started.command.Start())
	programs[name] = started
	go func() {
		defer close(started.exited)
		_ = started.command.Wait()
	}()
}

func startDevCluster(script *testscript.TestScript, arguments []string) {
	startProgram(script, slices.Concat(arguments[:1], []string{"quorate", "dev"}, arguments[1:]))
	waitForLog(script, []string{arguments[0], "^Cluster ready"})
}

func waitForLog(script *testscript.TestScript, arguments []string) {
	name, pattern := arguments[0], compilePattern(arguments[1])
	waitUntil(script, func() error {
		hasExited := getProgram(script, name).hasExited()
		output := script.ReadFile(name + ".log")
		if pattern.MatchString(output) {
			return nil
		}
		if hasExited {
			script.Fatalf("%s exited without a match for %s in:\n%s", name, pattern, output)
		}
		return fmt.Errorf("no match for %s in:\n%s", pattern, output)
	})
}

func signalPrograms(script *testscript.TestScript, arguments []string) {
	signal := unix.SignalNum("SIG" + arguments[0])
	for _, target := range arguments[1:] {
		if filepath.Base(target) != "pid" {
			script.Check(getProgram(script, target).command.Process.Signal(signal))
			continue
		}
		pid, err := strconv.Atoi(strings.TrimSpace(script.ReadFile(target)))
		script.Check(err)
		script.Check(syscall.Kill(pid, signal))
	}
}

func terminatePrograms(script *testscript.TestScript, names []string) {
	signalPrograms(script, append([]string{"TERM"}, names...))
	for _, name := range names {
		waitForExit(script, []string{name, "0"})
	}
}

func waitForExit(script *testscript.TestScript, arguments []string) {
	name := arguments[0]
	target := getProgram(script, name)
	select {
	case <-target.exited:
	case <-time.After(scriptTimeout):
		script.Fatalf("%s did not exit", name)
	}
	if code := strconv.Itoa(target.command.ProcessState.ExitCode()); code != arguments[1] {
		script.Fatalf("%s has exit code %s, expected %s:\n%s", name, code, arguments[1], script.ReadFile(name+".log"))
	}
}

// updateTasks records the task processes under the running programs, and forgets those that have exited.
func (b *background) updateTasks() {
	var visit func(pid int)
	visit = func(pid int) {
		if environment := readEnvironment(pid); slices.ContainsFunc(environment, isTaskToken) {
			b.tasks[pid] = environment
			return
		}
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
		for _, path := range paths {
			children, _ := os.ReadFile(path)
			for field := range strings.FieldsSeq(string(children)) {
				child, _ := strconv.Atoi(field)
				visit(child)
			}
		}
	}
	for _, running := range b.programs {
		if !running.hasExited() {
			visit(running.command.Process.Pid)
		}
	}
	maps.DeleteFunc(b.tasks, func(pid int, environment []string) bool { return !slices.Equal(readEnvironment(pid), environment) })
}

func isTaskToken(entry string) bool { return strings.HasPrefix(entry, "QUORATE_TASK_TOKEN=") }

// readEnvironment returns nil for a process that has exited.
func readEnvironment(pid int) []string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	environment, _ := process.Environ()
	return environment
}

func waitForTasks(script *testscript.TestScript, arguments []string) {
	b := getBackground(script)
	var pids []int
	waitUntil(script, func() error {
		b.updateTasks()
		pids = slices.DeleteFunc(slices.Sorted(maps.Keys(b.tasks)), func(pid int) bool {
			return !slices.Contains(b.tasks[pid], "QUORATE_SERVICE="+arguments[0])
		})
		if strconv.Itoa(len(pids)) != arguments[1] {
			return fmt.Errorf("service %s has %d processes, expected %s", arguments[0], len(pids), arguments[1])
		}
		return nil
	})
	fmt.Fprintln(script.Stdout(), pids)
}

// cleanUp ends the script's processes, and checks their logs for crashes and data races.
func (b *background) cleanUp() {
	b.updateTasks()
	for _, running := range b.programs {
		_ = running.command.Process.Signal(syscall.SIGCONT)
		_ = running.command.Process.Signal(syscall.SIGTERM)
	}
	for _, running := range b.programs {
		select {
		case <-running.exited:
		case <-time.After(scriptTimeout):
			_ = running.command.Process.Kill()
		}
	}
	b.updateTasks()
	for pid := range b.tasks {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	crashPattern := compilePattern(`^(panic: |fatal error: |WARNING: DATA RACE)(?s:.*)`)
	_ = filepath.WalkDir(b.directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".log" {
			return nil
		}
		output, _ := os.ReadFile(path)
		if crash := crashPattern.Find(output); crash != nil {
			b.t.Fatal(fmt.Sprintf("%s:\n%.6000s", path, crash))
		}
		return nil
	})
}
