package parallel

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelineKeepsTheOrderAndStopsAtTheFirstError(t *testing.T) {
	const failingItem = 100
	errConsume := errors.New("consume has failed")
	producedCount, consumedCount := 0, 0
	secondIsTransformed := make(chan struct{})
	err := RunPipeline(func(yield func(int) bool) {
		for yield(producedCount) {
			producedCount++
		}
	}, func(item int) int {
		switch item {
		case 0:
			<-secondIsTransformed
		case 1:
			close(secondIsTransformed)
		}
		return -item
	}, func(output int) error {
		require.Equal(t, -consumedCount, output)
		consumedCount++
		if output == -failingItem {
			return errConsume
		}
		return nil
	})
	require.ErrorIs(t, err, errConsume)
	require.Equal(t, failingItem+1, consumedCount)
	require.LessOrEqual(t, producedCount, failingItem+maxPipelineItems+1)
}
