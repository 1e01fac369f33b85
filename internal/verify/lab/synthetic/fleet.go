// Package synthetic simulates many workers and their concentrators in one process, so that one machine can load the
// managers with a fleet that it could not run as agents.
//
// A synthetic worker has a stream on a trunk to each manager, and sends what an agent with the memory driver sends. It has
// no connection, goroutine or file, and the workers of a fleet verify each certificate once. It fetches no secret and no
// directory, has no volumes, and does not follow a reconfiguration.
package synthetic

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Config describes a Fleet, whose workers are in one region.
type Config struct {
	Trust   *certificate.Trust
	Network transport.Network
	// ConcentratorKeys and RoundTrips are by manager index. A round trip lies between the workers and that manager's concentrator.
	ConcentratorKeys [certificate.ManagerCount]*certificate.PrivateKey
	RoundTrips       [certificate.ManagerCount]time.Duration
	// Record gets all that the workers do. It is called concurrently.
	Record func(history.WorkerEvent)
	Logger *slog.Logger
}

// Fleet is a set of workers, with a concentrator of each manager.
type Fleet struct {
	config  Config
	workers []*Worker
	uplinks [certificate.ManagerCount]uplink

	verifiedMutex       sync.Mutex
	verifiedCheckpoints map[certificate.Checkpoint]struct{}
}

// uplink is the workers' path to one manager.
type uplink struct {
	requests, responses *delayQueue
	// trunk is nil while the manager is not connected.
	trunk atomic.Pointer[trunk.Trunk]
}

// NewFleet returns a Fleet without workers.
func NewFleet(config Config) *Fleet {
	f := &Fleet{config: config, verifiedCheckpoints: map[certificate.Checkpoint]struct{}{}}
	for index, roundTrip := range config.RoundTrips {
		f.uplinks[index].requests, f.uplinks[index].responses = newDelayQueue(roundTrip/2), newDelayQueue(roundTrip/2)
	}
	return f
}

// AddWorker adds the enrolled worker with key, whose events have index. It must precede Run.
func (f *Fleet) AddWorker(index int, key certificate.PublicKey, runtime api.Runtime, tunnel *api.WorkerTunnel) *Worker {
	added := &Worker{
		fleet: f, index: index, key: key, description: &workerpb.AgentDescription{InstanceId: rand.Uint64(), Runtime: &runtime, Tunnel: tunnel},
	}
	f.workers = append(f.workers, added)
	return added
}

// Run connects the workers until ctx ends, and then records the tasks of each.
func (f *Fleet) Run(ctx context.Context) {
	for _, worker := range f.workers {
		worker.start()
	}
	var loops sync.WaitGroup
	quota := trunk.NewQuota(nil)
	for index := range f.uplinks {
		loops.Go(func() { f.uplinks[index].requests.run(ctx) })
		loops.Go(func() { f.uplinks[index].responses.run(ctx) })
		loops.Go(func() { f.maintainTrunk(ctx, index, quota) })
	}
	loops.Wait()
	for _, worker := range f.workers {
		worker.stop()
	}
}

// maintainTrunk redials manager index until ctx ends.
func (f *Fleet) maintainTrunk(ctx context.Context, index int, quota *trunk.Quota) {
	manager := f.config.Trust.Current().Set().Managers[index]
	var lostAt time.Time
	for isLive := true; isLive; isLive = wait.Sleep(ctx, trunkRedialDelay) == nil {
		connection, err := link.Dial(ctx, f.config.Network, transport.ChannelTrunk, f.config.ConcentratorKeys[index], f.config.Trust, manager)
		if err != nil {
			f.config.Logger.Debug("the dial of a trunk failed", "manager", index, "error", err)
			continue
		}
		opened := trunk.New(connection, quota)
		f.uplinks[index].trunk.Store(opened)
		needsHandshake := time.Since(lostAt) > maxManagerOutage
		for _, worker := range f.workers {
			worker.scheduleOpening(index, f.drawOpeningDelay(needsHandshake), needsHandshake)
		}
		err = opened.Run(ctx, nil)
		f.uplinks[index].trunk.Store(nil)
		if lostAt = time.Now(); ctx.Err() == nil {
			f.config.Logger.Warn("a trunk has ended", "manager", index, "error", err)
		}
	}
}

// drawOpeningDelay returns how long a worker waits for its concentrator, if all others open their streams too.
func (f *Fleet) drawOpeningDelay(needsHandshake bool) time.Duration {
	if needsHandshake {
		return rand.N(maxRedialDelay) + rand.N(time.Duration(len(f.workers))*handshakeInterval)
	}
	return rand.N(time.Duration(len(f.workers)) * restartInterval)
}

// verifyUpdate returns the checkpoint that certifies the assignment of update.
func (f *Fleet) verifyUpdate(update *workerpb.AssignmentUpdate) (certificate.Checkpoint, error) {
	checkpoint, err := certificate.DecodeCheckpoint(update.GetCertificate().GetCheckpoint())
	if err == nil {
		err = certificate.VerifyMerkleProof(checkpoint.AssignmentsRoot, update.Assignment, update.Path)
	}
	if err != nil {
		return checkpoint, err
	}
	f.verifiedMutex.Lock()
	defer f.verifiedMutex.Unlock()
	if _, isVerified := f.verifiedCheckpoints[checkpoint]; isVerified {
		return checkpoint, nil
	}
	if _, err := f.config.Trust.Current().VerifyCommit(update.Certificate); err != nil {
		return checkpoint, err
	}
	if len(f.verifiedCheckpoints) >= maxVerifiedCheckpoints {
		clear(f.verifiedCheckpoints)
	}
	f.verifiedCheckpoints[checkpoint] = struct{}{}
	return checkpoint, nil
}
