package secret

import (
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// This file has the arithmetic of one version in a Handover. docs/internals/resharing.md has the protocol and its argument.

// survivorCount is the number of dealers. With one fault, two are honest, and their shares determine the line.
const survivorCount = certificate.ManagerCount - 1

// Handover is the transfer of the secrets from the current manager set to the staged one, without the recovery key. Each party must
// take its fields from the committed state.
type Handover struct {
	Current, Staged *certificate.Managers
	// ReplacedIndex is the index of the manager that leaves, and that deals nothing.
	ReplacedIndex int
}

// ListDealers returns the indexes of the survivors, in order.
func (h Handover) ListDealers() (indexes []int) {
	for index := range certificate.ManagerCount {
		if index != h.ReplacedIndex {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// formatSubshareInfo puts name last, because it is the only field that can contain a space.
func (h Handover) formatSubshareInfo(dealer, member int, dealing *api.Dealing) string {
	return fmt.Sprintf("quorate/secret-subshare/v1 %s %s %s %d %d %x %s",
		h.Current.ClusterID(), h.Current.Hash(), h.Staged.Hash(), dealer, member, dealing.Digest, dealing.Name)
}

func eraseScalars(scalars ...group.Scalar) {
	for _, scalar := range scalars {
		scalar.Set(group.Ristretto255.NewScalar())
	}
}

func encodeElement(element group.Element) []byte {
	encoded, _ := element.MarshalBinary() // Encoding a ristretto255 element cannot fail.
	return encoded
}

// Deal splits share, the result of OpenShare for the manager dealer, among the staged managers, and overwrites it with zeros. A
// share that is nil or no scalar gives a dealing without points, which no member accepts.
func (h Handover) Deal(dealer int, name string, digest, share []byte) (*api.Dealing, error) {
	// The slope and one subshare reveal the share. Package secretsharing would keep copies of them that nothing can overwrite.
	value, slope, subshare := group.Ristretto255.NewScalar(), group.Ristretto255.RandomNonZeroScalar(rand.Reader), group.Ristretto255.NewScalar()
	defer eraseScalars(value, slope, subshare)
	defer clear(share)
	dealing := &api.Dealing{Name: name, Digest: digest}
	if isScalar := value.UnmarshalBinary(share) == nil; !isScalar {
		return dealing, nil
	}
	dealing.SharePoint = encodeElement(group.Ristretto255.NewElement().MulGen(value))
	dealing.SlopePoint = encodeElement(group.Ristretto255.NewElement().MulGen(slope))
	for member, manager := range h.Staged.Set().Managers {
		subshare.Mul(slope, getShareID(member))
		plaintext := encodeScalar(subshare.Add(subshare, value))
		sealed, err := SealTo(manager.SealingKey, h.formatSubshareInfo(dealer, member, dealing), plaintext)
		if clear(plaintext); err != nil {
			return nil, fmt.Errorf("staged sealing key of manager %q: %w", manager.Name, err)
		}
		dealing.SealedSubshares = append(dealing.SealedSubshares, sealed)
	}
	return dealing, nil
}

// openSubshare returns the subshare of member in dealing, if it lies on the dealing's line, and the point of the dealer's share.
func (h Handover) openSubshare(sealingKey hpke.PrivateKey, dealer, member int, dealing *api.Dealing) (group.Scalar, group.Element, error) {
	sharePoint, slopePoint := group.Ristretto255.NewElement(), group.Ristretto255.NewElement()
	if sharePoint.UnmarshalBinary(dealing.SharePoint) != nil || slopePoint.UnmarshalBinary(dealing.SlopePoint) != nil ||
		len(dealing.SealedSubshares) != certificate.ManagerCount {
		return nil, nil, errors.New("has dealt no share")
	}
	plaintext, err := OpenFrom(sealingKey, h.formatSubshareInfo(dealer, member, dealing), dealing.SealedSubshares[member])
	defer clear(plaintext)
	subshare := secretsharing.Share{ID: getShareID(member), Value: group.Ristretto255.NewScalar()}
	if err != nil || subshare.Value.UnmarshalBinary(plaintext) != nil ||
		!secretsharing.Verify(threshold, subshare, secretsharing.SecretCommitment{sharePoint, slopePoint}) {
		return nil, nil, errors.New("has dealt a false subshare")
	}
	return subshare.Value, sharePoint, nil
}

var errNotCollinear = errors.New("the survivors' shares are not those of one key: the secret's writer or one survivor is faulty")

// combineDealings returns the new share of member, sealed to itself. dealings are those of ListDealers, for one name and digest.
func (h Handover) combineDealings(sealingKey hpke.PrivateKey, member int, dealings [survivorCount]*api.Dealing) ([]byte, error) {
	var subshares [survivorCount]secretsharing.Share
	var points [survivorCount]group.Element
	dealers := h.ListDealers()
	for position, dealer := range dealers {
		subshare, point, err := h.openSubshare(sealingKey, dealer, member, dealings[position])
		if err != nil {
			return nil, fmt.Errorf("manager %q %w", h.Current.Set().Managers[dealer].Name, err)
		}
		defer eraseScalars(subshare)
		// As a function of the dealer, the subshares of one member interpolate to the new line's value for that member.
		subshares[position], points[position] = secretsharing.Share{ID: getShareID(dealer), Value: subshare}, point
	}
	// Two lines through the first point are equal if they also meet at 0, which is no manager's ID.
	if !interpolatePair(dealers[0], points[0], dealers[1], points[1]).IsEqual(interpolatePair(dealers[0], points[0], dealers[2], points[2])) {
		return nil, errNotCollinear
	}
	share, err := secretsharing.Recover(threshold, subshares[:threshold+1])
	if err != nil {
		return nil, err
	}
	plaintext := encodeScalar(share)
	defer eraseScalars(share)
	defer clear(plaintext)
	info := formatShareInfo(h.Staged, member, dealings[0].Name, certificate.Hash(dealings[0].Digest))
	return SealTo(h.Staged.Set().Managers[member].SealingKey, info, plaintext)
}
