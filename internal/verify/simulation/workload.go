package simulation

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/simulation/ledger"
)

// Command is opaque to the simulator.
type Command = any

// Workload supplies the application and its commands. It must be deterministic.
type Workload interface {
	// StartApplication returns the application of a new process, with an empty pool.
	StartApplication(isLearner bool) consensus.Application
	CreateCommand(now time.Time) Command
	// CreateReconfiguration returns the commands that replace manager index of current, so that next follows it.
	// GetSigningKey has the private keys of both sets.
	CreateReconfiguration(now time.Time, current *certificate.Managers, index int, next *api.ManagerSet) []Command
	// Submit puts command into a pool. Commands arrive in any order, repeatedly, and also after they have applied.
	Submit(application consensus.Application, now time.Time, command Command)
	IsApplied(committed consensus.State, command Command) bool
	// ForgePayload returns what a lying leader proposes in place of payload. It may be invalid.
	ForgePayload(payload []byte) []byte
}

// corruptible is implemented by applications whose execution the simulator may corrupt until they restart.
type corruptible interface{ CorruptExecution() }

type ledgerWorkload struct {
	random             *rand.Rand
	commandCount       uint64
	snapshotPadding    int
	sequentialCommands uint64
	replayWeight       uint64
	// isRestored means that newcomers lack the genesis state.
	isRestored bool
}

func newLedgerWorkload(_ *certificate.Trust, random *rand.Rand) Workload {
	return &ledgerWorkload{
		random: random, snapshotPadding: random.IntN(2000), isRestored: random.IntN(2) == 0,
		sequentialCommands: [...]uint64{0, 0, 0, 0, 2, 10, math.MaxUint64}[random.IntN(7)],
	}
}

func (l *ledgerWorkload) StartApplication(isLearner bool) consensus.Application {
	return &ledger.Ledger{
		SnapshotPadding: l.snapshotPadding, SequentialCommands: l.sequentialCommands, ReplayWeight: l.replayWeight,
		LacksGenesis: isLearner && l.isRestored,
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

func (*ledgerWorkload) Submit(application consensus.Application, now time.Time, command Command) {
	application.(*ledger.Ledger).Submit(now, command.(ledger.Command))
}

func (*ledgerWorkload) IsApplied(committed consensus.State, command Command) bool {
	return committed.(*ledger.State).Applied >= command.(ledger.Command).Number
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
func (w *world) submitCommands(commands ...Command) {
	w.commands = append(w.commands, commands...)
	for _, target := range w.machines {
		target.scheduleCall(w.drawDuration(w.network.clientDelay), func(running *process) {
			for _, command := range commands {
				w.workload.Submit(running.Application, w.getTime(), command)
			}
		})
	}
}

func (w *world) submitCommand() { w.submitCommands(w.workload.CreateCommand(w.getTime())) }
