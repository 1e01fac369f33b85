package worker

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// This file handles what ends an agent's right to its key, and the tasks that an earlier user of the key has started.

// The errors of Agent.Run after which a restart does not help.
var (
	ErrRemoved = errors.New("this worker has been removed from the cluster, and its tasks have stopped; " +
		"to enrol the machine again, with a new key, start it with a new join token")
	ErrDuplicateAgent = errors.New("another agent uses this worker's key, so one data directory is a copy of the other; " +
		"on the copy, delete " + identityFileName + " and join under another name")
)

// duplicateRefusalError is one manager's refusal. It matches ErrDuplicateAgent, whose advice would be wrong after a reboot.
type duplicateRefusalError struct{}

func (duplicateRefusalError) Error() string {
	return "its last response said that another agent has used this worker's key in the last seconds, which is expected after a fast reboot"
}

func (duplicateRefusalError) Unwrap() error { return ErrDuplicateAgent }

var errRecordLost = errors.New("the task has run before, and this worker has no record of it: its data directory was deleted, restored or copied")

// GetInstanceID returns the workerpb.AgentDescription.instance_id of an agent in dataDirectory. A copy of the directory has
// another path, or is on another machine or in another container.
func GetInstanceID(dataDirectory string) (uint64, error) {
	path, err := resolveDirectory(dataDirectory)
	bootID, bootError := os.ReadFile("/proc/sys/kernel/random/boot_id")
	pidNamespace, namespaceError := os.Readlink("/proc/self/ns/pid")
	hash := certificate.HashTagged("quorate/agent-instance/v1", []byte(strings.Join([]string{string(bootID), pidNamespace, path}, "\x00")))
	return binary.BigEndian.Uint64(hash[:]), errors.Join(err, bootError, namespaceError)
}

func resolveDirectory(directory string) (string, error) {
	path, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func describeAgent(config *Config) (*workerpb.AgentDescription, error) {
	instanceID, err := GetInstanceID(config.DataDirectory)
	architecture := runtime.GOARCH
	if config.Driver.GetTraits().IsImmediate {
		// The tasks run no code, so a large simulated fleet needs no condition for each worker.
		architecture = ""
	}
	return &workerpb.AgentDescription{
		InstanceId: instanceID, CpuMillis: config.CPUMillis, MemoryMib: config.MemoryMiB, Address: config.Address, Architecture: architecture,
		Runtime: new(config.Driver.GetTraits().Runtime), Tunnel: config.Driver.GetTraits().Tunnel,
	}, err
}

// recordDuplicateRefusal ends the agent once two managers, and so an honest one, have kept refusing it for longer than
// the agent before a reboot can explain.
func (a *Agent) recordDuplicateRefusal(index int, refusal guard.Refusal) {
	a.recordDialError(index, duplicateRefusalError{})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if refusal.Update != nil {
		a.refusals[index] = refusal
	}
	now, refusing := time.Now(), &a.peers[index]
	if now.Sub(refusing.lastRefusalAt) > streampb.LeaseDuration {
		refusing.firstRefusalAt = now
	}
	// With numbers ahead of the original's, each refusal of a clone would take so long that they would not count as consecutive.
	refusing.lastRefusalAt, refusing.lastHeartbeatNumber = now, 0
	a.guard.RecordRefusal(index, now)
	refusalCount := 0
	for index := range a.peers {
		if p := &a.peers[index]; now.Sub(p.lastRefusalAt) <= streampb.LeaseDuration && p.lastRefusalAt.Sub(p.firstRefusalAt) >= duplicateAgentTimeout {
			refusalCount++
		}
	}
	if refusalCount >= certificate.Witnesses && !a.awaitsFinalAssignment(now) {
		a.endRun(ErrDuplicateAgent)
	}
}

// checkFirstRun fails if two managers, and so an honest one, say that the task has already been started.
func (a *Agent) checkFirstRun(taskID uint64) error {
	claimCount := 0
	for index := range a.peers {
		if _, found := slices.BinarySearch(a.peers[index].startedTaskIDs, taskID); found {
			claimCount++
		}
	}
	if claimCount >= certificate.Witnesses {
		return errRecordLost
	}
	return nil
}
