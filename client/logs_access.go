package client

import (
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

// logAccess holds a log grant for one service, and sends requests to workers under it.
type logAccess struct {
	client  *Client
	service string
	key     hpke.PrivateKey

	grant      *api.Receipt
	grantEpoch uint64
	grantedAt  time.Time
	relays     logRelays
}

func newLogAccess(c *Client, service string) (*logAccess, error) {
	readerKey, err := secret.GenerateSealingKey()
	return &logAccess{client: c, service: service, key: readerKey}, err
}

// isOutage reports whether err comes from an outage of the managers, which a reader that follows outlasts.
func isOutage(err error) bool {
	return IsTransient(err) || errors.Is(err, ErrUnknown) && !errors.Is(err, ErrClosed)
}

// renewGrant gets a grant if there is none of the current epoch that is far from its expiry.
func (r *logAccess) renewGrant(ctx context.Context) error {
	epoch := r.client.Trust().Current().Epoch()
	if r.grant != nil && r.grantEpoch == epoch && time.Since(r.grantedAt) < logGrantRenewalInterval {
		return nil
	}
	request := &api.GrantLogAccess{Service: r.service, ReaderKey: r.key.PublicKey().Bytes()}
	for range maxAttempts {
		outcome := r.client.Execute(ctx, &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: request}})
		// An outcome that was resolved by a read has no receipt to show to a worker.
		if outcome.Err != nil || outcome.Receipt.GetCheckpoint() != nil {
			r.grant, r.grantEpoch, r.grantedAt = outcome.Receipt, epoch, time.Now()
			return outcome.Err
		}
	}
	return fmt.Errorf("no receipt for the log grant in %d attempts", maxAttempts)
}

// requestChunks tries each manager as the relay until one returns the worker's reply.
func (r *logAccess) requestChunks(ctx context.Context, worker *loggedWorker, request []byte) (*api.LogChunks, error) {
	if err := waitForLimiter(ctx, worker.limiter); err != nil {
		return nil, err
	}
	workerKey, err := r.getWorkerKey(ctx, worker)
	if err != nil {
		return nil, err
	}
	failure := fmt.Errorf("no manager relayed a reply of worker %q", worker.name)
	indexes := r.relays.listByLatency()
	for attempt, index := range indexes {
		startedAt := time.Now()
		relayCtx, cancel := context.WithTimeout(ctx, logRelayTimeout)
		reply, err := r.client.Relay(relayCtx, index, worker.name, request)
		cancel()
		var chunks *api.LogChunks
		if err == nil {
			chunks, err = tasklog.OpenReply(reply, request, r.client.Trust().ClusterID(), workerKey, r.key)
		}
		if err == nil {
			r.relays.recordReply(index, time.Since(startedAt), indexes[:attempt])
			return chunks, nil
		}
		failure = fmt.Errorf("%w; %w", failure, err)
	}
	// The name may have passed to a worker with another key.
	worker.spec = nil
	return nil, failure
}

func (r *logAccess) getWorkerKey(ctx context.Context, worker *loggedWorker) (certificate.PublicKey, error) {
	if worker.spec == nil {
		result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: worker.name})
		if err != nil {
			return certificate.PublicKey{}, fmt.Errorf("read the key of worker %q: %w", worker.name, err)
		}
		if len(result.Workers) != 1 {
			return certificate.PublicKey{}, fmt.Errorf("worker %q has been removed", worker.name)
		}
		worker.spec = result.Workers[0].GetSpec()
	}
	return certificate.ParsePublicKey(worker.spec.GetKey())
}
