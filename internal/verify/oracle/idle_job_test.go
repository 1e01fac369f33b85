package oracle

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestRunOfAnIdleJobRevealsTheRemedyOfAGlobalTask(t *testing.T) {
	violation := GenerateHistory(7025163, AtLevel6).Run(NewStatistics())
	knownissue.ExpectFailure(t, "TASK-245", lo.Validate(violation == nil, "%v", violation))
}
