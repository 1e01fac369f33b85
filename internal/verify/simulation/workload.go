package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// Command is opaque to the simulator.
type Command = any

// Application is the application of one process, with an empty pool at first.
type Application struct {
	consensus.OpaqueApplication
	// Submit adds command to the pool. Commands arrive in any order, repeatedly, and also after they have applied.
	Submit func(now time.Time, command Command)
	// IsApplied reports whether the committed state reflects command.
	IsApplied func(command Command) bool
	// ReceiveGossip handles what a peer's ForwardWork has returned, and SetManagerIndex learns the manager's index in
	// the current set, or -1. Both are optional.
	ReceiveGossip   func(now time.Time, gossip []byte)
	SetManagerIndex func(index int)
	// CorruptExecution makes all further executions of the process wrong. It is optional.
	CorruptExecution func()
}

// Workload supplies the application and its commands. It must be deterministic.
type Workload interface {
	// StartApplication returns the application of a new process.
	StartApplication(isLearner bool) Application
	CreateCommand(now time.Time) Command
	// CreateReconfiguration returns the commands that replace manager index of current, so that next follows it.
	// consensustest.GetSigningKey has the private keys of both sets.
	CreateReconfiguration(now time.Time, current *certificate.Managers, index int, next *api.ManagerSet) []Command
	// ForgePayload returns what a Byzantine leader proposes in place of payload. It may be invalid.
	ForgePayload(payload []byte) []byte
}

type ledgerWorkload struct {
	random          *rand.Rand
	commandCount    uint64
	snapshotPadding int
	replayWeight    uint64
	// isRestored means that learners lack the genesis state.
	isRestored bool
	// lacksGenesis means that every process that starts lacks it.
	lacksGenesis bool
}

func newLedgerWorkload(_ *certificate.Trust, random *rand.Rand) Workload {
	return &ledgerWorkload{
		random: random, snapshotPadding: random.IntN(2000), isRestored: random.IntN(2) == 0,
	}
}

func (l *ledgerWorkload) StartApplication(isLearner bool) Application {
	started := &ledger.Ledger{
		SnapshotPadding: l.snapshotPadding, ReplayWeight: l.replayWeight,
		LacksGenesis: l.lacksGenesis || isLearner && l.isRestored,
	}
	// Certified round trips need not be true.
	if l.snapshotPadding%4 != 0 {
		started.RoundTrips = roundtrip.Matrix{4_000, 4_000, 4_000, 4_000, 4_000, 4_000}
	}
	return Application{
		OpaqueApplication: consensus.EraseTypes(started),
		Submit:            func(now time.Time, command Command) { started.Submit(now, command.(ledger.Command)) },
		IsApplied:         func(command Command) bool { return started.GetCommitted().Applied >= command.(ledger.Command).Number },
		CorruptExecution:  started.CorruptExecution,
	}
}

func (l *ledgerWorkload) CreateCommand(time.Time) Command {
	l.commandCount++
	return ledger.Command{Number: l.commandCount, Body: make([]byte, l.random.IntN(64))}
}

func (l *ledgerWorkload) CreateReconfiguration(_ time.Time, _ *certificate.Managers, _ int, next *api.ManagerSet) []Command {
	l.commandCount++
	return []Command{ledger.Command{Number: l.commandCount, NextManagers: next}}
}

func (l *ledgerWorkload) ForgePayload(payload []byte) []byte {
	switch l.random.IntN(8) {
	case 0:
		return []byte{1}
	case 1, 2:
		return nil
	}
	// A command with number 0 is valid, and changes only the hash.
	return append(payload[:len(payload):len(payload)], 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, byte(l.random.Uint32()))
}

// submitCommands sends commands to every machine, as a client does.
func (sim *simulator) submitCommands(commands ...Command) {
	sim.commands = append(sim.commands, commands...)
	for _, target := range sim.machines {
		target.scheduleCall(sim.drawDuration(sim.network.clientDelay), func(running *process) {
			for _, command := range commands {
				running.Submit(sim.GetTime(), command)
			}
		})
	}
}

func (sim *simulator) submitCommand() { sim.submitCommands(sim.workload.CreateCommand(sim.GetTime())) }
