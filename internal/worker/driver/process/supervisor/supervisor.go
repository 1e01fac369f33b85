// Package supervisor is the parent process of one task's command. It outlives the agent, so that the task's exit code
// is recorded, its log stays bounded and its secrets are erased while no agent runs.
//
// A program that imports the package runs as a supervisor, and not as itself, if its first argument is ProgramName.
// The package has few imports, so that this happens before the expensive packages are initialized.
package supervisor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/secret/memlock"
)

// The interface of a supervisor. An agent of a later release adopts running supervisors, so it must not change.
const (
	// ProgramName is the first argument of a supervisor.
	ProgramName = "task-supervisor"
	// StartedReply is what the supervisor writes to descriptor 3 once the command runs. Any other text is an error.
	StartedReply = "started"
	// StopSignal makes the supervisor send Command.StopSignal to the task's process group, and KillSignal SIGKILL.
	StopSignal = syscall.SIGUSR1
	KillSignal = syscall.SIGUSR2

	replyDescriptor = 3
	exitFileFormat  = "version 1 wait status %d\n"
	// completedLine follows in the exit file if the command has exited with 0 before StopSignal. Releases up to 0.4.0 omit it.
	completedLine = "completed\n"
)

// Input is the JSON object in the file that is a supervisor's standard input. Other keys are ignored. A supervisor
// that outlives its command by exitNoticeDelay appends the command's wait status to that file, as a JSON number.
type Input struct {
	Command *Command `json:"command,omitzero"`
}

// Command is the main process of a task.
type Command struct {
	Executable       string         `json:"executable"`
	Arguments        []string       `json:"arguments"`
	Environment      []string       `json:"environment"`
	WorkingDirectory string         `json:"working_directory"`
	StopSignal       syscall.Signal `json:"stop_signal"`
	LogPath          string         `json:"log_path"`
	// ContinuesLog keeps the output that the file already has.
	ContinuesLog bool `json:"continues_log,omitempty"`
	// ExitPath is the file for ReadExit.
	ExitPath string `json:"exit_path"`
	// SecretsPath, if set, is a directory that is locked in memory, and removed at the exit.
	SecretsPath string `json:"secrets_path"`
}

func init() {
	if len(os.Args) > 0 && os.Args[0] == ProgramName {
		// os.Exit would run the exit hooks of the race detector and of coverage.
		syscall.Exit(superviseCommand())
	}
}

// Start starts the command as the leader of a new session, with files as its descriptors from 0 on. A nil file is the
// null device. The command gets parentDeathSignal, unless that is 0, when the calling thread exits.
func (c *Command) Start(parentDeathSignal syscall.Signal, files ...*os.File) (pid int, err error) {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer null.Close()
	attributes := &syscall.ProcAttr{Dir: c.WorkingDirectory, Env: c.Environment, Sys: &syscall.SysProcAttr{Setsid: true, Pdeathsig: parentDeathSignal}}
	for _, file := range files {
		attributes.Files = append(attributes.Files, cmp.Or(file, null).Fd())
	}
	if pid, err = syscall.ForkExec(c.Executable, c.Arguments, attributes); err != nil {
		return 0, fmt.Errorf("execute %q in directory %q: %w", c.Executable, c.WorkingDirectory, err)
	}
	return pid, nil
}

// supervisor is the state of this process.
type supervisor struct {
	*Command
	pid    int
	output *os.File
	log    *logWriter
	// isShuttingDown is set by SIGTERM, which a shutdown of the machine sends to every process.
	isShuttingDown bool
	// hasSentStopSignal is set if the command was alive at StopSignal.
	hasSentStopSignal bool
}

