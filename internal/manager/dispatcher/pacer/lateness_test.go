package pacer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMostlyLateProbesShowCongestionDespiteTimelyOnes(t *testing.T) {
	for lateCount, isCongested := range map[uint32]bool{1: false, 6: true} {
		synctest.Test(t, func(t *testing.T) {
			p := New(func() int { return 8 })
			for range 20 {
				var ids []uint64
				for worker := range uint32(8) {
					time.Sleep(time.Millisecond)
					ids = append(ids, p.RecordSend(KindPush, worker, minInitialWindowBytes/probesPerWindow))
				}
				for _, id := range ids[lateCount:] {
					p.RecordReply(id)
				}
				time.Sleep(lateRounds * maxRound)
				p.updateWindow()
			}
			congestedAt, _ := p.GetLinkEvidence()
			require.Equal(t, isCongested, !congestedAt.IsZero(), "%d of 8 probes are late", lateCount)
			require.False(t, p.hasDecreased)
		})
	}
}
