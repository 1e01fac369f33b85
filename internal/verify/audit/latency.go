package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const (
	latencyCommandCount = 400
	latencyMeanInterval = 40 * time.Millisecond
	// maxMedianError is the tolerated difference between two medians, as a share of the audit's.
	maxMedianError = 0.15
	// probeViolation is the lab's rule that the probe's commands break, since no client of the lab sent them.
	probeViolation = "P5 refused or unsent command"
)

// latencyFleet is the reference network. All workers and clients are in the north.
const latencyFleet = `{"type":"fleet","name":"audit","regions":["north","east","south","west"],"round_trip_ms":` +
	`{"north-east":20,"north-south":40,"north-west":60,"east-south":30,"east-west":50,"south-west":35},` +
	`"workers":[{"count":8,"region":"north","cpu_millis":32000,"memory_mib":131072}]}`

// northRoundTrips holds the round trip from the north to each manager.
var northRoundTrips = []time.Duration{0, 20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond}

// percentiles are in milliseconds.
type percentiles struct {
	P50, P99 float64
	Count    int
}

type labReport struct {
	Ack             percentiles    `json:"ack_ms"`
	Effect          percentiles    `json:"effect_ms"`
	Read            percentiles    `json:"read_ms"`
	ViolationCounts map[string]int `json:"violation_counts"`
}

// sample is one measured latency, and the time at which it began.
type sample struct{ startAt, latency time.Duration }

// auditLatency runs `quorate-lab run` on a trace in which each command starts one process. It times those processes,
// and the commands and reads of a probe client that has its own implementation of the network's delays.
func auditLatency(ctx context.Context, options runOptions) error {
	getPath := func(name string) string { return filepath.Join(options.directory, name) }
	random := rand.New(rand.NewPCG(options.seed, 0))
	trace, sendTimes := buildLatencyTrace(random)
	if err := os.WriteFile(getPath("trace.jsonl"), trace, 0o600); err != nil {
		return err
	}
	var monotonic unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic); err != nil {
		return err
	}
	start := time.Now()
	watcher, err := newWatcher(start)
	if err != nil {
		return err
	}
	defer watcher.killTasks()
	measureContext, stopMeasuring := context.WithCancel(ctx)
	var measuring sync.WaitGroup
	var acks, reads []sample
	var probeErr error
	measuring.Go(func() { watcher.run(measureContext, time.Millisecond) })
	measuring.Go(func() {
		acks, reads, probeErr = runProbe(measureContext, getPath("lab/plan/cluster/admin.yaml"), start, random)
	})
	_, labErr := runProgram(ctx, options.lab, "run", getPath("trace.jsonl"), "--driver", "process", "--no-pin",
		"--report", getPath("report.json"), "--history", getPath("history.jsonl"), "--output-directory", getPath("lab"))
	stopMeasuring()
	measuring.Wait()

	var report labReport
	encoded, err := os.ReadFile(getPath("report.json"))
	if err := errors.Join(err, probeErr, json.Unmarshal(encoded, &report)); err != nil {
		return errors.Join(labErr, err)
	}
	if rules := slices.Collect(maps.Keys(report.ViolationCounts)); !slices.Equal(rules, []string{probeViolation}) {
		return fmt.Errorf("the lab reports violations of %q, expected only %q", rules, probeViolation)
	}
	runStart, err := readRunStart(getPath("history.jsonl"))
	if err != nil {
		return err
	}
	runStart -= time.Duration(monotonic.Nano())
	var effects []sample
	for _, process := range watcher.listProcesses() {
		sentAt := runStart + sendTimes[process.Service]
		effects = append(effects, sample{sentAt, process.StartAt - sentAt})
	}
	phase := interval{runStart, runStart + slices.Max(slices.Collect(maps.Values(sendTimes)))}
	return errors.Join(
		compareLatencies(os.Stdout, "effect", report.Effect, computePercentiles(effects, phase)),
		compareLatencies(os.Stdout, "ack", report.Ack, computePercentiles(acks, phase)),
		compareLatencies(os.Stdout, "read", report.Read, computePercentiles(reads, phase)))
}

