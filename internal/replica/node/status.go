package node

import (
	"cmp"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// Phase is a stage in the life of a replica.
type Phase string

// The phases. Only PhaseVoting signs or serves reads.
const (
	PhaseStarting  Phase = "starting"
	PhaseRejoining Phase = "rejoining"
	PhaseVoting    Phase = "voting"
	PhaseStalled   Phase = "stalled"
	PhaseObserving Phase = "observing"
	PhaseRetired   Phase = "retired"
	PhaseFailed    Phase = "failed"
)

// Position orders the blocks of all epochs.
type Position struct {
	Epoch uint64
	consensus.Position
}

func newPosition(epoch, view, height uint64) Position {
	return Position{epoch, consensus.Position{View: view, Height: height}}
}

func getPosition(checkpoint *certificate.Checkpoint) Position {
	return newPosition(checkpoint.Epoch, checkpoint.View, checkpoint.Height)
}

// Reaches reports whether p is at or past other.
func (p Position) Reaches(other Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), p.Compare(other.Position)) >= 0
}

// Status is what other goroutines need to know about a Node.
type Status struct {
	Phase Phase
	// Reason says why the manager is not ready. It is empty if it is.
	Reason string
	// EpochEnding is true from a vote for a checkpoint that names a next manager set, until a conflicting block commits
	// or the state has reached the newest epoch.
	EpochEnding bool
	Trust       *certificate.Trust
	// Index is the manager's index in the current set of Trust, or -1.
	Index int
	// A read that begins in PhaseVoting may be served once Committed reaches the ReadBarrier of that moment.
	// The application has received Committed, with a certificate.
	ReadBarrier, Committed Position
}

func (n *Node) getPhase() Phase {
	switch {
	case n.failure != nil:
		return PhaseFailed
	case n.isRetired:
		return PhaseRetired
	case n.signer.Index < 0:
		return PhaseObserving
	case n.mustRejoin() || n.isFinishingRejoin():
		return PhaseRejoining
	case !n.maySign() || n.core.IsRecovering():
		return PhaseStarting
	case n.describeDiskStall() != "":
		return PhaseStalled
	}
	return PhaseVoting
}

func (n *Node) explainUnreadiness(phase Phase) string {
	switch phase {
	case PhaseFailed:
		return "the manager has stopped voting: " + n.failure.Error()
	case PhaseStalled:
		return "the manager cannot vote: " + n.describeDiskStall()
	case PhaseRetired:
		return "the manager has been replaced"
	case PhaseObserving:
		return "the manager is not in the manager set yet"
	case PhaseRejoining:
		return "the manager is rejoining after the loss of its signing journal"
	case PhaseStarting:
		if n.core == nil && n.CountUnreadableSnapshots() > 0 {
			return "the manager cannot load its snapshots, for the reason in its log, and is asking its peers for one"
		}
		return "the manager is asking its peers and catching up"
	}
	availableCount := 0
	for peer := range certificate.ManagerCount {
		if peer != n.signer.Index && n.policy.IsAvailable(n.now, peer) {
			availableCount++
		}
	}
	switch {
	case availableCount < certificate.Quorum-1:
		return "the manager is connected to fewer than two voting peers"
	case n.core.IsFarBehind() || !n.core.HasCommitCertificate():
		return "the manager is catching up"
	}
	return ""
}

func (n *Node) publishStatus() {
	status := Status{Phase: n.getPhase(), Trust: n.trust, Index: n.signer.Index, EpochEnding: n.core != nil && !n.isCoreCurrent()}
	status.Reason = n.explainUnreadiness(status.Phase)
	if n.isCoreCurrent() {
		epoch := n.trust.Current().Epoch()
		status.EpochEnding, status.ReadBarrier = n.core.IsEpochEnding(), Position{epoch, n.core.GetReadBarrier()}
		if n.core.HasCommitCertificate() {
			status.Committed = Position{epoch, n.core.GetCommitted()}
		}
	}
	if status == n.status {
		return
	}
	if status.Phase != n.status.Phase {
		n.config.Logger.Info("the replica changed its phase", "phase", status.Phase, "height", n.getCommittedHeight())
		n.pingAt = time.Time{}
		n.scheduleWake(n.now)
	}
	if previous := n.status.ReadBarrier.Height; previous != 0 && status.ReadBarrier.Height > previous+consensus.WindowBlocks {
		n.config.Logger.Info("the replica votes again", "height", status.ReadBarrier.Height, "last_vote_height", previous)
	}
	n.status = status
	n.config.Environment.PublishStatus(status)
}

// Describe returns the consensus fields of the manager's status.
func (n *Node) Describe() *api.ManagerStatus {
	status := &api.ManagerStatus{
		Phase: string(n.getPhase()), Epoch: n.trust.Current().Epoch(), Height: n.getCommittedHeight(),
		Peers: n.policy.DescribePeers(n.now), SkippedViews: n.config.Statistics.SkippedViews,
	}
	if n.core != nil {
		status.View, status.TimeoutMs = n.core.View(), uint32(n.core.GetTimeout().Milliseconds())
	}
	for _, evidence := range n.evidence {
		status.Evidence = append(status.Evidence, api.Encode(evidence))
	}
	if n.failure != nil {
		status.Error = n.failure.Error()
	} else if n.getPhase() == PhaseRejoining && n.isCoreCurrent() && n.core.FindTieBreaker() == n.signer.Index {
		status.Error = "a faulty leader's fork can be ended only by this manager's lost votes: salvage the state with `quorate backup create --without-quorum`"
	}
	return status
}

// IsRetired reports whether the manager was in an earlier manager set, and is not in the current one.
func (n *Node) IsRetired() bool { return n.isRetired }
