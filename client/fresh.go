package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// readFreshPage returns the first page of query from a state that holds every acknowledged command.
//
// Each manager says at once how high it has voted. One of any three is an honest signer of every acknowledged command,
// so the highest of three heights is fresh, and the nearest two managers then serve it. A faulty manager can name a
// height that is far away, which the fourth reply replaces. If managers cannot report their heights, or that takes too
// long, the read waits for their certificates instead.
func (c *Client) readFreshPage(ctx context.Context, current *epoch, query *api.Query) (page, error) {
	// A single sender cannot prolong the certified read, whose end also ends this one.
	ctx, cancel := c.withReadTimeout(ctx, current, func(context.Context, int) bool { return true })
	defer cancel()
	query = query.CloneVT()
	startedAt, replies := time.Now(), make(chan uint64, certificate.ManagerCount)
	for index := range certificate.ManagerCount {
		go func() { replies <- c.requestReadHeight(ctx, current, index, startedAt) }()
	}
	pinnedPages, certifiedPage := make(chan page, certificate.ManagerCount), make(chan attempt[page], 1)
	startCertifiedRead := sync.OnceFunc(func() {
		go func() {
			value, err := c.readPage(ctx, current, query, 0)
			certifiedPage <- attempt[page]{value: value, err: err}
		}()
	})
	certifiedDelay := time.NewTimer(min(certifiedReadDelay, c.readyTimeout/2))
	defer certifiedDelay.Stop()
	// That read also explains a failure.
	defer context.AfterFunc(ctx, startCertifiedRead)()
	var heights []uint64
	for failureCount := 0; ; {
		select {
		case value := <-pinnedPages:
			return value, nil
		case <-certifiedDelay.C:
			if c.countTransfers(current) >= certificate.Witnesses {
				// A second read would only compete with those transfers.
				certifiedDelay.Reset(certifiedReadDelay)
			} else {
				startCertifiedRead()
			}
		case received := <-certifiedPage:
			return received.value, received.err
		case height := <-replies:
			if height == 0 {
				if failureCount++; failureCount == certificate.Witnesses {
					startCertifiedRead()
				}
				continue
			}
			isUseful := len(heights) < certificate.Quorum || height < slices.Max(heights)
			if heights = append(heights, height); isUseful && len(heights) >= certificate.Quorum {
				go func(target uint64) {
					if value, err := c.readPage(ctx, current, query, target); err == nil {
						pinnedPages <- value
					}
				}(slices.Sorted(slices.Values(heights))[certificate.Quorum-1])
			}
		}
	}
}

// requestReadHeight returns a read height that manager index has stated after startedAt, or 0.
func (c *Client) requestReadHeight(ctx context.Context, current *epoch, index int, startedAt time.Time) (height uint64) {
	reportsHeight := false
	err := c.waitUntil(ctx, func() bool {
		target := current.connections[index]
		if target == nil {
			return !errors.Is(current.dialErrors[index], errConnecting)
		}
		if reportsHeight = target.readiness.GetReadHeight() != 0; current.authenticatedAt[index].After(startedAt) {
			height = target.firstReadHeight
		}
		return target.readiness != nil
	})
	if err != nil || height != 0 || !reportsHeight {
		return height
	}
	// A failure counts like a manager that cannot report its height.
	response, _ := c.callManager(ctx, current, index, &api.ClientRequest{ReadHeight: true})
	return response.GetReadHeight()
}
