package certificate_test

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quorate/quorate/certificate"
)

var testScope = certificate.Scope{Domain: certificate.DomainBlockVote, ClusterID: certificate.Hash{1}, Epoch: 2}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point)
}

// listSmallOrderEncodings returns the 8 canonical and the 6 non-canonical encodings of points of small order.
func listSmallOrderEncodings() (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, encodePoint(point))
	}
	// The field prime p is ed ff ... ff 7f. These are y = p, y = p+1, and x = -0 with y = 1 or y = p-1.
	for _, ends := range [][2]byte{{0xed, 0x7f}, {0xed, 0xff}, {0xee, 0x7f}, {0xee, 0xff}, {0xec, 0xff}} {
		encoding := [32]byte(slices.Repeat([]byte{0xff}, 32))
		encoding[0], encoding[31] = ends[0], ends[1]
		encodings = append(encodings, encoding)
	}
	return append(encodings, [32]byte{0: 1, 31: 0x80})
}

// signWithTorsion signs by hand, with points of small order added to the key and to the nonce.
func signWithTorsion(message []byte, keyTorsion, nonceTorsion *curve.EdwardsPoint) (certificate.PublicKey, []byte) {
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890)
	multiply := func(factor *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
		point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return encodePoint(point.Add(point, torsion))
	}
	key, commitment := multiply(secret, keyTorsion), multiply(nonce, nonceTorsion)
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:], []byte(testScope.Domain), []byte{0}, testScope.ClusterID[:],
		binary.BigEndian.AppendUint64(nil, testScope.Epoch), message))
	response, _ := scalar.NewFromBytesModOrderWide(digest[:])
	encoded, _ := response.Add(response.Mul(response, secret), nonce).MarshalBinary()
	return key, slices.Concat(commitment[:], encoded)
}

// addGroupOrder returns signature with the non-canonical scalar S + L.
func addGroupOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := slices.Clone(signature[32:])
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	return slices.Concat(signature[:32], response)
}

// verifyEverywhere returns the verdict of PublicKey.Verify, and checks that all other verifiers agree.
func verifyEverywhere(t *testing.T, key certificate.PublicKey, message, signature []byte) bool {
	t.Helper()
	verdict := key.Verify(testScope, message, signature)
	verifier, err := certificate.NewVerifier(key)
	if err != nil {
		if verdict {
			t.Fatalf("key %x verifies a signature, but NewVerifier returned %v", key, err)
		}
		return false
	}
	if verifier.Verify(testScope, message, signature) != verdict {
		t.Fatalf("key %x, signature %x: Verifier disagrees with the verdict %t", key, signature, verdict)
	}
	other := newKey(1, 0)
	otherVerifier, _ := certificate.NewVerifier(other.Public())
	otherSignature := other.Sign(testScope, nil)
	for _, others := range [][]bool{{}, {true, true}, {true, false}} {
		var batch certificate.Batch
		for _, isValid := range others {
			scope := testScope
			if !isValid {
				scope.Epoch++
			}
			batch.Add(otherVerifier, scope, nil, otherSignature)
		}
		batch.Add(verifier, testScope, message, signature)
		if actual, expected := batch.Verify(), slices.Concat(others, []bool{verdict}); !slices.Equal(actual, expected) {
			t.Fatalf("key %x, signature %x: batch verdicts are %v, expected %v", key, signature, actual, expected)
		}
	}
	return verdict
}

func TestAllVerifiersAgreeOnSmallOrderAndNonCanonicalSignatures(t *testing.T) {
	message := []byte("message")
	expectVerdict := func(expected bool, key certificate.PublicKey, message, signature []byte) {
		t.Helper()
		if verifyEverywhere(t, key, message, signature) != expected {
			t.Errorf("key %x, signature %x: the verdict is not %t, as ZIP 215 requires", key, signature, expected)
		}
	}
	for _, key := range listSmallOrderEncodings() {
		for _, commitment := range listSmallOrderEncodings() {
			expectVerdict(true, key, message, slices.Concat(commitment[:], make([]byte, 32)))
		}
	}
	for _, keyTorsion := range curve.EIGHT_TORSION {
		for _, nonceTorsion := range curve.EIGHT_TORSION {
			key, signature := signWithTorsion(message, keyTorsion, nonceTorsion)
			expectVerdict(true, key, message, signature)
			expectVerdict(false, key, []byte("other"), signature)
			expectVerdict(false, key, message, addGroupOrder(signature))
		}
	}
	key := newKey(1, 1)
	signature := key.Sign(testScope, message)
	for _, malformed := range [][]byte{nil, signature[:63], append(slices.Clone(signature), 0)} {
		expectVerdict(false, key.Public(), message, malformed)
	}
}

func TestParsePublicKeyRefusesWeakAndNonCanonicalKeys(t *testing.T) {
	// y = p+3 is on the curve and not of small order. y = 2 is not on the curve.
	nonCanonical := [32]byte(slices.Repeat([]byte{0xff}, 32))
	nonCanonical[0], nonCanonical[31] = 0xf0, 0x7f
	for _, encoding := range append(listSmallOrderEncodings(), nonCanonical, [32]byte{2}) {
		if _, err := certificate.ParsePublicKey(encoding[:]); err == nil {
			t.Errorf("key %x was accepted", encoding)
		}
	}
	expected := newKey(1, 1).Public()
	var actual certificate.PublicKey
	if err := actual.UnmarshalText([]byte(expected.String())); err != nil || actual != expected {
		t.Errorf("UnmarshalText returned %s and %v, expected %s", actual, err, expected)
	}
}
