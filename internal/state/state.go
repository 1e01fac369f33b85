// Package state is the replicated state machine: sessions, operators, join tokens, secrets, the manager set,
// witness reports, the event history, and the fleet, which is all services, tasks and workers.
//
// Execute (execute.go) runs a block, and operation_table.go defines each operation of a command. The rules of
// access, sessions, secrets and witnesses belong to the types in controllers.go. The fleet has five
// packages: store holds its records, scheduler chooses workers, orchestrator starts and stops tasks, query reads, and
// snapshot saves and loads. The last three do not import each other. rules.go lists the methods that an earlier feature level
// replaces, in the files level*.go.
//
// A State is immutable. Execute returns a new version that shares all unchanged rows with its parent, so a
// block costs only what it changes, and speculative and committed versions coexist. Execution is total and
// deterministic: it reads no clock, and every input, however malformed, has a defined outcome.
package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// FeatureLevel is the newest state machine behavior that this release implements.
const FeatureLevel = 6

// State is the cluster state after one block. It is safe for concurrent use. Callers must not modify the
// messages that its methods return.
type State struct {
	hash certificate.Hash
	clusterContext
	retiredKeys table.Table[string, *statepb.RetiredKey]

	operators operatorKeyring
	// No operator expires before nextExpiryMs, which only saves work.
	nextExpiryMs int64
	// proposals is keyed by ID.
	proposals  table.Table[string, *api.Proposal]
	joinTokens tokenKeyring
	grants     table.Table[string, *api.Grant]
	// logReaders is keyed by operator key. It is empty below feature level 5.
	logReaders table.Table[string, *statepb.LogReader]
	sessions   sessionStore
	// cancellations is keyed by encodeCancellationKey.
	cancellations table.Table[string, *statepb.Cancellation]
	secrets       table.Table[string, *statepb.Secret]
	// byteUsages is keyed by signer.
	byteUsages table.Table[string, *statepb.ByteUsage]
	// payloads is keyed by encodePayloadKey.
	payloads table.Table[string, *api.SecretPayload]
	// tombstones is empty below feature level 5.
	tombstones tombstoneStore
	witnesses  witnessStore
	// events holds the trails of feature level 1, and history the events from level 2.
	events  [level1ClassCount]table.Table[uint64, *api.Event]
	history history.History
	// writesHash is what certificate.HashState combines with the history's heads.
	writesHash certificate.Hash
	// newEvents is empty between blocks.
	newEvents []queuedEvent
}

// New returns the state of a new cluster at height 0.
func New(trust *certificate.Trust) (*State, error) {
	if digest := trust.Genesis().RestoredSnapshotDigest; len(digest) > 0 {
		return nil, fmt.Errorf("the genesis starts from the backup snapshot %x, which was not given", digest)
	}
	level := max(trust.Genesis().FeatureLevel, 1)
	if err := checkLevelSupported(level); err != nil {
		return nil, err
	}
	s := &State{history: history.New()}
	s.header, s.orchestrator = &statepb.StateHeader{}, orchestrator.New(store.New(level))
	return s.applyGenesis(trust, level)
}

// ErrOutdatedRelease ends the error for a state that needs a later release.
var ErrOutdatedRelease = errors.New("upgrade it")

func checkLevelSupported(level uint32) error {
	if level > FeatureLevel {
		return fmt.Errorf("the cluster has feature level %d, and this release supports %d: %w", level, FeatureLevel, ErrOutdatedRelease)
	}
	return nil
}

