package demo

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttackIsRetriedOnlyAfterADepositionAndUpToTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		depositionCount, expectedAttempts int
		finalErr, expectedErr             error
	}{
		"last attempt succeeds":    {depositionCount: maxAttackAttempts - 1, expectedAttempts: maxAttackAttempts},
		"every attempt is deposed": {depositionCount: maxAttackAttempts, expectedAttempts: maxAttackAttempts, expectedErr: errDeposedBeforeAttack},
		"another error":            {finalErr: context.Canceled, expectedAttempts: 1, expectedErr: context.Canceled},
	} {
		t.Run(name, func(t *testing.T) {
			attemptCount := 0
			err := retryAttack(func() error {
				if attemptCount++; attemptCount <= test.depositionCount {
					return errDeposedBeforeAttack
				}
				return test.finalErr
			})
			require.ErrorIs(t, err, test.expectedErr)
			require.Equal(t, test.expectedAttempts, attemptCount)
		})
	}
}
