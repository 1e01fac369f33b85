package progress

import (
	"context"
	"sync/atomic"

	"github.com/quorate/quorate/api"
)

// sharedReads bounds the reads that the stability checks of one wait have in progress.
type sharedReads struct {
	// confirmationSemaphore has one element for each service that is being read.
	confirmationSemaphore chan struct{}
	// clusterLock guards cluster and clusterErr, the result of the newest of clusterReadCount reads.
	clusterLock      chan struct{}
	clusterReadCount atomic.Uint64
	cluster          *api.ClusterInfo
	clusterErr       error
}

type sharedReadsKey struct{}

func newSharedReads() *sharedReads {
	return &sharedReads{confirmationSemaphore: make(chan struct{}, maxConfirmationReads), clusterLock: make(chan struct{}, 1)}
}

// getSharedReads returns the sharedReads that followGoals has put in ctx, or a new one.
func getSharedReads(ctx context.Context) *sharedReads {
	if reads, found := ctx.Value(sharedReadsKey{}).(*sharedReads); found {
		return reads
	}
	return newSharedReads()
}

// getCluster returns the result of a call of readCluster that starts after this call. Concurrent callers share it.
func (r *sharedReads) getCluster(ctx context.Context, readCluster func(context.Context) (*api.ClusterInfo, error)) (*api.ClusterInfo, error) {
	earlierCount := r.clusterReadCount.Load()
	r.clusterLock <- struct{}{}
	defer func() { <-r.clusterLock }()
	if r.clusterReadCount.CompareAndSwap(earlierCount, earlierCount+1) {
		r.cluster, r.clusterErr = readCluster(ctx)
	}
	return r.cluster, r.clusterErr
}
