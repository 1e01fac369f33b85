package check

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// fixture is the correct history of this run, with times in ms of the run phase:
//
//	height 1 at 110: deploy web with 2 replicas (due at 100) starts task 1 on a-0 at 130 and task 2 on b-0 at 150
//	height 2 at 210: scale to 3 (due at 200) assigns task 3 to a-0, which never sees it
//	height 3 at 310: scale to 1 (due at 300) removes task 3 (a-0 acts at 370) and stops task 2 at 330
//
// Each command is acknowledged 20 ms after it was due. Reads at 305 and at 312 take 5 ms and see 3 replicas and 1.
type fixture struct {
	Input
	keys          []*certificate.PrivateKey
	replay, fleet *history.File
	managers      []*history.File
	commands      []*history.Command
	reads         []*history.Read
	final         *history.Final
}

func convertMs(milliseconds int) clock.Time { return clock.Time(1_000_000+milliseconds) * 1000 }

func addRecord(file *history.File, milliseconds int, record history.Record) {
	record.Time = convertMs(milliseconds)
	file.Records = append(file.Records, record)
}

func (f *fixture) addFile(kind history.Kind, name string, index int) *history.File {
	file := &history.File{}
	addRecord(file, -1000, history.Record{Header: &history.Header{ClusterID: f.Trust.ClusterID(), Kind: kind, Name: name, ManagerIndex: index, Machine: "one"}})
	f.Files = append(f.Files, file)
	return file
}

func (f *fixture) addWorkerEvent(milliseconds int, event history.WorkerEvent) {
	addRecord(f.fleet, milliseconds, history.Record{Worker: &event})
}

func (f *fixture) createTrust(t *testing.T) {
	t.Helper()
	var managers []*api.Manager
	var sealingKey []byte
	for index := range certificate.ManagerCount {
		key := certificate.NewKeyFromSeed([certificate.SeedSize]byte{byte(index)})
		public := key.Public()
		private, err := secret.GenerateSealingKey()
		require.NoError(t, err)
		sealingKey = private.PublicKey().Bytes()
		f.keys = append(f.keys, key)
		managers = append(managers, &api.Manager{Name: fmt.Sprint("m", index), Address: fmt.Sprint("127.0.0.1:", index+1), SigningKey: public[:], SealingKey: sealingKey})
	}
	adminKey := certificate.GenerateKey().Public()
	var err error
	if f.Trust, err = bootstrap.NewTrust(managers, &api.Administrator{Name: "admin", Key: adminKey[:]}, sealingKey, nil); err != nil {
		t.Fatal(err)
	}
}

// addCommand commits and acknowledges the trace's next command, at the next height.
func (f *fixture) addCommand(changes ...history.Change) {
	number := len(f.commands)
	height, dueMs := uint64(number+1), 100*(number+1)
	id := history.ID(0xc0 + number)
	result := api.Encode(&api.Result{CommandId: binary.BigEndian.AppendUint64(nil, uint64(id)), Code: api.ResultCode_RESULT_CODE_APPLIED, Height: height})
	tree := certificate.NewMerkleTree([][]byte{result})
	checkpoint := certificate.Checkpoint{ClusterID: f.Trust.ClusterID(), Epoch: 1, View: height, Height: height, ResultsRoot: tree.Root()}
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for signer := range certificate.Quorum {
		signature := f.keys[signer].Sign(f.Trust.Current().Scope(certificate.DomainBlockVote), commit.Checkpoint)
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(signer), Signature: signature})
	}
	sent := &history.Command{
		Request: history.Request{Event: number, Latency: 20_000, Status: history.StatusApplied}, Order: number,
		ID: id, Height: height, Code: api.ResultCode_RESULT_CODE_APPLIED, ServiceVersion: height,
		Checkpoint: history.NewCheckpointID(&checkpoint), Receipt: api.Encode(&api.Receipt{Result: result, Path: tree.Prove(0)}),
	}
	f.commands = append(f.commands, sent)
	addRecord(f.replay, dueMs+20, history.Record{Proof: api.Encode(&api.CheckpointProof{Certificate: commit})})
	addRecord(f.replay, dueMs+20, history.Record{Command: sent})
	for i := range changes {
		changes[i].Service, changes[i].Cause, changes[i].Command = "web", api.CauseKind_CAUSE_KIND_COMMAND, id
	}
	for _, manager := range f.managers {
		addRecord(manager, dueMs+10, history.Record{Block: &history.Block{
			Height: height, Checkpoint: sent.Checkpoint, Results: []history.Result{{Command: id, Code: sent.Code}}, Changes: slices.Clone(changes),
		}})
	}
}

