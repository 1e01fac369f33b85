package pool

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

type recorder struct{ responses []*api.ClientResponse }

func (r *recorder) Send(message api.Message) {
	r.responses = append(r.responses, message.(*api.ClientResponse))
}

func (r *recorder) countReceipts() (count int) {
	for _, response := range r.responses {
		count += len(response.GetReceipts().GetReceipts())
	}
	return count
}

func newPool(t *testing.T) (*Pool, *managertest.Chain) {
	chain := managertest.NewChain(t)
	pool := New()
	pool.Install(chain.State)
	return pool, chain
}

func signCommands(chain *managertest.Chain, signer int, sequences ...uint64) (commands []*state.Command) {
	for _, sequence := range sequences {
		commands = append(commands, chain.SignCommand(signer, &api.Command{Sequence: sequence}))
	}
	return commands
}

func listSequences(count int) (sequences []uint64) {
	for sequence := range count {
		sequences = append(sequences, uint64(sequence+1))
	}
	return sequences
}

func commitCommands(pool *Pool, chain *managertest.Chain, commands ...*state.Command) {
	effects := chain.Execute(state.Block{Commands: commands})
	pool.Commit(Block{State: chain.State, Commands: commands, Effects: effects, Proof: &api.CheckpointProof{}}, time.Now())
}

func TestSelectStopsAtAGapAndContinuesFromTheParent(t *testing.T) {
	pool, chain := newPool(t)
	commands := signCommands(chain, 0, 1, 2, 3, 4)
	pool.Add([]*state.Command{commands[3], commands[1], commands[0]}, nil, time.Now())
	if selected := pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes); !slices.Equal(selected, []*api.SignedCommand{commands[0].Signed, commands[1].Signed}) {
		t.Fatalf("selected %d commands, expected sequences 1 and 2", len(selected))
	}
	// The block is not committed, so the pool still holds its commands.
	chain.Execute(state.Block{Commands: commands[:2]})
	if pool.HasRunnable(chain.State, BulkWindowBytes) {
		t.Error("a command behind a gap counts as pending work")
	}
	pool.Add(commands[2:3], nil, time.Now())
	if selected := pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes); !slices.Equal(selected, []*api.SignedCommand{commands[2].Signed, commands[3].Signed}) {
		t.Fatalf("selected %d commands, expected sequences 3 and 4", len(selected))
	}
}

func TestLargeBacklogDisplacesOnlyItself(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(signCommands(chain, 0, listSequences(2*validity.MaxSignerCommandsPerBlock)...), nil, start)
	late := signCommands(chain, 1, 1)
	pool.Add(late, nil, start.Add(time.Second))
	if count := len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)); count != validity.MaxSignerCommandsPerBlock+1 {
		t.Errorf("selected %d commands, expected %d", count, validity.MaxSignerCommandsPerBlock+1)
	}
	if selected := pool.Select(chain.State, 1000, BulkWindowBytes); !slices.Contains(selected, late[0].Signed) {
		t.Errorf("a block of %d commands lacks the other signer's only command", len(selected))
	}
}

func TestReceiptIsRepeatedUntilItIsAcknowledged(t *testing.T) {
	pool, chain := newPool(t)
	first, early, late := signCommands(chain, 0, 1), &recorder{}, &recorder{}
	pool.Add(first, early, time.Now())
	commitCommands(pool, chain, first...)
	pool.Add(first, late, time.Now())
	if early.countReceipts() != 1 || late.countReceipts() != 1 || pool.Size() != 0 {
		t.Fatalf("got %d and %d receipts with %d pending commands, expected 1, 1 and 0", early.countReceipts(), late.countReceipts(), pool.Size())
	}
	commitCommands(pool, chain, chain.SignCommand(0, &api.Command{Sequence: 2, AcknowledgedSequence: 1}))
	pool.Add(first, late, time.Now())
	if len(late.responses) != 1 {
		t.Errorf("an acknowledged command got another response: %v", late.responses[1])
	}
}

