package fairshare

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var startTime = time.Unix(1_000_000, 0)

// computeMaxMinShares is water-filling in small steps, the definition of max-min fairness.
func computeMaxMinShares(demands []float64, total float64) []float64 {
	shares := make([]float64, len(demands))
	for hasGrown := true; hasGrown && total > 0; {
		hasGrown = false
		for key, demand := range demands {
			if shares[key] < demand {
				shares[key]++
				total--
				hasGrown = true
			}
		}
	}
	return shares
}

func TestRateGivesEachKeyItsMaxMinFairShare(t *testing.T) {
	const durationSeconds, step = 10, 2 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		limits := RateLimits{TotalPerSecond: 10_000, KeyBurst: 500}
		limits.KeyPerSecond = rapid.SampledFrom([]float64{0, 1500}).Draw(t, "key rate")
		demands := rapid.SliceOfN(rapid.SampledFrom([]float64{10, 1000, 3000, 100_000}), 1, 6).Draw(t, "demands")
		rate, usages := NewRate[int](Resource{}, limits), make([]float64, len(demands))
		for elapsed := time.Duration(0); elapsed < durationSeconds*time.Second; elapsed += step {
			for key, demand := range demands {
				if now := startTime.Add(elapsed); rate.GetDelay(key, now) == 0 {
					rate.Charge(key, demand*step.Seconds(), now)
					usages[key] += demand * step.Seconds()
				}
			}
		}
		for key := range demands {
			if limits.KeyPerSecond > 0 {
				demands[key] = min(demands[key], limits.KeyPerSecond)
			}
		}
		for key, share := range computeMaxMinShares(demands, limits.TotalPerSecond) {
			require.InDelta(t, share*durationSeconds, usages[key], 2*limits.KeyBurst, "usage of key %d", key)
		}
	})
}

func TestRateReturnsTheDelayAndForgetsPaidKeys(t *testing.T) {
	rate := NewRate[string](Resource{}, RateLimits{TotalPerSecond: 100, KeyBurst: 50})
	require.Zero(t, rate.Charge("a", 50, startTime))
	require.Equal(t, time.Second, rate.Charge("a", 100, startTime))
	require.Zero(t, rate.Charge("b", 10, startTime))
	require.Equal(t, 2*time.Second, rate.GetDelay("a", startTime), "at half of the rate")
	require.Equal(t, time.Second, rate.Charge("a", -50, startTime), "after a refund")
	require.Zero(t, rate.GetDelay("a", startTime.Add(time.Hour)))
	require.Empty(t, rate.accounts.byKey)
	require.Equal(t, time.Second, rate.Charge("a", 150, startTime.Add(time.Hour)), "idle time earns no credit")
	rate.SetLimits(RateLimits{KeyPerSecond: 50}, startTime.Add(time.Hour))
	require.Equal(t, 3*time.Second, rate.GetDelay("a", startTime.Add(time.Hour)))
}

func TestStreamsOfOneKeyContinueOneByOneAtItsRate(t *testing.T) {
	for name, useRate := range map[string]func(rate *Rate[string], use func()){
		"ChargeAndWait": func(rate *Rate[string], use func()) {
			_ = rate.ChargeAndWait(context.Background(), "a", 5)
			use()
		},
		"Run": func(rate *Rate[string], use func()) {
			_ = rate.Run(context.Background(), "a", func() float64 {
				use()
				return 5
			})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			rate, usedAt := NewRate[string](Resource{}, RateLimits{KeyPerSecond: 10}), make(chan time.Time, 10)
			for range cap(usedAt) {
				go useRate(rate, func() { usedAt <- time.Now() })
			}
			firstAt := <-usedAt
			for index := 1; index < cap(usedAt); index++ {
				require.InDelta(t, 0.5*float64(index), (<-usedAt).Sub(firstAt).Seconds(), 0.001, name)
			}
			synctest.Wait()
			require.Empty(t, rate.turns)
		})
	}
}

