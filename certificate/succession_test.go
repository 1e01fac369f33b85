package certificate_test

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// successionFixture has the managers of epoch 1 (keys 0 to 3) and of epoch 2 (4 to 7), an administrator (8) and a
// unrelated key (9).
type successionFixture struct {
	keys          [10]*certificate.PrivateKey
	first, second *certificate.Trust
	successor     []byte
}

func newSuccessionFixture() *successionFixture {
	f, sets := &successionFixture{}, [...]*api.ManagerSet{{Epoch: 1}, {Epoch: 2}, {}}
	for index := range f.keys {
		f.keys[index] = certificate.NewKeyFromSeed([32]byte{byte(index)})
		key := f.keys[index].Public()
		sets[index/4].Managers = append(sets[index/4].Managers, &api.Manager{SigningKey: key[:]})
	}
	genesis := &api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: sets[0], Administrators: []*api.Administrator{{Key: sets[2].Managers[0].SigningKey}}}
	f.first = lo.Must(certificate.NewTrust(api.Encode(genesis)))
	checkpoint := certificate.Checkpoint{ClusterID: f.first.ClusterID(), Epoch: 1, NextManagersHash: certificate.HashManagerSet(sets[1])}
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode(), Signatures: f.signAs(certificate.DomainBlockVote, checkpoint.Encode(), 0, 1, 2)}
	f.second = lo.Must(f.first.Extend(&api.Reconfiguration{Certificate: commit, NextManagers: sets[1]}))
	genesis.Nonce = []byte{1}
	f.successor = api.Encode(genesis)
	return f
}

func (f *successionFixture) signAs(domain certificate.Domain, message []byte, keys ...int) (signatures []*api.Signature) {
	for _, key := range keys {
		scope := certificate.Scope{Domain: domain, ClusterID: f.first.ClusterID(), Epoch: uint64(key/4+1) % 3}
		signatures = append(signatures, &api.Signature{Signer: uint32(key % 4), Signature: f.keys[key].Sign(scope, message)})
	}
	return signatures
}

func (f *successionFixture) buildSuccession(trust *certificate.Trust, administrator int, managers ...int) *api.Succession {
	id := certificate.HashGenesis(f.successor)
	return &api.Succession{
		FormatVersion: certificate.SuccessionVersion, Trust: trust.Encode(), SuccessorGenesis: f.successor,
		ManagerSignatures:      f.signAs(certificate.DomainSuccession, id[:], managers...),
		AdministratorSignature: f.signAs(certificate.DomainSuccession, id[:], administrator)[0].Signature,
	}
}

func TestSuccessionNeedsThreeKeysOfWhichTwoAreCurrentManagers(t *testing.T) {
	f := newSuccessionFixture()
	redirected := f.buildSuccession(f.first, 8, 0, 1, 2)
	redirected.SuccessorGenesis = api.Encode(f.first.Genesis())
	for _, test := range []struct {
		name       string
		pinned     *certificate.Trust
		succession *api.Succession
		isValid    bool
	}{
		{"three managers", f.first, f.buildSuccession(f.first, 9, 0, 1, 2), true},
		{"two managers and the administrator", f.first, f.buildSuccession(f.first, 8, 0, 1), true},
		{"a worker that has missed a reconfiguration", f.first, f.buildSuccession(f.second, 8, 4, 5), true},
		{"two managers and an unrelated key", f.first, f.buildSuccession(f.first, 9, 0, 1), false},
		{"one manager twice and the administrator", f.first, f.buildSuccession(f.first, 8, 0, 0), false},
		{"retired managers", f.second, f.buildSuccession(f.first, 8, 0, 1, 2, 3), false},
		{"another successor", f.first, redirected, false},
	} {
		successor, err := test.pinned.VerifySuccession(test.succession)
		if (err == nil) != test.isValid || err == nil && successor.ClusterID() != certificate.HashGenesis(f.successor) {
			t.Errorf("%s: error %v, expected validity %t", test.name, err, test.isValid)
		}
	}
}

func FuzzSuccession(fuzz *testing.F) {
	f := newSuccessionFixture()
	fuzz.Add(api.Encode(f.buildSuccession(f.second, 8, 4, 5)))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		succession := &api.Succession{}
		if succession.UnmarshalVT(encoded) != nil {
			return
		}
		if successor, err := f.first.VerifySuccession(succession); err == nil && successor.ClusterID() != certificate.HashGenesis(f.successor) {
			t.Fatalf("a mutated succession leads to cluster %s", successor.ClusterID())
		}
	})
}
