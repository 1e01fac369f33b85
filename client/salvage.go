package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// SalvageBackup is CreateBackup for a cluster that can no longer commit. It writes the newest certified state that two
// reachable managers hold. Without a quorum nothing proves that state to be the last, so it lacks any command whose
// certificate only the other managers saw.
func (c *Client) SalvageBackup(ctx context.Context, path string) (info *BackupInfo, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		newest, err := c.findSharedHeight(ctx, current)
		if err != nil {
			return err
		}
		info, err = c.downloadBackup(ctx, current, newest, path)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("salvage backup %s: %w", path, err)
	}
	return info, nil
}

// findSharedHeight returns the second highest of the managers' latest certificates. It waits for all four, so that a
// quick reply with an old certificate decides nothing.
func (c *Client) findSharedHeight(ctx context.Context, current *epoch) (page, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	var latest [certificate.ManagerCount]page
	var problems [certificate.ManagerCount]error
	var group sync.WaitGroup
	for index := range latest {
		group.Go(func() { latest[index], problems[index] = c.getLatestCertificate(ctx, current, index) })
	}
	group.Wait()
	slices.SortFunc(latest[:], func(left, right page) int { return cmp.Compare(right.height, left.height) })
	if shared := latest[certificate.Witnesses-1]; shared.proof != nil {
		return shared, nil
	}
	summary := fmt.Sprintf("fewer than %d managers hold a certified state", certificate.Witnesses)
	return page{}, joinCause(newQuorumError(summary, current.trust.Current(), problems), cmp.Or(context.Cause(ctx), errReadyTimeout))
}

func (c *Client) getLatestCertificate(ctx context.Context, current *epoch, index int) (page, error) {
	response, err := c.callManager(ctx, current, index, &api.ClientRequest{Backup: &api.BackupRequest{}})
	if err != nil {
		return page{}, err
	}
	verified, err := c.verifyProof(current, &api.CheckpointProof{Certificate: response.Backup.GetCertificate()})
	if err != nil {
		return page{}, err
	}
	return page{height: verified.checkpoint.Height, proof: verified.proof}, nil
}
