package client

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// CompareSecret reports whether the newest version of a secret has value. No manager learns value, and the client
// learns nothing else of the secret. It is false for a secret without the label api.FingerprintLabel, which a stack
// deploy writes. It needs the right to write the secret, and feature level 3.
func (c *Client) CompareSecret(ctx context.Context, info *api.SecretInfo, value []byte) (isEqual bool, err error) {
	fingerprint := api.GetLabel(info.GetLabels(), api.FingerprintLabel)
	if fingerprint == "" || len(info.Versions) == 0 {
		return false, nil
	}
	newest := info.Versions[len(info.Versions)-1]
	comparison, blindedValue, err := secret.NewComparison(info.Name, newest, value)
	if err != nil {
		return false, err
	}
	request := &api.SecretComparison{Name: info.Name, Version: newest.Version, BlindedValue: blindedValue}
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) (err error) {
		isEqual, err = c.collectComparisons(ctx, current, request, func(responses [certificate.ManagerCount][]byte) bool {
			return comparison.Matches(fingerprint, responses)
		})
		return err
	})
	return isEqual, err
}

// collectComparisons returns true once the responses match, and false once three do not.
func (c *Client) collectComparisons(
	ctx context.Context, current *epoch, request *api.SecretComparison, matches func([certificate.ManagerCount][]byte) bool,
) (bool, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	attempts := make(chan attempt[[]byte], certificate.ManagerCount)
	var responses [certificate.ManagerCount][]byte
	var problems [certificate.ManagerCount]error
	for index := range certificate.ManagerCount {
		problems[index] = errReadyTimeout
		retryRequest(ctx, index, attempts, func() ([]byte, error) {
			response, err := c.callManager(ctx, current, index, &api.ClientRequest{SecretComparison: request})
			return response.GetSecretComparison(), err
		})
	}
	for responseCount := 0; responseCount < certificate.Quorum; {
		select {
		case received := <-attempts:
			responses[received.index], problems[received.index] = received.value, received.err
			if received.err != nil {
				continue
			}
			responseCount++
			if matches(responses) {
				return true, nil
			}
		case <-ctx.Done():
			summary := fmt.Sprintf("fewer than %d managers compared the value of secret %q", certificate.Quorum, request.Name)
			return false, joinCause(newQuorumError(summary, current.trust.Current(), problems), context.Cause(ctx))
		}
	}
	return false, nil
}
