// Package workload reads a trace of scale commands, and tracks when they take effect.
package workload

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
)

// Worker describes one worker.
type Worker struct {
	Region    string            `json:"region"`
	CPUMillis int64             `json:"cpu_millis"`
	MemoryMiB int64             `json:"memory_mib"`
	Labels    map[string]string `json:"labels"`
}

// Event is a command of a trace. docs/internals/lab.md defines the fields.
type Event struct {
	Type        string            `json:"type"`
	Phase       string            `json:"phase"`
	AtMs        float64           `json:"at_ms"`
	Service     string            `json:"service"`
	Image       string            `json:"image"`
	Replicas    int               `json:"replicas"`
	CPUMillis   int64             `json:"cpu_millis"`
	MemoryMiB   int64             `json:"memory_mib"`
	Constraints []string          `json:"constraints"`
	Env         map[string]string `json:"env"`
	Secrets     []string          `json:"secrets"`
	Name        string            `json:"name"`
	SizeBytes   int               `json:"size_bytes"`
}

// GetDueTime returns the time of the event in a run phase that starts at startAt.
func (e Event) GetDueTime(startAt time.Time) time.Time {
	return startAt.Add(time.Duration(e.AtMs * float64(time.Millisecond)))
}

// Trace is a trace whose setup phase creates secrets and services, and whose run phase only scales them.
type Trace struct {
	Workers                      []Worker
	Secrets, Deployments, Scales []Event
	// TaskCount is the number of tasks after the setup phase.
	TaskCount int
}

// Result is the outcome of a trace. Its JSON form is a subset of quorate-lab's report.
type Result struct {
	SetupSeconds float64      `json:"setup_s"`
	Ack          load.Latency `json:"ack_ms"`
	Effect       load.Latency `json:"effect_ms"`
	Commands     struct {
		Sent    int `json:"sent"`
		Applied int `json:"applied"`
	} `json:"commands"`
	Managers []process.Usage `json:"managers"`
	// UnfinishedCount counts the commands that had not taken effect at the timeout.
	UnfinishedCount int `json:"-"`
}

// ReadTrace reads the output of quorate-lab generate.
func ReadTrace(reader io.Reader) (*Trace, error) {
	decoder := json.NewDecoder(reader)
	var fleet struct {
		Workers []struct {
			Worker
			Count int `json:"count"`
		} `json:"workers"`
	}
	if err := decoder.Decode(&fleet); err != nil {
		return nil, fmt.Errorf("trace line 1: %w", err)
	}
	trace, isDeployed := &Trace{}, map[string]bool{}
	for _, group := range fleet.Workers {
		for range group.Count {
			trace.Workers = append(trace.Workers, group.Worker)
		}
	}
	for line := 2; decoder.More(); line++ {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return nil, fmt.Errorf("trace line %d: %w", line, err)
		}
		switch kind := event.Phase + " " + event.Type; {
		case kind == "setup secret":
			trace.Secrets = append(trace.Secrets, event)
		case kind == "setup deploy" && !isDeployed[event.Service]:
			trace.Deployments = append(trace.Deployments, event)
			trace.TaskCount += event.Replicas
			isDeployed[event.Service] = true
		case kind == "run scale" && isDeployed[event.Service]:
			trace.Scales = append(trace.Scales, event)
		default:
			return nil, fmt.Errorf("trace line %d: event %q for service %q is not supported", line, kind, event.Service)
		}
	}
	return trace, nil
}
