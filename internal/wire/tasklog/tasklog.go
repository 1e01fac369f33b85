// Package tasklog is the protocol by which an operator reads task output from a worker through an untrusted manager.
//
// A request carries the receipt of a log grant, which names a service and the operator's reader key. The worker seals
// its reply to that key, and signs it together with the hash of the request, which holds a nonce. The relaying manager
// can therefore drop a reply and see its size, but cannot read, alter or replay it.
package tasklog

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

const formatVersion = 1

// ErrPending is the error of a Source that is still collecting the output. A later call succeeds.
var ErrPending = errors.New("the output is still being collected")

// Source holds the output of tasks. Every task driver is one.
type Source interface {
	ReadLog(service string, taskID uint64, offset int64, maxBytes int) (data []byte, dataOffset int64, err error)
}

// UsageSource is a Source that also measures the tasks.
type UsageSource interface {
	// ReadUsage samples the running tasks of service within UsageTimeout.
	ReadUsage(service string) ([]*api.TaskUsage, error)
}

// EncodeRequest returns a request for output, with a fresh nonce.
func EncodeRequest(grant *api.Receipt, cursors []*api.LogCursor) []byte {
	return encodeWithNonce(&api.LogRequest{Grant: grant, Cursors: cursors})
}

// EncodeUsageRequest returns a request for the resource use of the tasks, with a fresh nonce.
func EncodeUsageRequest(grant *api.Receipt) []byte {
	return encodeWithNonce(&api.LogRequest{Grant: grant, ReadsUsage: true})
}

func encodeWithNonce(request *api.LogRequest) []byte {
	request.FormatVersion, request.Nonce = formatVersion, make([]byte, 16)
	rand.Read(request.Nonce)
	return api.Encode(request)
}

// RespondToRequest returns the encoded reply to encodedRequest, if managers certified its grant and the grant is valid at
// the cluster time nowMs. isRevoked, which may be nil, reports whether the operator of the grant has lost its rights.
func RespondToRequest(
	encodedRequest []byte, managers *certificate.Managers, nowMs int64, workerKey *certificate.PrivateKey, source Source,
	isRevoked func(operatorKey []byte) bool,
) ([]byte, error) {
	request, err := decodeRequest(encodedRequest)
	if err != nil {
		return nil, err
	}
	grant, err := verifyGrant(request.Grant, managers, nowMs)
	if err != nil {
		return nil, err
	}
	if isRevoked != nil && isRevoked(grant.OperatorKey) {
		return nil, errors.New("the operator of the log grant has lost its rights")
	}
	chunks := readChunks(source, grant.Service, request.Cursors)
	if usageSource, hasUsage := source.(UsageSource); hasUsage && request.ReadsUsage {
		if chunks.Usage, err = usageSource.ReadUsage(grant.Service); err != nil {
			chunks.UsageError = err.Error()
		}
	}
	requestHash := hashRequest(encodedRequest)
	sealed, err := secret.SealTo(grant.ReaderKey, getSealingInfo(requestHash, workerKey.Public()), api.Encode(chunks))
	if err != nil {
		return nil, fmt.Errorf("seal the log reply: %w", err)
	}
	signature := workerKey.Sign(getScope(managers.ClusterID()), append(requestHash[:], sealed...))
	return api.Encode(&api.LogReply{SealedChunks: sealed, Signature: signature}), nil
}

// CheckRequest returns why RespondToRequest would refuse encodedRequest, or nil. A manager relays no other request.
// It also refuses the grant of another key than senderKey, so that a grant ends with the rights of its operator.
func CheckRequest(encodedRequest []byte, managers *certificate.Managers, nowMs int64, senderKey certificate.PublicKey) error {
	request, err := decodeRequest(encodedRequest)
	if err != nil {
		return err
	}
	grant, err := verifyGrant(request.Grant, managers, nowMs)
	if key := grant.GetOperatorKey(); len(key) > 0 && !bytes.Equal(key, senderKey[:]) {
		return fmt.Errorf("the log grant belongs to another key than %s", senderKey)
	}
	return err
}

