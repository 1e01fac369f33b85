package manager

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
)

func (a application) BuildPayload(opaque replica.State) []byte {
	parent := getState(opaque)
	payload := &api.Payload{Reports: a.reports.listPending(parent), Statements: a.statements.listPending(parent)}
	payload.Commands = a.pool.Select(parent, api.MaxPayloadBytes-payload.SizeVT())
	return api.Encode(payload)
}

func (a application) Execute(opaque replica.State, managers *certificate.Managers, height uint64, payload []byte) (replica.Execution, error) {
	start := time.Now()
	parent := getState(opaque)
	if level := parent.ActiveFeatureLevel(); level > state.FeatureLevel {
		return replica.Execution{}, fmt.Errorf("%w: the cluster is at feature level %d, but this release supports %d: upgrade it",
			replica.ErrUnsupported, level, state.FeatureLevel)
	}
	block, saturatedSigners, err := a.validatePayload(parent, managers, payload)
	if err != nil {
		return replica.Execution{}, err
	}
	block.Height = height
	validated := time.Now()
	after, effects := parent.Execute(block)
	a.metrics.validationSeconds.Observe(validated.Sub(start).Seconds())
	a.metrics.executionSeconds.Observe(time.Since(validated).Seconds())

	execution := newExecution(&blockState{state: after, saturatedSigners: saturatedSigners, commandCount: len(block.Commands)})
	execution.ResultsRoot = effects.ResultsTree.Root()
	execution.Effects = &blockEffects{block, effects}
	return execution, nil
}

// validatePayload accepts only what an honest leader can build on parent, so that a liar cannot fill blocks with
// replayed or useless messages. The verdict depends on parent and encoded alone: the caches only save work.
func (m *Manager) validatePayload(parent *state.State, managers *certificate.Managers, encoded []byte) (state.Block, []certificate.PublicKey, error) {
	if len(encoded) > api.MaxPayloadBytes {
		return state.Block{}, nil, fmt.Errorf("payload has %d bytes, limit %d", len(encoded), api.MaxPayloadBytes)
	}
	payload := &api.Payload{}
	if err := api.DecodeBounded(encoded, payload); err != nil {
		return state.Block{}, nil, fmt.Errorf("payload: %w", err)
	}
	if count := len(payload.Commands); count > api.MaxPayloadCommands {
		return state.Block{}, nil, fmt.Errorf("payload has %d commands, limit %d", count, api.MaxPayloadCommands)
	}
	var block state.Block
	for index, signed := range payload.Reports {
		if index > 0 && signed.Signer <= payload.Reports[index-1].Signer {
			return state.Block{}, nil, fmt.Errorf("report %d of manager %d is not in rising order of signers", index, signed.Signer)
		}
		body, err := m.reports.verify(managers, signed)
		if err != nil {
			return state.Block{}, nil, err
		}
		if applied := parent.GetReportSequence(int(signed.Signer)); body.Sequence <= applied {
			return state.Block{}, nil, fmt.Errorf("report of manager %d has sequence %d, expected more than %d", signed.Signer, body.Sequence, applied)
		}
		block.Reports = append(block.Reports, state.Report{Signer: int(signed.Signer), Body: body})
	}

	for _, signed := range payload.Statements {
		statement, err := m.verifyStatement(parent, signed)
		if err != nil {
			return state.Block{}, nil, err
		}
		block.Statements = append(block.Statements, statement)
	}

	block.Commands = m.pool.FindVerified(payload.Commands)
	var unverified []*state.Command
	for index, known := range block.Commands {
		if known != nil {
			continue
		}
		command, err := state.DecodeCommand(m.clusterID, payload.Commands[index])
		if err != nil {
			return state.Block{}, nil, fmt.Errorf("command %d: %w", index, err)
		}
		block.Commands[index], unverified = command, append(unverified, command)
	}
	saturatedSigners, err := checkCommandOrder(parent, block.Commands)
	if err != nil {
		return state.Block{}, nil, err
	}
	return block, saturatedSigners, m.verifyCommands(unverified)
}

// checkCommandOrder requires each session's commands to continue its sequence on parent, and returns the signers
// that have reached their limit for one block.
func checkCommandOrder(parent *state.State, commands []*state.Command) (saturatedSigners []certificate.PublicKey, err error) {
	lastSequences := map[state.SessionKey]uint64{}
	commandCounts := map[certificate.PublicKey]int{}
	for _, command := range commands {
		last, isContinued := lastSequences[command.Session]
		if isContinued && command.Body.Sequence != last+1 || !isContinued && parent.Classify(command) != state.Executable {
			return nil, fmt.Errorf("command %s with sequence %d is not the next one of its session", command.ID, command.Body.Sequence)
		}
		lastSequences[command.Session] = command.Body.Sequence
		commandCounts[command.Signer]++
		if count := commandCounts[command.Signer]; count == pool.MaxSignerCommandsPerBlock {
			saturatedSigners = append(saturatedSigners, command.Signer)
		} else if count > pool.MaxSignerCommandsPerBlock {
			return nil, fmt.Errorf("payload has more than %d commands of signer %s", pool.MaxSignerCommandsPerBlock, command.Signer)
		}
	}
	return saturatedSigners, nil
}
