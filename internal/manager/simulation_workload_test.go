package manager

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/simulation"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	simulatedWorkerCount  = 5
	simulatedServiceCount = 3
	// A report's sequence number is that of the command that it comes with, plus genesisReportSequence.
	genesisReportSequence = 1
)

// submission is a signed command, and the signed reports that the managers of epoch made at the same time.
type submission struct {
	command *state.Command
	epoch   uint64
	reports []*statepb.SignedReport
}

// stateWorkload is a simulation.Workload of one administrator's session, and of the reports about a small fleet.
// It panics on a violation, which simulation.Run returns with the seed.
type stateWorkload struct {
	random  *rand.Rand
	genesis *state.State
	// newest is the highest state that any manager has committed.
	newest  *state.State
	session state.SessionKey
	// commandIDs is indexed by sequence number minus 1.
	commandIDs []certificate.Hash

	// results holds the results of the committed blocks in order.
	results         []*api.Result
	snapshotDigests map[[2]uint64][sha256.Size]byte
	counts          map[string]int
}

// initialize starts from a state with a running clock, so that every command is executable when its turn comes.
func (w *stateWorkload) initialize(trust *certificate.Trust, random *rand.Rand) simulation.Workload {
	var block state.Block
	for signer := range certificate.ManagerCount {
		block.Reports = append(block.Reports, state.Report{Signer: signer, Body: &statepb.Report{Sequence: genesisReportSequence, ClockMs: consensustest.StartTime.UnixMilli()}})
	}
	genesis, _ := lo.Must(state.New(trust)).Execute(block)
	*w = stateWorkload{
		random: random, genesis: genesis, newest: genesis, snapshotDigests: map[[2]uint64][sha256.Size]byte{}, counts: map[string]int{},
		session: state.SessionKey{Signer: consensustest.GetAdministratorKey().Public(), ExpiresAtMs: consensustest.StartTime.Add(time.Hour / 2).UnixMilli()},
	}
	return w
}

func (w *stateWorkload) CreateCommand(now time.Time) simulation.Command {
	operations := []*api.Operation{w.drawOperation()}
	if len(w.commandIDs) == 0 {
		operations = []*api.Operation{newAddWorkerOperation(0), newAddWorkerOperation(1), newAddWorkerOperation(2)}
	} else if w.random.IntN(4) == 0 {
		operations = append(operations, w.drawOperation())
	}
	managers := lo.Must(certificate.NewManagers(w.genesis.ClusterID(), w.newest.Managers()))
	return w.signSubmission(managers, operations, func() *statepb.Report { return w.drawReport(now) })
}

// CreateReconfiguration replaces the manager in one command. All managers report with it, so that it is not refused as
// unsafe.
func (w *stateWorkload) CreateReconfiguration(now time.Time, current *certificate.Managers, index int, next *api.ManagerSet) []simulation.Command {
	stage, hash := &api.StageManagerSet{}, certificate.HashManagerSet(next)
	for survivor, manager := range current.Set().Managers {
		if offered := next.Managers[survivor]; survivor != index {
			signature := consensustest.GetSigningKey(manager).Sign(current.Scope(certificate.DomainKeyOffer), certificate.EncodeManager(offered))
			stage.Offers = append(stage.Offers, &api.KeyOffer{Manager: offered, Signature: signature})
		}
	}
	return []simulation.Command{w.signSubmission(current, []*api.Operation{
		{Kind: &api.Operation_BeginReplacement{BeginReplacement: &api.BeginReplacement{Index: uint32(index), Newcomer: next.Managers[index]}}},
		{Kind: &api.Operation_StageManagerSet{StageManagerSet: stage}},
		{Kind: &api.Operation_CompleteReplacement{CompleteReplacement: &api.CompleteReplacement{ManagerSetHash: hash[:]}}},
	}, func() *statepb.Report { return &statepb.Report{ClockMs: now.UnixMilli(), Height: w.newest.Height()} })}
}

func (w *stateWorkload) signSubmission(managers *certificate.Managers, operations []*api.Operation, buildReport func() *statepb.Report) *submission {
	clusterID, sequence := managers.ClusterID(), uint64(len(w.commandIDs)+1)
	executedSequence := uint64(len(w.results))
	signed := &submission{epoch: managers.Epoch(), command: lo.Must(state.DecodeCommand(clusterID, certificate.SignCommand(consensustest.GetAdministratorKey(), &api.Command{
		ClusterId: clusterID[:], SignerKey: w.session.Signer[:], SessionId: w.session.ID[:], SessionExpiresAtMs: w.session.ExpiresAtMs,
		Sequence: sequence, AcknowledgedSequence: executedSequence, Operations: operations,
	})))}
	w.commandIDs = append(w.commandIDs, signed.command.ID)
	for signer, manager := range managers.Set().Managers {
		if report := buildReport(); report != nil {
			report.Sequence = sequence + genesisReportSequence
			encoded := api.Encode(report)
			signature := consensustest.GetSigningKey(manager).Sign(managers.Scope(certificate.DomainReport), encoded)
			signed.reports = append(signed.reports, &statepb.SignedReport{Signer: uint32(signer), Report: encoded, Signature: signature})
		}
	}
	return signed
}