// readChunks leaves the cursors pending that it has not reached within ReadTimeout.
func readChunks(source Source, service string, cursors []*api.LogCursor) *api.LogChunks {
	chunks, startedAt := &api.LogChunks{}, time.Now()
	for _, cursor := range cursors {
		chunk, maxBytes, err := &api.LogChunk{}, MaxReplyDataBytes/len(cursors), ErrPending
		if time.Since(startedAt) < ReadTimeout {
			chunk.Data, chunk.Offset, err = source.ReadLog(service, cursor.TaskId, cursor.Offset, maxBytes)
		}
		if chunk.AtEnd = len(chunk.Data) < maxBytes; err != nil {
			chunk = &api.LogChunk{Error: err.Error(), IsPending: errors.Is(err, ErrPending)}
		}
		chunks.Chunks = append(chunks.Chunks, chunk)
	}
	return chunks
}

// OpenReply returns one chunk for each cursor of encodedRequest, if workerKey signed encodedReply for that request.
func OpenReply(
	encodedReply, encodedRequest []byte, clusterID certificate.Hash, workerKey certificate.PublicKey, readerKey hpke.PrivateKey,
) (*api.LogChunks, error) {
	request, err := decodeRequest(encodedRequest)
	if err != nil {
		return nil, err
	}
	reply := &api.LogReply{}
	if err := reply.UnmarshalVT(encodedReply); err != nil {
		return nil, fmt.Errorf("log reply: %w", err)
	}
	requestHash := hashRequest(encodedRequest)
	if !workerKey.Verify(getScope(clusterID), append(requestHash[:], reply.SealedChunks...), reply.Signature) {
		return nil, errors.New("the worker has not signed the log reply for this request")
	}
	plaintext, err := secret.OpenFrom(readerKey, getSealingInfo(requestHash, workerKey), reply.SealedChunks)
	if err != nil {
		return nil, fmt.Errorf("log reply: %w", err)
	}
	chunks := &api.LogChunks{}
	if err := chunks.UnmarshalVT(plaintext); err != nil {
		return nil, fmt.Errorf("log reply: %w", err)
	}
	if len(chunks.Chunks) != len(request.Cursors) {
		return nil, fmt.Errorf("log reply has %d chunks, expected %d", len(chunks.Chunks), len(request.Cursors))
	}
	return chunks, nil
}

func decodeRequest(encoded []byte) (*api.LogRequest, error) {
	if len(encoded) > maxRequestBytes {
		return nil, fmt.Errorf("log request has %d bytes, limit %d", len(encoded), maxRequestBytes)
	}
	request := &api.LogRequest{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("log request: %w", err)
	}
	if request.FormatVersion != formatVersion {
		return nil, fmt.Errorf("log request has format version %d, expected %d", request.FormatVersion, formatVersion)
	}
	if len(request.Cursors) > MaxCursors {
		return nil, fmt.Errorf("log request has %d cursors, limit %d", len(request.Cursors), MaxCursors)
	}
	if request.ReadsUsage && len(request.Cursors) > 0 {
		return nil, errors.New("log request has both cursors and reads_usage")
	}
	return request, nil
}

func verifyGrant(receipt *api.Receipt, managers *certificate.Managers, nowMs int64) (*api.LogGrant, error) {
	if receipt.GetResultCertificate() != nil {
		// Such a certificate would carry a grant into a later epoch.
		return nil, errors.New("the receipt of the log grant has no checkpoint")
	}
	result, err := managers.VerifyReceipt(receipt)
	if err != nil {
		return nil, fmt.Errorf("log grant: %w", err)
	}
	grant := result.LogGrant
	if result.Code != api.ResultCode_RESULT_CODE_APPLIED || grant == nil {
		return nil, errors.New("the receipt grants no log access")
	}
	if nowMs >= grant.ExpiresAtMs {
		return nil, fmt.Errorf("the log grant expired %d ms ago", nowMs-grant.ExpiresAtMs)
	}
	return grant, nil
}

func hashRequest(encoded []byte) certificate.Hash {
	return certificate.HashTagged("quorate/log-request/v1", encoded)
}

func getScope(clusterID certificate.Hash) certificate.Scope {
	return certificate.Scope{Domain: certificate.DomainLogReply, ClusterID: clusterID}
}

// getSealingInfo includes the worker's key, so that another worker cannot sign the ciphertext as its own.
func getSealingInfo(requestHash certificate.Hash, workerKey certificate.PublicKey) string {
	return "quorate/log-chunks/v1 " + requestHash.String() + " " + workerKey.String()
}
