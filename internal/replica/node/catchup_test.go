package node

import (
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// countingScheme refuses every signature.
type countingScheme struct {
	consensus.Ed25519
	verifiedCount int
}

func (s *countingScheme) Verify(*certificate.Managers, uint32, certificate.Domain, []byte, []byte) bool {
	s.verifiedCount++
	return false
}

// newRequestingNode returns a Node at height 0 that has a request in flight to peer 1.
func newRequestingNode(t *testing.T, scheme consensus.Scheme) *Node {
	set := &api.ManagerSet{Epoch: 1}
	for range certificate.ManagerCount {
		key := certificate.GenerateKey().Public()
		set.Managers = append(set.Managers, &api.Manager{SigningKey: key[:]})
	}
	trust, err := certificate.NewTrust(api.Encode(&api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: set}))
	if err != nil {
		t.Fatal(err)
	}
	node := &Node{config: Config{Scheme: scheme, Tuning: DefaultTuning}, trust: trust, now: time.Now()}
	node.peers[1].source.requestedAt = node.now
	return node
}

func TestForgedOffersCostOneCertificateForEachRequest(t *testing.T) {
	scheme := &countingScheme{}
	node := newRequestingNode(t, scheme)
	checkpoint := (&certificate.Checkpoint{ClusterID: node.trust.ClusterID(), Epoch: 1, Height: 1}).Encode()
	offers := slices.Repeat([]*api.SnapshotOffer{{
		Manifest: &api.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: checkpoint},
		Proof:    &api.CheckpointProof{Certificate: &api.CommitCertificate{Checkpoint: checkpoint, Signatures: []*api.Signature{{}}}},
	}}, maxOffers)
	for _, isContinued := range []bool{true, true, false, false} {
		node.receiveSyncResponse(node.now, 1, &api.SyncResponse{Continued: isContinued, Offers: offers})
	}
	if scheme.verifiedCount != 1 {
		t.Errorf("the event loop verified %d signatures, expected 1", scheme.verifiedCount)
	}
}