func TestCommandExecutedBeforeASnapshotIsNamedAsExecuted(t *testing.T) {
	pool, chain := newPool(t)
	commands, subscriber := signCommands(chain, 0, 1), &recorder{}
	chain.Execute(state.Block{Commands: commands})
	pool.Install(chain.State)
	pool.Add(commands, subscriber, time.Now())
	if len(subscriber.responses) != 1 || certificate.Hash(subscriber.responses[0].ExecutedCommands[0]) != commands[0].ID {
		t.Errorf("got responses %v, expected the command's ID", subscriber.responses)
	}
}

func TestCommandWithAnOverlongProofIsNamedAsExecuted(t *testing.T) {
	pool, chain := newPool(t)
	commands, early, late := signCommands(chain, 0, 1), &recorder{}, &recorder{}
	pool.Add(commands, early, time.Now())
	effects, proof := chain.Execute(state.Block{Commands: commands}), &api.CheckpointProof{Ancestors: make([][]byte, api.MaxProofAncestors+1)}
	pool.Commit(Block{State: chain.State, Commands: commands, Effects: effects, Proof: proof}, time.Now())
	pool.Add(commands, late, time.Now())
	expected := &api.ClientResponse{ExecutedCommands: [][]byte{commands[0].ID[:]}}
	for _, subscriber := range []*recorder{early, late} {
		if len(subscriber.responses) != 1 || !subscriber.responses[0].EqualVT(expected) {
			t.Errorf("got %d responses, expected one with only the command's ID", len(subscriber.responses))
		}
	}
}

func TestConflictingCommandForASequenceNumberGetsNoReceipt(t *testing.T) {
	pool, chain := newPool(t)
	subscriber := &recorder{}
	pool.Add(signCommands(chain, 0, 1), subscriber, time.Now())
	commitCommands(pool, chain, chain.SignCommand(0, &api.Command{Sequence: 1, DeadlineAtMs: 1}))
	if len(subscriber.responses) != 0 || pool.Size() != 0 {
		t.Errorf("got %d responses and %d pending commands, expected none", len(subscriber.responses), pool.Size())
	}
}

func TestStalledSessionIsForwardedOncePerDelay(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(signCommands(chain, 0, 1, 2, 4), nil, start)
	for _, step := range []struct {
		age           time.Duration
		expectedCount int
	}{{forwardDelay / 2, 0}, {forwardDelay, 2}, {forwardDelay * 3 / 2, 0}, {2 * forwardDelay, 2}} {
		if count := len(pool.ListStalled(start.Add(step.age))); count != step.expectedCount {
			t.Errorf("at age %v: forwarded %d commands, expected %d", step.age, count, step.expectedCount)
		}
	}
}

func TestForwardingBacksOffUntilAnyCommandCommits(t *testing.T) {
	pool, chain := newPool(t)
	now, forwardCount := time.Now(), 0
	pool.Add(signCommands(chain, 0, 1), nil, now)
	for range 1000 {
		now = now.Add(forwardDelay)
		forwardCount += len(pool.ListStalled(now))
	}
	if forwardCount != 10 {
		t.Errorf("forwarded the command %d times in 1,000 delays, expected 10", forwardCount)
	}
	block := signCommands(chain, 1, 1)
	effects := chain.Execute(state.Block{Commands: block})
	pool.Commit(Block{State: chain.State, Commands: block, Effects: effects, Proof: &api.CheckpointProof{}}, now)
	if count := len(pool.ListStalled(now)); count != 1 {
		t.Errorf("forwarded %d commands after another session's commit, expected 1", count)
	}
}

func TestSlowBlocksDoNotCauseForwarding(t *testing.T) {
	const blockInterval = 2 * forwardDelay
	pool, chain := newPool(t)
	now := time.Now()
	commands := signCommands(chain, 0, listSequences(9)...)
	pool.Add(commands, nil, now)
	for index := range len(commands) - 1 {
		now = now.Add(blockInterval)
		if count := len(pool.ListStalled(now)); index > 1 && count > 0 {
			t.Errorf("forwarded %d commands before block %d, expected none", count, index)
		}
		block := commands[index : index+1]
		effects := chain.Execute(state.Block{Commands: block})
		pool.Commit(Block{State: chain.State, Commands: block, Effects: effects, Proof: &api.CheckpointProof{}}, now)
	}
	if count := len(pool.ListStalled(now.Add(maxForwardDelay))); count != 1 {
		t.Errorf("forwarded %d commands after %v without progress, expected 1", count, maxForwardDelay)
	}
}

