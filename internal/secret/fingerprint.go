package secret

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/oprf"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// A fingerprint lets an operator who may write a secret test whether it has a given value, without showing that value to
// a manager. It holds the data key and the payload's nonce, encrypted under the output of an oblivious pseudorandom
// function (RFC 9497) of the value. The function's key is the data key, so an evaluation needs two managers, and the
// holder of a fingerprint and one share cannot try guesses offline.
//
// An operator with the right value opens the fingerprint, encrypts the value again, and compares the result with the
// payload's certified digest. A match therefore depends neither on the managers nor on whoever wrote the fingerprint.

var fingerprintSuite = oprf.SuiteRistretto255

// hashValue returns the function's input, because RFC 9497 limits that to 64 KiB.
func hashValue(value []byte) []byte {
	digest := certificate.HashTagged("quorate/secret-fingerprint-input/v1", value)
	return digest[:]
}

func newFingerprintServer(encodedScalar []byte) (oprf.Server, error) {
	var key oprf.PrivateKey
	if err := key.UnmarshalBinary(fingerprintSuite, encodedScalar); err != nil {
		return oprf.Server{}, fmt.Errorf("decode a data key or share: %w", err)
	}
	return oprf.NewServer(fingerprintSuite, &key), nil
}

func newFingerprintCipher(functionOutput []byte) (cipher.AEAD, error) {
	key := certificate.HashTagged("quorate/secret-fingerprint-key/v1", functionOutput)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// sealFingerprint returns the fingerprint of value, which payload holds under dataKey.
func sealFingerprint(dataKey group.Scalar, value []byte, payload *api.SecretPayload) (string, error) {
	server, err := newFingerprintServer(encodeScalar(dataKey))
	if err != nil {
		return "", err
	}
	output, err := server.FullEvaluate(hashValue(value))
	if err != nil {
		return "", err
	}
	fingerprintCipher, err := newFingerprintCipher(output)
	if err != nil {
		return "", err
	}
	plaintext := slices.Concat(encodeScalar(dataKey), payload.Ciphertext[:nonceBytes])
	return base64.RawURLEncoding.EncodeToString(fingerprintCipher.Seal(nil, nil, plaintext, nil)), nil
}

// Comparison is the operator's side of one test of a value against a version of a secret.
type Comparison struct {
	name     string
	version  *api.SecretVersionInfo
	value    []byte
	blinding *oprf.FinalizeData
}

// NewComparison returns a comparison of value with a certified version of the secret name, and the request for each
// manager, which is a uniformly random point.
func NewComparison(name string, version *api.SecretVersionInfo, value []byte) (*Comparison, []byte, error) {
	blinding, blinded, err := oprf.NewClient(fingerprintSuite).Blind([][]byte{hashValue(value)})
	if err != nil {
		return nil, nil, err
	}
	request, err := blinded.Elements[0].MarshalBinary()
	return &Comparison{name, version, value, blinding}, request, err
}

// EvaluateComparison returns a manager's response to request, from the result of OpenShare. For a share that is
// absent or malformed, the response is empty and matches nothing, so that the secret gets a new value. An error would let
// the writer of such shares block every later deploy.
func EvaluateComparison(share, request []byte) ([]byte, error) {
	server, shareErr := newFingerprintServer(share)
	if shareErr != nil {
		return nil, nil //nolint:nilerr // See above.
	}
	point := group.Ristretto255.NewElement()
	if err := point.UnmarshalBinary(request); err != nil {
		return nil, fmt.Errorf("blinded_value is no ristretto255 element: %w", err)
	}
	evaluation, err := server.Evaluate(&oprf.EvaluationRequest{Elements: []oprf.Blinded{point}})
	if err != nil {
		return nil, err
	}
	return evaluation.Elements[0].MarshalBinary()
}

// Matches reports whether two of responses, which are by manager index, prove that the version has the value. No false
// response or fingerprint can make it true. If it is false for three responses, two of which are honest, the value
// differs or fingerprint is not that of the version.
func (c *Comparison) Matches(fingerprint string, responses [certificate.ManagerCount][]byte) bool {
	sealed, err := base64.RawURLEncoding.DecodeString(fingerprint)
	if err != nil {
		return false
	}
	var points [certificate.ManagerCount]group.Element
	for index, response := range responses {
		point := group.Ristretto255.NewElement()
		if point.UnmarshalBinary(response) != nil {
			continue
		}
		for otherIndex, other := range points {
			if other != nil && c.matchesEvaluation(sealed, interpolatePair(index, point, otherIndex, other)) {
				return true
			}
		}
		points[index] = point
	}
	return false
}

func (c *Comparison) matchesEvaluation(sealedFingerprint []byte, evaluated group.Element) bool {
	evaluation := &oprf.Evaluation{Elements: []oprf.Evaluated{evaluated}}
	outputs, err := oprf.NewClient(fingerprintSuite).Finalize(c.blinding, evaluation)
	if err != nil {
		return false
	}
	fingerprintCipher, err := newFingerprintCipher(outputs[0])
	if err != nil {
		return false
	}
	plaintext, err := fingerprintCipher.Open(nil, nil, sealedFingerprint, nil)
	if err != nil || len(plaintext) != scalarBytes+nonceBytes {
		return false
	}
	encodedKey, nonce := plaintext[:scalarBytes], plaintext[scalarBytes:]
	// Workers can decrypt the payload only if the managers' shares are those of this key.
	server, err := newFingerprintServer(encodedKey)
	return err == nil && server.VerifyFinalize(hashValue(c.value), outputs[0]) && c.reproducesDigest(encodedKey, nonce)
}

// reproducesDigest reports whether the value, encrypted with encodedKey and nonce, gives the version's payload. The
// ciphertext never leaves this function, so the second use of nonce reveals nothing.
func (c *Comparison) reproducesDigest(encodedKey, nonce []byte) bool {
	dataKey := group.Ristretto255.NewScalar()
	if dataKey.UnmarshalBinary(encodedKey) != nil {
		return false
	}
	block, err := newValueBlockCipher(dataKey)
	if err != nil {
		return false
	}
	valueCipher, err := cipher.NewGCM(block)
	if err != nil {
		return false
	}
	digest := Digest(&api.SecretPayload{
		FormatVersion:     FormatVersion,
		Ciphertext:        valueCipher.Seal(bytes.Clone(nonce), nonce, c.value, []byte(c.name)),
		KeyCommitment:     commitToKey(dataKey),
		RecoverySealedKey: c.version.GetRecoverySealedKey(),
	})
	return bytes.Equal(digest[:], c.version.GetDigest())
}

// interpolatePair combines the evaluations under two managers' shares into the evaluation under the data key.
func interpolatePair(firstIndex int, first group.Element, secondIndex int, second group.Element) group.Element {
	firstID, secondID := getShareID(firstIndex), getShareID(secondIndex)
	// The line through (a, A) and (b, B) has the value (b*A - a*B) / (b - a) at 0.
	numerator := group.Ristretto255.NewElement().Mul(second, firstID)
	numerator.Neg(numerator)
	numerator.Add(numerator, group.Ristretto255.NewElement().Mul(first, secondID))
	denominator := group.Ristretto255.NewScalar().Sub(secondID, firstID)
	return numerator.Mul(numerator, denominator.Inv(denominator))
}
