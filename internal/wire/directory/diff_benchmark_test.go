package directory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/samber/lo"
)

// BenchmarkReplicaRound measures both ends of one round of 50 ms. Each service has a name on a network of five services
// and on one of all. A round has 200 commands, of which each replaces four endpoints of a service.
func BenchmarkReplicaRound(b *testing.B) {
	const commandCount, changeCount, serviceEndpointCount = 200, 4, 30
	for _, serviceCount := range []uint64{10_000, 33_000} {
		b.Run(fmt.Sprint(serviceCount*serviceEndpointCount, " endpoints"), func(b *testing.B) {
			var root *Node
			endpoints, nextIDs := make([]*Node, serviceCount), make([]uint64, serviceCount)
			replaceEndpoints := func(service uint64, count int) {
				for range count {
					id := service<<24 + nextIDs[service]
					endpoints[service] = endpoints[service].Set(EncodeID(id-serviceEndpointCount), nil, nil).Set(EncodeID(id), []byte("value"), nil)
					nextIDs[service]++
				}
				for _, scope := range []string{fmt.Sprint("network-", service/5), "shared"} {
					services := (*Node)(nil).Set(EncodeID(service), nil, endpoints[service])
					root = root.Set(scope, nil, root.FindNested(scope).Set(fmt.Sprint("service-", service), nil, services))
				}
			}
			for service := range serviceCount {
				replaceEndpoints(service, serviceEndpointCount)
			}
			root.Seal(1)
			startedAt := time.Now()
			whole := EncodeDiff(nil, root)
			replica := lo.Must(ApplyDiff(nil, whole, root.GetHash(), 1))
			wholeTime, random := time.Since(startedAt), rand.New(rand.NewPCG(1, 0))
			var encodeTime, applyTime time.Duration
			var diffBytes int
			for b.Loop() {
				previous := root
				for range commandCount {
					replaceEndpoints(random.Uint64N(serviceCount), changeCount)
				}
				root.Seal(2)
				startedAt = time.Now()
				diff := EncodeDiff(previous, root)
				encodedAt := time.Now()
				replica = lo.Must(ApplyDiff(replica, diff, root.GetHash(), 2))
				encodeTime, applyTime, diffBytes = encodeTime+encodedAt.Sub(startedAt), applyTime+time.Since(encodedAt), diffBytes+len(diff)
			}
			b.ReportMetric(encodeTime.Seconds()*1000/float64(b.N), "manager-ms")
			b.ReportMetric(applyTime.Seconds()*1000/float64(b.N), "concentrator-ms")
			b.ReportMetric(float64(diffBytes/b.N), "diff-bytes")
			b.ReportMetric(wholeTime.Seconds(), "first-copy-s")
			b.ReportMetric(float64(len(whole)), "first-copy-bytes")
		})
	}
}