// superviseCommand returns the task's exit code, which the agent uses if the exit file cannot be written.
func superviseCommand() int {
	syscall.CloseOnExec(replyDescriptor)
	reply := os.NewFile(replyDescriptor, "reply")
	// The last three are handled and not ignored, because the task would inherit an ignored signal.
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, syscall.SIGCHLD, StopSignal, KillSignal, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	var s supervisor
	// The reply is lost if the agent has exited. The next agent then finds this process by its standard input.
	if err := s.startCommand(); err != nil {
		_, _ = reply.WriteString(err.Error())
		return 1
	}
	_, _ = reply.WriteString(StartedReply)
	reply.Close()
	_ = os.WriteFile("/proc/self/comm", []byte(ProgramName), 0)

	copied := make(chan struct{})
	go func() {
		defer close(copied)
		s.log.copyFrom(s.output)
	}()
	status := s.forwardSignalsUntilExit(signals)
	// After these errors the agent repeats the removal, and takes the exit code from this process.
	_ = os.RemoveAll(s.SecretsPath)
	// A task that a shutdown has interrupted has not completed, whatever its exit code.
	if s.isShuttingDown && status == 0 {
		status = syscall.WaitStatus(syscall.SIGTERM)
	}
	// A blocked write of the exit file or the log would keep this process from exiting. Its input is a file in memory.
	time.AfterFunc(exitNoticeDelay, func() { _ = json.NewEncoder(os.Stdin).Encode(status) })
	if !s.isShuttingDown {
		_ = writeExit(s.ExitPath, status, status == 0 && !s.hasSentStopSignal)
	}
	_ = s.output.SetReadDeadline(time.Now().Add(drainTimeout))
	<-copied
	// After a slow write to the log, the timeout can leave output in the pipe.
	if remainingBytes, err := unix.IoctlGetInt(int(s.output.Fd()), unix.TIOCINQ); err == nil && s.output.SetReadDeadline(time.Time{}) == nil {
		s.log.copyFrom(io.LimitReader(s.output, int64(remainingBytes)))
	}
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}

func decodeCommand(reader io.Reader) (*Command, error) {
	var input Input
	if err := json.NewDecoder(reader).Decode(&input); err != nil {
		return nil, fmt.Errorf("read the supervisor's input: %w", err)
	}
	if input.Command == nil {
		return nil, errors.New("the supervisor's input has no command")
	}
	return input.Command, nil
}

func (s *supervisor) startCommand() (err error) {
	if s.Command, err = decodeCommand(io.NewSectionReader(os.Stdin, 0, math.MaxInt64)); err != nil {
		return err
	}
	// Blocks are allocated now, because the disk may be full at the exit. ReadExit fails until writeExit has run.
	if err := os.WriteFile(s.ExitPath, bytes.Repeat([]byte{'\n'}, exitFileBytes), 0o600); err != nil {
		return err
	}
	s.log = &logWriter{path: s.LogPath}
	logFlags := os.O_TRUNC
	if s.ContinuesLog {
		logFlags = 0
	}
	if err := s.log.openFile(logFlags); err != nil {
		return err
	}
	if s.SecretsPath != "" && memlock.CanSwap() {
		// The agent locks the same files, and logs a failure.
		_, _ = memlock.LockDirectory(s.SecretsPath)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl PR_SET_CHILD_SUBREAPER", err)
	}
	// A task that opens /dev/stderr with O_TRUNC would truncate a file, but not a pipe.
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer writer.Close()
	s.output = reader
	// Initialization runs on the main thread, so the task is killed only if this process is.
	s.pid, err = s.Start(syscall.SIGKILL, nil, writer, writer)
	return err
}

// forwardSignalsUntilExit kills what the main process leaves behind.
func (s *supervisor) forwardSignalsUntilExit(signals <-chan os.Signal) (status syscall.WaitStatus) {
	// The main process is reaped last, so its PID names the task's group in every call of Kill.
	for !reapOrphans(s.pid) || len(signals) > 0 {
		switch <-signals {
		case syscall.SIGTERM:
			s.isShuttingDown = true
		case StopSignal:
			s.hasSentStopSignal = s.hasSentStopSignal || !reapOrphans(s.pid)
			_ = syscall.Kill(-s.pid, s.StopSignal)
		case KillSignal:
			_ = syscall.Kill(-s.pid, syscall.SIGKILL)
		}
	}
	_ = syscall.Kill(-s.pid, syscall.SIGKILL)
	_, _ = syscall.Wait4(s.pid, &status, syscall.WNOHANG, nil)
	killDescendants(signals)
	return status
}

// writeExit overwrites the file at path without truncating it.
func writeExit(path string, status syscall.WaitStatus, isCompleted bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	content := fmt.Sprintf(exitFileFormat, status)
	if isCompleted {
		content += completedLine
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Close())
}

// ReadExit returns the status that a supervisor has written to path, its Command.ExitPath.
func ReadExit(path string) (status syscall.WaitStatus, isCompleted bool, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(content), exitFileFormat, &status)
	}
	return status, err == nil && bytes.Contains(content, []byte(completedLine)), err
}
