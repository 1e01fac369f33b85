package manager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// BuildPayload selects the reports and the pooled commands for a child of head.
func (a application) BuildPayload(head *blockState) []byte {
	payload := a.selectPayload(head, a.pool.Select)
	if a.screening.isActive() {
		payload = a.screenPayload(head.state, payload)
	}
	a.addTimestamps(head.state, payload)
	if len(payload.Commands) > 0 {
		a.reportPiggyback.RecordCommandBlock()
	}
	return api.Encode(payload)
}

func (m *Manager) selectPayload(head *blockState, selectCommands func(parent *state.State, byteBudget, bulkBudget int) []*api.SignedCommand) *statepb.Payload {
	payload := &statepb.Payload{Reports: m.reports.SelectForBlock(head.state)}
	payload.Commands = selectCommands(head.state, validity.MaxPayloadBytes-payload.SizeVT(), m.getBulkBudget(head))
	return payload
}

// Execute validates payload, and runs it on the state of head. It runs before the vote, so the block may never commit.
func (a application) Execute(head *blockState, managers *certificate.Managers, height uint64, payload []byte) (execution blockExecution, err error) {
	if captured := panics.Capture(func() { execution, err = a.executePayload(head, managers, height, payload) }); captured != nil {
		a.recordPanic(captured, height)
		return blockExecution{}, fmt.Errorf("%w at height %d: %v", consensus.ErrPanicked, height, captured.Value)
	}
	return execution, err
}

func (a application) executePayload(head *blockState, managers *certificate.Managers, height uint64, payload []byte) (blockExecution, error) {
	start := time.Now()
	parent := head.state
	if level := parent.ActiveFeatureLevel(); level > state.FeatureLevel {
		return blockExecution{}, fmt.Errorf("%w: the cluster is at feature level %d, but this release supports %d: upgrade it",
			consensus.ErrUnsupported, level, state.FeatureLevel)
	}
	block, saturatedSigners, err := a.validatePayload(parent, managers, payload)
	if err != nil {
		return blockExecution{}, err
	}
	// The next report is signed during the execution, in time for the next block.
	if a.reports.RecordProposal(managers.Epoch(), block.Reports) {
		a.reportSignal.Notify()
	}
	block.Height = height
	validated := time.Now()
	after, effects := a.runBlock(parent, block)
	a.metrics.validationSeconds.Observe(validated.Sub(start).Seconds())
	a.metrics.executionSeconds.Observe(time.Since(validated).Seconds())
	a.states.RecordExecution(height, after)
	if len(block.Commands) > 0 {
		a.statusUpdateDeferral.RecordExecution(height, time.Since(start))
	}

	usage := describeUsage(parent, block.Commands, len(payload))
	usage.SaturatedSigners = slices.Concat(saturatedSigners, pool.ListSignersAtOperationShare(parent, block.Commands))
	a.pool.RecordBlock(block.Commands, usage, time.Now())
	execution := newExecution(&blockState{state: after, largeBytes: head.largeBytes + measureLargeCommands(block.Commands)})
	execution.ResultsRoot = effects.ResultsTree.Root()
	execution.IsSaturated = usage.IsFull || len(usage.SaturatedSigners) > 0
	for _, report := range block.Reports {
		execution.AuthorCosts[report.Signer] = witness.EstimateReportCost(report.ByteCount, len(report.Body.StatusUpdates))
	}
	execution.Effects = &blockEffects{block, effects, start, time.Now()}
	if !parent.IsLevel1() {
		execution.ReplayWeight = estimateReplayWeight(block, effects, after)
	}
	if !parent.IsBelowLevel6() {
		execution.EstimatedCost = time.Duration(estimateChangeWeight(block, effects)) * replayWeightUnit
	}
	return execution, nil
}

