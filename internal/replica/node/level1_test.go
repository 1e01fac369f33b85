package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func writeLog(t testing.TB, fs vfs.FS, records ...[]byte) {
	log := lo.Must(storage.ResetLog(fs, GetLogDirectory(dataDirectoryPath)))
	for _, record := range records {
		lo.Must(log.Append(record))
	}
	require.NoError(t, errors.Join(log.Sync(), log.Close()))
}

// writeVersion1Files writes the files of a manager that has voted for an uncommitted block with body, and returns that
// vote. Its log ends at sequence 2.
func (m *testManager) writeVersion1Files(t testing.TB, fs vfs.FS, body string, markSequence uint64) *peerpb.Vote {
	block, checkpoint := m.signFirstBlock(body)
	vote := m.signers[0].SignBlockVote(checkpoint, block.Header)
	writeLog(t, fs,
		api.Encode(&peerpb.LogRecord{Version1Signing: &peerpb.SigningRecord{FormatVersion: 1, Sequence: 1, ClusterId: checkpoint.ClusterID[:], History: &peerpb.SigningHistory{Epoch: 1}}}),
		api.Encode(&peerpb.LogRecord{Block: block}),
		api.Encode(&peerpb.LogRecord{Version1Signing: &peerpb.SigningRecord{FormatVersion: 1, Sequence: 2, Votes: []*peerpb.Vote{vote}, History: &peerpb.SigningHistory{Epoch: 1, LastBlockVoteView: 1}}}))
	mark := lo.Must(storage.OpenMark(fs, getMarkPath(keyDirectoryPath)))
	require.NoError(t, errors.Join(mark.Store(lo.Must(binary.Append([]byte{1}, binary.BigEndian, [3]uint64{1, markSequence, 1}))), mark.Close()))
	return vote
}

// expectOnlyVote starts a manager, offers it a conflicting block, and expects it to repeat vote.
func expectOnlyVote(t *testing.T, fs vfs.FS, vote *peerpb.Vote) {
	t.Helper()
	manager := newTestManager()
	require.NoError(t, manager.openNode(fs))
	conflicting, _ := manager.signFirstBlock("conflicting")
	manager.Receive(manager.now, 1, &peerpb.PeerMessage{Epoch: 1, Block: conflicting})
	manager.passStartupCheck()
	if manager.getPhase() != PhaseVoting || len(manager.votes) == 0 || slices.ContainsFunc(manager.votes, func(sent *peerpb.Vote) bool { return !sent.EqualVT(vote) }) {
		t.Fatalf("the manager is %s and has sent %d votes, expected it to send only its old one", manager.getPhase(), len(manager.votes))
	}
	// A release of format version 1 accepts only a mark that is empty or starts with 1.
	mark := lo.Must(storage.OpenMark(fs, getMarkPath(keyDirectoryPath)))
	if !bytes.Equal(mark.Load(), []byte{2}) {
		t.Fatalf("the mark is %x, expected 02", mark.Load())
	}
	require.NoError(t, errors.Join(mark.Close(), manager.Close()))
}

func TestMigrationKeepsAVoteAcrossPowerLossAtEveryWrite(t *testing.T) {
	manager, memory, random := newTestManager(), newTestDisk(t), rand.New(rand.NewPCG(1, 1))
	vote := manager.writeVersion1Files(t, memory, "voted", 2)
	require.NoError(t, manager.openNode(faultfs.InjectErrors(memory, func(operation faultfs.Operation) error {
		for percent := 0; percent <= 100 && operation.IsWrite(); percent += 50 {
			crashed := memory.CrashClone(faultfs.CrashOptions{UnsyncedDataPercent: percent, RNG: random})
			if resumed := crashed.CrashClone(faultfs.CrashOptions{}); lo.Must(readMark(resumed, keyDirectoryPath)).isVersion1 {
				// The previous release starts again, and signs what an unfinished journal lacks.
				expectOnlyVote(t, resumed, manager.writeVersion1Files(t, resumed, "later", 2))
			}
			expectOnlyVote(t, crashed, vote)
		}
		return nil
	})))
	wiped := memory.CrashClone(faultfs.CrashOptions{})
	require.NoError(t, wiped.RemoveAll(dataDirectoryPath))
	expectOnlyVote(t, wiped, vote)
}

func TestManagerThatLosesItsDataAfterTheMigrationWaitsForItsLastCommit(t *testing.T) {
	manager, fs := newTestManager(), newTestDisk(t)
	manager.writeVersion1Files(t, fs, "voted", 2)
	_, checkpoint := manager.signFirstBlock("voted")
	commit := &peerpb.CommitRecord{Certificate: manager.buildCommit(checkpoint), BlockHashes: [][]byte{checkpoint.BlockHash[:]}}
	writeLog(t, fs, append(splitRecords(readLogRecords(t, fs)), api.Encode(&peerpb.LogRecord{Version1Commit: commit}))...)
	require.NoError(t, manager.openNode(fs))
	require.NoError(t, errors.Join(manager.Close(), fs.RemoveAll(dataDirectoryPath), manager.openNode(fs)))
	if manager.passStartupCheck(); manager.getCommittedHeight() != 1 && manager.getPhase() == PhaseVoting {
		t.Error("the manager votes below the last commit of its old log")
	}
}

func TestMigrationOfAStaleOrLostLogLeadsToARejoin(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		manager, fs := newTestManager(), newTestDisk(t)
		if manager.writeVersion1Files(t, fs, "voted", 3); isLost {
			require.NoError(t, fs.RemoveAll(dataDirectoryPath))
		}
		for start := range 2 {
			require.NoError(t, manager.openNode(fs))
			if manager.passStartupCheck(); manager.getPhase() != PhaseRejoining {
				t.Errorf("start %d with a lost log (%t): the manager is %s, expected it to rejoin", start, isLost, manager.getPhase())
			}
			fs = fs.CrashClone(faultfs.CrashOptions{})
		}
	}
}
