package manager

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/simulation"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// simulatedApplication validates, executes and snapshots with the production code. Its pool is its own, because the
// production one reads the real clock.
type simulatedApplication struct {
	application
	workload  *stateWorkload
	committed *state.State
	// lacksGenesis forces a snapshot transfer, as in a restored cluster.
	lacksGenesis bool
	// pending is keyed by sequence number.
	pending map[uint64]pendingSubmission
}

type pendingSubmission struct {
	*submission
	arrival time.Time
}

func (w *stateWorkload) StartApplication(isLearner bool) simulation.Application {
	manager := &Manager{clusterID: w.genesis.ClusterID(), pool: pool.New(), reports: report.NewInbox(), states: statestore.New()}
	// The simulated commits add no segment, so nothing is written.
	manager.archive = archive.New(os.DevNull)
	manager.metrics = newMetrics(manager)
	started := &simulatedApplication{application: application{manager}, workload: w, lacksGenesis: isLearner, pending: map[uint64]pendingSubmission{}}
	return simulation.Application{OpaqueApplication: consensus.EraseTypes(started), Submit: started.submitCommand, IsApplied: started.isApplied}
}

func (a *simulatedApplication) isApplied(command simulation.Command) bool {
	nextSequence, _ := a.committed.GetSessionProgress(a.workload.session)
	return command.(*submission).command.Body.Sequence < nextSequence
}

func (a *simulatedApplication) submitCommand(now time.Time, command simulation.Command) {
	pending, submitted := a.pending, command.(*submission)
	if _, isKnown := pending[submitted.command.Body.Sequence]; !isKnown {
		pending[submitted.command.Body.Sequence] = pendingSubmission{submitted, now}
	}
}

func (a *simulatedApplication) findNext(parent *blockState) (pendingSubmission, bool) {
	sequence, _ := parent.state.GetSessionProgress(a.workload.session)
	next, found := a.pending[sequence]
	return next, found
}

// BuildPayload returns all commands up to the first gap, and each manager's newest report that came with them.
func (a *simulatedApplication) BuildPayload(head *blockState) []byte {
	parent, payload := head.state, &statepb.Payload{}
	var reports [certificate.ManagerCount]*statepb.SignedReport
	for next, found := a.findNext(head); found && len(payload.Commands) < pool.MaxSignerCommandsPerBlock; next, found = a.pending[next.command.Body.Sequence+1] {
		payload.Commands = append(payload.Commands, next.command.Signed)
		for _, report := range next.reports {
			if next.epoch == parent.Managers().Epoch && next.command.Body.Sequence+genesisReportSequence > parent.GetReportSequence(int(report.Signer)) {
				reports[report.Signer] = report
			}
		}
	}
	for _, report := range reports {
		if report != nil {
			payload.Reports = append(payload.Reports, report)
		}
	}
	return api.Encode(payload)
}

func (a *simulatedApplication) HasWork(parent *blockState) bool {
	_, _, found := a.ForwardWork(parent, 0, time.Time{})
	return found
}

func (a *simulatedApplication) ForwardWork(parent *blockState, _ uint64, _ time.Time) ([]byte, time.Time, bool) {
	if next, found := a.findNext(parent); found && parent.state.Classify(next.command) == state.Executable {
		return nil, next.arrival, true
	}
	return nil, time.Time{}, parent.state.HasWork()
}

func (a *simulatedApplication) GetGenesisState() (*blockState, error) {
	if a.lacksGenesis {
		return nil, errors.New("the learner has no genesis state")
	}
	return &blockState{state: a.workload.genesis}, nil
}

func (a *simulatedApplication) Commit(blocks []committedBlock) {
	for _, block := range blocks {
		a.committed = block.Execution.State.state
		if executed := block.Execution.Effects; executed != nil {
			a.workload.checkCommitted(block.Execution.State.state, executed.effects)
		}
	}
}

func (a *simulatedApplication) Install(root *blockState, _ *api.CommitCertificate, _ certificate.Checkpoint) {
	a.committed = root.state
}

func (a *simulatedApplication) WriteSnapshot(committed *blockState, writer io.Writer) error {
	var encoded bytes.Buffer
	if err := a.application.WriteSnapshot(committed, &encoded); err != nil {
		return err
	}
	a.workload.checkSnapshot(committed.state, encoded.Bytes())
	_, err := encoded.WriteTo(writer)
	return err
}
