package certificate_test

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestCommitNeedsThreeDistinctSigners(t *testing.T) {
	managers := newTrust(t, "a").Current()
	expected := newCheckpoint(managers)
	var checkSequences func(signers []int)
	checkSequences = func(signers []int) {
		distinct := map[int]bool{}
		for _, signer := range signers {
			distinct[signer] = true
		}
		actual, err := managers.VerifyCommit(signCommit(managers, expected, signers...))
		if isQuorum := len(distinct) >= certificate.Quorum; isQuorum != (err == nil) || isQuorum && actual != expected {
			t.Errorf("signers %v: error is %v, expected acceptance %t", signers, err, isQuorum)
		}
		for signer := 0; signer < certificate.ManagerCount && len(signers) < certificate.ManagerCount; signer++ {
			checkSequences(append(signers[:len(signers):len(signers)], signer))
		}
	}
	checkSequences(nil)
	if _, err := managers.VerifyCommit(signCommit(managers, expected, 0, 1, 2, 3, 0)); err == nil {
		t.Error("a certificate with five signatures was accepted")
	}
}

func TestInvalidVoteNeitherCountsNorInvalidatesACommit(t *testing.T) {
	trust := newTrust(t, "a")
	managers := trust.Current()
	checkpoint, other := newCheckpoint(managers), newCheckpoint(managers)
	other.View++
	encoded := checkpoint.Encode()
	signInScope := func(edit func(*certificate.Scope)) *api.Signature {
		scope := managers.Scope(certificate.DomainBlockVote)
		edit(&scope)
		return &api.Signature{Signer: 2, Signature: newKey(1, 2).Sign(scope, encoded)}
	}
	for name, invalid := range map[string]*api.Signature{
		"other cluster":           signVote(newTrust(t, "b").Current(), 2, encoded),
		"other epoch":             signInScope(func(scope *certificate.Scope) { scope.Epoch++ }),
		"other domain":            signInScope(func(scope *certificate.Scope) { scope.Domain = certificate.DomainProposal }),
		"key of the next epoch":   signVote(extendTrust(t, trust, 1).Current(), 2, encoded),
		"other checkpoint":        signVote(managers, 2, other.Encode()),
		"signature of manager 0":  {Signer: 2, Signature: signVote(managers, 0, encoded).Signature},
		"junk under a real index": {Signer: 0, Signature: make([]byte, 64)},
		"index out of range":      {Signer: 6, Signature: signVote(managers, 2, encoded).Signature},
		"nil":                     nil,
	} {
		for _, signers := range [][]int{{0, 1}, {0, 1, 2}} {
			for index := range len(signers) + 1 {
				commit := signCommit(managers, checkpoint, signers...)
				commit.Signatures = append(commit.Signatures, invalid)
				commit.Signatures[index], commit.Signatures[len(signers)] = invalid, commit.Signatures[index]
				if _, err := managers.VerifyCommit(commit); (err == nil) != (len(signers) == certificate.Quorum) {
					t.Errorf("%s at index %d beside signers %v: error is %v", name, index, signers, err)
				}
			}
		}
	}
}

func TestCheckpointOfAnotherClusterOrEpochIsRejected(t *testing.T) {
	managers := newTrust(t, "a").Current()
	otherCluster, otherEpoch := newCheckpoint(managers), newCheckpoint(managers)
	otherCluster.ClusterID[0]++
	otherEpoch.Epoch++
	for _, checkpoint := range []certificate.Checkpoint{otherCluster, otherEpoch} {
		if _, err := managers.VerifyCommit(signCommit(managers, checkpoint, 0, 1, 2)); err == nil {
			t.Errorf("checkpoint %+v was accepted", checkpoint)
		}
	}
}

func TestInvalidManagerSetIsRejectedEvenIfCertified(t *testing.T) {
	managers := newTrust(t, "a").Current()
	for name, edit := range map[string]func(*api.ManagerSet){
		"same epoch":      func(set *api.ManagerSet) { set.Epoch = 1 },
		"skipped epoch":   func(set *api.ManagerSet) { set.Epoch = 3 },
		"three managers":  func(set *api.ManagerSet) { set.Managers = set.Managers[:3] },
		"five managers":   func(set *api.ManagerSet) { set.Managers = append(set.Managers, newManagerSet(9).Managers[0]) },
		"nil manager":     func(set *api.ManagerSet) { set.Managers[1] = nil },
		"repeated key":    func(set *api.ManagerSet) { set.Managers[3].SigningKey = set.Managers[0].SigningKey },
		"short key":       func(set *api.ManagerSet) { set.Managers[0].SigningKey = []byte{1} },
		"small-order key": func(set *api.ManagerSet) { set.Managers[0].SigningKey = make([]byte, 32) },
	} {
		next := newManagerSet(2)
		edit(next)
		if _, err := managers.VerifyReconfiguration(signReconfiguration(managers, next)); err == nil {
			t.Errorf("%s: the reconfiguration was accepted", name)
		}
	}
	ordinary := &api.Reconfiguration{Certificate: signCommit(managers, newCheckpoint(managers), 0, 1, 2), NextManagers: newManagerSet(2)}
	if _, err := managers.VerifyReconfiguration(ordinary); err == nil {
		t.Error("a certificate that names no next set was accepted as a reconfiguration")
	}
}