func TestQueueServesEqualCostsAndANewKeyWithinOneRound(t *testing.T) {
	const newKey, maxCost = -1, 1000
	rapid.Check(t, func(t *rapid.T) {
		costs := rapid.SliceOfN(rapid.IntRange(1, maxCost), 1, 5).Draw(t, "costs")
		queue, usages := NewQueue[int, int](Resource{}, 1), make([]int, len(costs))
		for key := range costs {
			for number := range 2000 {
				queue.Push(key, number)
			}
		}
		for range rapid.IntRange(0, 1500).Draw(t, "served count") {
			key, number, _ := queue.Pop()
			require.Equal(t, usages[key]/costs[key], number, "the items of a key keep their order")
			queue.Charge(key, float64(costs[key]))
			usages[key] += costs[key]
		}
		for _, usage := range usages {
			require.InDelta(t, usages[0], usage, maxCost)
		}
		queue.Push(newKey, 0)
		servedKeys := map[int]bool{}
		for key, _, _ := queue.Pop(); key != newKey; key, _, _ = queue.Pop() {
			require.False(t, servedKeys[key], "key %d is served twice before the new key", key)
			servedKeys[key] = true
			queue.Charge(key, float64(costs[key]))
		}
	})
}

func TestSemaphoreServesALightKeyBesideAFloodAndNamesTheFlood(t *testing.T) {
	const workDuration = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		monitor := NewMonitor(slog.New(slog.DiscardHandler))
		semaphore := NewSemaphore[string](monitor.NewResource("time"), 2)
		ctx, cancel := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for range 10_000 {
			flood.Go(func() { _ = semaphore.Run(ctx, "flood", func() { time.Sleep(workDuration) }) })
		}
		for range 100 {
			time.Sleep(5*workDuration + time.Millisecond)
			startedAt := time.Now()
			require.NoError(t, semaphore.Run(ctx, "light", func() {}))
			require.LessOrEqual(t, time.Since(startedAt), workDuration)
		}
		cancel()
		flood.Wait()
		require.Equal(t, 2, semaphore.freeCount)
		require.Zero(t, semaphore.waiters.Len())
		require.Len(t, monitor.ListThrottling(), 1)
		require.Equal(t, "flood", monitor.ListThrottling()[0].Key)
	})
}

func TestQuotaKeepsAShareFreeAndHonorsTheReserve(t *testing.T) {
	quota, heldAmounts := NewQuota[int](Resource{Name: "slots"}, QuotaLimits{Total: 120, KeyReserve: 2}), map[int]int{}
	// renewAmount releases one unit of key, and then acquires all that it can.
	renewAmount := func(key int) {
		if heldAmounts[key] > 0 {
			quota.Release(key, 1)
			heldAmounts[key]--
		}
		for quota.Acquire(key, 1) == nil {
			heldAmounts[key]++
		}
	}
	renewAmount(0)
	require.Equal(t, 60, heldAmounts[0])
	for round := range 300 {
		renewAmount(round % 3)
	}
	for key := range 3 {
		require.InDelta(t, 30, heldAmounts[key], 1)
	}
	for key := range 100 {
		renewAmount(key)
		require.GreaterOrEqual(t, heldAmounts[key], 2)
	}
	for key, amount := range heldAmounts {
		quota.Release(key, int64(amount))
	}
	require.Empty(t, quota.heldAmounts)

	quota = NewQuota[int](Resource{Name: "slots"}, QuotaLimits{KeyLimit: 3})
	require.NoError(t, quota.Acquire(0, 3))
	require.EqualError(t, quota.Acquire(0, 1), "the key has exhausted its share of slots: it would hold 4, limit 3")
}

func TestMonitorBoundsItsLogAndItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		monitor := NewMonitor(slog.New(slog.NewTextHandler(&log, nil)))
		resource := monitor.NewResource("bytes")
		for range 3 {
			resource.RecordThrottling("worker-7")
		}
		require.Equal(t, []Throttling{{Resource: "bytes", Key: "worker-7", Count: 3}}, monitor.ListThrottling())
		require.Equal(t, 1, strings.Count(log.String(), "resource=bytes key=worker-7"))
		for key := range 1000 {
			resource.RecordThrottling(key)
		}
		require.Len(t, monitor.ListThrottling(), maxRecordsPerResource+1)
		time.Sleep(recordLifetime + time.Second)
		require.Empty(t, monitor.ListThrottling())
	})
}

func BenchmarkRateChargeAmongManyKeys(b *testing.B) {
	rate, now := NewRate[[32]byte](Resource{}, RateLimits{KeyPerSecond: 500, KeyBurst: 500}), startTime
	b.ReportAllocs()
	for number := 0; b.Loop(); number++ {
		now = now.Add(30 * time.Microsecond)
		rate.Charge([32]byte{byte(number), byte(number >> 8)}, 1, now)
	}
}
