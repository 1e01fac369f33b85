package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/snapshot"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A snapshot is snapshotMagic, snapshotVersion, the state hash, the header, the membership, the tables in the order of
// listTables, from level 2 the history, and the fleet. The state hash chains writes, so it cannot be recomputed from a
// snapshot: the reader must authenticate the bytes by their digest.
const (
	snapshotMagic   = "quorate/snapshot"
	snapshotVersion = 1
)

// WriteSnapshot writes s to output. Equal states give equal bytes.
func (s *State) WriteSnapshot(output io.Writer) error {
	writer := table.NewWriter(output)
	writer.WriteBytes([]byte(snapshotMagic))
	writer.WriteUint(snapshotVersion)
	writer.WriteBytes(s.hash[:])
	writer.WriteMessage(s.header)
	writer.WriteMessage(s.membership)
	for _, rows := range s.listTables() {
		rows.WriteSnapshot(writer)
	}
	s.getRules().writeHistory(writer)
	snapshot.Write(s.getStore(), writer)
	return writer.Flush()
}

// ReadSnapshot reverses WriteSnapshot. It reads input to its end.
func ReadSnapshot(input io.Reader) (*State, error) {
	reader := table.NewReader(input)
	if string(reader.ReadBytes()) != snapshotMagic {
		reader.Fail(errors.New("the data is not a state snapshot"))
	}
	if version := reader.ReadUint(); version != snapshotVersion {
		reader.Fail(fmt.Errorf("format version is %d, expected %d", version, snapshotVersion))
	}
	s := &State{clusterContext: clusterContext{header: &statepb.StateHeader{}, membership: &statepb.Membership{}}}
	if size := copy(s.hash[:], reader.ReadBytes()); size != len(s.hash) {
		reader.Fail(fmt.Errorf("state hash has %d bytes, expected %d", size, len(s.hash)))
	}
	reader.ReadMessage(s.header)
	reader.ReadMessage(s.membership)
	reader.Fail(checkLevelSupported(s.membership.FeatureLevel))
	s.readTables(reader)
	s.getRules().readHistory(reader)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	var err error
	fleet, err := snapshot.Read(reader, s.membership.FeatureLevel)
	if err != nil {
		return nil, err
	}
	s.orchestrator = orchestrator.New(fleet)
	reader.Fail(s.rebuildIndexes())
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return s, nil
}

// readTables reads the tables of listTables.
func (s *State) readTables(reader *table.Reader) {
	readers := []func(*table.Reader){
		makeTableReader(&s.retiredKeys), makeTableReader(&s.operators.byName), makeTableReader(&s.joinTokens.byName),
		makeTableReader(&s.sessions.sessions), makeTableReader(&s.sessions.results),
		makeTableReader(&s.secrets), makeTableReader(&s.payloads),
		makeTableReader(&s.witnesses.reporters), makeTableReader(&s.witnesses.timeSamples), makeTableReader(&s.witnesses.suspects),
		makeTableReader(&s.witnesses.claims),
		makeTableReader(&s.events[eventClassRoutine]), makeTableReader(&s.events[eventClassWorkload]), makeTableReader(&s.events[eventClassAccess]),
		makeTableReader(&s.grants), makeTableReader(&s.cancellations), makeTableReader(&s.proposals), makeTableReader(&s.byteUsages),
		makeTableReader(&s.witnesses.volumeClaims), makeTableReader(&s.logReaders), makeTableReader(&s.tombstones.rows),
		makeTableReader(&s.tombstones.payloads), makeTableReader(&s.networkShares),
	}
	for _, readTable := range readers[:len(readers)-s.getFormat().missingTableCount] {
		readTable(reader)
	}
}

func makeTableReader[K table.Key, T any, V interface {
	*T
	api.Message
}](rows *table.Table[K, V]) func(*table.Reader) {
	return func(reader *table.Reader) { table.ReadSnapshot(reader, rows) }
}

func (s currentRules) writeHistory(writer *table.Writer) {
	writer.WriteBytes(s.writesHash[:])
	s.history.WriteSnapshot(writer, s.getFormat().streamCount)
}