func TestSweepDropsOnlySessionsThatCannotProgress(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(slices.Concat(signCommands(chain, 0, 1), signCommands(chain, 1, 2)), nil, start)
	pool.Sweep(start.Add(2 * gapTimeout))
	if !pool.HasRunnable(chain.State, BulkWindowBytes) || pool.Size() != 1 {
		t.Errorf("the pool holds %d commands, expected only the executable one", pool.Size())
	}
}

func TestSuccessorsCannotCrowdOutTheNextCommand(t *testing.T) {
	pool, chain := newPool(t)
	commands := signCommands(chain, 0, 1)
	for _, sequence := range listSequences(maxSignerCommands + 10) {
		commands = append(commands, chain.SignCommand(0, &api.Command{Sequence: sequence + 1, AcknowledgedSequence: sequence}))
	}
	pool.Add(commands[1:], nil, time.Now())
	if pool.Size() != maxSignerCommands || len(pool.Add(commands[:1], nil, time.Now())) == 0 {
		t.Errorf("the pool holds %d commands, expected %d successors and then sequence 1", pool.Size(), maxSignerCommands)
	}
}

func TestCreditsAreTheMaxMinFairShare(t *testing.T) {
	for _, testCase := range []struct {
		backlogs []int
		expected int
	}{
		{nil, maxCredits},
		{[]int{maxCredits, 5}, maxCredits},
		{append(slices.Repeat([]int{maxCredits}, 8), 192), 1000},
		{slices.Repeat([]int{100}, 1000), minCredits},
	} {
		pool := New()
		for index, count := range testCase.backlogs {
			pool.backlogs[certificate.PublicKey(certificate.HashLeaf(fmt.Append(nil, index)))] = &backlog{commandCount: count}
		}
		if credits := pool.GetCredits(); credits != testCase.expected {
			t.Errorf("%d backlogs: got %d credits, expected %d", len(testCase.backlogs), credits, testCase.expected)
		}
	}
}

func TestCommandAgesOnlyFromWhenTheStateAcceptsIt(t *testing.T) {
	chain, pool := managertest.NewChain(t), New()
	// Cluster time is 0 in the genesis state, so every session is too early.
	genesis, err := state.New(chain.Trust)
	if err != nil {
		t.Fatal(err)
	}
	pool.Install(genesis)
	start := time.Now()
	pool.Add(signCommands(chain, 0, 1), nil, start.Add(-time.Hour))
	if pool.HasRunnable(genesis, BulkWindowBytes) {
		t.Fatal("a command that is too early counts as pending work")
	}
	if commands, oldest := pool.ForwardToLeader(genesis, 1, start, isNeverThrottled); len(commands) != 0 || !oldest.IsZero() {
		t.Fatal("a command that is too early is held against the leader")
	}
	if _, oldest := pool.ForwardToLeader(chain.State, 1, start.Add(time.Second), isNeverThrottled); !oldest.Equal(start.Add(time.Second)) {
		t.Errorf("the command is timed from %v after the start, expected 1s", oldest.Sub(start))
	}
}

func TestPoolChargesForDecodedFields(t *testing.T) {
	pool, chain := newPool(t)
	// Each command has 256 KiB, and about 9 MiB when decoded.
	for sequence := range uint64(10) {
		command := chain.SignCommand(0, &api.Command{Sequence: sequence + 2, Operations: make([]*api.Operation, api.MaxMessageFields-16)})
		pool.Add([]*state.Command{command}, nil, time.Now())
	}
	if pool.Size() != 7 {
		t.Errorf("the pool holds %d commands, expected the 7 that fit in %d bytes", pool.Size(), maxSignerBytes)
	}
}

