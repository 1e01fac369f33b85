package client

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// A backup file is backupMagic, the length of the header as a big-endian uint32, the header in JSON, its creator's
// signature of the header, and the snapshot.
const (
	backupMagic                     = "quorate-backup-v1\n"
	domainBackup certificate.Domain = "quorate/backup/v1"
)

// BackupInfo describes a verified backup.
//
// A checkpoint does not commit to the bytes of a snapshot, so that the snapshot is the state at Checkpoint rests on
// Signer, who received it from two managers. Before trusting a backup from untrusted storage, compare Signer and the
// cluster ID with known values.
type BackupInfo struct {
	// Trust is the chain of the cluster at the time of the backup.
	Trust *certificate.Trust
	// Checkpoint is the certified checkpoint of the state. The state of a salvage may be some blocks past it.
	Checkpoint certificate.Checkpoint
	// Signer is the administrator who created the backup.
	Signer certificate.PublicKey
	// Digest is the SHA-256 of the snapshot, and Size its length in bytes.
	Digest    certificate.Hash
	Size      uint64
	CreatedAt time.Time
	// Omitted is set only by Client.Salvage. The file does not record it.
	Omitted []OmittedManager
}

type backupHeader struct {
	Trust *certificate.Trust `json:"trust"`
	// Proof is an encoded api.CheckpointProof.
	Proof     []byte                `json:"proof"`
	Signer    certificate.PublicKey `json:"signer"`
	Digest    certificate.Hash      `json:"digest"`
	Size      uint64                `json:"size"`
	CreatedAt time.Time             `json:"created_at"`
}

func (h *backupHeader) getScope() certificate.Scope {
	return certificate.Scope{Domain: domainBackup, ClusterID: h.Trust.ClusterID()}
}

// encodeSigned returns all of the file that precedes the snapshot.
func (h *backupHeader) encodeSigned(key *certificate.PrivateKey) ([]byte, error) {
	encoded, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	prefix := binary.BigEndian.AppendUint32([]byte(backupMagic), uint32(len(encoded)))
	return append(append(prefix, encoded...), key.Sign(h.getScope(), encoded)...), nil
}

func (h *backupHeader) verifyProof() (*BackupInfo, error) {
	proof := &api.CheckpointProof{}
	if err := proof.UnmarshalVT(h.Proof); err != nil {
		return nil, fmt.Errorf("checkpoint proof: %w", err)
	}
	checkpoint, err := h.Trust.Current().VerifyCheckpointProof(proof)
	if previous, missing := h.Trust.GetManagers(h.Trust.Current().Epoch() - 1); err != nil && missing == nil {
		// Until an epoch commits, its highest certificate is the one that ended the previous epoch.
		last, lastError := previous.VerifyCheckpointProof(proof)
		if lastError == nil && last.NextManagersHash == certificate.HashManagerSet(h.Trust.Current().Set()) {
			checkpoint, err = last, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return &BackupInfo{Trust: h.Trust, Checkpoint: checkpoint, Signer: h.Signer, Digest: h.Digest, Size: h.Size, CreatedAt: h.CreatedAt}, nil
}

// VerifyBackup checks, offline, the trust chain, the certificate, the signature and the digest of the backup in input.
// It copies the state snapshot to snapshot, which may be io.Discard. After an error, discard what it has copied.
func VerifyBackup(input io.Reader, snapshot io.Writer) (*BackupInfo, error) {
	info, err := readBackupHeader(input)
	if err != nil {
		return nil, fmt.Errorf("invalid backup: %w", err)
	}
	hasher := sha256.New()
	size, err := io.Copy(io.MultiWriter(snapshot, hasher), io.LimitReader(input, int64(info.Size)+1))
	if err != nil {
		return nil, fmt.Errorf("copy the snapshot: %w", err)
	}
	if uint64(size) != info.Size {
		return nil, fmt.Errorf("invalid backup: the file is truncated or extended: expected a snapshot of %d bytes", info.Size)
	}
	if digest := certificate.Hash(hasher.Sum(nil)); digest != info.Digest {
		return nil, fmt.Errorf("invalid backup: the snapshot has digest %s, expected %s", digest, info.Digest)
	}
	return info, nil
}

func readBackupHeader(input io.Reader) (*BackupInfo, error) {
	prefix := make([]byte, len(backupMagic)+4)
	if _, err := io.ReadFull(input, prefix); err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	if !bytes.HasPrefix(prefix, []byte(backupMagic)) {
		return nil, fmt.Errorf("the file does not start with %q", backupMagic)
	}
	length := binary.BigEndian.Uint32(prefix[len(backupMagic):])
	if length > maxBackupHeaderBytes {
		return nil, fmt.Errorf("the header has %d bytes, limit %d", length, maxBackupHeaderBytes)
	}
	signed := make([]byte, length+ed25519.SignatureSize)
	if _, err := io.ReadFull(input, signed); err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	var header backupHeader
	if err := json.Unmarshal(signed[:length], &header); err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	if header.Trust == nil || header.Signer == (certificate.PublicKey{}) || header.Size >= math.MaxInt64 {
		return nil, errors.New("the header lacks the trust chain, the signer or a valid size")
	}
	if !header.Signer.Verify(header.getScope(), signed[:length], signed[length:]) {
		return nil, fmt.Errorf("the header is not signed by %s", header.Signer)
	}
	return header.verifyProof()
}
