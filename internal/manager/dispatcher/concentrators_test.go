package dispatcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/streampb"
)

func TestOnlyTheRefusalOfAnEnrolledWorkerDegradesAManager(t *testing.T) {
	chain, workerKey, states := managertest.NewChain(t), certificate.GenerateKey().Public(), statestore.New()
	spec := &api.WorkerSpec{Name: "worker", Key: workerKey[:], Address: "192.0.2.1", CpuMillis: 1000, MemoryMib: 1024}
	chain.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
	states.Publish(&statestore.Committed{State: chain.State})
	synctest.Test(t, func(t *testing.T) {
		d := New(Config{States: states, Concentrators: []Concentrator{{Address: "192.0.2.2:7410"}}})
		d.directStreamCount.Store(maxFallbackStreams)
		time.Sleep(maxDegradedDuration)
		hello := &streampb.Hello{SupportsConcentrators: true, HasTriedConcentrators: true}
		require.Error(t, d.referToConcentrators(certificate.GenerateKey().Public(), hello, &streampb.Welcome{}))
		require.False(t, d.IsDegraded(), "after the refusal of an unknown key")
		require.Error(t, d.referToConcentrators(workerKey, hello, &streampb.Welcome{}))
		require.True(t, d.IsDegraded(), "after the refusal of a worker")
	})
}
