package secret_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

func TestAnyTwoManagersCompareAValueAndOneCannot(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	payload, sealedShares, fingerprint, err := secret.SealWithFingerprint(
		"db", []byte("value"), epoch.Trust.Current(), epoch.Trust.Genesis().RecoveryKey)
	require.NoError(t, err)
	shares := sealedSecret{payload, secret.Digest(payload), sealedShares}.openShares(t, epoch)
	for guess, isEqual := range map[string]bool{"value": true, "other": false} {
		comparison, request := secret.NewComparison([]byte(guess))
		_, secondRequest := secret.NewComparison([]byte(guess))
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

func TestEqualValuesHaveUnrelatedFingerprints(t *testing.T) {
	trust, fingerprints := linktest.NewEpoch(t).Trust, map[string]bool{}
	for range 2 {
		_, _, fingerprint, err := secret.SealWithFingerprint("db", []byte("value"), trust.Current(), trust.Genesis().RecoveryKey)
		require.NoError(t, err)
		fingerprints[fingerprint] = true
	}
	require.Len(t, fingerprints, 2)
}