// buildLatencyTrace also returns, for each service, when in the run phase it is scaled from 0 to 1.
func buildLatencyTrace(random *rand.Rand) ([]byte, map[string]time.Duration) {
	var setupPhase, runPhase strings.Builder
	sendTimes := map[string]time.Duration{}
	at := time.Duration(0)
	for index := range latencyCommandCount {
		name := fmt.Sprintf("service-%d", index)
		at += time.Duration(random.ExpFloat64() * float64(latencyMeanInterval)).Round(time.Millisecond)
		sendTimes[name] = at
		const event = `{"type":%q,"phase":%q,"at_ms":%d,"operator":"operator-0","service":%q%s}` + "\n"
		fmt.Fprintf(&setupPhase, event, "deploy", "setup", 0, name, `,"image":"audit","replicas":0,"cpu_millis":1,"memory_mib":1`)
		fmt.Fprintf(&runPhase, event, "scale", "run", at.Milliseconds(), name, `,"replicas":1`)
		fmt.Fprintf(&runPhase, event, "read", "run", at.Milliseconds(), "service-0", "")
	}
	return []byte(latencyFleet + "\n" + setupPhase.String() + runPhase.String()), sendTimes
}

// readRunStart returns the start of the run phase on CLOCK_MONOTONIC. It is the only time taken from the lab.
func readRunStart(historyPath string) (time.Duration, error) {
	history, err := os.ReadFile(historyPath)
	if err != nil {
		return 0, err
	}
	for line := range bytes.Lines(history) {
		var entry struct {
			TimeMicros int64 `json:"time_us"`
			Stage      string
		}
		if err := json.Unmarshal(line, &entry); err != nil {
			return 0, fmt.Errorf("%s: %w", historyPath, err)
		}
		if entry.Stage == "run" {
			return time.Duration(entry.TimeMicros) * time.Microsecond, nil
		}
	}
	return 0, fmt.Errorf("%s has no entry with the stage run", historyPath)
}

// runProbe sends, open-loop, reads and commands that are rejected and so change nothing.
func runProbe(ctx context.Context, configPath string, start time.Time, random *rand.Rand) (acks, reads []sample, err error) {
	var config client.Config
	if err := waitUntil(ctx, func() (err error) { config, err = client.LoadConfig(configPath); return err }); err != nil {
		return nil, nil, err
	}
	managers := config.Trust.Current().Set().Managers
	probe, err := client.Dial(ctx, config, client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		index := slices.IndexFunc(managers, func(manager *api.Manager) bool { return manager.Address == address })
		return dialWithDelay(ctx, address, northRoundTrips[index])
	}))
	if err != nil {
		return nil, nil, err
	}
	defer probe.Close()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	measure := func(samples *[]sample, request func() error) {
		startAt := time.Since(start)
		if client.GetResultCode(request()) == api.ResultCode_RESULT_CODE_NOT_FOUND {
			mutex.Lock()
			defer mutex.Unlock()
			*samples = append(*samples, sample{startAt, time.Since(start) - startAt})
		}
	}
	for sleepFor(ctx, time.Duration(random.ExpFloat64()*float64(latencyMeanInterval))) {
		requests.Go(func() { measure(&acks, func() error { return probe.ScaleService(ctx, absentService, 1).Err }) })
		requests.Go(func() { measure(&reads, func() error { _, err := probe.GetService(ctx, absentService); return err }) })
	}
	requests.Wait()
	return acks, reads, nil
}

// computePercentiles uses the nearest rank among the samples that began in phase.
func computePercentiles(samples []sample, phase interval) percentiles {
	var latencies []float64
	for _, measured := range samples {
		if phase.start <= measured.startAt && measured.startAt <= phase.end {
			latencies = append(latencies, measured.latency.Seconds()*1000)
		}
	}
	count := len(latencies)
	if count == 0 {
		return percentiles{}
	}
	slices.Sort(latencies)
	return percentiles{P50: latencies[(count*50+99)/100-1], P99: latencies[(count*99+99)/100-1], Count: count}
}

// compareLatencies evaluates the medians. The p99 of a few hundred samples is too noisy, and is only printed.
func compareLatencies(output io.Writer, name string, reported, measured percentiles) error {
	fmt.Fprintf(output, "%-6s p50 / p99 in ms: lab %6.1f / %6.1f (%d samples), audit %6.1f / %6.1f (%d samples)\n",
		name, reported.P50, reported.P99, reported.Count, measured.P50, measured.P99, measured.Count)
	if measured.Count == 0 || max(reported.P50-measured.P50, measured.P50-reported.P50) > maxMedianError*measured.P50 {
		return fmt.Errorf("the lab reports a median %s latency of %.1f ms, and the audit measured %.1f ms", name, reported.P50, measured.P50)
	}
	return nil
}
