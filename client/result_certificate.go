package client

import (
	"context"
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// signedResultsFeatureLevel is the lowest feature level at which every manager signs results.
const signedResultsFeatureLevel = 5

var errResultNotCertified = errors.New("fewer than three managers have signed the result")

// certifyResult returns a receipt for result, which a verified read has returned. Both results are nil if a quorum needs
// a manager of release 0.4.0, which signs no result.
func (c *Client) certifyResult(ctx context.Context, result *api.Result) (*api.Receipt, error) {
	current := c.getEpoch()
	callCtx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	query := api.Encode(&api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: result.CommandId})
	attempts := make(chan attempt[*api.ClientResponse], certificate.ManagerCount)
	for index := range certificate.ManagerCount {
		go func() {
			response, err := c.callManager(callCtx, current, index, &api.ClientRequest{Read: &api.ReadRequest{Query: query, SignsResult: true}})
			attempts <- attempt[*api.ClientResponse]{index, response, err}
		}()
	}
	managers, unsignedCount := current.trust.Current(), 0
	signed := &api.ResultCertificate{Epoch: managers.Epoch()}
	receipt := &api.Receipt{Result: api.Encode(result), ResultCertificate: signed}
	for range certificate.ManagerCount {
		received := <-attempts
		signer, signature := uint32(received.index), received.value.GetResultSignature()
		if received.err == nil && len(signature) == 0 {
			unsignedCount++
		} else if received.err == nil && managers.VerifySignature(signer, certificate.DomainResult, receipt.Result, signature) {
			signed.Signatures = append(signed.Signatures, &api.Signature{Signer: signer, Signature: signature})
		}
		if len(signed.Signatures) == certificate.Quorum {
			return receipt, nil
		}
		if unsignedCount == certificate.Witnesses {
			return nil, c.checkUnsignedResultAllowed(ctx)
		}
	}
	if unsignedCount+len(signed.Signatures) >= certificate.Quorum {
		return nil, c.checkUnsignedResultAllowed(ctx)
	}
	return nil, errResultNotCertified
}

// checkUnsignedResultAllowed fails if the cluster's feature level excludes release 0.4.0. Only a faulty manager then omits its signature.
func (c *Client) checkUnsignedResultAllowed(ctx context.Context) error {
	cluster, err := c.GetCluster(ctx)
	if err == nil && cluster.FeatureLevel >= signedResultsFeatureLevel {
		return errResultNotCertified
	}
	return err
}
