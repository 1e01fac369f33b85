// Package cometbft measures four CometBFT validators with an application that does nothing.
//
// Clients bypass the JSON-RPC server. They write payloads to a TCP connection, from which the validator adds them to
// its mempool, and read each payload's ID back once that validator has committed it.
package cometbft

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
)

const (
	validatorCount = 4
	// queueLength is the capacity of the queue in front of a connection.
	queueLength = 1 << 16
)

type payloadID [load.IDBytes]byte

// Measure runs plan, with the payloads spread evenly over the validators.
func Measure(ctx context.Context, directory string, layout process.Layout, plan load.Plan) (load.Result, error) {
	group, ctx, err := process.NewGroup(ctx, directory)
	if err != nil {
		return load.Result{}, err
	}
	defer group.Close()
	addresses, err := process.FindFreeAddresses(2 * validatorCount)
	if err != nil {
		return load.Result{}, err
	}
	config := ValidatorConfig{PeerAddresses: addresses[validatorCount:], GenesisTime: time.Now(), KeySeed: load.NewPayload()}
	for index := range validatorCount {
		name := fmt.Sprintf("validator-%d", index)
		config.Index, config.ClientAddress, config.Directory = index, addresses[index], filepath.Join(group.Directory, name)
		if _, err := group.StartRole(name, layout.Servers[index], nil, ValidatorRole, config); err != nil {
			return load.Result{}, err
		}
	}
	startContext, cancel := context.WithTimeout(ctx, load.StartTimeout)
	defer cancel()
	var clients [validatorCount]*client
	for index := range clients {
		var connection net.Conn
		err := load.RetryUntilSuccess(startContext, func() (err error) {
			connection, err = net.Dial("tcp", addresses[index])
			return err
		})
		if err != nil {
			return load.Result{}, fmt.Errorf("connecting to validator %d: %w", index, err)
		}
		defer connection.Close()
		clients[index] = &client{payloads: make(chan []byte, queueLength)}
		go writeMessages(ctx, connection, clients[index].payloads)
		go clients[index].readAcknowledgements(connection)
		if err := clients[index].submitPayload(startContext, load.NewPayload()); err != nil {
			return load.Result{}, errors.Join(context.Cause(ctx), fmt.Errorf("waiting for a commit on validator %d: %w", index, err))
		}
	}
	var requestCount atomic.Uint64
	return plan.MeasureService(ctx, func(ctx context.Context, payload []byte) error {
		return clients[requestCount.Add(1)%validatorCount].submitPayload(ctx, payload)
	})
}

type client struct {
	payloads chan []byte
	// waiters maps a payloadID to a channel that is closed on its acknowledgement.
	waiters sync.Map
}

func (c *client) submitPayload(ctx context.Context, payload []byte) error {
	acknowledged := make(chan struct{})
	c.waiters.Store(payloadID(payload), acknowledged)
	for queue := c.payloads; ; queue = nil {
		select {
		case queue <- payload:
		case <-acknowledged:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *client) readAcknowledgements(connection io.Reader) {
	reader := bufio.NewReader(connection)
	for {
		var id payloadID
		if _, err := io.ReadFull(reader, id[:]); err != nil {
			return
		}
		if waiter, found := c.waiters.LoadAndDelete(id); found {
			close(waiter.(chan struct{}))
		}
	}
}

// writeMessages flushes whenever queue is empty. It ignores write errors, which the reading side reports.
func writeMessages(ctx context.Context, connection io.Writer, queue <-chan []byte) {
	writer := bufio.NewWriter(connection)
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			_, _ = writer.Write(message)
			if len(queue) == 0 {
				_ = writer.Flush()
			}
		}
	}
}
