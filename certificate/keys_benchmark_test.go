package certificate_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkVerify compares single and batch verification of 200-byte messages, of which the last may be forged.
func BenchmarkVerify(b *testing.B) {
	key := newKey(1, 0)
	verifier, err := certificate.NewVerifier(key.Public())
	require.NoError(b, err)
	for _, forgedCount := range []int{0, 1} {
		for _, size := range []int{1, 2, 3, 4, 8, 16, 32, 64, 128, 256} {
			messages, signatures := make([][]byte, size), make([][]byte, size)
			for index := range messages {
				messages[index] = slices.Repeat([]byte{byte(index)}, 200)
				signatures[index] = key.Sign(testScope, messages[index])
			}
			messages[size-1][0] += byte(forgedCount)
			run := func(method string, verifyAll func() []bool) {
				b.Run(fmt.Sprintf("forged=%d/size=%d/%s", forgedCount, size, method), func(b *testing.B) {
					start := getCPUTime(b)
					for b.Loop() {
						if isValid := !slices.Contains(verifyAll(), false); isValid != (forgedCount == 0) {
							b.Fatalf("the verdict is %t with %d forged signatures", isValid, forgedCount)
						}
					}
					b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N*size), "cpu-us/signature")
				})
			}
			run("single", func() []bool {
				verdicts := make([]bool, size)
				for index := range verdicts {
					verdicts[index] = verifier.Verify(testScope, messages[index], signatures[index])
				}
				return verdicts
			})
			run("batch", func() []bool {
				var batch certificate.Batch
				for index := range messages {
					batch.Add(verifier, testScope, messages[index], signatures[index])
				}
				return batch.Verify()
			})
		}
	}
}
