package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Service runs an Agent, and replaces it with one for the restored cluster after a succession. Tasks keep running.
type Service struct {
	agent atomic.Pointer[Agent]
}

// NewService returns a service that has not connected yet.
func NewService(config Config) (*Service, error) {
	// The metrics outlast each agent.
	registerer := config.Metrics
	config.Metrics = nil
	agent, err := New(config)
	if err != nil {
		return nil, err
	}
	service := &Service{}
	service.agent.Store(agent)
	if err := registerMetrics(registerer, service.agent.Load); err != nil {
		return nil, err
	}
	return service, nil
}

// CheckReady is Agent.CheckReady.
func (s *Service) CheckReady() error { return s.agent.Load().CheckReady() }

// Run is Agent.Run.
func (s *Service) Run(ctx context.Context) error {
	for {
		agent := s.agent.Load()
		successor, err := agent.runUntilSuccession(ctx)
		if err != nil || successor == nil {
			return err
		}
		config := agent.config
		config.Logger.Warn("moving to the restored cluster", "cluster", successor.ClusterID())
		config.ReplacesStore = config.ReplacesStore && !agent.store.wasOpened
		config.Trust = successor
		if err := SaveSuccessor(config.DataDirectory, agent.config.Trust, successor); err != nil {
			return err
		}
		if agent, err = New(config); err != nil {
			return err
		}
		s.agent.Store(agent)
	}
}

// ErrClusterSucceeded is the refusal to return to a cluster that a restored one has replaced.
var ErrClusterSucceeded = errors.New("this worker has left that cluster for a restored one")

func getSucceededPath(directory string, clusterID certificate.Hash) string {
	return filepath.Join(directory, "succeeded-"+clusterID.String())
}

// SaveSuccessor marks the cluster of predecessor as succeeded, and then points the worker in directory at successor.
func SaveSuccessor(directory string, predecessor, successor *certificate.Trust) error {
	if err := storage.WriteFile(vfs.Default, getSucceededPath(directory, predecessor.ClusterID()), nil); err != nil {
		return err
	}
	return SaveTrust(directory, successor)
}

// CheckNotSucceeded returns ErrClusterSucceeded if the worker in directory has followed a succession of clusterID.
func CheckNotSucceeded(directory string, clusterID certificate.Hash) error {
	path := getSucceededPath(directory, clusterID)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("cluster %s: %w; to allow its return, delete %s", clusterID, ErrClusterSucceeded, path))
}

func (a *Agent) runUntilSuccession(ctx context.Context) (successor *certificate.Trust, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer cancel()
		// A worker with a lease does not ask, so a succession cannot take workers from a cluster that still commits.
		for round := rand.N(math.MaxInt16); successor == nil && wait.Sleep(ctx, addJitter(successionInterval)) == nil; round++ {
			if a.saveRevocations(); !a.hasLease() {
				successor = a.findSuccessor(ctx, round)
			}
		}
	})
	err = a.Run(ctx)
	cancel()
	group.Wait()
	a.saveRevocations()
	return successor, err
}

func (a *Agent) hasLease() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.guard.CheckLease(time.Now()) == nil
}

// findSuccessor asks at each manager's address. A succession certifies itself, so it does not matter who responds.
// A manager with concentrators cannot take a handshake of each worker in every round, so each of those adds a round between two requests.
func (a *Agent) findSuccessor(ctx context.Context, round int) *certificate.Trust {
	a.mutex.Lock()
	trust, hints := a.trust, maps.Clone(a.concentratorsFile.hints)
	a.mutex.Unlock()
	for _, manager := range trust.Current().Set().Managers {
		if round%(1+len(hints[manager.Address])) != 0 {
			continue
		}
		if succession, err := a.fetchSuccession(ctx, manager.Address); err == nil {
			successor, err := a.revocations.verifySuccession(a.config.DataDirectory, trust, succession)
			if err == nil {
				return successor
			}
			// A new manager may still serve the succession that has brought this worker to its cluster.
			if certificate.HashGenesis(succession.SuccessorGenesis) != trust.ClusterID() {
				a.config.Logger.Warn("refused a succession", "address", manager.Address, "error", err)
			}
		}
	}
	return nil
}

func (a *Agent) fetchSuccession(ctx context.Context, address string) (*api.Succession, error) {
	ctx, cancel := context.WithTimeout(ctx, successionTimeout)
	defer cancel()
	stream, err := a.config.Network.Dial(ctx, address, transport.ChannelSuccession, a.config.Key)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, stream.Close)
	succession := &api.Succession{}
	size, err := link.ReceiveBounded(stream, succession)
	if err == nil && size > maxSuccessionBytes {
		err = errors.New("the succession exceeds the size limit")
	}
	return succession, err
}
