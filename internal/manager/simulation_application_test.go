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
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// simulatedApplication validates, executes and snapshots with the production code. Its pool is its own, because the
// production one reads the real clock.
type simulatedApplication struct {
	application
	workload *stateWorkload
	// lacksGenesis forces a snapshot transfer, as in a restored cluster.
	lacksGenesis bool
	// pending is keyed by sequence number.
	pending map[uint64]pendingSubmission
}

type pendingSubmission struct {
	*submission
	arrival time.Time
}

func (w *stateWorkload) StartApplication(isLearner bool) consensus.Application {
	manager := &Manager{clusterID: w.genesis.ClusterID(), pool: pool.New(), reports: newReportInbox(), history: newHistory()}
	// The simulated commits add no segment, so nothing is written.
	manager.archive = archive.New(os.DevNull)
	manager.metrics = newMetrics(manager)
	return &simulatedApplication{application: application{manager}, workload: w, lacksGenesis: isLearner, pending: map[uint64]pendingSubmission{}}
}

func (*stateWorkload) Submit(target consensus.Application, now time.Time, command any) {
	pending, submitted := target.(*simulatedApplication).pending, command.(*submission)
	if _, isKnown := pending[submitted.command.Body.Sequence]; !isKnown {
		pending[submitted.command.Body.Sequence] = pendingSubmission{submitted, now}
	}
}

func (a *simulatedApplication) findNext(parent consensus.State) (pendingSubmission, bool) {
	sequence, _ := getState(parent).GetSessionProgress(a.workload.session)
	next, found := a.pending[sequence]
	return next, found
}

// BuildPayload returns all commands up to the first gap, and each manager's newest report that came with them.
func (a *simulatedApplication) BuildPayload(opaque consensus.State) []byte {
	parent, payload := getState(opaque), &statepb.Payload{}
	var reports [certificate.ManagerCount]*statepb.SignedReport
	for next, found := a.findNext(opaque); found && len(payload.Commands) < pool.MaxSignerCommandsPerBlock; next, found = a.pending[next.command.Body.Sequence+1] {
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

func (a *simulatedApplication) HasWork(parent consensus.State) bool {
	_, _, found := a.ForwardWork(parent, 0, time.Time{})
	return found
}

func (a *simulatedApplication) ForwardWork(parent consensus.State, _ uint64, _ time.Time) ([]byte, time.Time, bool) {
	if next, found := a.findNext(parent); found && getState(parent).Classify(next.command) == state.Executable {
		return nil, next.arrival, true
	}
	return nil, time.Time{}, getState(parent).HasWork()
}

func (a *simulatedApplication) GetGenesisState() (consensus.State, error) {
	if a.lacksGenesis {
		return nil, errors.New("the newcomer has no genesis state")
	}
	return &blockState{state: a.workload.genesis}, nil
}

func (a *simulatedApplication) Commit(blocks []consensus.Committed) {
	for _, block := range blocks {
		if executed, found := block.Execution.Effects.(*blockEffects); found {
			a.workload.checkCommitted(getState(block.Execution.State), executed.effects)
		}
	}
}

func (*simulatedApplication) Install(consensus.State, *api.CommitCertificate, certificate.Checkpoint) {
}

func (a *simulatedApplication) WriteSnapshot(opaque consensus.State, writer io.Writer) error {
	var encoded bytes.Buffer
	if err := a.application.WriteSnapshot(opaque, &encoded); err != nil {
		return err
	}
	a.workload.checkSnapshot(getState(opaque), encoded.Bytes())
	_, err := encoded.WriteTo(writer)
	return err
}
