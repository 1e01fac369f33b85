package witness

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
)

func TestOverloadDelaysAClaimOfSilenceForABoundedTime(t *testing.T) {
	for overloadDuration, expectedDelay := range map[time.Duration]time.Duration{
		time.Minute: time.Minute + api.SilenceTimeout, time.Hour: overloadSilenceTimeout,
	} {
		chain, witness, startedAt := managertest.NewChain(t), New(), time.Now()
		addWorker(chain, "north-0")
		for delay := time.Duration(0); delay <= expectedDelay; delay += time.Second {
			now := startedAt.Add(delay)
			if delay <= overloadDuration {
				witness.RecordOverload(now)
			}
			witness.ScanWorkers(chain.State, now)
			if silent, _ := witness.GetLiveness(now); (len(silent) == 1) != (delay == expectedDelay) {
				t.Fatalf("with an overload of %v, workers %v are silent after %v", overloadDuration, silent, delay)
			}
		}
	}
}
