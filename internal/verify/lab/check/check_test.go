package check

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

func TestCorrectHistoryPassesWithItsLatencies(t *testing.T) {
	report := newFixture(t).check(t)
	if !report.HasPassed() || report.Commands != (Outcomes{Sent: 3, Applied: 3}) || report.LongestCommitGapMs != 20 {
		t.Fatalf("report:\n%s", report.FormatSummary())
	}
	// The scale to 3 takes effect when its worker acts on the assignment that supersedes it.
	if expected := (Latency{P50: 70, P99: 170, Max: 170, Count: 3}); report.EffectMs != expected || report.AckMs.Max != 20 || report.ReadMs.Max != 5 {
		t.Errorf("effect = %+v, expected %+v; ack = %+v; read = %+v", report.EffectMs, expected, report.AckMs, report.ReadMs)
	}
	if expected := (Coverage{Receipts: 3, Blocks: 3, TaskChanges: 5, SupersededTaskChanges: 2, Reads: 2, FinalTasks: 1}); report.Checked != expected {
		t.Errorf("coverage = %+v, expected %+v", report.Checked, expected)
	}
}

func TestEachRuleFailsOnACorruptedHistory(t *testing.T) {
	for _, test := range []struct {
		name    string
		rule    Rule
		corrupt func(*fixture)
	}{
		{"certificate with two signatures", RuleReceipt, func(f *fixture) {
			record := &f.replay.Records[slices.IndexFunc(f.replay.Records, func(r history.Record) bool { return r.Proof != nil })]
			var proof api.CheckpointProof
			_ = proof.UnmarshalVT(record.Proof)
			proof.Certificate.Signatures = proof.Certificate.Signatures[:2]
			record.Proof = api.Encode(&proof)
		}},
		{"receipt of another block", RuleReceipt, func(f *fixture) { f.commands[0].Receipt = f.commands[1].Receipt }},
		{"receipt of another command", RuleReceipt, func(f *fixture) { f.commands[0].ID++ }},
		{"applied without a result", RuleReceipt, func(f *fixture) { f.commands[0].Code, f.commands[0].Receipt = 0, nil }},
		{"acknowledged command lost", RuleDurability, func(f *fixture) { f.changeBlock(4, 2, func(b *history.Block) { b.Results = nil }) }},
		{"acknowledged block replaced", RuleDurability, func(f *fixture) { f.changeBlock(4, 2, func(b *history.Block) { b.Checkpoint++ }) }},
		{"final state misses a command", RuleFinalState, func(f *fixture) { f.final.Services[0] = newService(3, 2) }},
		{"final state misses a service", RuleFinalState, func(f *fixture) { f.final.Services = nil }},
		{"final state has too few tasks", RuleFinalState, func(f *fixture) { f.final.Tasks = nil }},
		{"rolling update is unfinished", RuleFinalState, func(f *fixture) { f.final.OutdatedTasks = map[string]int{"web": 1} }},
		{"worker drained by nobody", RuleFinalState, func(f *fixture) { f.final.DrainedWorkers = []int{1} }},
		{"forged start", RuleUncertified, func(f *fixture) { f.addWorkerEvent(400, history.WorkerEvent{Started: 9}) }},
		{"start of another worker's task", RuleUncertified, func(f *fixture) { f.addWorkerEvent(400, history.WorkerEvent{Worker: 1, Started: 3}) }},
		{"forged stop", RuleUncertified, func(f *fixture) { f.addWorkerEvent(400, history.WorkerEvent{Stopped: 1}) }},
		{"start that one manager attests", RuleUncertified, func(f *fixture) {
			f.changeBlock(1, 2, func(b *history.Block) {
				b.Changes = append(b.Changes, history.Change{Task: history.Task{ID: 9}, IsStart: true})
			})
			f.addWorkerEvent(400, history.WorkerEvent{Started: 9})
		}},
		{"task started twice", RuleRepeatedStart, func(f *fixture) { f.addWorkerEvent(400, history.WorkerEvent{Started: 1}) }},
		{"slow start after a check in time", RuleLateStart, func(f *fixture) {
			f.addWorkerEvent(12000, history.WorkerEvent{Started: 3, AuthorizationAge: 10_000_000})
		}},
		{"late check of a paused worker", RuleLateStart, func(f *fixture) {
			f.addFault(trace.ActionPause, "workers:a-0", 400, 11_000)
			f.addWorkerEvent(12000, history.WorkerEvent{Started: 3, AuthorizationAge: 3_000_000})
		}},
		{"replayed assignment update after the lease", RuleLateStart, func(f *fixture) { f.addWorkerEvent(9000, history.WorkerEvent{Started: 3}) }},
		{"task does not run", RuleRunningTasks, func(f *fixture) { f.addWorkerEvent(400, history.WorkerEvent{Exited: 1}) }},
		{"stopped task survives", RuleRunningTasks, func(f *fixture) {
			f.addWorkerEvent(61_000, history.WorkerEvent{Worker: 1, Listing: &history.Listing{Tasks: []uint64{2}}})
		}},
		{"read misses an acknowledged command", RuleStaleRead, func(f *fixture) { f.reads[0].Service = newService(2, 1) }},
		{"read sees a command before it is sent", RuleStaleRead, func(f *fixture) { f.addRead(250, newService(1, 3)) }},
		{"read denies a service", RuleStaleRead, func(f *fixture) { f.reads[0].Service = history.Service{} }},
		{"final read is stale", RuleStaleRead, func(f *fixture) { f.final.Height = 2 }},
		{"reads go backwards", RuleLinearizable, func(f *fixture) { f.reads[0].Service, f.reads[1].Service = f.reads[1].Service, f.reads[0].Service }},
		{"honest manager diverges", RuleAgreement, func(f *fixture) { f.changeBlock(1, 2, func(b *history.Block) { b.Checkpoint++ }) }},
		{"command executes twice", RuleExactlyOnce, func(f *fixture) {
			f.changeBlock(4, 3, func(b *history.Block) { b.Results = append(b.Results, history.Result{Command: f.commands[1].ID}) })
		}},
		{"two receipts for one position", RuleExactlyOnce, func(f *fixture) { f.commands[2].Height = 2 }},
		{"session reordered", RuleOrder, func(f *fixture) { f.commands[1].Order = 5 }},
		{"acknowledged before its predecessor was sent", RuleOrder, func(f *fixture) { f.commands[1].Latency = -500_000 }},
		{"scale of a missing service applies", RuleOutcome, func(f *fixture) { f.Workload.Events[1].Service = "missing" }},
		{"commits stall", RuleCommitGap, (*fixture).delayLastReceipt},
		{"commits stall with one manager down", RuleCommitGap, func(f *fixture) {
			f.delayLastReceipt()
			f.addFault(trace.ActionKill, "manager:1", 250, 20_000)
		}},
		{"every command is refused", RuleCommitGap, func(f *fixture) {
			for milliseconds := 1000; milliseconds < 12_000; milliseconds += 500 {
				addRecord(f.replay, milliseconds, history.Record{Command: &history.Command{Request: history.Request{Event: 1, Status: history.StatusRefused}}})
			}
		}},
		{"refused command applies", RuleUnsentCommand, func(f *fixture) { f.commands[1].Status = history.StatusRefused }},
		{"invented command", RuleUnsentCommand, func(f *fixture) {
			f.changeBlock(4, 3, func(b *history.Block) { b.Results = append(b.Results, history.Result{Command: 7}) })
		}},
		{"applied command of a colluding client", RuleUnsentCommand, func(f *fixture) {
			addRecord(f.replay, 1, history.Record{ColludingCommand: 7})
			f.changeBlock(4, 3, func(b *history.Block) {
				b.Results = append(b.Results, history.Result{Command: 7, Code: api.ResultCode_RESULT_CODE_APPLIED})
			})
		}},
		{"eviction of a healthy worker", RuleUncausedMove, evictSecondWorker},
		{"stop attributed to another service's command", RuleUncausedMove, func(f *fixture) {
			f.changeBlock(4, 3, func(b *history.Block) { b.Changes[1].Service = "other" })
		}},
		{"stop attributed to a command that no client sent", RuleUnknownMove, func(f *fixture) {
			f.changeBlock(4, 3, func(b *history.Block) { b.Changes[1].Command = 7 })
		}},
		{"healthy worker is down", RuleWorkerDown, func(f *fixture) { f.final.DownWorkers = []int{1} }},
		{"three managers' histories are missing", RuleIncomplete, func(f *fixture) {
			for _, manager := range f.managers[1:] {
				manager.Records = slices.Delete(manager.Records, 2, 3)
			}
		}},
		{"one manager's history is missing", RuleIncomplete, (*fixture).removeManagerHistory},
		{"one manager's history ends early", RuleIncomplete, (*fixture).truncateManagerHistory},
		{"faulty manager's history ends early", RuleIncomplete, func(f *fixture) {
			f.addFault(trace.ActionByzantine, "manager:2", 0, 0)
			f.truncateManagerHistory()
		}},
		{"killed manager never restarts", RuleIncomplete, func(f *fixture) {
			f.addFault(trace.ActionKill, "manager:2", 150, 1000)
			f.truncateManagerHistory()
		}},
		{"fleet history is missing", RuleIncomplete, func(f *fixture) { f.fleet.Records = f.fleet.Records[:1] }},
		{"component failed", RuleProcessFailure, func(f *fixture) { addRecord(f.fleet, 1, history.Record{Failure: "no descriptors"}) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.corrupt(f)
			if report := f.check(t); report.ViolationCounts[test.rule] == 0 || report.HasPassed() {
				t.Errorf("violations = %q, expected one of rule %q", report.Violations, test.rule)
			}
		})
	}
}

