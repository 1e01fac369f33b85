package secret

import (
	"bytes"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// This file has the signed messages of a Handover. An error here concerns a whole batch, and never means that a version is malformed.

func signBatch(key *certificate.PrivateKey, scope certificate.Scope, batch api.Message) *api.SignedBatch {
	encoded := api.Encode(batch)
	return &api.SignedBatch{Batch: encoded, Signature: key.Sign(scope, encoded)}
}

// openBatch decodes signed into batch, if manager signer of managers has signed it.
func openBatch(managers *certificate.Managers, signer int, domain certificate.Domain, signed *api.SignedBatch, batch api.GeneratedMessage) error {
	// The client relays signed with its unknown fields. A member that refused an oversized request would be reported in the signer's stead.
	if size := signed.SizeVT(); size > maxBatchBytes {
		return fmt.Errorf("it has %d bytes, limit %d", size, maxBatchBytes)
	}
	if !managers.VerifySignature(uint32(signer), domain, signed.GetBatch(), signed.GetSignature()) {
		return errors.New("its signature is invalid")
	}
	return api.DecodeBounded(signed.GetBatch(), batch)
}

// SignDealings returns the batch of dealings, which key, a survivor's current one, signs.
func (h Handover) SignDealings(key *certificate.PrivateKey, dealings []*api.Dealing) *api.SignedBatch {
	currentHash, stagedHash := h.Current.Hash(), h.Staged.Hash()
	return signBatch(key, h.Current.Scope(certificate.DomainDealing), &api.DealingBatch{CurrentSetHash: currentHash[:], StagedSetHash: stagedHash[:], Dealings: dealings})
}

// VerifyDealings returns the dealings in signed, if the manager dealer has signed them for this handover.
func (h Handover) VerifyDealings(dealer int, signed *api.SignedBatch) ([]*api.Dealing, error) {
	batch, currentHash, stagedHash := &api.DealingBatch{}, h.Current.Hash(), h.Staged.Hash()
	err := openBatch(h.Current, dealer, certificate.DomainDealing, signed, batch)
	switch {
	case err != nil:
	case !bytes.Equal(batch.CurrentSetHash, currentHash[:]) || !bytes.Equal(batch.StagedSetHash, stagedHash[:]):
		err = errors.New("it is for other manager sets")
	case len(batch.Dealings) > api.MaxDealings:
		err = fmt.Errorf("it has %d dealings, limit %d", len(batch.Dealings), api.MaxDealings)
	case slices.ContainsFunc(batch.Dealings, func(dealing *api.Dealing) bool { return len(dealing.Digest) != len(certificate.Hash{}) }):
		err = errors.New("a digest has the wrong size")
	}
	if err != nil {
		return nil, fmt.Errorf("the batch of dealings of manager %q: %w", h.Current.Set().Managers[dealer].Name, err)
	}
	return batch.Dealings, nil
}

func hashDealings(signed []*api.SignedBatch) []byte {
	var digests [][]byte
	for _, batch := range signed {
		digests = append(digests, new(sha256.Sum256(batch.GetBatch()))[:])
	}
	return new(certificate.HashTagged("quorate/secret-dealings/v1", digests...))[:]
}

func isSameVersion(a, b *api.Dealing) bool {
	return a.Name == b.Name && bytes.Equal(a.Digest, b.Digest)
}

// AcceptDealings returns the response of the staged manager member, whose staged keys are signingKey and sealingKey, to the
// batches of the dealers.
func (h Handover) AcceptDealings(
	signingKey *certificate.PrivateKey, sealingKey hpke.PrivateKey, member int, signed []*api.SignedBatch,
) (*api.SignedBatch, error) {
	if len(signed) != survivorCount {
		return nil, fmt.Errorf("the request has %d batches of dealings, expected %d", len(signed), survivorCount)
	}
	var batches [survivorCount][]*api.Dealing
	for position, dealer := range h.ListDealers() {
		var err error
		if batches[position], err = h.VerifyDealings(dealer, signed[position]); err != nil {
			return nil, err
		}
		if !slices.EqualFunc(batches[0], batches[position], isSameVersion) {
			return nil, errors.New("the batches of dealings are for different versions")
		}
	}
	response := &api.AcceptanceBatch{DealingsHash: hashDealings(signed)}
	for index := range batches[0] {
		sealed, err := h.combineDealings(sealingKey, member, [...]*api.Dealing{batches[0][index], batches[1][index], batches[2][index]})
		acceptance := &api.Acceptance{SealedShare: sealed}
		if err != nil {
			acceptance.Problem = err.Error()
		}
		response.Acceptances = append(response.Acceptances, acceptance)
	}
	return signBatch(signingKey, h.Staged.Scope(certificate.DomainAcceptance), response), nil
}

// VerifyAcceptances returns the acceptances in signed, if the staged manager member has signed them for exactly dealings, each
// batch of which has versionCount. The shares of members that have combined different dealings would not lie on one line.
func (h Handover) VerifyAcceptances(member int, signed *api.SignedBatch, dealings []*api.SignedBatch, versionCount int) ([]*api.Acceptance, error) {
	batch := &api.AcceptanceBatch{}
	err := openBatch(h.Staged, member, certificate.DomainAcceptance, signed, batch)
	switch {
	case err != nil:
	case !bytes.Equal(batch.DealingsHash, hashDealings(dealings)) || len(batch.Acceptances) != versionCount:
		err = errors.New("it is for other dealings")
	case slices.ContainsFunc(batch.Acceptances, func(acceptance *api.Acceptance) bool {
		return acceptance.Problem == "" && len(acceptance.SealedShare) != SealedKeyBytes
	}):
		err = errors.New("a sealed share has the wrong size")
	}
	if err != nil {
		return nil, fmt.Errorf("the batch of new shares of manager %q: %w", h.Staged.Set().Managers[member].Name, err)
	}
	return batch.Acceptances, nil
}
