package consensus

import (
	"errors"
	"io"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// ErrUnsupported is wrapped by Application.Execute if this release cannot execute the block, which may be
// valid. The manager stops and keeps its data. Application.ReadSnapshot wraps it for the state of a later release.
var ErrUnsupported = errors.New("this release cannot execute the block")

// ErrPanicked is wrapped by Application.Execute if the execution has panicked. The block may be valid, and other
// releases may execute it. The manager casts no vote for it. If it is final, the manager stops and keeps its data.
var ErrPanicked = errors.New("the execution of the block has panicked")

// ErrDiverged reports that a commit certificate contradicts this manager's execution.
var ErrDiverged = errors.New("the state has diverged from the cluster's")

// Execution is the outcome of executing a block.
type Execution[State, Effects any] struct {
	State                                   State
	StateHash, AssignmentsRoot, ResultsRoot certificate.Hash
	// NextManagers is nil unless the block ends the epoch.
	NextManagers *api.ManagerSet
	// ReplayWeight is a deterministic estimate of the execution's cost beyond that of its payload bytes, in units of
	// 250 ns. It schedules the snapshots. It is 0 at feature level 1, and only there.
	ReplayWeight uint64
	// AuthorCosts estimates, for each manager, the execution time of the part of the block that it alone has authored.
	// It must not underestimate by much: the leader's part counts as a delay of its block.
	AuthorCosts [certificate.ManagerCount]time.Duration
	// EstimatedCost is a deterministic estimate of the time for the block's commands and their effects. A high rate of it lengthens
	// the blocks. It must be 0 while a follower may have a release that does not allow for that.
	EstimatedCost time.Duration
	// IsSaturated means that a limit on one block has left work for the next, so a longer pause would cost throughput.
	IsSaturated bool
	// Effects is the zero value for the descendants of a block that ends the epoch, which are not executed.
	Effects Effects
}

// Committed is a final block.
type Committed[State, Effects any] struct {
	Checkpoint   certificate.Checkpoint
	Proof        *api.CheckpointProof
	Execution    Execution[State, Effects]
	PayloadBytes int
	// Block has the header and the payload.
	Block *peerpb.Block
}

// Application is the replicated state machine with its pool of pending work. State is its immutable state after a
// block, and Effects is what Execute passes on to Commit. All methods must be safe for concurrent use.
type Application[State, Effects any] interface {
	// BuildPayload returns everything pending that applies on parent. An empty payload is always valid.
	BuildPayload(parent State) []byte
	// HasWork reports whether a leader should propose on top of parent. It is called after most events.
	HasWork(parent State) bool
	// ForwardWork returns gossip for the leader of view, with pending work on top of parent that it has not been sent
	// yet, or nil. oldest is when the leader was sent the oldest work that parent still lacks, and zero for work that
	// parent itself holds. The leader is timed from then, so a client cannot frame it by withholding a command.
	ForwardWork(parent State, view uint64, now time.Time) (gossip []byte, oldest time.Time, found bool)
	// GetRoundTrips returns the round trips between the managers that state certifies.
	GetRoundTrips(state State) roundtrip.Matrix
	// IsBelowLevel4 reports whether the feature level of state is below 4.
	IsBelowLevel4(state State) bool
	// IsBelowLevel5 reports whether it is below 5.
	IsBelowLevel5(state State) bool
	// Execute applies payload to parent, deterministically. An error means that the block is invalid, unless it matches
	// ErrUnsupported or ErrPanicked.
	Execute(parent State, managers *certificate.Managers, height uint64, payload []byte) (Execution[State, Effects], error)
	// EnterEpoch returns the state from which the epoch of managers starts. It has the same hashes as final, which is
	// the last state of the previous epoch.
	EnterEpoch(final State, managers *certificate.Managers) State
	// Commit receives final blocks in order, once each, also during replay and catch-up. It must return quickly.
	// The proof of the last block has no ancestors. The descendants of a block that ends the epoch repeat its height.
	Commit(blocks []Committed[State, Effects])
	// Install replaces the committed state at start-up, or on a jump to a snapshot. commit is nil at height 0,
	// and if the block became final through a descendant. The replica is then not ready before the next Commit.
	Install(state State, commit *api.CommitCertificate, checkpoint certificate.Checkpoint)
	// GetGenesisState returns the state at height 0. If it fails, the replica starts from a peer's snapshot.
	GetGenesisState() (State, error)
	// WriteSnapshot writes the deterministic encoding of state. It is called in the background.
	WriteSnapshot(state State, w io.Writer) error
	// ReadSnapshot reverses WriteSnapshot. It sets the state and its two hashes.
	// assignmentsRoot is that of the snapshot's checkpoint, which the caller compares with the result's.
	ReadSnapshot(r io.Reader, assignmentsRoot certificate.Hash) (Execution[State, Effects], error)
}
