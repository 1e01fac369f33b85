package secret_test

import (
	"bytes"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/verify/fuzzing"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

// FuzzCombineShares gives a worker one genuine share, and a payload and a share that a faulty manager has altered.
func FuzzCombineShares(f *testing.F) {
	const value = "hunter2"
	epoch := linktest.NewEpoch(f)
	payload, sealed, err := secret.Seal("db", []byte(value), epoch.Trust.Current(), epoch.Trust.Genesis().RecoveryKey)
	require.NoError(f, err)
	digest, encodedPayload := secret.Digest(payload), api.Encode(payload)
	openShare := func(index int, sealedShare []byte) ([]byte, error) {
		return secret.OpenShare(epoch.SealingKeys[index], epoch.Trust.Current(), index, "db", digest, sealedShare)
	}
	firstShare, secondShare := lo.Must(openShare(0, sealed.SealedShares[0])), lo.Must(openShare(1, sealed.SealedShares[1]))
	f.Add(fuzzing.NewMask(encodedPayload), fuzzing.NewMask(secondShare), fuzzing.NewMask(sealed.SealedShares[0]))
	f.Fuzz(func(t *testing.T, payloadMask, shareMask, sealedMask []byte) {
		if share, err := openShare(0, fuzzing.ApplyMask(sealed.SealedShares[0], sealedMask)); err == nil && !bytes.Equal(share, firstShare) {
			t.Fatalf("the forged share %x was opened", share)
		}
		mutated := &api.SecretPayload{}
		if mutated.UnmarshalVT(fuzzing.ApplyMask(encodedPayload, payloadMask)) != nil {
			return
		}
		actual, err := secret.Combine("db", mutated, digest[:], [4][]byte{firstShare, fuzzing.ApplyMask(secondShare, shareMask)})
		if err == nil && string(actual) != value {
			t.Fatalf("the value is %q, expected %q", actual, value)
		}
	})
}