func newAddWorkerOperation(index int) *api.Operation {
	key := certificate.NewKeyFromSeed([32]byte{0xee, byte(index)}).Public()
	spec := &api.WorkerSpec{Name: fmt.Sprint("worker", index), Key: key[:], Region: fmt.Sprint("region", index%2), CpuMillis: 4000, MemoryMib: 4096}
	return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}
}

// drawOperation returns an operation that the state may reject.
func (w *stateWorkload) drawOperation() *api.Operation {
	service, worker, replicas := fmt.Sprint("web", w.random.IntN(simulatedServiceCount)), w.random.IntN(simulatedWorkerCount), w.random.Uint32N(8)
	switch w.random.IntN(10) {
	case 0:
		return newAddWorkerOperation(worker)
	case 1:
		return &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: fmt.Sprint("worker", worker), Force: true}}}
	case 2:
		return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: service}}}
	case 3:
		return &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: service}}}
	case 4, 5:
		return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: service, Replicas: replicas}}}
	}
	spec := &api.ServiceSpec{Name: service, Replicas: &replicas, Task: &api.TaskSpec{Image: fmt.Sprint("nginx:", w.random.IntN(3))}}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

// drawReport returns one manager's observations of the newest state, or nil. Worker 0 is unresponsive in every other second.
func (w *stateWorkload) drawReport(now time.Time) *statepb.Report {
	if w.random.IntN(4) == 0 {
		return nil
	}
	report := &statepb.Report{ClockMs: now.UnixMilli() + w.random.Int64N(50), Height: w.newest.Height(), ResponsiveWorkers: []uint32{0}}
	if now.Second()%2 == 1 {
		report.UnresponsiveWorkers, report.ResponsiveWorkers = report.ResponsiveWorkers, nil
	}
	fleet := w.newest.Fleet()
	for index := range fleet.ListWorkers() {
		assignment, _, _ := fleet.GetAssignment(index)
		for _, task := range assignment.GetTasks() {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: task.Id, Started: true, Healthy: true, Exited: w.random.IntN(8) == 0, ExitCode: 1})
		}
		for taskID := range fleet.ListStoppingTasks(index) {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		}
	}
	return report
}

// ForgePayload omits, repeats, swaps or alters commands. Only an omitted suffix leaves the block valid.
func (w *stateWorkload) ForgePayload(encoded []byte) []byte {
	payload := &statepb.Payload{}
	if payload.UnmarshalVT(encoded) != nil || len(payload.Commands) == 0 {
		return []byte{1}
	}
	commands := payload.Commands
	switch index := w.random.IntN(len(commands)); w.random.IntN(8) {
	case 0:
		payload.Commands = append(payload.Commands, commands[index])
	case 1:
		commands[0], commands[index] = commands[index], commands[0]
	case 2:
		commands[index].Signature[0]++
	case 3:
		return nil
	default:
		payload.Commands = commands[:index]
	}
	return api.Encode(payload)
}

// checkCommitted checks P4: the commands have one result each, in send order, and the same one on every manager.
func (w *stateWorkload) checkCommitted(after *state.State, effects *state.Effects) {
	nextSequence, _ := after.GetSessionProgress(w.session)
	for offset, result := range effects.Results {
		index := int(nextSequence) - 1 - len(effects.Results) + offset
		if index < 0 || index > len(w.results) || certificate.Hash(result.CommandId) != w.commandIDs[index] {
			panic(fmt.Sprintf("result %v is not that of the command with sequence %d", result, index+1))
		}
		if index == len(w.results) {
			w.results = append(w.results, result)
			if result.Code == api.ResultCode_RESULT_CODE_APPLIED {
				w.counts["applied commands"]++
			} else {
				w.counts["rejected commands"]++
			}
		} else if !result.EqualVT(w.results[index]) {
			panic(fmt.Sprintf("the command with sequence %d has the results %v and %v", index+1, w.results[index], result))
		}
	}
	if after.Height() > w.newest.Height() {
		w.newest = after
		w.counts["task changes"] += len(effects.TaskChanges)
	}
}

// checkSnapshot checks that all managers encode a state identically, whether they executed or downloaded its ancestors.
func (w *stateWorkload) checkSnapshot(committed *state.State, encoded []byte) {
	key, digest := [2]uint64{committed.Managers().Epoch, committed.Height()}, sha256.Sum256(encoded)
	if known, found := w.snapshotDigests[key]; found && known != digest {
		panic(fmt.Sprintf("two snapshots of epoch %d and height %d differ", key[0], key[1]))
	}
	w.snapshotDigests[key] = digest
}
