package executebench

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/replay"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// recording is the run phase of a trace as blocks.
type recording struct {
	afterSetup    *state.State
	setupDuration time.Duration
	payloads      [][]byte
	digest        certificate.Hash
}

// recorder simulates the leader in virtual time.
type recorder struct {
	recording
	state         *state.State
	clockMs       int64
	executeTime   time.Duration
	clients       clients
	reporters     *reporters
	volumePercent int
}

func extendDigest(digest certificate.Hash, after *state.State, effects *state.Effects) certificate.Hash {
	stateHash, assignmentsRoot, resultsRoot := after.Hash(), after.AssignmentsRoot(), effects.ResultsTree.Root()
	return sha256.Sum256(slices.Concat(digest[:], stateHash[:], assignmentsRoot[:], resultsRoot[:]))
}

// decodeBlock decodes payload as a manager does, without verifying signatures.
func decodeBlock(parent *state.State, payload []byte) (state.Block, error) {
	block, decoded := state.Block{Height: parent.Height() + 1}, &statepb.Payload{}
	if err := decoded.UnmarshalVT(payload); err != nil {
		return block, err
	}
	for _, signed := range decoded.Reports {
		body, err := state.DecodeReport(signed.Report, maxReportFields)
		if err != nil {
			return block, err
		}
		block.Reports = append(block.Reports, state.Report{Signer: int(signed.Signer), Body: body})
	}
	for _, signed := range decoded.Commands {
		command, err := state.DecodeCommand(parent.ClusterID(), signed)
		if err != nil {
			return block, err
		}
		block.Commands = append(block.Commands, command)
	}
	return block, nil
}

// executeBlock advances the clock by intervalMs, and executes commands with the reports that are due.
func (r *recorder) executeBlock(intervalMs int64, commands ...*api.SignedCommand) error {
	r.clockMs += intervalMs
	payload := api.Encode(&statepb.Payload{Reports: r.reporters.takeReports(r.clockMs, r.state), Commands: commands})
	block, err := decodeBlock(r.state, payload)
	if err != nil {
		return err
	}
	start := time.Now()
	next, effects := r.state.Execute(block)
	r.state, r.executeTime = next, r.executeTime+time.Since(start)
	if len(effects.Results) != len(commands) {
		return fmt.Errorf("block %d executed %d of its %d commands, so the trace exceeds a limit of the cluster",
			block.Height, len(effects.Results), len(commands))
	}
	if r.afterSetup == nil {
		for _, result := range effects.Results {
			if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
				return fmt.Errorf("block %d of the setup phase has a command with the result %v: %s", block.Height, result.Code, result.Message)
			}
		}
	}
	r.reporters.queueUpdates(r.clockMs, next, effects)
	if r.afterSetup != nil {
		r.payloads, r.digest = append(r.payloads, payload), extendDigest(r.digest, next, effects)
	}
	return nil
}

func (r *recorder) executeEvents(intervalMs int64, events []trace.Event) error {
	var commands []*api.SignedCommand
	for _, event := range events {
		operation, err := replay.BuildOperation(&event, &r.clients)
		if err != nil {
			return err
		}
		addVolume(operation, r.volumePercent)
		commands = append(commands, r.clients.buildCommand(r.clockMs, event.Operator, event.Region, operation))
	}
	return r.executeBlock(intervalMs, commands...)
}

// listEnrollments returns the operations that add the operators and the workers of workload.
func listEnrollments(workload *trace.Trace, events []trace.Event) (operations []*api.Operation) {
	for _, event := range lo.UniqBy(events, func(event trace.Event) string { return event.Operator }) {
		operator := &api.Operator{Name: event.Operator, Key: derivePublicKey(event.Operator), Role: api.Role_ROLE_ADMIN}
		operations = append(operations, &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
	}
	for _, worker := range workload.Fleet.ListWorkers() {
		operations = append(operations, replay.BuildAddWorker(worker, derivePublicKey(worker.Name)))
	}
	return operations
}

// executeSetup returns once every task that fits is running.
func (r *recorder) executeSetup(enrollments []*api.Operation, events []trace.Event) error {
	// Commands wait until reports have started cluster time.
	if err := r.executeBlock(clockReportIntervalMs); err != nil {
		return err
	}
	for operations := range slices.Chunk(enrollments, enrollmentOperationCount) {
		command := r.clients.buildCommand(r.clockMs, administratorName, "", operations...)
		if err := r.executeBlock(clockReportIntervalMs, command); err != nil {
			return err
		}
	}
	if err := r.reportStores(r.reporters.fleet); err != nil {
		return err
	}
	for batch := range slices.Chunk(events, setupCommandCount) {
		if err := r.executeEvents(setupIntervalMs, batch); err != nil {
			return err
		}
	}
	for r.reporters.pendingCount > 0 || r.state.HasWork() {
		if err := r.executeBlock(setupIntervalMs); err != nil {
			return err
		}
	}
	return nil
}

func recordBlocks(workload *trace.Trace, options Options) (*recording, error) {
	genesis, err := newGenesisState(options.FeatureLevel)
	if err != nil {
		return nil, err
	}
	r := &recorder{state: genesis, clockMs: startTimeMs, reporters: newReporters(&workload.Fleet), volumePercent: options.VolumePercent}
	r.clients = clients{clusterID: genesis.ClusterID(), managers: genesis.Managers(), sessions: map[[2]string]*session{}}
	events := lo.Filter(workload.Events, func(event trace.Event, _ int) bool { return event.IsCommand() })
	setup, run := lo.FilterReject(events, func(event trace.Event, _ int) bool { return event.Phase == trace.PhaseSetup })
	if err := r.executeSetup(listEnrollments(workload, events), setup); err != nil {
		return nil, err
	}
	r.afterSetup, r.setupDuration, r.reporters.crashPercent = r.state, r.executeTime, options.CrashPercent
	for elapsed := options.BlockInterval; len(run) > 0; elapsed += options.BlockInterval {
		dueCount := 0
		for dueCount < len(run) && run[dueCount].At() <= elapsed {
			dueCount++
		}
		if err := r.executeEvents(options.BlockInterval.Milliseconds(), run[:dueCount]); err != nil {
			return nil, err
		}
		run = run[dueCount:]
	}
	return new(r.recording), nil
}
