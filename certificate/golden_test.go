package certificate_test

import (
	"encoding/hex"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func hashBytes(hash certificate.Hash) []byte { return hash[:] }

// The expected values come from a separate implementation of the formats. A change to one invalidates stored
// certificates, so it needs a new format version.
func TestHashedAndSignedEncodingsMatchGoldenVectors(t *testing.T) {
	type hash = certificate.Hash
	checkpoint := certificate.Checkpoint{
		Epoch: 1, View: 2, Height: 3, ClusterID: hash{4}, BlockHash: hash{5}, ParentHash: hash{6}, StateHash: hash{7},
		AssignmentsRoot: hash{8}, ResultsRoot: hash{9}, NextManagersHash: hash{10},
	}
	header := certificate.Header{
		Epoch: 1, View: 2, Height: 3, ParentView: 4, PayloadSize: 5,
		ClusterID: hash{6}, ParentHash: hash{7}, PayloadHash: hash{8}, RejoinNonce: hash{9},
	}
	manager := &api.Manager{Name: "m0", Address: "host:1", SigningKey: []byte{1, 2}, SealingKey: []byte{3}}
	set := &api.ManagerSet{Epoch: 2, Managers: []*api.Manager{manager, manager}}
	genesis := &api.Genesis{
		FormatVersion: 1, Managers: &api.ManagerSet{Epoch: 1}, Administrators: []*api.Administrator{{Name: "a", Key: []byte{2}}},
		RecoveryKey: []byte{3}, Nonce: []byte{4}, RestoredSnapshotDigest: []byte{5},
	}
	content := []byte("abc")
	for _, vector := range []struct {
		name     string
		actual   []byte
		expected string
	}{
		{"checkpoint", hashBytes(checkpoint.Hash()),
			"5e90b621f7cea39dbcaa65490b72d7854af7c8c39830cdc7d7dd67503bee915e"},
		{"header", hashBytes(certificate.HashHeader(header.Encode())),
			"43d55af297fedc2c2c134ee653ae7938a8285012957a61c00ddcf24324891b82"},
		{"skip vote", certificate.EncodeSkip(258),
			"0000000000000102"},
		{"manager", certificate.EncodeManager(manager),
			"000000026d3000000006686f73743a310000000201020000000103"},
		{"manager set", hashBytes(certificate.HashManagerSet(set)),
			"f67eb09823a42bb72c5855655ca204b74f5151e70347ff56c3044831a585353e"},
		{"genesis", hashBytes(certificate.HashGenesis(content)),
			"5fcb3333ac38ad59835d2084c98af94191bc0eb386edec5cd293d4499a283932"},
		{"command", hashBytes(certificate.HashCommand(content)),
			"9a4652f1938792e670d1002dff152d39c63e7da74505ba90b59462179cc6b6e5"},
		{"task spec", hashBytes(certificate.HashTaskSpec(content)),
			"9b60bb95344c228a54a348345627855339e067bd6c1785ef95d60a730f09e4e1"},
		{"payload", hashBytes(certificate.HashPayload(content)),
			"49155ae16290a3604aa0f45d59f2236b4c121e6370fd119e1ebf5764db733fef"},
		{"leaf", hashBytes(certificate.HashLeaf(content)),
			"bf1634977dcf01e3e0708440d71c4f09572089b46c9a3eefd7e06f1f84b7d087"},
		{"tree of three", hashBytes(certificate.NewMerkleTree([][]byte{{1}, {2}, {3}}).Root()),
			"3ae3174c30be4ac139d1a2b17289300b9fe893c0c02c3ec4ae3479d9b96ba638"},
		{"genesis encoding", api.Encode(genesis),
			"0801120208011a060a01611201022201032a0104320105"},
		{"signature", newKey(1, 0).Sign(testScope, content),
			"2f65130f1d64eec6180e5b02fb7b4727f9168de64611fea57b40a593b74e0b71b676200d6371918de7732aeda02bbca4c3609ba2270d164f8773b7ac958fff0f"},
	} {
		if actual := hex.EncodeToString(vector.actual); actual != vector.expected {
			t.Errorf("%s is %s, expected %s", vector.name, actual, vector.expected)
		}
	}
}
