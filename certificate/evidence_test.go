package certificate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestEvidenceProvesOnlyRealConflicts(t *testing.T) {
	set := &api.ManagerSet{Epoch: 1}
	for index := range byte(certificate.ManagerCount) {
		key := certificate.NewKeyFromSeed([32]byte{index}).Public()
		set.Managers = append(set.Managers, &api.Manager{SigningKey: key[:]})
	}
	trust, err := certificate.NewTrust(api.Encode(&api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: set}))
	require.NoError(t, err)
	sign := func(signer byte, domain certificate.Domain, message []byte) *api.SignedStatement {
		signature := certificate.NewKeyFromSeed([32]byte{signer}).Sign(trust.Current().Scope(domain), message)
		return &api.SignedStatement{Domain: string(domain), Message: message, Signature: signature}
	}
	propose := func(view, height uint64) *api.SignedStatement {
		return sign(1, certificate.DomainProposal, (&certificate.Header{View: view, Height: height}).Encode())
	}
	vote := func(view, height uint64) *api.SignedStatement {
		return sign(1, certificate.DomainBlockVote, (&certificate.Checkpoint{View: view, Height: height}).Encode())
	}
	skip := sign(1, certificate.DomainSkipVote, certificate.EncodeSkip(5))
	for name, test := range map[string]struct {
		first, second *api.SignedStatement
		expected      string
	}{
		"two proposals":          {propose(5, 1), propose(5, 2), "signed two different proposals in view 5"},
		"two block votes":        {vote(5, 1), vote(5, 2), "signed two different block votes in view 5"},
		"a skip and a vote":      {skip, vote(5, 1), "signed a block vote and a skip vote in view 5"},
		"a proposal and a skip":  {propose(5, 1), skip, "signed a proposal and a skip vote in view 5"},
		"a proposal and a vote":  {propose(5, 1), vote(5, 1), ""},
		"one vote twice":         {vote(5, 1), vote(5, 1), ""},
		"one skip twice":         {skip, skip, ""},
		"two views":              {vote(5, 1), vote(6, 1), ""},
		"another manager's skip": {vote(5, 1), sign(2, certificate.DomainSkipVote, certificate.EncodeSkip(5)), ""},
		"a report":               {vote(5, 1), sign(1, certificate.DomainReport, certificate.EncodeSkip(5)), ""},
		"a short skip":           {vote(5, 1), sign(1, certificate.DomainSkipVote, []byte{5}), ""},
		"a missing statement":    {vote(5, 1), nil, ""},
	} {
		misbehavior, err := trust.VerifyEvidence(api.Encode(&api.Evidence{
			FormatVersion: certificate.EvidenceVersion, Epoch: 1, Signer: 1, First: test.first, Second: test.second,
		}))
		if misbehavior.Description != test.expected || (err == nil) != (test.expected != "") || err == nil && misbehavior.FaultySigner != 1 {
			t.Errorf("%s gave %+v and error %v, expected %q", name, misbehavior, err, test.expected)
		}
	}
}

func TestHeaderHashIsStable(t *testing.T) {
	header := certificate.Header{
		ClusterID: certificate.Hash{1}, Epoch: 2, View: 3, Height: 4, ParentView: 5, ParentHash: certificate.Hash{6},
		PayloadSize: 7, PayloadHash: certificate.HashPayload([]byte("payload")), RejoinNonce: certificate.Hash{8},
	}
	if decoded, err := certificate.DecodeHeader(header.Encode()); err != nil || decoded != header {
		t.Fatalf("decoding gave %+v and error %v", decoded, err)
	}
	if hash := certificate.HashHeader(header.Encode()).String(); hash != "3b66b8cbaeaa29c61f7afa7082cb5291d88457979566abbcd667138314297728" {
		t.Fatalf("the hash is %s; a new encoding needs a new format version", hash)
	}
}
