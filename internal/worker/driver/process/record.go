package process

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/driver/process/supervisor"
)

// Each process that the driver starts for a task has the task's record as its standard input, in a file in memory.
// The record lasts exactly as long as the process, so Open finds every running task whatever has become of the ledger.

// processRecord is the content of that file.
type processRecord struct {
	supervisor.Input
	Entry entry `json:"entry"`
	// exitStatus is nil unless the supervisor has appended it.
	exitStatus *syscall.WaitStatus
}

// getRecordName returns the name of the record files of this driver's directory.
func (d *Driver) getRecordName() string {
	return "quorate-task-" + certificate.HashTagged("quorate/task-directory/v1", []byte(d.config.Directory)).String()
}

func (d *Driver) createRecordFile(record processRecord) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(d.getRecordName(), unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "task record")
	record.Entry.FormatVersion = entryVersion
	if err := json.NewEncoder(file).Encode(record); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// listRunningEntries returns the entries in the records of this directory, each with its process, oldest first.
func (d *Driver) listRunningEntries() (entries []entry, err error) {
	expectedTarget := "/memfd:" + d.getRecordName() + " (deleted)"
	processes, err := listProcesses(func(pid int) bool {
		target, _ := os.Readlink(getInputPath(pid))
		return target == expectedTarget
	})
	for _, stat := range processes {
		if record, isValid := readProcessRecord(stat.PID); isValid {
			found := record.Entry
			found.PID, found.StartTicks = stat.PID, stat.Starttime
			entries = append(entries, found)
		}
	}
	return entries, err
}

func getInputPath(pid int) string { return fmt.Sprintf("/proc/%d/fd/0", pid) }

// readProcessRecord ignores a file of another user, who can choose any name and content.
func readProcessRecord(pid int) (_ processRecord, isValid bool) {
	file, err := os.OpenFile(getInputPath(pid), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return processRecord{}, false
	}
	defer file.Close()
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || int(stat.Uid) != os.Geteuid() || stat.Nlink != 0 {
		return processRecord{}, false
	}
	return decodeProcessRecord(file)
}

func decodeProcessRecord(reader io.Reader) (record processRecord, isValid bool) {
	decoder := json.NewDecoder(reader)
	isValid = decoder.Decode(&record) == nil && record.Entry.FormatVersion == entryVersion
	var status syscall.WaitStatus
	if decoder.Decode(&status) == nil {
		record.exitStatus = &status
	}
	return record, isValid
}