func newService(replicas uint32, version uint64) history.Service {
	return history.Service{Name: "web", Image: "v1", Replicas: replicas, Version: version}
}

func (f *fixture) addRead(dueMs int, observed history.Service) {
	completed := &history.Read{Request: history.Request{Event: 3, Latency: 5000, Status: history.StatusApplied}, Service: observed}
	f.reads = append(f.reads, completed)
	addRecord(f.replay, dueMs+5, history.Record{Read: completed})
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{}
	f.createTrust(t)
	events := []trace.Event{
		{Type: trace.TypeDeploy, AtMs: 100, Image: "v1", Replicas: new(int64(2))},
		{Type: trace.TypeScale, AtMs: 200, Replicas: new(int64(3))},
		{Type: trace.TypeScale, AtMs: 300, Replicas: new(int64(1))},
		{Type: trace.TypeRead, AtMs: 305},
	}
	for i := range events {
		events[i].Phase, events[i].Operator, events[i].Service = trace.PhaseRun, "ann", "web"
	}
	fleet := trace.Fleet{Type: trace.TypeFleet, Regions: []string{"a", "b", "c", "d"}, Workers: []trace.WorkerGroup{{Count: 1, Region: "a"}, {Count: 1, Region: "b"}}}
	var err error
	if f.Workload, err = trace.New(fleet, events); err != nil {
		t.Fatal(err)
	}
	f.replay, f.fleet = f.addFile(history.KindReplay, "replay", 0), f.addFile(history.KindFleet, "fleet", 0)
	for index := range certificate.ManagerCount {
		f.managers = append(f.managers, f.addFile(history.KindManager, fmt.Sprint("m", index), index))
	}
	addRecord(f.replay, -900, history.Record{Stage: history.StageEnrolled})
	addRecord(f.replay, 0, history.Record{Stage: history.StageRun})
	f.addCommand(history.Change{Task: history.Task{ID: 1}, IsStart: true}, history.Change{Task: history.Task{ID: 2, Worker: 1}, IsStart: true})
	f.addCommand(history.Change{Task: history.Task{ID: 3}, IsStart: true})
	f.addCommand(history.Change{Task: history.Task{ID: 3}}, history.Change{Task: history.Task{ID: 2, Worker: 1}})
	f.addRead(305, newService(3, 2))
	f.addRead(312, newService(1, 3))
	f.addWorkerEvent(130, history.WorkerEvent{Started: 1})
	f.addWorkerEvent(131, history.WorkerEvent{OrderHeight: 1})
	f.addWorkerEvent(150, history.WorkerEvent{Worker: 1, Started: 2})
	f.addWorkerEvent(330, history.WorkerEvent{Worker: 1, Stopped: 2})
	f.addWorkerEvent(370, history.WorkerEvent{OrderHeight: 3})
	f.final = &history.Final{IsConverged: true, Height: 3, Services: []history.Service{newService(1, 3)}, Tasks: []history.Task{{ID: 1, Service: "web"}}}
	addRecord(f.replay, 60_000, history.Record{Final: f.final})
	for _, manager := range f.managers {
		addRecord(manager, 59_500, history.Record{Sample: &history.Sample{}})
	}
	return f
}

// changeBlock changes the first managerCount managers' accounts of height.
func (f *fixture) changeBlock(managerCount int, height uint64, change func(*history.Block)) {
	for _, manager := range f.managers[:managerCount] {
		change(manager.Records[height].Block)
	}
}

// removeManagerHistory leaves out the file of manager 2.
func (f *fixture) removeManagerHistory() {
	f.Files = slices.DeleteFunc(f.Files, func(file *history.File) bool { return file == f.managers[2] })
}

// truncateManagerHistory ends the file of manager 2 after height 1.
func (f *fixture) truncateManagerHistory() { f.managers[2].Records = f.managers[2].Records[:2] }

// delayLastReceipt makes the last command wait 15 s for its receipt.
func (f *fixture) delayLastReceipt() {
	for i := range f.replay.Records {
		if record := &f.replay.Records[i]; record.Command == f.commands[2] {
			record.Time, record.Command.Latency = convertMs(15_300), 15_000_000
		}
	}
}

func (f *fixture) addFault(action string, target trace.Target, atMs, durationMs float64) {
	f.ExternalFaults = append(f.ExternalFaults, ExternalFault{Fault: trace.Fault{Action: action, Target: target, DurationMs: durationMs}, AtMs: atMs})
}

func (f *fixture) check(t *testing.T) *Report {
	t.Helper()
	report, err := Check(f.Input)
	require.NoError(t, err)
	return report
}