func evictSecondWorker(f *fixture) {
	f.changeBlock(4, 3, func(b *history.Block) {
		b.Changes[1].Cause, b.Changes[1].Command, b.Changes[1].CauseWorker = api.CauseKind_CAUSE_KIND_WORKER_DOWN, 0, 1
	})
}

func TestFaultsExplainWhatTheyCause(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"faulty manager's history is ignored": func(f *fixture) {
			f.addFault(trace.ActionByzantine, "manager:0", -1, 0)
			f.changeBlock(1, 2, func(b *history.Block) { b.Results = nil })
		},
		"eviction of a partitioned worker": func(f *fixture) {
			f.addFault(trace.ActionPartition, "workers:b-0", 200, 100)
			evictSecondWorker(f)
		},
		"stall with a Byzantine and a paused manager": func(f *fixture) {
			f.addFault(trace.ActionByzantine, "manager:0", 0, 0)
			f.addFault(trace.ActionPause, "manager:1", 250, 14_000)
			f.delayLastReceipt()
		},
		"stall of a partitioned client": func(f *fixture) {
			f.addFault(trace.ActionPartition, "region:a", 250, 14_000)
			f.delayLastReceipt()
		},
		"three managers keep only digests": func(f *fixture) {
			f.changeBlock(3, 2, func(b *history.Block) { *b = history.Block{Height: 2, Digest: b.ComputeDigest(), IsDigestOnly: true} })
		},
		"manager destroyed with its history": func(f *fixture) {
			f.addFault(trace.ActionKill, "manager:2", 150, 0)
			f.removeManagerHistory()
		},
		"region paused until just before the end": func(f *fixture) {
			f.addFault(trace.ActionPause, "region:c", 150, 59_000)
			f.truncateManagerHistory()
		},
		"successor of a manager whose history is lost": func(f *fixture) {
			f.removeManagerHistory()
			addRecord(f.addFile(history.KindManager, "m4", 2), 59_000, history.Record{Sample: &history.Sample{}})
		},
		"a file is given twice": func(f *fixture) { f.Files = append(f.Files, f.fleet) },
	} {
		f := newFixture(t)
		change(f)
		if report := f.check(t); !report.HasPassed() || report.EffectMs.Max > 170 {
			t.Errorf("%s:\n%s", name, report.FormatSummary())
		}
	}
}

