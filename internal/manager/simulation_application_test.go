package manager

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/samber/lo"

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

// simulatedApplication is the production application with its pool and its inbox of reports, without the streams and
// goroutines that feed them. It reads the clock, so it runs in a synctest bubble.
type simulatedApplication struct {
	application
	workload  *stateWorkload
	committed *state.State
	// lacksGenesis forces a snapshot transfer, as in a restored cluster.
	lacksGenesis bool
	index        int
	// submitted holds what a client would send again after the pool has dropped it.
	submitted []*state.Command
	// reportSequences keep each signer's reports in order, as its stream does.
	reportSequences [certificate.ManagerCount]uint64
}

func (w *stateWorkload) StartApplication(isLearner bool) simulation.Application {
	manager := &Manager{clusterID: w.genesis.ClusterID(), pool: pool.New(), reports: report.NewInbox(), states: statestore.New()}
	// The simulated commits add no segment, so nothing is written.
	manager.archive = archive.New(os.DevNull)
	manager.metrics = newMetrics(manager)
	started := &simulatedApplication{application: application{manager}, workload: w, lacksGenesis: isLearner, index: -1}
	return simulation.Application{
		OpaqueApplication: consensus.EraseTypes(started), Submit: started.submitCommand, IsApplied: started.isApplied,
		ReceiveGossip: started.addForwarded, SetManagerIndex: func(index int) { started.index = index },
	}
}

func (a *simulatedApplication) isApplied(command simulation.Command) bool {
	nextSequence, _ := a.committed.GetSessionProgress(a.workload.session)
	return command.(*submission).command.Body.Sequence < nextSequence
}

func (a *simulatedApplication) submitCommand(now time.Time, command simulation.Command) {
	submitted := command.(*submission)
	for _, signed := range submitted.reports {
		body := &statepb.Report{}
		lo.Must0(body.UnmarshalVT(signed.Report))
		if body.Sequence > a.reportSequences[signed.Signer] {
			a.reportSequences[signed.Signer] = body.Sequence
			a.reports.Add(submitted.epoch, signed, body, int(signed.Signer) == a.index)
		}
	}
	a.submitted = append(a.submitted, submitted.command)
	a.pool.Add([]*state.Command{submitted.command}, nil, now)
}

// addForwarded drops what admission would: the faulty manager also sends gossip with a changed byte.
func (a *simulatedApplication) addForwarded(now time.Time, encoded []byte) {
	gossip := &statepb.Gossip{}
	if gossip.UnmarshalVT(encoded) != nil {
		return
	}
	pending, unverified, err := a.decodeCommands(gossip.Commands, func(signer certificate.PublicKey) bool {
		return signer == a.workload.session.Signer
	})
	if err == nil && a.verifyCommands(unverified) == nil {
		a.workload.counts["forwarded commands"] += len(pending) + len(unverified)
		a.pool.AddForwarded(slices.Concat(pending, unverified), now)
	}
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
			a.pool.Commit(pool.Block{State: a.committed, Commands: executed.block.Commands, Effects: executed.effects, Proof: block.Proof}, time.Now())
		}
	}
}

func (a *simulatedApplication) Install(root *blockState, _ *api.CommitCertificate, _ certificate.Checkpoint) {
	a.committed = root.state
	a.pool.Install(a.committed)
	a.pool.Add(a.submitted, nil, time.Now())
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