func (s currentRules) readHistory(reader *table.Reader) {
	copy(s.writesHash[:], reader.ReadBytes())
	s.history = history.ReadSnapshot(reader, s.getFormat().streamCount)
}

// rebuildIndexes computes the derived fields, and checks the invariants that slice indexes rely on.
func (s *State) rebuildIndexes() (err error) {
	if size := len(s.membership.ClusterId); size != len(certificate.Hash{}) {
		return fmt.Errorf("cluster ID has %d bytes, expected %d", size, len(certificate.Hash{}))
	}
	if s.managers, err = certificate.NewManagers(certificate.Hash(s.membership.ClusterId), s.membership.Managers); err != nil {
		return err
	}
	if replacement := s.membership.Replacement; replacement != nil && (replacement.Index >= certificate.ManagerCount || replacement.Newcomer == nil) {
		return fmt.Errorf("the replacement of manager %d is malformed", replacement.Index)
	}
	for name, stored := range s.secrets.All() {
		if len(stored.Versions) == 0 {
			return stable.Errorf("secret %.64q has no version", name)
		}
	}
	for taskID, claims := range s.witnesses.claims.All() {
		if len(claims.StatusUpdates) != certificate.ManagerCount {
			return fmt.Errorf("task %d has %d claims, expected %d", taskID, len(claims.StatusUpdates), certificate.ManagerCount)
		}
	}
	for key := range s.logReaders.All() {
		if len(key) != len(certificate.PublicKey{}) {
			return fmt.Errorf("the key of a log reader has %d bytes, expected %d", len(key), len(certificate.PublicKey{}))
		}
	}
	for id, proposal := range s.proposals.All() {
		if len(proposal.Approvers) == 0 {
			return fmt.Errorf("proposal %.32x has no proposer", id)
		}
	}
	for _, operator := range s.operators.byName.All() {
		s.getStore().TrackPrefix(operator.ServicePrefix, 1)
	}
	if err := s.tombstones.rebuildIndexes(); err != nil {
		return err
	}
	if err := s.loadNetworkShares(); err != nil {
		return err
	}
	s.operators.rebuildIndex()
	s.joinTokens.rebuildIndex()
	return s.sessions.rebuildIndexes()
}

// Restore returns the state at height 0 of a new cluster whose genesis names the snapshot backup.
//
// Services, tasks, workers, secrets, tombstones, unsealed events and operators below the role admin are kept. Managers and
// administrators come from the genesis. The approval threshold, proposals, sessions, join tokens, unconfirmed claims
// and secret shares are dropped: the administrator reshares the secrets with the recovery key or, if the genesis has a
// new one, gives them new values.
func Restore(trust *certificate.Trust, backup io.Reader) (*State, error) {
	genesis, hasher := trust.Genesis(), sha256.New()
	old, err := ReadSnapshot(io.TeeReader(backup, hasher))
	if err != nil {
		return nil, err
	}
	if digest := hasher.Sum(nil); !bytes.Equal(digest, genesis.RestoredSnapshotDigest) {
		return nil, fmt.Errorf("the backup snapshot has digest %x, and the genesis names %x", digest, genesis.RestoredSnapshotDigest)
	}
	s := old.fork()
	s.header.Height = 0
	s.joinTokens, s.sessions, s.witnesses = tokenKeyring{}, sessionStore{}, witnessStore{}
	s.proposals = table.Table[string, *api.Proposal]{}
	s.getSecrets().retainShares(certificate.Hash{})
	s.retireManagerKeys(s.membership.Managers, &statepb.RetiredKey{Epoch: s.managers.Epoch()})
	for _, operator := range old.operators.byName.All() {
		isSuperseded := slices.ContainsFunc(genesis.Administrators, func(administrator *api.Administrator) bool {
			return administrator.Name == operator.Name || bytes.Equal(administrator.Key, operator.Key)
		})
		if isSuperseded || isAdministrator(operator) {
			s.getAccess().deleteOperator(operator)
		}
	}
	s.appendEvent(eventClassAccess, &api.Event{
		Action: "cluster.restore", Message: fmt.Sprintf("from cluster %s at height %d", old.ClusterID(), old.Height()),
	})
	return s.applyGenesis(trust, old.membership.FeatureLevel)
}
