package node

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/verify/faultfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const keyDirectoryPath, dataDirectoryPath = consensustest.KeyDirectoryPath, "/data"

// testManager is the Node of manager 0 and its Environment. The test acts as its peers.
type testManager struct {
	*Node
	trust   *certificate.Trust
	signers [certificate.ManagerCount]*consensus.Signer
	jobs    []func() func()
	votes   []*peerpb.Vote
}

func newTestManager() *testManager {
	manager := &testManager{trust: consensustest.GetGenesis()}
	for index := range manager.signers {
		manager.signers[index] = consensustest.NewGenesisSigner(consensus.Ed25519{}, index)
	}
	return manager
}

func newTestDisk(t testing.TB) *faultfs.MemFS {
	fs := faultfs.NewCrashableMem()
	require.NoError(t, storage.CreateDirectory(fs, keyDirectoryPath))
	return fs
}

func (*testManager) PublishStatus(Status)                {}
func (m *testManager) RunInBackground(job func() func()) { m.jobs = append(m.jobs, job) }

func (m *testManager) Send(_ int, message *peerpb.PeerMessage) {
	if len(message.Vote.GetCheckpoint()) != 0 {
		m.votes = append(m.votes, message.Vote)
	}
}

func (m *testManager) openNode(fs vfs.FS) (err error) {
	m.jobs, m.votes = nil, nil
	m.Node, err = Open(Config{
		FS: fs, DataDirectory: dataDirectoryPath, Keys: &consensustest.KeyDirectory{Trust: m.trust},
		Application: consensus.EraseTypes(&ledger.Ledger{}), Environment: m, Scheme: consensus.Ed25519{},
		Random: rand.Reader, Logger: slog.New(slog.DiscardHandler), Statistics: &consensus.Statistics{}, Tuning: DefaultTuning,
	}, consensustest.StartTime)
	return err
}

// runUntilIdle steps the node and runs its jobs, without advancing the clock.
func (m *testManager) runUntilIdle() {
	for m.Step(m.now).Equal(m.now) || len(m.jobs) > 0 {
		jobs := m.jobs
		m.jobs = nil
		for _, job := range jobs {
			job()()
		}
	}
}

func (m *testManager) passStartupCheck() {
	for peer := 1; peer < certificate.ManagerCount; peer++ {
		m.SetConnected(peer, true)
		m.Receive(m.now, peer, &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{}})
	}
	m.runUntilIdle()
}

// signFirstBlock returns a proposal for view 1 with one command, and its checkpoint.
func (m *testManager) signFirstBlock(body string) (*peerpb.Block, certificate.Checkpoint) {
	application, managers := &ledger.Ledger{}, m.trust.Current()
	application.Submit(time.Time{}, ledger.Command{Number: 1, Body: []byte(body)})
	clusterID, managersHash := managers.ClusterID(), managers.Hash()
	parentHash := certificate.HashTagged("quorate/epoch-start/v1", clusterID[:], managersHash[:], make([]byte, 8), make([]byte, 32), make([]byte, 32))
	block := m.signers[1].SignProposal(certificate.Header{View: 1, Height: 1, ParentHash: parentHash}, application.BuildPayload(&ledger.State{}), &peerpb.Justification{View: 1})
	return block, certificate.Checkpoint{
		ClusterID: clusterID, Epoch: 1, View: 1, Height: 1, BlockHash: certificate.HashHeader(block.Header.Header), ParentHash: parentHash,
		StateHash: lo.Must(application.Execute(&ledger.State{}, managers, 1, block.Payload)).StateHash,
	}
}

func (m *testManager) buildCommit(checkpoint certificate.Checkpoint) *api.CommitCertificate {
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for _, signer := range m.signers[1:] {
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(signer.Index), Signature: signer.SignBlockVote(checkpoint, nil).Signature})
	}
	return commit
}