// applyGenesis gives s, which nothing else refers to, the identity and the administrators of trust's genesis.
func (s *State) applyGenesis(trust *certificate.Trust, featureLevel uint32) (*State, error) {
	genesis, clusterID := trust.Genesis(), trust.ClusterID()
	managers, err := trust.GetManagers(1)
	if err != nil {
		return nil, err
	}
	s.membership = &statepb.Membership{ClusterId: clusterID[:], RecoveryKey: genesis.RecoveryKey, FeatureLevel: featureLevel}
	for index := range certificate.ManagerCount {
		if err := s.getAccess().checkKeyUnused(genesis.Managers.Managers[index].SigningKey); err != nil {
			return nil, fmt.Errorf("genesis: manager %d: %w", index, err)
		}
	}
	s.managers, s.membership.Managers = managers, managers.Set()
	if len(genesis.Administrators) == 0 {
		return nil, fmt.Errorf("genesis has no administrator")
	}
	for _, administrator := range genesis.Administrators {
		if err := s.getAccess().addOperator(&api.Operator{Name: administrator.Name, Key: administrator.Key, Role: api.Role_ROLE_ADMIN}); err != nil {
			return nil, stable.Errorf("genesis: administrator %q: %w", administrator.Name, err)
		}
	}
	s.orchestrator.BeginBlock(0, s.header.TimeMs)
	if len(genesis.RestoredSnapshotDigest) > 0 {
		s.raiseRestoredLevel(genesis)
		s.orchestrator.SeparateTaskIDs(clusterID)
		s.orchestrator.PrepareRestore()
	}
	// The chain of state hashes starts at the cluster ID, which covers the digest of a restored snapshot.
	s.finishBlock(clusterID, true, false, &Effects{})
	// No manager of a restored cluster has the archive of the old one.
	s.history.ExpireAllSegments()
	return s, nil
}

// fork returns a writable version of s in O(1). s must not be written while the fork is in use.
func (s *State) fork() *State {
	fork := &State{
		hash:           s.hash,
		clusterContext: s.clusterContext.fork(),
		retiredKeys:    s.retiredKeys.Fork(),
		operators:      s.operators.fork(),
		joinTokens:     s.joinTokens.fork(),
		grants:         s.grants.Fork(),
		logReaders:     s.logReaders.Fork(),
		sessions:       s.sessions.fork(),
		secrets:        s.secrets.Fork(),
		payloads:       s.payloads.Fork(),
		tombstones:     s.tombstones.fork(),
		witnesses:      s.witnesses.fork(),
		newEvents:      s.newEvents,
		history:        s.history.Fork(),
	}
	fork.cancellations, fork.proposals, fork.nextExpiryMs = s.cancellations.Fork(), s.proposals.Fork(), s.nextExpiryMs
	fork.byteUsages = s.byteUsages.Fork()
	for class := range s.events {
		fork.events[class] = s.events[class].Fork()
	}
	return fork
}

// Hash returns the state hash, which chains the writes of every block since the genesis.
func (s *State) Hash() certificate.Hash { return s.hash }

// AssignmentsRoot returns the root of the Merkle tree of all assignments.
func (s *State) AssignmentsRoot() certificate.Hash { return s.getStore().Trees.AssignmentsRoot() }

// GetClockLeadMs returns by how much the clock in the last report of manager index was ahead of cluster time, or 0.
// The first manager to resume after an outage has no lead: it is cluster time that lags.
func (s *State) GetClockLeadMs(index int) int64 {
	reporter, _ := s.witnesses.reporters.Get(uint32(index))
	if reporter.GetResumedAtMs() != 0 {
		return 0
	}
	return max(0, reporter.GetClockMs()-reporter.GetReportedAtMs())
}

// HasWork reports whether an empty block would make progress.
func (s *State) HasWork() bool { return !s.membership.EpochEnded && s.orchestrator.HasWork() }

// EnterEpoch returns the state that the epoch of set starts from. It has the same hashes as s, whose hash already
// covers the next set. If set is not s.NextManagers(), EnterEpoch returns s.
func (s *State) EnterEpoch(set *api.ManagerSet) *State {
	managers, err := certificate.NewManagers(s.ClusterID(), set)
	if err != nil || managers.Hash() != certificate.HashManagerSet(s.NextManagers()) {
		return s
	}
	entered := *s
	entered.managers = managers
	entered.membership = s.membership.CloneVT()
	entered.membership.Managers = entered.membership.Replacement.StagedManagers
	entered.membership.Replacement, entered.membership.EpochEnded = nil, false
	return &entered
}

func equalsHash(encoded []byte, hash certificate.Hash) bool { return bytes.Equal(encoded, hash[:]) }
