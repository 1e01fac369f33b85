package prerequisite

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// outcomeRecorder is a testing.TB that records how a test ends.
type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed"; runtime.Goexit() }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped"; runtime.Goexit() }

func TestMissingProgramFailsOnlyInCI(t *testing.T) {
	for _, test := range []struct{ ci, program, expectedOutcome string }{
		{"", "no-such-program", "skipped"},
		{"true", "no-such-program", "failed"},
		{"true", "sh", "continued"},
	} {
		t.Setenv("CI", test.ci)
		recorder := &outcomeRecorder{TB: t, outcome: "continued"}
		var group sync.WaitGroup
		group.Go(func() { RequireProgram(recorder, test.program) })
		group.Wait()
		require.Equal(t, test.expectedOutcome, recorder.outcome, "%+v", test)
	}
}
