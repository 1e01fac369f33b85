package dispatcher

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestDirectoryRequestNeitherBuildsProofsNorBlocksOnItsStreamsGoroutine(t *testing.T) {
	// The dispatcher has no state, from which it could build proofs.
	d := New(Config{Metrics: Metrics{QueuedDirectoryRequests: prometheus.NewCounter(prometheus.CounterOpts{Name: "queued"})}})
	sendRequest := func(worker *workerStream) *workerpb.DirectoryRequest {
		request := &workerpb.DirectoryRequest{}
		require.NoError(t, d.startDirectoryRequest(worker, request, requestgroup.Group{}))
		return request
	}
	first := &workerStream{}
	sendRequest(first)
	require.Same(t, sendRequest(first), first.unreadDirectoryRequest.Load())
	require.Len(t, d.directoryPolls, 1, "one worker has taken two positions in the queue")

	for len(d.directoryPolls) < maxDirectoryPolls {
		sendRequest(&workerStream{})
	}
	last := &workerStream{}
	sendRequest(last)
	<-d.directoryPolls
	sendRequest(last)
	require.Len(t, d.directoryPolls, maxDirectoryPolls, "a dropped request has blocked the worker's next one")
}
