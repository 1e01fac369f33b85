package secret_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

// handoverFixture is the replacement of one manager in a cluster with the secret "db".
type handoverFixture struct {
	secret.Handover
	t             *testing.T
	current, next *linktest.Epoch
	stored        sealedSecret
}

func newHandoverFixture(t *testing.T, current *linktest.Epoch, stored sealedSecret, replacedIndex int) *handoverFixture {
	next := current.Replace(t, replacedIndex, current.Trust.Current().Epoch())
	return &handoverFixture{secret.Handover{Current: current.Trust.Current(), Staged: next.Trust.Current(), ReplacedIndex: replacedIndex}, t, current, next, stored}
}

func (f *handoverFixture) deal(dealer int, share []byte) *api.Dealing {
	dealing, err := f.Deal(dealer, "db", f.stored.digest[:], share)
	require.NoError(f.t, err)
	return dealing
}

func (f *handoverFixture) sign(dealer int, dealings ...*api.Dealing) *api.SignedBatch {
	return f.SignDealings(f.current.SigningKeys[dealer], dealings)
}

func (f *handoverFixture) dealHonestly() (batches []*api.SignedBatch) {
	shares := f.stored.openShares(f.t, f.current)
	for _, dealer := range f.ListDealers() {
		batches = append(batches, f.sign(dealer, f.deal(dealer, shares[dealer])))
		require.Equal(f.t, make([]byte, len(shares[dealer])), shares[dealer], "the share after the dealing")
	}
	return batches
}

func (f *handoverFixture) respond(member int, batches []*api.SignedBatch) (*api.SignedBatch, error) {
	return f.AcceptDealings(f.next.SigningKeys[member], f.next.SealingKeys[member], member, batches)
}

// accept returns the secret with its new shares, and each member's problem.
func (f *handoverFixture) accept(batches []*api.SignedBatch) (reshared sealedSecret, problems [certificate.ManagerCount]string) {
	reshared = sealedSecret{f.stored.payload, f.stored.digest, &api.SecretShares{}}
	for member := range problems {
		signed, err := f.respond(member, batches)
		require.NoError(f.t, err)
		acceptances, err := f.VerifyAcceptances(member, signed, batches, 1)
		require.NoError(f.t, err)
		reshared.shares.SealedShares, problems[member] = append(reshared.shares.SealedShares, acceptances[0].SealedShare), acceptances[0].Problem
	}
	return reshared, problems
}

func (s sealedSecret) isRevealedBy(firstIndex int, first []byte, secondIndex int, second []byte) bool {
	var shares [certificate.ManagerCount][]byte
	shares[firstIndex], shares[secondIndex] = first, second
	value, err := secret.Combine("db", s.payload, s.digest[:], shares)
	return err == nil && bytes.Equal(value, []byte("value"))
}

func TestAnyTwoDealtSharesRecoverTheValueAndNoneCombinesWithAnotherRun(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	stored := sealSecret(t, epoch, []byte("value"))
	for replacedIndex := range certificate.ManagerCount {
		f := newHandoverFixture(t, epoch, stored, replacedIndex)
		reshared, problems := f.accept(f.dealHonestly())
		require.Zero(t, problems)
		repeated, _ := f.accept(f.dealHonestly())
		oldShares, newShares, repeatedShares := stored.openShares(t, epoch), reshared.openShares(t, f.next), repeated.openShares(t, f.next)
		for first := range certificate.ManagerCount {
			for second := range certificate.ManagerCount {
				require.Equal(t, first != second, stored.isRevealedBy(first, newShares[first], second, newShares[second]), "new shares %d and %d", first, second)
				require.False(t, stored.isRevealedBy(first, oldShares[first], second, newShares[second]), "old share %d and new share %d", first, second)
				require.False(t, stored.isRevealedBy(first, repeatedShares[first], second, newShares[second]), "shares %d and %d of two runs", first, second)
			}
		}
		epoch, stored = f.next, reshared
	}
}

