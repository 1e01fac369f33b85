package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker"
)

// joiningFile marks a worker directory whose key is saved but not known to be enrolled.
const joiningFile = "joining"

// GetTaskDirectory returns the process driver's directory within a worker's data directory.
func GetTaskDirectory(workerDirectory string) string { return filepath.Join(workerDirectory, "tasks") }

// LoadWorker returns the identity of the enrolled worker in directory. If there is none, the error wraps
// fs.ErrNotExist.
func LoadWorker(directory string) (worker.Identity, error) {
	if _, err := os.Stat(filepath.Join(directory, joiningFile)); err == nil {
		return worker.Identity{}, fmt.Errorf("the join in %s did not complete: %w", directory, fs.ErrNotExist)
	}
	return worker.LoadIdentity(directory)
}

// JoinWorker enrols a worker with spec, unless the managers already accept the key in directory. A new key is saved
// before the command is sent, so a join whose outcome was unknown can be repeated. An existing key is kept, and with
// it the worker's tasks. A removed worker joins again only with a token that it has not used before, and with a new key.
func JoinWorker(ctx context.Context, directory, token string, spec *api.WorkerSpec, enrolment worker.Enrolment, options ...client.Option) error {
	joiner, err := client.ParseJoinToken(token)
	if err != nil {
		return err
	}
	tokenKey, marker := joiner.Key.Public(), filepath.Join(directory, joiningFile)
	identity, status, err := checkEnrolment(ctx, directory, joiner, probeEnrolment)
	if err != nil {
		return err
	}
	if status == statusNeedsKey || status == statusUnknownKey || status == statusNoResponse {
		enrolment.JoinTokenKey, enrolment.EarlierTokenKeys = identity.JoinTokenKey, identity.EarlierTokenKeys
		identity.Name, identity.Enrolment = spec.Name, enrolment
		if status == statusNeedsKey {
			identity.Key = certificate.GenerateKey()
			identity.AddToken(tokenKey)
			if err := beginJoin(directory, identity); err != nil {
				return err
			}
		}
		if err := worker.SaveConcentratorHints(directory, identity.Trust, joiner.Concentrators); err != nil {
			return err
		}
		publicKey := identity.Key.Public()
		spec = spec.CloneVT()
		// The first tasks are placed in the block of the join, before the agent can state its architecture.
		spec.Key, spec.Architecture = publicKey[:], runtime.GOARCH
		if _, outcome := client.JoinWorkerWithKey(ctx, token, spec, identity.Key, options...); outcome.Err != nil {
			return outcome.Err
		}
	}
	identity.AddToken(tokenKey)
	if err := recordMove(directory, identity.Trust); err != nil {
		return err
	}
	if err := worker.SaveIdentity(directory, identity); err != nil {
		return err
	}
	return os.RemoveAll(marker)
}

// beginJoin stores all that a worker needs if its join applies and the response is lost.
func beginJoin(directory string, identity worker.Identity) error {
	if err := storage.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := storage.WriteFile(vfs.Default, filepath.Join(directory, joiningFile), nil); err != nil {
		return err
	}
	if err := recordMove(directory, identity.Trust); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return worker.SaveIdentity(directory, identity)
}

// enrolmentStatus is the membership status of a worker's key.
type enrolmentStatus int

const (
	statusNoResponse enrolmentStatus = iota
	statusEnrolled
	statusRemoved
	statusUnknownKey
	// statusNeedsKey is that of a directory without a key, or with one that may be replaced.
	statusNeedsKey
)

// checkEnrolment returns the identity in directory, with the trust chain to use, and its status in the cluster of joiner.
// probe is probeEnrolment.
func checkEnrolment(
	ctx context.Context, directory string, joiner client.Config, probe func(context.Context, worker.Identity, uint64) enrolmentStatus,
) (worker.Identity, enrolmentStatus, error) {
	identity, err := worker.LoadIdentity(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return worker.Identity{Trust: joiner.Trust}, statusNeedsKey, nil
	} else if err != nil {
		return identity, 0, err
	}
	_, loadError := LoadWorker(directory)
	isSameCluster, isTokenUsed := identity.Trust.ClusterID() == joiner.Trust.ClusterID(), identity.HasUsedToken(joiner.Key.Public())
	if loadError == nil && isTokenUsed && !isSameCluster {
		// The worker has moved since, and a service unit keeps its first token.
		return identity, statusEnrolled, nil
	}
	hasJoined := loadError == nil && isSameCluster
	if identity.Trust, err = selectTrust(directory, identity.Trust, joiner.Trust); err != nil {
		return identity, 0, err
	}
	if hasJoined && isTokenUsed {
		// If the worker has been removed since, its agent learns so.
		return identity, statusEnrolled, nil
	}
	instanceID, err := worker.GetInstanceID(directory)
	if err != nil {
		return identity, 0, err
	}
	switch status := probe(ctx, identity, instanceID); {
	case !hasJoined && status == statusRemoved && !isTokenUsed:
		return identity, statusNeedsKey, nil
	case !hasJoined || status == statusEnrolled:
		return identity, status, nil
	case status == statusNoResponse:
		return identity, 0, errors.New("fewer than two managers say whether this worker is still enrolled")
	case identity.JoinTokenKey == nil:
		return identity, 0, fmt.Errorf("this worker has been removed; to enrol the machine again, delete identity.json in %s", directory)
	}
	return identity, statusNeedsKey, nil
}

