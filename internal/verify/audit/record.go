package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

const recordVersion = 1

// record is all that one run observed. Each time in it is the monotonic time since Start.
type record struct {
	Version int
	Seed    uint64
	Start   time.Time
	// LoadStart and LoadEnd bound the load, which runs without a pause.
	LoadStart, LoadEnd time.Duration
	Trust              *certificate.Trust
	// Sessions names the clients that send commands throughout the load.
	Sessions []string
	// Commands lists each client's commands in send order.
	Commands  []*command
	Reads     []*read
	Clocks    []clockSample
	Faults    []fault
	Processes []*taskProcess
	// Events is the audit trail from the start of the workload.
	Events []*api.Event
	// FailedTasks holds each task that a read showed as failed, lost or complete.
	FailedTasks []*api.TaskInfo
	// FinalTasks is the certified task list after the load, and FinalAt the time of that read.
	FinalTasks []*api.TaskInfo
	FinalAt    time.Duration
	// SecretFiles lists the managers' files that hold the secret's value.
	SecretFiles []string
	// Failures lists processes that exited by themselves or did not recover.
	Failures []string
}

type operationKind string

const (
	operationDeploy operationKind = "deploy"
	operationScale  operationKind = "scale"
	operationRemove operationKind = "remove"
)

// operation is one change of a service.
type operation struct {
	Kind    operationKind
	Service string
	// Replicas is nil in a deploy that keeps the count.
	Replicas *uint32
	// Token is a label value that no other deploy has.
	Token string
	// Release is a variable of the task's environment, so a new value replaces the tasks.
	Release         string
	ExpectedVersion uint64
}

// command is a command and its outcome.
type command struct {
	Client     string
	Operations []operation
	SentAt     time.Duration
	ResolvedAt time.Duration
	// WasUnknown is set if a wait ended with the status unknown.
	WasUnknown bool
	// IsAbandoned is set if the client closed with the status unknown. Another client then looks the result up.
	IsAbandoned bool
	Status      client.Status
	ID          certificate.Hash
	Result      *api.Result
	Receipt     *api.Receipt
	Error       string
}

// serviceState is what a read shows of a service. The zero value is an absent service.
type serviceState struct {
	Version  uint64
	Replicas uint32
	Token    string
	Release  string
}

// read is a read of one service, or of all if Service is empty.
type read struct {
	Client           string
	Service          string
	StartAt, EndAt   time.Duration
	Height           uint64
	Services         map[string]serviceState
	Error            string
	IsErrorUndefined bool
}

// clockSample is a read of cluster time.
type clockSample struct {
	StartAt, EndAt time.Duration
	TimeMs         int64
}

// fault is an interval in which one manager or worker is faulty.
type fault struct {
	// Step names the schedule's step.
	Step   string
	Action faultAction
	// Manager is the index in the manager set. It has no meaning if Worker is set.
	Manager        int
	Worker         string
	StartAt, EndAt time.Duration
	// ByzantineActions lists the kinds of action that the faulty manager counted.
	ByzantineActions []string `json:"Lies"`
}

type faultAction string

const (
	actionByzantine faultAction = "lie"
	// actionStop is an interval throughout which the process is dead or paused.
	actionStop    faultAction = "stop"
	actionReplace faultAction = "replace"
)

// taskProcess is a process that a worker started.
type taskProcess struct {
	PID     int
	Worker  string
	Service string
	TaskID  uint64
	Release string
	// SecretDigest is the SHA-256 of the task's secret file, if it has one.
	SecretDigest string
	// StartAt and ExitAt are the polls that first saw the process and its exit. ExitAt is 0 while it runs.
	StartAt, ExitAt time.Duration
	// CrashedAt is when the audit killed the process, or 0.
	CrashedAt time.Duration
}

func (r *record) save(path string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func loadRecord(path string) (*record, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &record{}
	if err := json.Unmarshal(encoded, loaded); err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	if loaded.Version != recordVersion || loaded.Trust == nil {
		return nil, fmt.Errorf("record %s has version %d, expected %d with a trust chain", path, loaded.Version, recordVersion)
	}
	return loaded, nil
}
