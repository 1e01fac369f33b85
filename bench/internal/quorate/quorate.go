// Package quorate measures Quorate through the quorate-lab executable.
package quorate

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
	"github.com/quorate/quorate/bench/internal/workload"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 20 * time.Second

// Lab runs quorate-lab, which pins its own processes.
type Lab struct {
	Executable string
	Cores      process.Cores
	// Directory holds the trace, the report and all data.
	Directory string
}

func (l Lab) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := exec.CommandContext(ctx, l.Executable, arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+l.Directory)
	command.Stdout, command.Stderr, command.WaitDelay = &output, os.Stderr, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	exit, err := process.StartCommand(command, l.Cores)
	if err == nil {
		err = <-exit
	}
	if err != nil {
		return nil, fmt.Errorf("quorate-lab %s: %w; its output is %q", arguments[0], err, output.Bytes())
	}
	return output.Bytes(), nil
}

func (l Lab) getTracePath() string { return filepath.Join(l.Directory, "trace.jsonl") }

// GenerateTrace writes a trace of scale commands, with further flags of quorate-lab generate, and reads it.
func (l Lab) GenerateTrace(ctx context.Context, flags ...string) (*workload.Trace, error) {
	if _, err := l.runCommand(ctx, append([]string{"generate", l.getTracePath(), "--mix=scale=1", "--read-rate=0"}, flags...)...); err != nil {
		return nil, err
	}
	encoded, err := os.ReadFile(l.getTracePath())
	if err != nil {
		return nil, err
	}
	return workload.ReadTrace(bytes.NewReader(encoded))
}

// RunTrace runs the generated trace. It fails on a violated promise, and unless the cluster converges within timeout.
func (l Lab) RunTrace(ctx context.Context, timeout time.Duration) (result workload.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reportPath := filepath.Join(l.Directory, "report.json")
	if _, err := l.runCommand(ctx, "run", l.getTracePath(), "--no-delay", "--report", reportPath); err != nil {
		return result, err
	}
	encoded, err := os.ReadFile(reportPath)
	if err != nil {
		return result, err
	}
	err = json.Unmarshal(encoded, &result)
	result.UnfinishedCount = result.Commands.Sent - result.Commands.Applied
	return result, err
}

// MeasureCore runs plan on the consensus core alone. Each step has a new cluster, and fails if a payload gets no response.
func (l Lab) MeasureCore(ctx context.Context, plan load.Plan) (load.Result, error) {
	return plan.RunSteps(func(clientCount int) (load.Step, error) {
		flags := []string{"--rate", fmt.Sprint(plan.Rate), "--duration", plan.Duration.String()}
		if clientCount > 0 {
			flags = []string{"--clients", fmt.Sprint(clientCount), "--duration", plan.PeakDuration.String()}
		}
		output, err := l.runCommand(ctx, append([]string{"core", "--json"}, flags...)...)
		if err != nil {
			return load.Step{}, err
		}
		var report struct {
			Rate  float64 `json:"payloads_per_second"`
			P50Ms float64 `json:"p50_ms"`
			P99Ms float64 `json:"p99_ms"`
		}
		err = json.Unmarshal(output, &report)
		return load.Step{Rate: report.Rate, Latency: load.Latency{P50: report.P50Ms, P99: report.P99Ms}}, err
	})
}
