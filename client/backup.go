package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// CreateBackup writes a backup of the cluster state to path, atomically and with mode 0600. It reflects every command
// that was acknowledged before the call. Two managers attest its digest, and the client signs it. Only an
// administrator may call it. The file holds the secrets in encrypted form, and everything else in the clear.
func (c *Client) CreateBackup(ctx context.Context, path string) (info *BackupInfo, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		fresh, err := c.readPage(ctx, current, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}, 0)
		if err != nil {
			return err
		}
		info, err = c.downloadBackup(ctx, current, backupSource{height: fresh.height, proof: fresh.proof}, path)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create backup %s: %w", path, err)
	}
	return info, nil
}

// backupSource names a state as api.BackupRequest does.
type backupSource struct {
	// height is 0 unless proof certifies the state itself. Otherwise proof certifies an ancestor.
	height uint64
	proof  *api.CheckpointProof
	blocks []*api.VotedBlock
}

func (s backupSource) getHeight() uint64 {
	if len(s.blocks) > 0 {
		return s.blocks[0].Height
	}
	return s.height
}

func (s backupSource) buildRequest(offset uint64, isDigestOnly bool) *api.ClientRequest {
	return &api.ClientRequest{Backup: &api.BackupRequest{Height: s.height, SalvagedBlocks: s.blocks, Offset: offset, DigestOnly: isDigestOnly}}
}

// snapshotClaim is a manager's description of the snapshot at one height.
type snapshotClaim struct {
	digest certificate.Hash
	size   uint64
}

// downloadBackup fetches the snapshot from both of its witnesses at once. A false or trickled copy shows only at its
// end, when the honest witness might no longer hold the height.
func (c *Client) downloadBackup(ctx context.Context, current *epoch, source backupSource, path string) (*BackupInfo, error) {
	if err := checkBackupPath(path); err != nil {
		return nil, err
	}
	claim, witnesses, err := c.getAgreedSnapshot(ctx, current, source)
	if err != nil {
		return nil, err
	}
	header := backupHeader{
		Trust: current.trust, Proof: api.Encode(source.proof), Signer: c.key.Public(),
		Digest: claim.digest, Size: claim.size, CreatedAt: time.Now().UTC().Truncate(time.Second),
	}
	info, err := header.verifyProof()
	if err != nil {
		return nil, err
	}
	prefix, err := header.encodeSigned(c.key)
	if err != nil {
		return nil, err
	}

	var files [certificate.ManagerCount]*renameio.PendingFile
	for _, index := range witnesses {
		files[index], err = renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
		if err != nil {
			return nil, err
		}
		defer files[index].Cleanup() //nolint:errcheck // After a failure, the first error is the one to report.
		if _, err := files[index].Write(prefix); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt[struct{}], len(witnesses))
	for _, index := range witnesses {
		go func() {
			attempts <- attempt[struct{}]{index: index, err: c.copySnapshot(ctx, current, index, source, claim, files[index])}
		}()
	}
	var problems [certificate.ManagerCount]error
	for range witnesses {
		received := <-attempts
		if received.err == nil {
			// The download may have taken minutes.
			if err := checkBackupPath(path); err != nil {
				return nil, err
			}
			if err := files[received.index].CloseAtomicallyReplace(); err != nil {
				return nil, err
			}
			return info, syncParentDirectory(path)
		}
		problems[received.index] = received.err
	}
	refusal := newQuorumError("no manager delivered the snapshot", current.trust.Current(), problems)
	if ctx.Err() != nil {
		return nil, joinCause(refusal, context.Cause(ctx))
	}
	return nil, refusal
}

// getAgreedSnapshot returns the first claim that two managers make, and their indexes.
func (c *Client) getAgreedSnapshot(ctx context.Context, current *epoch, source backupSource) (snapshotClaim, []int, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, backupTimeout, errReadyTimeout)
	defer cancel()
	attempts := make(chan attempt[snapshotClaim])
	var problems [certificate.ManagerCount]error
	for index := range problems {
		problems[index] = errReadyTimeout
		retryRequest(ctx, index, attempts, func() (snapshotClaim, error) {
			response, err := c.callManager(ctx, current, index, source.buildRequest(0, true))
			if err != nil {
				return snapshotClaim{}, err
			}
			if len(response.Backup.GetDigest()) != len(certificate.Hash{}) || response.Backup.Size > math.MaxInt64 {
				return snapshotClaim{}, errors.New("responded without a valid digest and size")
			}
			return snapshotClaim{certificate.Hash(response.Backup.Digest), response.Backup.Size}, nil
		})
	}
	claimants := map[snapshotClaim][]int{}
	var failed [certificate.ManagerCount]bool
	var failureTimer <-chan time.Time
	for {
		cause := errReadyTimeout
		select {
		case received := <-attempts:
			problems[received.index], failed[received.index] = received.err, received.err != nil
			if claim := received.value; received.err == nil {
				problems[received.index], claimants[claim] = errDigestDiffers, append(claimants[claim], received.index)
				if len(claimants[claim]) == certificate.Witnesses {
					return claim, claimants[claim], nil
				}
			}
			if failureTimer == nil && countTrue(failed) >= certificate.Quorum {
				failureTimer = time.After(pinnedFailureDelay)
			}
			continue
		case <-failureTimer:
		case <-ctx.Done():
			cause = context.Cause(ctx)
		}
		summary := fmt.Sprintf("no %d managers vouch for the same snapshot of height %d", certificate.Witnesses, source.getHeight())
		return snapshotClaim{}, nil, joinCause(newQuorumError(summary, current.trust.Current(), problems), cause)
	}
}

// copySnapshot writes manager index's snapshot to output, and checks it against claim.
func (c *Client) copySnapshot(ctx context.Context, current *epoch, index int, source backupSource, claim snapshotClaim, output io.Writer) error {
	hasher := sha256.New()
	for offset := uint64(0); offset < claim.size; {
		chunkCtx, cancel := context.WithTimeoutCause(ctx, backupTimeout, errReadyTimeout)
		response, err := c.callManager(chunkCtx, current, index, source.buildRequest(offset, false))
		cancel()
		if err != nil {
			return err
		}
		chunk := response.Backup.GetChunk()
		if len(chunk) == 0 || uint64(len(chunk)) > claim.size-offset {
			return fmt.Errorf("sent a chunk of %d bytes at offset %d of %d", len(chunk), offset, claim.size)
		}
		if _, err := io.MultiWriter(output, hasher).Write(chunk); err != nil {
			return err
		}
		offset += uint64(len(chunk))
	}
	if certificate.Hash(hasher.Sum(nil)) != claim.digest {
		return errors.New("sent a snapshot that does not match the digest")
	}
	return nil
}