// validatePayload accepts only what an honest leader can build on parent, so that a faulty manager cannot fill blocks
// with replayed or useless messages. The result depends on parent and encoded alone: the caches only save work.
func (m *Manager) validatePayload(parent *state.State, managers *certificate.Managers, encoded []byte) (state.Block, []certificate.PublicKey, error) {
	if len(encoded) > validity.MaxPayloadBytes {
		return state.Block{}, nil, fmt.Errorf("payload has %d bytes, limit %d", len(encoded), validity.MaxPayloadBytes)
	}
	payload := &statepb.Payload{}
	if err := api.DecodeBounded(encoded, payload); err != nil {
		return state.Block{}, nil, fmt.Errorf("payload: %w", err)
	}
	if count := len(payload.Commands); count > validity.MaxPayloadCommands {
		return state.Block{}, nil, fmt.Errorf("payload has %d commands, limit %d", count, validity.MaxPayloadCommands)
	}
	var block state.Block
	for index, signed := range payload.Reports {
		if index > 0 && signed.Signer <= payload.Reports[index-1].Signer {
			return state.Block{}, nil, fmt.Errorf("report %d of manager %d is not in ascending order of signers", index, signed.Signer)
		}
		body, err := m.reports.Verify(managers, signed)
		if err != nil {
			return state.Block{}, nil, err
		}
		if level := parent.ActiveFeatureLevel(); level < state.FeatureLevel && state.GetReportLevel(signed.Report) > level {
			return state.Block{}, nil, fmt.Errorf("report of manager %d has a field that is unknown at feature level %d", signed.Signer, level)
		}
		if applied := parent.GetReportSequence(int(signed.Signer)); body.Sequence <= applied {
			return state.Block{}, nil, fmt.Errorf("report of manager %d has sequence %d, expected more than %d", signed.Signer, body.Sequence, applied)
		}
		block.Reports = append(block.Reports, state.Report{Signer: int(signed.Signer), Body: body, ByteCount: len(signed.Report)})
	}

	block.Commands = m.pool.FindVerified(payload.Commands)
	var unverified []*state.Command
	fieldCount := 0
	for index, known := range block.Commands {
		if known == nil {
			command, err := state.DecodeCommand(m.clusterID, payload.Commands[index])
			if err != nil {
				return state.Block{}, nil, fmt.Errorf("command %d: %w", index, err)
			}
			block.Commands[index], unverified = command, append(unverified, command)
		}
		if fieldCount += parent.CountFields(block.Commands[index]); fieldCount > validity.MaxPayloadFields {
			return state.Block{}, nil, fmt.Errorf("the commands of the payload have more than %d fields", validity.MaxPayloadFields)
		}
	}
	if padding := len(encoded) - measureTrimmedPayload(payload, block.Commands); padding != 0 {
		return state.Block{}, nil, fmt.Errorf("payload has %d bytes that no signature covers", padding)
	}
	isReplaying := m.replica != nil && m.replica.IsReplaying()
	if isReplaying {
		m.level2Replay.selectCharges(parent, block.Commands)
	}
	saturatedSigners, err := checkCommandSequences(parent, block.Commands)
	if err := cmp.Or(err, checkByteBudgets(parent, block.Commands), timestamp.CheckCoverage(parent, block.Commands, payload.Timestamps)); err != nil {
		return state.Block{}, nil, err
	}
	if isReplaying {
		// An honest manager has verified these signatures before it signed the block's certificate.
		return block, saturatedSigners, nil
	}
	return block, saturatedSigners, cmp.Or(m.verifyCommands(unverified), verifyTimestamps(managers, payload.Timestamps))
}

// measureTrimmedPayload returns the size of the payload that an honest leader builds from the parts of payload and its
// decoded commands.
func measureTrimmedPayload(payload *statepb.Payload, commands []*state.Command) int {
	trimmed := &statepb.Payload{Commands: make([]*api.SignedCommand, len(commands))}
	for _, signed := range payload.Timestamps {
		trimmed.Timestamps = append(trimmed.Timestamps, timestamp.Trim(signed))
	}
	for _, signed := range payload.Reports {
		trimmed.Reports = append(trimmed.Reports, report.Trim(signed))
	}
	for index, command := range commands {
		trimmed.Commands[index] = command.Signed
	}
	return trimmed.SizeVT()
}

// checkCommandSequences requires each session's commands to continue its sequence on parent, and returns the signers
// that have reached their limit for one block.
func checkCommandSequences(parent *state.State, commands []*state.Command) (saturatedSigners []certificate.PublicKey, err error) {
	lastSequences := map[state.SessionKey]uint64{}
	commandCounts := map[certificate.PublicKey]int{}
	for _, command := range commands {
		last, isContinued := lastSequences[command.Session]
		if isContinued && command.Body.Sequence != last+1 || !isContinued && parent.Classify(command) != state.Executable {
			return nil, fmt.Errorf("command %s with sequence %d is not the next one of its session", command.ID, command.Body.Sequence)
		}
		lastSequences[command.Session] = command.Body.Sequence
		commandCounts[command.Signer]++
		if count := commandCounts[command.Signer]; count == validity.MaxSignerCommandsPerBlock {
			saturatedSigners = append(saturatedSigners, command.Signer)
		} else if count > validity.MaxSignerCommandsPerBlock {
			return nil, fmt.Errorf("payload has more than %d commands of signer %s", validity.MaxSignerCommandsPerBlock, command.Signer)
		}
	}
	return saturatedSigners, nil
}

// checkByteBudgets requires a positive byte budget before each charged command.
func checkByteBudgets(parent *state.State, commands []*state.Command) error {
	chargedBytes := map[certificate.PublicKey]int{}
	for _, command := range commands {
		if charged := parent.GetChargedBytes(command); charged > 0 {
			if budget := parent.GetByteBudget(command.Signer); chargedBytes[command.Signer] >= budget {
				return fmt.Errorf("command %s is beyond the budget of %d bytes of signer %s", command.ID, budget, command.Signer)
			}
			chargedBytes[command.Signer] += charged
		}
	}
	return nil
}
