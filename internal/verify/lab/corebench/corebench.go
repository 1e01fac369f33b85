// Package corebench measures the consensus core alone: four replica processes that order unsigned payloads over TLS,
// with fsync on. Each process submits a quarter of the load and gossips it to the others.
package corebench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/lab/pin"
)

// Load describes what the four replicas submit together.
type Load struct {
	Duration time.Duration
	// Clients is the largest number of outstanding payloads.
	Clients int
	// Rate is the mean of Poisson arrivals, in payloads per second. At 0 each client submits as soon as it can.
	Rate float64
}

func (l Load) validate() error {
	switch {
	case l.Duration <= 0:
		return fmt.Errorf("duration %v is not positive", l.Duration)
	case l.Clients < certificate.ManagerCount || l.Clients > maxClients:
		return fmt.Errorf("client count %d is not between %d and %d", l.Clients, certificate.ManagerCount, maxClients)
	case l.Rate != 0 && !(l.Rate >= 1 && l.Rate <= maxRate):
		return fmt.Errorf("rate %v is neither 0 nor between 1 and %d", l.Rate, maxRate)
	}
	return nil
}

// Options configures Run.
type Options struct {
	Load
	// ReplicaCommand is the executable and the arguments of a process that calls RunReplica.
	ReplicaCommand []string
	// DataDirectory gets a temporary subdirectory. The default is the system's temporary directory.
	DataDirectory string
	// ProfileDirectory, if set, gets a CPU profile of each replica.
	ProfileDirectory string
	DisablePinning   bool
}

type replicaProcess struct {
	*child.Process
	input   io.Closer
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// Run measures a new cluster. It fails unless all replicas end with the same hash chain, and each payload
// has committed exactly once.
func Run(ctx context.Context, options Options) (report Report, err error) {
	if err := options.validate(); err != nil {
		return report, err
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "quorate-core-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(directory)
	timeout := options.Duration + overheadTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the run did not finish within %v", timeout))
	defer cancel()

	var addresses [certificate.ManagerCount]string
	var listeners [certificate.ManagerCount]*net.TCPListener
	for index := range listeners {
		if listeners[index], err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			return report, err
		}
		defer listeners[index].Close()
		addresses[index] = listeners[index].Addr().String()
	}
	cluster, err := bootstrap.CreateLocalCluster(directory, addresses)
	if err != nil {
		return report, err
	}
	var processes [certificate.ManagerCount]*replicaProcess
	var configs [certificate.ManagerCount]replicaConfig
	coreSets := pin.DivideCores(pin.DefaultManagerCoreCount)
	for index := range processes {
		configs[index] = replicaConfig{Index: index, KeyDirectory: cluster.KeyDirectories[index], DataDirectory: cluster.DataDirectories[index]}
		if options.ProfileDirectory != "" {
			configs[index].ProfilePath = filepath.Join(options.ProfileDirectory, fmt.Sprintf("replica-%d.pprof", index))
		}
		if options.DisablePinning {
			coreSets[index] = nil
		}
		if processes[index], err = startReplica(ctx, options.ReplicaCommand, listeners[index], coreSets[index]); err != nil {
			return report, err
		}
		defer func() {
			processes[index].input.Close()
			if exitError := processes[index].Wait(); err == nil && exitError != nil {
				err = fmt.Errorf("replica %d: %w", index, exitError)
			}
		}()
	}
	if report, err = measureCluster(processes, configs, options.Load); err != nil {
		return report, errors.Join(context.Cause(ctx), err)
	}
	return report, nil
}

func startReplica(ctx context.Context, arguments []string, listener *net.TCPListener, cores *unix.CPUSet) (*replicaProcess, error) {
	file, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.ExtraFiles = os.Stderr, []*os.File{file}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	process, err := child.Start(command, child.Config{Cores: cores})
	return &replicaProcess{process, input, gob.NewEncoder(input), gob.NewDecoder(output)}, err
}

func measureCluster(processes [certificate.ManagerCount]*replicaProcess, configs [certificate.ManagerCount]replicaConfig, load Load) (Report, error) {
	if _, err := exchangeMessages[bool](processes, func(index int) any { return configs[index] }); err != nil {
		return Report{}, fmt.Errorf("starting the replicas: %w", err)
	}
	loads, err := exchangeMessages[loadResult](processes, func(int) any { return load })
	if err != nil {
		return Report{}, fmt.Errorf("generating the load: %w", err)
	}
	var submitted [certificate.ManagerCount]stream
	for index := range submitted {
		submitted[index] = loads[index].Submitted
	}
	finals, err := exchangeMessages[finalResult](processes, func(int) any { return submitted })
	if err != nil {
		return Report{}, fmt.Errorf("waiting for the last commit: %w", err)
	}
	return buildReport(load.Duration, loads, finals[0]), checkFinalStates(submitted, finals)
}

// exchangeMessages sends a request to each process, and then reads all responses.
func exchangeMessages[Response any](processes [certificate.ManagerCount]*replicaProcess, getRequest func(index int) any) (responses [certificate.ManagerCount]Response, err error) {
	for index, process := range processes {
		if err := process.encoder.Encode(getRequest(index)); err != nil {
			return responses, fmt.Errorf("replica %d: %w", index, err)
		}
	}
	for index, process := range processes {
		if err := process.decoder.Decode(&responses[index]); err != nil {
			return responses, fmt.Errorf("replica %d: %w", index, err)
		}
	}
	return responses, nil
}