func TestMissingResponseOrEffectIsInfiniteUnlessCutOff(t *testing.T) {
	f := newFixture(t)
	f.fleet.Records = f.fleet.Records[:len(f.fleet.Records)-1]
	if report := f.check(t); report.EffectMs.Max != infiniteMs || report.AckMs.Max != 20 {
		t.Errorf("without the last assignment update: effect %+v, ack %+v", report.EffectMs, report.AckMs)
	}
	f.addFault(trace.ActionKill, "workers:a-0", 205, 1000)
	if report := f.check(t); report.EffectMs.Max != 50 || report.LeftOut.CutOffTaskChanges != 2 {
		t.Errorf("with the worker killed: effect %+v, left out %+v", report.EffectMs, report.LeftOut)
	}

	f = newFixture(t)
	*f.commands[2] = history.Command{Request: history.Request{Event: 2, Latency: 20_000, Status: history.StatusUnknown}, Order: 2, ID: f.commands[2].ID}
	f.addFault(trace.ActionPartition, "region:a", 30_000, 1000)
	if report := f.check(t); !report.HasPassed() || report.AckMs.Max != infiniteMs || report.Commands.Unknown != 1 {
		t.Errorf("with a command that has no response:\n%s", report.FormatSummary())
	}
}

func TestManyConcurrentReadsAreDecided(t *testing.T) {
	f := newFixture(t)
	for i := range 200 {
		f.addRead(311, newService(uint32(3-i%2*2), uint64(2+i%2)))
	}
	if report := f.check(t); !report.HasPassed() || report.Checked.ReadSegmentTimeouts != 0 {
		t.Errorf("coverage %+v:\n%s", report.Checked, report.FormatSummary())
	}
	f.addRead(318, newService(3, 2))
	if report := f.check(t); report.ViolationCounts[RuleLinearizable] != 1 {
		t.Errorf("a read went backwards:\n%s", report.FormatSummary())
	}
}

func TestClockOffsetIsCorrectedWithTheFastestSample(t *testing.T) {
	const offset = 3_600_000_000
	f := newFixture(t)
	addRecord(f.fleet, 400, history.Record{Clock: &clock.Sample{Offset: offset + 40_000, RoundTrip: 90_000}})
	addRecord(f.fleet, 500, history.Record{Clock: &clock.Sample{Offset: offset, RoundTrip: 8000}})
	for i := range f.fleet.Records {
		f.fleet.Records[i].Time -= offset
	}
	if report := f.check(t); !report.HasPassed() || report.EffectMs.Max != 170 || report.Clock.MaxErrorMs != 4 {
		t.Errorf("clock = %+v:\n%s", report.Clock, report.FormatSummary())
	}
}

func TestHistoryOfAnotherClusterIsRefused(t *testing.T) {
	f := newFixture(t)
	f.fleet.Header().ClusterID[0]++
	if _, err := Check(f.Input); err == nil {
		t.Error("Check succeeded")
	}
}
