package client

import (
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
)

func TestOnlyABusyClientPausesBetweenBatches(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		inFlightCount, batchSize int
		age, expected            time.Duration
	}{
		{minBatchingCommands - 1, 1, time.Second, 0},
		{minBatchingCommands, 1, 64 * time.Millisecond, 4 * time.Millisecond},
		{minBatchingCommands, 1, time.Minute, maxBatchingPause},
		{maxBatchCommands, maxBatchCommands, time.Second, 0},
	} {
		o := outbox{window: []*Pending{{submittedAt: now.Add(-test.age)}}, inFlight: map[certificate.Hash]*Pending{}}
		for index := range test.inFlightCount {
			o.inFlight[certificate.Hash{byte(index)}] = &Pending{}
		}
		if pause := o.computeBatchingPause(test.batchSize, now); pause != test.expected {
			t.Errorf("%+v: the pause is %v", test, pause)
		}
	}
}
