package witness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// BenchmarkScanOfHealthyWorkers scans 100,000 workers that have connected in a random order.
func BenchmarkScanOfHealthyWorkers(b *testing.B) {
	const workerCount, batchSize = 100_000, 500
	chain, witness, now := managertest.NewChain(b), New(), time.Now()
	keys := make([]certificate.PublicKey, workerCount)
	var operations []*api.Operation
	for index := range keys {
		keys[index] = certificate.GenerateKey().Public()
		spec := &api.WorkerSpec{Name: fmt.Sprint("w", index), Key: keys[index][:], Region: "north", CpuMillis: 1000, MemoryMib: 1000}
		operations = append(operations, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
		if len(operations) == batchSize {
			chain.Apply(operations...)
			operations = nil
		}
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(workerCount) {
		require.NoError(b, witness.RecordHeartbeat(keys[index], 0, &workerpb.Heartbeat{}, now))
	}
	for b.Loop() {
		witness.ScanWorkers(chain.State, now)
	}
	require.Equal(b, workerCount, chain.State.Fleet().CountWorkers())
	require.Empty(b, witness.GetLiveness(now).UnresponsiveWorkers)
}
