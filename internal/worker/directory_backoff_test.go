package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollsBackOffOnlyWhileThreeManagersRepliesAreLate(t *testing.T) {
	const prompt, late = 800 * time.Millisecond, 1300 * time.Millisecond
	for name, test := range map[string]struct {
		replyDelays [4]time.Duration
		expected    time.Duration
	}{
		"distant managers":                   {[4]time.Duration{prompt, prompt, prompt, prompt}, 0},
		"a faulty manager and a slow link":   {[4]time.Duration{time.Hour, prompt, late, prompt}, 0},
		"overloaded, beside a silent one":    {[4]time.Duration{late, late, 0, late}, 4 * time.Second},
		"overloaded, beside one that delays": {[4]time.Duration{time.Hour, late, late, late}, 4 * time.Second},
		"far behind":                         {[4]time.Duration{time.Hour, time.Hour, time.Hour, time.Hour}, maxPollBackoff},
	} {
		require.Equal(t, test.expected, getPollBackoff(test.replyDelays), name)
	}
}
