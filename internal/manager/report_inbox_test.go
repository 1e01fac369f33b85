package manager

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// buildUselessReport returns a report of about byteCount bytes, with status updates about unknown tasks.
func buildUselessReport(byteCount int) *statepb.Report {
	const statusUpdateBytes = 124
	report := &statepb.Report{Sequence: 2}
	for index := range uint64(min(byteCount/statusUpdateBytes, validity.MaxReportStatusUpdates)) {
		report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: 1<<40 + index, Exited: true, Message: strings.Repeat("x", statusUpdateBytes-13)})
	}
	return report
}

func TestLeaderOmitsAReportFarLargerThanAllOthers(t *testing.T) {
	const large = validity.MaxReportBytes / 2
	for name, test := range map[string]struct {
		// The leader is manager 0.
		reportBytes     []int
		expectedSigners []int
	}{
		"one padded report":  {[]int{1000, 1000, 1000, validity.MaxReportBytes}, []int{0, 1, 2}},
		"a small report":     {[]int{0, 0, 0, witness.GetSmallReportBytes(0)}, []int{0, 1, 2, 3}},
		"two large reports":  {[]int{0, 0, large / 2, large}, []int{0, 1, 2, 3}},
		"the leader's large": {[]int{large, 0, 0, 0}, []int{0, 1, 2, 3}},
	} {
		chain := managertest.NewChain(t)
		leader := newDetachedManager(chain)
		for signer, byteCount := range test.reportBytes {
			report := buildUselessReport(byteCount)
			leader.reports.Add(1, signReport(chain, signer, api.Encode(report)), report, signer == 0)
		}
		var signers []int
		for _, report := range checkOwnPayload(t, chain, leader).Reports {
			signers = append(signers, report.Signer)
		}
		if !slices.Equal(signers, test.expectedSigners) {
			t.Errorf("%s: the block has reports of managers %v, expected %v", name, signers, test.expectedSigners)
		}
	}
}

func TestOmittedReportCallsForBlocksOnlyWhileItIsNew(t *testing.T) {
	chain, inbox, report := managertest.NewChain(t), report.NewInbox(), buildUselessReport(validity.MaxReportBytes)
	now := time.Now()
	inbox.Add(1, signReport(chain, 3, api.Encode(report)), report, false)
	if !inbox.HasWork(chain.State, now) {
		t.Error("a new report is no work, so its signer would time out the leader")
	}
	if inbox.HasWork(chain.State, now.Add(time.Hour)) {
		t.Error("a report that no block takes is still work after an hour")
	}
}

func TestReportWaitsForTheNextBlockOfCommands(t *testing.T) {
	for _, level := range []uint32{2, 3, state.FeatureLevel} {
		synctest.Test(t, func(t *testing.T) {
			chain := managertest.NewChainAtLevel(t, level)
			leader, head := application{newDetachedManager(chain)}, &blockState{state: chain.State}
			leader.reportPiggyback = report.NewPiggyback(func() {})
			body := &statepb.Report{Sequence: 2}
			leader.reports.Add(1, signReport(chain, 0, api.Encode(body)), body, true)
			leader.BuildPayload(head)
			require.True(t, leader.HasWork(head), "a report after a block without commands")

			command := chain.SignCommand(0, &api.Command{Sequence: 1})
			leader.pool.Add([]*state.Command{command}, nil, time.Now())
			leader.BuildPayload(head)
			require.True(t, leader.HasWork(head), "a command never waits")
			chain.Execute(state.Block{Commands: []*state.Command{command}})
			head = &blockState{state: chain.State}
			require.False(t, leader.HasWork(head), "a report after a block with commands at level %d", level)

			_, timedFrom, _ := leader.ForwardWork(head, 1, time.Now())
			time.Sleep(time.Until(timedFrom))
			synctest.Wait()
			require.True(t, leader.HasWork(head), "a report whose signer has started to time the leader")
		})
	}
}

// BenchmarkUselessReport measures what the largest report in a faulty manager's own block costs the consensus loop.
func BenchmarkUselessReport(b *testing.B) {
	chain := managertest.NewChain(b)
	payload := api.Encode(&statepb.Payload{Reports: []*statepb.SignedReport{signReport(chain, 3, api.Encode(buildUselessReport(validity.MaxReportBytes)))}})
	follower := newDetachedManager(chain)
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		block, _, err := follower.validatePayload(chain.State, chain.Trust.Current(), payload)
		if err != nil {
			b.Fatal(err)
		}
		chain.State.Execute(block)
	}
}
