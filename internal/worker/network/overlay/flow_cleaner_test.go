package overlay

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The other tests call deleteRequestedFlows and update themselves, so they pass without this signal.
func TestFlowCleanerSignalsTheEndOfADeletion(t *testing.T) {
	dockertest.RequireIsolation(t)
	endpoint := &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)}
	router := openRouters(t, setService(nil, "red", 1, endpoint))[0]
	router.ApplyView(getWorkerKey(0), setService(router.view, "red", 1))
	require.NoError(t, router.update(t.Context(), false))
	require.NotEmpty(t, router.path.flows.listUnfinishedAddresses())

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	finished := wait.NewSignal()
	group.Go(func() { router.path.flows.run(ctx, finished) })
	require.True(t, finished.Wait(ctx), "the router would keep the address in use until its next update")
	require.Empty(t, router.path.flows.listUnfinishedAddresses())
}
