package secret_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cloudflare/circl/group"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

func startComparison(payload *api.SecretPayload, guess string) (*secret.Comparison, []byte) {
	digest := secret.Digest(payload)
	version := &api.SecretVersionInfo{Digest: digest[:], RecoverySealedKey: payload.RecoverySealedKey}
	return lo.Must2(secret.NewComparison("db", version, []byte(guess)))
}

func TestAnyTwoManagersCompareAValueAndOneCannot(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	payload, sealedShares, fingerprint, err := secret.SealWithFingerprint(
		"db", []byte("value"), epoch.Trust.Current(), epoch.Trust.Genesis().RecoveryKey)
	require.NoError(t, err)
	shares := sealedSecret{payload, secret.Digest(payload), sealedShares}.openShares(t, epoch)
	for guess, isEqual := range map[string]bool{"value": true, "other": false} {
		comparison, request := startComparison(payload, guess)
		_, secondRequest := startComparison(payload, guess)
		require.NotEqual(t, request, secondRequest, "requests for one value")
		// Bit i of honestMask is set if manager i responds truthfully. The others return a valid, false point.
		for honestMask, honestCount := range map[int]int{0b0000: 0, 0b0001: 1, 0b0100: 1, 0b0011: 2, 0b0101: 2, 0b1001: 2,
			0b0110: 2, 0b1010: 2, 0b1100: 2, 0b1110: 3} {
			responses := [4][]byte{request, request, request, request}
			for index, share := range shares {
				if honestMask&(1<<index) != 0 {
					responses[index], err = secret.EvaluateComparison(share, request)
					require.NoError(t, err)
				}
			}
			require.Equal(t, isEqual && honestCount >= 2, comparison.Matches(fingerprint, responses), "%s, mask %04b", guess, honestMask)
		}
		require.False(t, comparison.Matches(fingerprint, [4][]byte{nil, {}, {1}, make([]byte, 32)}), "malformed responses")
	}
	_, err = secret.EvaluateComparison(shares[0], []byte("no point"))
	require.Error(t, err)
}

func TestMalformedShareGivesAnEmptyResponse(t *testing.T) {
	_, request := startComparison(&api.SecretPayload{}, "value")
	for _, share := range [][]byte{nil, make([]byte, 32), slices.Repeat([]byte{0xff}, 32)} {
		response, err := secret.EvaluateComparison(share, request)
		require.NoError(t, err)
		require.Empty(t, response)
	}
}

func TestEqualValuesHaveUnrelatedFingerprints(t *testing.T) {
	trust, fingerprints := linktest.NewEpoch(t).Trust, map[string]bool{}
	for range 2 {
		_, _, fingerprint, err := secret.SealWithFingerprint("db", []byte("value"), trust.Current(), trust.Genesis().RecoveryKey)
		require.NoError(t, err)
		fingerprints[fingerprint] = true
	}
	require.Len(t, fingerprints, 2)
}

func TestNoWriterMakesAnotherValueMatch(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	managers, recoveryKey := epoch.Trust.Current(), epoch.Trust.Genesis().RecoveryKey
	dataKey, otherKey := group.Ristretto255.RandomScalar(rand.Reader), group.Ristretto255.RandomScalar(rand.Reader)
	cases := map[string]struct {
		storedValue     string
		sharedKey       group.Scalar
		isMatchExpected bool
	}{
		"honest writer":                    {"value", dataKey, true},
		"fingerprint of a different value": {"other", dataKey, false},
		"shares of a different key":        {"value", otherKey, false},
	}
	for name, test := range cases {
		payload, _ := lo.Must2(secret.SealWithKey(dataKey, "db", []byte(test.storedValue), managers, recoveryKey))
		digest := secret.Digest(payload)
		sealedShares := lo.Must(secret.SplitKey(test.sharedKey, managers, "db", digest))
		fingerprint := lo.Must(secret.SealFingerprint(test.sharedKey, []byte("value"), payload))
		comparison, request := startComparison(payload, "value")
		var responses [4][]byte
		for index, share := range (sealedSecret{payload, digest, sealedShares}).openShares(t, epoch) {
			responses[index] = lo.Must(secret.EvaluateComparison(share, request))
		}
		require.Equal(t, test.isMatchExpected, comparison.Matches(fingerprint, responses), name)
	}
}
