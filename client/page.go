package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

var (
	errHeightUnavailable = errors.New("the managers no longer serve the height that was being read")
	errDigestDiffers     = errors.New("returned a result that no other manager confirms")
	errBodyMissing       = errors.New("confirmed the digest, but has not delivered the result in time")
)

const noManager = -1

// page is one verified page of a query's result.
type page struct {
	body   []byte
	height uint64
	// proof certifies height. It is nil for a page that was read at a given height.
	proof *api.CheckpointProof
}

// pageReply is a manager's valid reply: its certificate, if any, verifies, and its body, if any, has its digest.
type pageReply struct {
	page
	digest certificate.Hash
	// pinned and withBody describe the request.
	pinned, withBody bool
}

// pageRead collects the replies for one page.
//
// Round one is unpinned. One of any three managers is an honest signer of every acknowledged command, and responds only
// from a state that includes it. So the highest of three certificates is fresh, and so is a digest that three return.
// Otherwise two equal digests for the highest height, one of which is honest, select the result. Round two asks
// for them.
type pageRead struct {
	client   *Client
	epoch    *epoch
	query    []byte
	attempts chan attempt[pageReply]

	// unpinned holds each manager's reply of round one.
	unpinned [certificate.ManagerCount]*pageReply
	// target has the height to read, once it is known, and digests each manager's digest for that height.
	target      page
	targetKnown bool
	digests     [certificate.ManagerCount]*certificate.Hash
	// Most managers are asked only for the digest. bodySource is the one whose result is awaited, or noManager.
	bodies              map[certificate.Hash]attempt[[]byte]
	bodySource          int
	pinnedBodyRequested [certificate.ManagerCount]bool

	problems     [certificate.ManagerCount]error
	pinnedFailed [certificate.ManagerCount]bool

	// hasTarget is targetKnown for isExcusedBySender, which alone uses isBypassed.
	hasTarget  atomic.Bool
	isBypassed [certificate.ManagerCount]bool
}

// readPage returns the result of query at height, or a fresh one if height is 0.
func (c *Client) readPage(ctx context.Context, current *epoch, query *api.Query, height uint64) (page, error) {
	r := &pageRead{
		client: c, epoch: current, query: api.Encode(query), target: page{height: height}, targetKnown: height != 0,
		attempts: make(chan attempt[pageReply], certificate.ManagerCount), bodies: map[certificate.Hash]attempt[[]byte]{},
	}
	r.hasTarget.Store(r.targetKnown)
	ctx, cancel := c.withReadTimeout(ctx, current, r.isExcusedBySender)
	defer cancel()
	// A small result is cheaper to receive four times than to risk a round trip for.
	small := isResultSmall(query)
	r.bodySource = int(c.preferredManager.Load())
	for index := range certificate.ManagerCount {
		r.retryRequest(ctx, index, height, small || index == r.bodySource)
	}

	startedAt := time.Now()
	var bodyTimer, failureTimer <-chan time.Time
	pinRenewals := time.NewTicker(pinRenewalInterval)
	defer pinRenewals.Stop()
	for secondRound := height != 0; ; {
		select {
		case received := <-r.attempts:
			r.recordAttempt(received)
			r.hasTarget.Store(r.targetKnown)
		case <-bodyTimer:
			if c.countTransfers(current) >= certificate.Witnesses {
				// One of two senders is honest, and a further copy would only slow its transfer.
				bodyTimer = time.After(transferCheckInterval)
			} else {
				bodyTimer, r.bodySource = nil, noManager
			}
		case <-pinRenewals.C:
			r.renewPins(ctx)
		case <-failureTimer:
			return page{}, joinCause(r.explainFailure(), errHeightUnavailable)
		case <-ctx.Done():
			return page{}, joinCause(r.explainFailure(), context.Cause(ctx))
		}
		digest, agreed := r.findAgreedDigest()
		switch body, received := r.bodies[digest]; {
		case agreed && received:
			if !small {
				c.preferredManager.Store(int32(body.index))
			}
			r.target.body = body.value
			return r.target, nil
		case agreed && (r.bodySource == noManager || bodyTimer == nil):
			// A faulty manager that stays just within this delay doubles the time of a read. One that exceeds it loses its turn.
			if r.bodySource != noManager || r.requestBody(ctx, digest) {
				delay := min(max(minBodyDelay, time.Since(startedAt)), maxBodyDelay)
				if c.countTransfers(current) > 0 && countTrue(r.pinnedBodyRequested) >= certificate.Witnesses {
					// The copy that was just requested needs time to begin, on a link that may be slow.
					delay = maxBodyDelay
				}
				bodyTimer = time.After(delay)
			}
		case !agreed && r.targetKnown && !secondRound:
			secondRound = true
			for index, digest := range r.digests {
				if digest == nil {
					r.retryRequest(ctx, index, r.target.height, small)
				}
			}
		}
		if failureTimer == nil && countTrue(r.pinnedFailed) >= certificate.Witnesses {
			failureTimer = time.After(pinnedFailureDelay)
		}
	}
}

