package process

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/quorate/quorate/internal/worker/driver/process/supervisor"
)

// startSupervisor returns once the supervisor has started the command in record. With an error, pid is 0 or that of a
// supervisor that exits.
func startSupervisor(e *entry, record *os.File) (pid int, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	// This path names the agent's program even after an upgrade has replaced its file.
	command := supervisor.Command{
		Executable: "/proc/self/exe", Arguments: []string{supervisor.ProgramName, e.Service, strconv.FormatUint(e.ID, 10)},
		Environment: []string{"GOMAXPROCS=1"}, WorkingDirectory: "/",
	}
	pid, err = command.Start(0, record, nil, nil, writer)
	if writer.Close(); err != nil {
		return 0, err
	}
	reply, err := io.ReadAll(reader)
	if err == nil && string(reply) != supervisor.StartedReply {
		err = errors.New(cmp.Or(string(reply), "the supervisor exited without a reply"))
	}
	return pid, err
}

// supervisedGroup is a task whose signals pass through its supervisor.
type supervisedGroup struct{ processGroup }

// signal accepts SIGKILL and the task's stop signal.
func (g supervisedGroup) signal(signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		g.processGroup.signal(supervisor.KillSignal)
	} else {
		g.processGroup.signal(supervisor.StopSignal)
	}
}

func (t *task) setProcess(process processGroup) {
	if t.process = process; t.IsSupervised {
		t.process = supervisedGroup{process}
	}
}

func (d *Driver) getExitPath(token string) string {
	return filepath.Join(d.config.Directory, "exits", token)
}

// findRecordedExit returns the outcome that the supervisor of the task with token has written.
func (d *Driver) findRecordedExit(token string) (_ exit, found bool) {
	status, isCompleted, err := supervisor.ReadExit(d.getExitPath(token))
	outcome := describeExit(status)
	outcome.isCompleted = isCompleted
	return outcome, err == nil
}

// removeUnusedExitFiles creates the directory of exit files, and removes those that belong to no task.
func (d *Driver) removeUnusedExitFiles() error {
	if err := os.MkdirAll(d.getExitPath(""), 0o700); err != nil {
		return err
	}
	isInUse := map[string]bool{}
	for _, t := range d.tasks {
		isInUse[t.Token] = true
	}
	files, err := os.ReadDir(d.getExitPath(""))
	for _, file := range files {
		if !isInUse[file.Name()] {
			err = errors.Join(err, os.Remove(d.getExitPath(file.Name())))
		}
	}
	return err
}
