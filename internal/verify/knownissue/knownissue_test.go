package knownissue

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

type recordingTest struct {
	testing.TB
	failureMessage, skipMessage string
}

func (r *recordingTest) Fatalf(format string, arguments ...any) {
	r.failureMessage = fmt.Sprintf(format, arguments...)
}

func (r *recordingTest) Skipf(format string, arguments ...any) {
	r.skipMessage = fmt.Sprintf(format, arguments...)
}

func TestViolationSkipsTheTest(t *testing.T) {
	recorder := &recordingTest{TB: t}
	ExpectFailure(recorder, "LOSS-1", errors.New("the volume is empty"))
	assert.Equal(t, "expected failure, LOSS-1: the volume is empty", recorder.skipMessage)
	assert.Empty(t, recorder.failureMessage)
}

func TestMissingViolationFailsTheTest(t *testing.T) {
	recorder := &recordingTest{TB: t}
	ExpectFailure(recorder, "LOSS-1", nil)
	assert.Contains(t, recorder.failureMessage, "LOSS-1 is fixed")
	assert.Empty(t, recorder.skipMessage)
}