// renewPins asks for the page's digest again during a long transfer, so that the managers keep its state for the next page.
func (r *pageRead) renewPins(ctx context.Context) {
	if !r.targetKnown || r.client.countTransfers(r.epoch) == 0 {
		return
	}
	request := &api.ReadRequest{Query: r.query, PinnedHeight: r.target.height, DigestOnly: true}
	for index := range certificate.ManagerCount {
		go r.client.callManager(ctx, r.epoch, index, &api.ClientRequest{Read: request}) //nolint:errcheck // The next page shows a failure.
	}
}

func isResultSmall(query *api.Query) bool {
	return query.Kind == api.QueryKind_QUERY_KIND_CLUSTER || query.Kind == api.QueryKind_QUERY_KIND_COMMAND ||
		query.Kind == api.QueryKind_QUERY_KIND_SERVICE && query.OmitTasks ||
		query.Kind == api.QueryKind_QUERY_KIND_WORKERS && len(query.Workers) > 0 && len(query.Workers) <= maxSmallWorkerCount
}

func countTrue(flags [certificate.ManagerCount]bool) (count int) {
	for _, flag := range flags {
		if flag {
			count++
		}
	}
	return count
}

func (r *pageRead) retryRequest(ctx context.Context, index int, height uint64, withBody bool) {
	if withBody && height != 0 {
		r.pinnedBodyRequested[index] = true
	}
	request := &api.ReadRequest{Query: r.query, PinnedHeight: height, DigestOnly: !withBody}
	retryRequest(ctx, index, r.attempts, func() (pageReply, error) {
		reply := pageReply{page: page{height: height}, pinned: height != 0, withBody: withBody}
		response, err := r.client.callManager(ctx, r.epoch, index, &api.ClientRequest{Read: request})
		if err != nil {
			return reply, err
		}
		if err := r.verifyReply(&reply, response.Read); err != nil {
			// If the epoch has ended, the next Welcome of this manager carries the reconfiguration.
			err = fmt.Errorf("sent an unusable reply: %w", err)
			r.client.disconnectManager(r.epoch, index, err)
			return reply, err
		}
		return reply, nil
	})
}

// verifyReply completes reply from received.
func (r *pageRead) verifyReply(reply *pageReply, received *api.ReadReply) error {
	if len(received.GetDigest()) != len(reply.digest) {
		return fmt.Errorf("its digest has %d bytes, expected %d", len(received.GetDigest()), len(reply.digest))
	}
	reply.digest = certificate.Hash(received.Digest)
	if !reply.pinned {
		verified, err := r.client.verifyProof(r.epoch, &api.CheckpointProof{Certificate: received.Certificate})
		if err != nil {
			return err
		}
		if epoch := r.epoch.trust.Current().Epoch(); verified.checkpoint.Epoch != epoch {
			return fmt.Errorf("its certificate is of epoch %d, expected %d", verified.checkpoint.Epoch, epoch)
		}
		if verified.checkpoint.EndsEpoch() {
			return errEpochEnded
		}
		reply.height, reply.proof = verified.checkpoint.Height, verified.proof
	}
	if reply.withBody {
		if digest := sha256.Sum256(received.Result); !bytes.Equal(digest[:], received.Digest) {
			return errors.New("its result does not match its digest")
		}
		reply.body = received.Result
	}
	return nil
}

