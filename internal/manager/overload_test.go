package manager

import (
	"testing"
	"time"
)

func TestOverloadNeedsLateRepliesAtManyWorkers(t *testing.T) {
	for _, test := range []struct {
		workerCount, lateCount int
		age                    time.Duration
		expected               bool
	}{
		{1, 1, 0, false}, {4, 1, 0, false}, {4, 2, 0, true}, {80, 9, 0, false}, {80, 10, 0, true},
		{80, 40, lateReportDuration, false}, {80, 41, lateReportDuration, true}, {80, 80, lateMajorityDuration, false},
	} {
		var table replyDelayTable
		now := time.Now()
		for worker := range uint32(test.workerCount) {
			table.recordDelay(worker, lateReplyDelay, now)
			if int(worker) >= test.lateCount {
				table.recordDelay(worker, lateReplyDelay-1, now)
			}
		}
		if actual := table.isOverloaded(test.workerCount, now.Add(test.age)); actual != test.expected {
			t.Errorf("%+v: isOverloaded is %v", test, actual)
		}
	}
}