func TestNoFalseDealingIsAccepted(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	f := newHandoverFixture(t, epoch, sealSecret(t, epoch, []byte("value")), 1)
	const victim = 1
	for position, dealer := range f.ListDealers() {
		dealTrueShare := func() *api.Dealing { return f.deal(dealer, f.stored.openShares(t, epoch)[dealer]) }
		for name, attack := range map[string]struct {
			forge           func(dealing *api.Dealing) *api.Dealing
			expectedProblem string
		}{
			"a consistent dealing of another share": {func(*api.Dealing) *api.Dealing {
				return f.deal(dealer, sealSecret(t, epoch, nil).openShares(t, epoch)[dealer])
			}, "not those of one key"},
			"a subshare of another line": {func(dealing *api.Dealing) *api.Dealing {
				dealing.SealedSubshares[victim] = dealTrueShare().SealedSubshares[victim]
				return dealing
			}, "false subshare"},
			"another member's subshare": {func(dealing *api.Dealing) *api.Dealing {
				dealing.SealedSubshares[victim] = dealing.SealedSubshares[0]
				return dealing
			}, "false subshare"},
			"a copy of another dealer's dealing": {func(*api.Dealing) *api.Dealing {
				other := f.ListDealers()[(position+1)%3]
				return f.deal(other, f.stored.openShares(t, epoch)[other])
			}, "false subshare"},
			"no share":          {func(*api.Dealing) *api.Dealing { return f.deal(dealer, nil) }, "no share"},
			"too few subshares": {func(dealing *api.Dealing) *api.Dealing { dealing.SealedSubshares = nil; return dealing }, "no share"},
			"an invalid point":  {func(dealing *api.Dealing) *api.Dealing { dealing.SlopePoint[0] ^= 1; return dealing }, "no share"},
		} {
			batches := f.dealHonestly()
			batches[position] = f.sign(dealer, attack.forge(dealTrueShare()))
			reshared, problems := f.accept(batches)
			require.Contains(t, problems[victim], attack.expectedProblem, "dealer %d sends %s", dealer, name)
			require.Empty(t, reshared.shares.SealedShares[victim], "dealer %d sends %s", dealer, name)
		}
	}
}

func TestMemberNeedsOneBatchOfEachSurvivorForTheSameVersionsAndSets(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	f := newHandoverFixture(t, epoch, sealSecret(t, epoch, []byte("value")), 3)
	honest, shares := f.dealHonestly(), f.stored.openShares(t, epoch)
	otherName := f.deal(2, shares[2])
	otherName.Name = "other"
	for expectedError, replacements := range map[string][]*api.SignedBatch{
		"signature is invalid": {honest[1], f.sign(3, f.deal(3, shares[3])), {Batch: honest[2].Batch}, nil},
		"other manager sets":   {newHandoverFixture(t, epoch, f.stored, 3).dealHonestly()[2]},
		"different versions":   {f.sign(2, otherName), f.sign(2)},
		"wrong size":           {f.sign(2, &api.Dealing{Name: "db"})},
		"dealings, limit":      {f.sign(2, slices.Repeat([]*api.Dealing{otherName}, api.MaxDealings+1)...)},
	} {
		for _, third := range replacements {
			_, err := f.respond(0, []*api.SignedBatch{honest[0], honest[1], third})
			require.ErrorContains(t, err, expectedError)
		}
	}
	_, err := f.respond(0, honest[:2])
	require.ErrorContains(t, err, "expected 3")

	response, err := f.respond(0, honest)
	require.NoError(t, err)
	_, err = f.VerifyAcceptances(0, response, f.dealHonestly(), 1)
	require.ErrorContains(t, err, "other dealings")
	_, err = f.VerifyAcceptances(1, response, honest, 1)
	require.ErrorContains(t, err, "signature is invalid")
}

func TestBatchSizeLimitAdmitsTheLongestNamesAndNoPadding(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	f := newHandoverFixture(t, epoch, sealSecret(t, epoch, []byte("value")), 3)
	dealing := f.deal(0, f.stored.openShares(t, epoch)[0])
	dealing.Name = strings.Repeat("n", spec.MaxNameLength)
	largest := f.sign(0, slices.Repeat([]*api.Dealing{dealing}, api.MaxDealings)...)
	_, err := f.VerifyDealings(0, largest)
	require.NoError(t, err)

	// The signature does not cover an unknown field of the envelope.
	dealing.SlopePoint = make([]byte, 1<<20)
	largest.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), dealing.SlopePoint))
	for _, padded := range []*api.SignedBatch{f.sign(0, dealing), largest} {
		_, err = f.VerifyDealings(0, padded)
		require.ErrorContains(t, err, "bytes, limit")
	}
}
