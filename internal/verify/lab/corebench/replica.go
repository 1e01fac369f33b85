package corebench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/wire/transport"
)

// listenerDescriptor is the file descriptor of the first entry of exec.Cmd.ExtraFiles.
const listenerDescriptor = 3

// replicaConfig is the first message to a replica process. The whole exchange, in gob on its standard streams, is:
//
//	replicaConfig            -> true, once it is ready
//	Load                     -> loadResult
//	the submitted streams    -> finalResult, once it has committed that many payloads
//
// The process exits when its standard input closes.
type replicaConfig struct {
	Index                                    int
	KeyDirectory, DataDirectory, ProfilePath string
}

type finalResult struct {
	State      state
	BlockCount uint64
}

// RunReplica is the main function of the process that Options.ReplicaCommand starts.
func RunReplica(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input, forwarded := io.Pipe()
	go func() {
		_, err := io.Copy(forwarded, os.Stdin)
		cancel()
		forwarded.CloseWithError(err)
	}()
	defer context.AfterFunc(ctx, func() { input.Close() })()
	decoder := gob.NewDecoder(input)
	var config replicaConfig
	if err := decoder.Decode(&config); err != nil {
		return fmt.Errorf("reading the replica configuration: %w", err)
	}
	listener, listenerError := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	keys, keysError := keystore.Open(config.KeyDirectory)
	if err := errors.Join(listenerError, keysError); err != nil {
		return err
	}
	application, network := &application{committedSignal: wait.NewSignal()}, transport.NewNetwork(nil)
	member, err := replica.New(replica.Config{
		Keys: keys, DataDirectory: config.DataDirectory, Network: network,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	}, application)
	if err != nil {
		return err
	}
	application.notifyWork = member.NotifyWork
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return member.Run(ctx) })
	group.Go(func() error {
		return network.Serve(ctx, listener, func() *certificate.PrivateKey { return member.GetStatus().Keys.Signing }, member.ServeStream)
	})
	group.Go(func() error { return serveRequests(ctx, config, decoder, member, application) })
	return group.Wait()
}

func serveRequests(ctx context.Context, config replicaConfig, decoder *gob.Decoder, member *replica.Replica, application *application) error {
	encoder := gob.NewEncoder(os.Stdout)
	if err := wait.Until(ctx, pollInterval, func() bool { return member.GetStatus().Ready }); err != nil {
		return err
	}
	var load Load
	if err := errors.Join(encoder.Encode(true), decoder.Decode(&load)); err != nil {
		return err
	}
	if config.ProfilePath != "" {
		file, err := os.Create(config.ProfilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	source := generator{origin: config.Index, application: application, gossip: member.Gossip, random: rand.NewChaCha8([32]byte{byte(config.Index)})}
	result, err := source.generateLoad(ctx, load)
	if err != nil {
		return err
	}
	var submitted [certificate.ManagerCount]stream
	if err := errors.Join(encoder.Encode(result), decoder.Decode(&submitted)); err != nil {
		return err
	}
	var final finalResult
	err = wait.Until(ctx, pollInterval, func() bool {
		final.State, final.BlockCount = application.getCommitted()
		return countPayloads(final.State.Streams) >= countPayloads(submitted)
	})
	if err != nil {
		return err
	}
	return encoder.Encode(final)
}

// IsBelowLevel4 makes each replica use the newest rules.
func (a *application) IsBelowLevel4(state) bool { return false }

func (a *application) IsBelowLevel5(state) bool { return false }