// buildCommand returns a command of signer in session, which is charged size bytes. Its signature is not valid.
func buildCommand(chain *managertest.Chain, signer, session int, sequence uint64, size int) *state.Command {
	command := *chain.SignCommand(signer, &api.Command{Sequence: sequence})
	command.Session.ID = [state.SessionIDSize]byte(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(session)))
	command.ID = certificate.HashLeaf(fmt.Append(nil, signer, session, sequence))
	command.Signed, command.FieldCount = &api.SignedCommand{Command: sharedEncoding[:size]}, 0
	return &command
}

var sharedEncoding [api.MaxCommandBytes]byte

func TestOneSignerCannotFillThePoolThroughWaitingSessions(t *testing.T) {
	pool, chain := newPool(t)
	for _, command := range []struct {
		sequence uint64
		size     int
	}{{2, 1}, {1, api.MaxCommandBytes}} {
		for session := range 2 * maxBytes / api.MaxCommandBytes {
			pool.Add([]*state.Command{buildCommand(chain, 0, session, command.sequence, command.size)}, nil, time.Now())
		}
	}
	if len(pool.Add([]*state.Command{buildCommand(chain, 1, 0, 1, api.MaxCommandBytes)}, nil, time.Now())) == 0 {
		t.Errorf("another signer's command was dropped at %d pending bytes", pool.byteCount)
	}
}

func TestFullPoolAdmitsASignerWithASmallBacklog(t *testing.T) {
	pool, chain := newPool(t)
	pool.byteCount = maxBytes
	if len(pool.Add([]*state.Command{buildCommand(chain, 1, 0, 1, signerReserveBytes)}, nil, time.Now())) == 0 {
		t.Error("a command within the signer's reserve was dropped")
	}
	if len(pool.Add([]*state.Command{buildCommand(chain, 1, 1, 1, 1)}, nil, time.Now())) > 0 {
		t.Error("a command beyond the signer's reserve was admitted")
	}
}

func TestSessionsOfASignerAreBounded(t *testing.T) {
	pool, chain := newPool(t)
	for session := range maxSignerSessions + 1 {
		pool.Add([]*state.Command{buildCommand(chain, 0, session, 2, 1)}, nil, time.Now())
	}
	if pool.Size() != maxSignerSessions || len(pool.Add([]*state.Command{buildCommand(chain, 0, 0, 3, 1)}, nil, time.Now())) == 0 {
		t.Errorf("the pool holds %d commands, expected %d sessions that accept more", pool.Size(), maxSignerSessions)
	}
}

func TestCommandPastItsDeadlineWaitsForClusterTimeAndExpires(t *testing.T) {
	pool, chain := newPool(t)
	nowMs := chain.State.TimeMs() + 120_000
	pool.SetClock(func() time.Time { return time.UnixMilli(nowMs) })
	command := chain.SignCommand(0, &api.Command{Sequence: 1, DeadlineAtMs: chain.State.TimeMs() + 60_000})
	pool.Add([]*state.Command{command}, nil, time.Now())
	if isPending := pool.HasRunnable(chain.State, BulkWindowBytes); isPending || len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)) > 0 {
		t.Fatal("the command is proposed at the cluster time from before the outage")
	}
	pool.SetClockLead(120_000)
	if len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)) != 1 {
		t.Fatal("a manager whose clock is known to be ahead withholds the command")
	}
	pool.SetClockLead(0)
	report := &statepb.Report{Sequence: 2, ClockMs: nowMs}
	chain.Execute(state.Block{Reports: []state.Report{{Signer: 0, Body: report}, {Signer: 1, Body: report}}})
	if len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)) != 1 {
		t.Fatal("the command is withheld after cluster time has advanced")
	}
	if code := chain.Execute(state.Block{Commands: []*state.Command{command}}).Results[0].Code; code != api.ResultCode_RESULT_CODE_EXPIRED {
		t.Fatalf("the code is %v, expected RESULT_CODE_EXPIRED", code)
	}
}
