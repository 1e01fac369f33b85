package secret

import (
	"crypto/rand"
	"encoding/hex"
	"errors"

	"github.com/cloudflare/circl/group"

	"github.com/quorate/quorate/certificate"
)

// A fingerprint lets any operator who may write a secret test whether it has a given value, without learning the value
// and without showing the guess to a manager. It is an oblivious pseudorandom function of the value under the data key:
// a hash of the value's point, multiplied by that key. Only two managers together can multiply by the key, so the
// holder of a fingerprint and one share cannot try guesses offline.

func hashToPoint(value []byte) group.Element {
	return group.Ristretto255.HashToElement(value, []byte("quorate/secret-fingerprint-point/v1"))
}

func encodePoint(point group.Element) []byte {
	encoded, _ := point.MarshalBinary() // Encoding a ristretto255 element cannot fail.
	return encoded
}

// formatFingerprint hashes keyedPoint, so that a manager who reads the fingerprint cannot forge a matching response.
func formatFingerprint(keyedPoint group.Element, value []byte) string {
	// Points have a fixed size, so the concatenation is unambiguous.
	digest := certificate.HashTagged("quorate/secret-fingerprint/v1", encodePoint(keyedPoint), value)
	return hex.EncodeToString(digest[:])
}

func computeFingerprint(dataKey group.Scalar, value []byte) string {
	return formatFingerprint(group.Ristretto255.NewElement().Mul(hashToPoint(value), dataKey), value)
}

// Comparison is the operator's side of one test of a value against a fingerprint.
type Comparison struct {
	value []byte
	blind group.Scalar
}

// NewComparison returns a comparison of value, and the request for each manager, which is a uniformly random point.
func NewComparison(value []byte) (comparison Comparison, request []byte) {
	blind := group.Ristretto255.RandomNonZeroScalar(rand.Reader)
	return Comparison{value, blind}, encodePoint(group.Ristretto255.NewElement().Mul(hashToPoint(value), blind))
}

// EvaluateComparison returns a manager's response to request, from the result of OpenShare.
func EvaluateComparison(share, request []byte) ([]byte, error) {
	scalar, point := group.Ristretto255.NewScalar(), group.Ristretto255.NewElement()
	if scalar.UnmarshalBinary(share) != nil || point.UnmarshalBinary(request) != nil {
		return nil, errors.New("the share is no ristretto255 scalar, or the request no element")
	}
	return encodePoint(point.Mul(point, scalar)), nil
}

// Matches reports whether two of responses, which are by manager index, show that the value has fingerprint. A false
// response cannot make it true. If it is false for three responses, two of which are honest, the value differs.
func (c Comparison) Matches(fingerprint string, responses [certificate.ManagerCount][]byte) bool {
	var points [certificate.ManagerCount]group.Element
	for index, response := range responses {
		point := group.Ristretto255.NewElement()
		if point.UnmarshalBinary(response) != nil {
			continue
		}
		for otherIndex, other := range points {
			if other != nil && formatFingerprint(c.combinePair(index, point, otherIndex, other), c.value) == fingerprint {
				return true
			}
		}
		points[index] = point
	}
	return false
}

// combinePair interpolates the responses of two managers at 0, and removes the blind.
func (c Comparison) combinePair(firstIndex int, first group.Element, secondIndex int, second group.Element) group.Element {
	firstID, secondID := getShareID(firstIndex), getShareID(secondIndex)
	// The line through (a, A) and (b, B) has the value (b*A - a*B) / (b - a) at 0.
	numerator := group.Ristretto255.NewElement().Mul(second, firstID)
	numerator.Neg(numerator)
	numerator.Add(numerator, group.Ristretto255.NewElement().Mul(first, secondID))
	denominator := group.Ristretto255.NewScalar().Sub(secondID, firstID)
	denominator.Mul(denominator, c.blind)
	return numerator.Mul(numerator, denominator.Inv(denominator))
}