// probeEnrolment returns the status on which two managers, and so an honest one, agree. A key is unknown only if three
// say so, because an honest manager may lag.
func probeEnrolment(ctx context.Context, identity worker.Identity, instanceID uint64) (agreed enrolmentStatus) {
	network := transport.NewNetwork(nil)
	link.WaitForAddresses(ctx, network, identity.Trust.Current().Set().Managers...)
	ctx, cancel := context.WithTimeout(ctx, enrolmentProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	managerMasks := map[enrolmentStatus]uint{}
	recordStatus := func(index int, status enrolmentStatus, requiredCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		if managerMasks[status] |= 1 << index; bits.OnesCount(managerMasks[status]) == requiredCount {
			agreed = status
			cancel()
		}
	}
	link.Maintain(ctx, link.Config{
		Network: network,
		Channel: transport.ChannelWorker,
		GetKey:  func() *certificate.PrivateKey { return identity.Key },
		Trust:   identity.Trust,
		Serve: func(ctx context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
			stream.Send(&workerpb.WorkerRequest{
				Agent:     &workerpb.AgentDescription{InstanceId: instanceID},
				Heartbeat: &workerpb.Heartbeat{Number: 1, UnresponsiveManagers: 1<<certificate.ManagerCount - 1},
			})
			// A manager that is not current drops the heartbeat, so the next stream repeats it.
			defer time.AfterFunc(time.Second, stream.Close).Stop()
			response, status := &workerpb.WorkerResponse{}, statusEnrolled
			if _, err := link.ReceiveBounded(stream, response); err != nil {
				return
			}
			if response.Heartbeat.GetChangeCounter() == math.MaxUint64 {
				status = statusRemoved
			}
			recordStatus(index, status, certificate.Witnesses)
			<-ctx.Done()
		},
		OnError: func(index int, err error) {
			if refusal, isRefusal := errors.AsType[*link.RefusalError](err); isRefusal && strings.HasSuffix(refusal.Reason, link.UnknownWorkerReason) {
				recordStatus(index, statusUnknownKey, certificate.Quorum)
			}
		},
	})
	return agreed
}

// PinWorkerTrust points the stopped worker in directory at trust: a restored cluster, or a newer manager set of its
// own cluster. It never returns to an older manager set, so the same file may be given at every start.
func PinWorkerTrust(directory string, trust *certificate.Trust) error {
	identity, err := worker.LoadIdentity(directory)
	if err != nil {
		return err
	}
	if trust, err = selectTrust(directory, identity.Trust, trust); err != nil {
		return err
	}
	if err := recordMove(directory, trust); err != nil {
		return err
	}
	return worker.SaveTrust(directory, trust)
}

// recordMove treats a move of the worker in directory to a restored cluster, that of next, as a succession.
func recordMove(directory string, next *certificate.Trust) error {
	previous, err := worker.LoadIdentity(directory)
	if err != nil || previous.Trust.ClusterID() == next.ClusterID() || len(next.Genesis().RestoredSnapshotDigest) == 0 {
		return err
	}
	return worker.SaveSuccessor(directory, previous.Trust, next)
}

// selectTrust returns given if it is of another cluster, and otherwise the longer chain. It refuses a cluster that the
// worker in directory has left for a restored one.
func selectTrust(directory string, pinned, given *certificate.Trust) (*certificate.Trust, error) {
	if given.ClusterID() != pinned.ClusterID() {
		return given, worker.CheckNotSucceeded(directory, given.ClusterID())
	}
	return pinned.Extend(given.ListReconfigurationsSince(1)...)
}