func (r *pageRead) recordAttempt(received attempt[pageReply]) {
	index, reply := received.index, &received.value
	if reply.pinned {
		r.pinnedFailed[index] = received.err != nil
	}
	if reply.withBody && index == r.bodySource {
		r.bodySource = noManager
	}
	if r.problems[index] = received.err; received.err != nil {
		return
	}
	if reply.withBody {
		r.bodies[reply.digest] = attempt[[]byte]{index: index, value: reply.body}
	}
	if reply.pinned {
		r.digests[index] = &reply.digest
		return
	}
	r.unpinned[index] = reply
	if !r.targetKnown {
		var replied [certificate.ManagerCount]bool
		for index, other := range r.unpinned {
			replied[index] = other != nil
		}
		if reply.height > r.target.height {
			r.target = page{height: reply.height, proof: reply.proof}
		}
		r.targetKnown = countTrue(replied) >= certificate.Quorum
	}
	for index, other := range r.unpinned {
		if r.targetKnown && other != nil && other.height == r.target.height {
			r.digests[index] = &other.digest
		}
	}
}

// findAgreedDigest returns the digest of the page, once the replies determine it.
func (r *pageRead) findAgreedDigest() (certificate.Hash, bool) {
	for index, digest := range r.digests {
		for _, other := range r.digests[:index] {
			if digest != nil && other != nil && *digest == *other {
				return *digest, true
			}
		}
	}
	for _, reply := range r.unpinned {
		if reply == nil || !reply.withBody {
			continue
		}
		var equal [certificate.ManagerCount]bool
		for index, other := range r.unpinned {
			equal[index] = other != nil && other.digest == reply.digest && other.height <= r.target.height
		}
		// Three equal digests do not show at which height the result holds, which the next page would need.
		if countTrue(equal) >= certificate.Quorum && !hasNextPage(reply.body) {
			return reply.digest, true
		}
	}
	return certificate.Hash{}, false
}

// hasNextPage reports whether an encoded api.QueryResult has a next_page_token.
func hasNextPage(body []byte) bool {
	const nextPageTokenField = 3
	for len(body) > 0 {
		number, _, length := protowire.ConsumeField(body)
		if length < 0 || number >= nextPageTokenField {
			return number == nextPageTokenField
		}
		body = body[length:]
	}
	return false
}

// requestBody asks one more manager for the result at the target height, by preference one that returned digest.
// It reports whether there was one left to ask.
func (r *pageRead) requestBody(ctx context.Context, digest certificate.Hash) bool {
	for index, requested := range r.pinnedBodyRequested {
		if agrees := r.digests[index] != nil && *r.digests[index] == digest; !requested && (agrees || r.bodySource == noManager) {
			r.bodySource = index
		}
	}
	if r.bodySource != noManager {
		r.retryRequest(ctx, r.bodySource, r.target.height, true)
	}
	return r.bodySource != noManager
}

func (r *pageRead) explainFailure() error {
	summary := fmt.Sprintf("fewer than %d managers responded to the read", certificate.Quorum)
	if r.targetKnown {
		summary = fmt.Sprintf("no %d managers returned the same result for height %d", certificate.Witnesses, r.target.height)
	}
	digest, agreed := r.findAgreedDigest()
	if agreed {
		summary = fmt.Sprintf("no manager delivered the result for height %d", r.target.height)
	}
	problems := r.problems
	for index, problem := range problems {
		switch {
		case problem != nil, !r.targetKnown && r.unpinned[index] != nil:
		case agreed && r.digests[index] != nil && *r.digests[index] == digest:
			problems[index] = errBodyMissing
		case r.digests[index] != nil:
			problems[index] = errDigestDiffers
		default:
			problems[index] = errReadyTimeout
		}
	}
	return newQuorumError(summary, r.epoch.trust.Current(), problems)
}