func TestTrustFollowsReconfigurationsOneEpochAtATime(t *testing.T) {
	first := newTrust(t, "a")
	fourth := extendTrust(t, first, 3)
	reconfigurations := fourth.ListReconfigurationsSince(1)
	if _, err := first.Extend(reconfigurations[1:]...); err == nil {
		t.Error("Extend accepted a chain without its first reconfiguration")
	}
	if _, err := newTrust(t, "b").Extend(reconfigurations...); err == nil {
		t.Error("Extend accepted the reconfigurations of another cluster")
	}
	if same, err := fourth.Extend(reconfigurations...); same != fourth || err != nil {
		t.Errorf("Extend with known reconfigurations returned a new chain, or error %v", err)
	}
	for epoch, expected := range map[uint64]int{0: 3, 1: 3, 3: 1, 4: 0, 1 << 63: 0} {
		if count := len(fourth.ListReconfigurationsSince(epoch)); count != expected {
			t.Errorf("ListReconfigurationsSince(%d) has %d reconfigurations, expected %d", epoch, count, expected)
		}
	}
	text, _ := fourth.MarshalText()
	var decoded certificate.Trust
	if err := decoded.UnmarshalText(text); err != nil || decoded.Current().Hash() != fourth.Current().Hash() {
		t.Fatalf("UnmarshalText returned another manager set, or error %v", err)
	}
	for epoch := range uint64(6) {
		if managers, err := decoded.GetManagers(epoch); (err == nil) != (epoch >= 1 && epoch <= 4) || err == nil && managers.Epoch() != epoch {
			t.Errorf("GetManagers(%d) returned another epoch, or error %v", epoch, err)
		}
	}
	if first.Current().Epoch() != 1 {
		t.Error("Extend modified its receiver")
	}
}

func TestTrustKeepsNoUnverifiedBytesOfAReconfiguration(t *testing.T) {
	trust := newTrust(t, "a")
	expected := len(extendTrust(t, trust, 1).Encode())
	unknownField := append([]byte{0xfa, 0x07, 0x80, 0x08}, make([]byte, 1024)...)
	for name, pad := range map[string]func(*api.Reconfiguration){
		"fourth signature": func(reconfiguration *api.Reconfiguration) {
			reconfiguration.Certificate.Signatures = append(reconfiguration.Certificate.Signatures, &api.Signature{Signature: make([]byte, 1024)})
		},
		"reconfiguration": func(reconfiguration *api.Reconfiguration) { reconfiguration.ProtoReflect().SetUnknown(unknownField) },
		"certificate": func(reconfiguration *api.Reconfiguration) {
			reconfiguration.Certificate.ProtoReflect().SetUnknown(unknownField)
		},
		"signature": func(reconfiguration *api.Reconfiguration) {
			reconfiguration.Certificate.Signatures[0].ProtoReflect().SetUnknown(unknownField)
		},
		"set": func(reconfiguration *api.Reconfiguration) {
			reconfiguration.NextManagers.ProtoReflect().SetUnknown(unknownField)
		},
		"manager": func(reconfiguration *api.Reconfiguration) {
			reconfiguration.NextManagers.Managers[0].ProtoReflect().SetUnknown(unknownField)
		},
	} {
		reconfiguration := signReconfiguration(trust.Current(), newManagerSet(2))
		pad(reconfiguration)
		extended, err := trust.Extend(reconfiguration)
		if err != nil {
			t.Fatalf("padded %s: %v", name, err)
		}
		if size := len(extended.Encode()); size != expected || !extended.Current().Set().EqualVT(newManagerSet(2)) {
			t.Errorf("padded %s: the chain has %d bytes, expected %d, or the set keeps the padding", name, size, expected)
		}
	}
}
