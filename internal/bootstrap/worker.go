package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/link"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/transport"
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
// it the worker's tasks.
func JoinWorker(ctx context.Context, directory, token string, spec *api.WorkerSpec, options ...client.Option) error {
	joiner, err := client.ParseJoinToken(token)
	if err != nil {
		return err
	}
	marker := filepath.Join(directory, joiningFile)
	identity, err := worker.LoadIdentity(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew:
		identity = worker.Identity{Name: spec.Name, Key: certificate.GenerateKey(), Trust: joiner.Trust}
		if err := storage.CreateDirectory(vfs.Default, directory); err != nil {
			return err
		}
		if err := storage.WriteFile(vfs.Default, marker, nil); err != nil {
			return err
		}
		err = worker.SaveIdentity(directory, identity)
	case err == nil:
		identity.Trust, err = selectTrust(identity.Trust, joiner.Trust)
	}
	if err != nil {
		return err
	}
	if isNew || !isEnrolled(ctx, identity) {
		publicKey := identity.Key.Public()
		spec = spec.CloneVT()
		spec.Key, identity.Name = publicKey[:], spec.Name
		if _, outcome := client.JoinWorker(ctx, token, spec, options...); outcome.Err != nil {
			return outcome.Err
		}
	}
	if err := worker.SaveIdentity(directory, identity); err != nil {
		return err
	}
	return os.RemoveAll(marker)
}

// isEnrolled reports whether two managers, and so an honest one, accept a worker stream from identity.
func isEnrolled(ctx context.Context, identity worker.Identity) bool {
	ctx, cancel := context.WithTimeout(ctx, enrolmentProbeTimeout)
	defer cancel()
	accepted := make(chan int, certificate.ManagerCount)
	go func() {
		defer close(accepted)
		link.Maintain(ctx, link.Config{
			Network: transport.NewNetwork(nil),
			Channel: transport.ChannelWorker,
			GetKey:  func() *certificate.PrivateKey { return identity.Key },
			Trust:   identity.Trust,
			Serve: func(ctx context.Context, _ *certificate.Managers, index int, _ transport.Stream) {
				accepted <- index
				<-ctx.Done()
			},
		})
	}()
	witnesses := map[int]bool{}
	for index := range accepted {
		if witnesses[index] = true; len(witnesses) == certificate.Witnesses {
			cancel()
		}
	}
	return len(witnesses) >= certificate.Witnesses
}

// PinWorkerTrust points the stopped worker in directory at trust: a restored cluster, or a newer manager set of its
// own cluster. It never returns to an older manager set, so the same file may be given at every start.
func PinWorkerTrust(directory string, trust *certificate.Trust) error {
	identity, err := worker.LoadIdentity(directory)
	if err != nil {
		return err
	}
	if trust, err = selectTrust(identity.Trust, trust); err != nil {
		return err
	}
	return worker.SaveTrust(directory, trust)
}

// selectTrust returns given if it is of another cluster, and otherwise the longer chain.
func selectTrust(pinned, given *certificate.Trust) (*certificate.Trust, error) {
	if given.ClusterID() != pinned.ClusterID() {
		return given, nil
	}
	return pinned.Extend(given.ListHandoversSince(1)...)
}
