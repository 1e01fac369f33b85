package client

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
)

// joinTokenPrefix names the format of a token: the prefix, the private key, a dot and the trust chain. The encoded
// link.ConcentratorHints precede the encoded chain, whose decoder ignores them.
const joinTokenPrefix = "QUORATE1."

// JoinTokenOptions describes a join token.
type JoinTokenOptions struct {
	Name string
	// Lifetime is the time until the token expires.
	Lifetime time.Duration
	// Uses is the number of workers that may join.
	Uses uint32
	// Labels are given to every worker that joins.
	Labels []*api.Label
	// Region, if set, overrides the region that a worker states.
	Region string
}

// CreateJoinToken registers a new token. The returned string is a secret: it holds the token's private key, which no
// manager ever sees, the trust chain and the concentrators' addresses. It is empty if the outcome is rejected or refused.
func (c *Client) CreateJoinToken(ctx context.Context, options JoinTokenOptions) (string, Outcome) {
	if options.Lifetime <= 0 {
		return "", newRefusedOutcome(fmt.Errorf("the token's lifetime is %s, expected a positive duration", options.Lifetime))
	}
	now, err := c.GetTime(ctx)
	if err != nil {
		return "", newRefusedOutcome(err)
	}
	key := certificate.GenerateKey()
	publicKey := key.Public()
	outcome := c.Execute(ctx, &api.Operation{Kind: &api.Operation_CreateJoinToken{CreateJoinToken: &api.JoinToken{
		Name:          options.Name,
		Key:           publicKey[:],
		ExpiresAtMs:   now.Add(options.Lifetime).UnixMilli(),
		RemainingUses: options.Uses,
		Labels:        options.Labels,
		Region:        options.Region,
	}}})
	if outcome.Status == StatusRejected || outcome.Status == StatusRefused {
		return "", outcome
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	trust := c.epoch.trust
	encoded := append(c.concentrators.Encode(trust.Current().Set().Managers), trust.Encode()...)
	return joinTokenPrefix + encodePrivateKey(key) + "." + base64.RawURLEncoding.EncodeToString(encoded), outcome
}

func (c *Client) recordConcentrators(managerAddress string, addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.concentrators.Set(managerAddress, addresses)
}

// ParseJoinToken returns the key, the trust chain and the concentrators in token. It ignores white space, which a terminal or an email
// may have added to so long a line.
func ParseJoinToken(token string) (Config, error) {
	token = strings.Join(strings.Fields(strings.TrimPrefix(token, "\ufeff")), "")
	fields, hasPrefix := strings.CutPrefix(token, joinTokenPrefix)
	keyText, trustText, hasTrust := strings.Cut(fields, ".")
	if !hasPrefix || !hasTrust {
		return Config{}, fmt.Errorf("invalid join token: expected the form %sKEY.TRUST", joinTokenPrefix)
	}
	key, err := decodePrivateKey(keyText)
	if err != nil {
		return Config{}, fmt.Errorf("invalid join token: key: %w", err)
	}
	trust := &certificate.Trust{}
	if err := trust.UnmarshalText([]byte(trustText)); err != nil {
		return Config{}, fmt.Errorf("invalid or truncated join token: %w", err)
	}
	encoded, _ := base64.RawURLEncoding.DecodeString(trustText) // UnmarshalText has decoded it.
	return Config{Key: key, Trust: trust, Concentrators: link.DecodeConcentratorHints(encoded)}, nil
}

// JoinWorker is JoinWorkerWithKey without the proof that the caller holds the private key of spec.Key. From feature level 4,
// the cluster rejects it.
func JoinWorker(ctx context.Context, token string, spec *api.WorkerSpec, options ...Option) (*certificate.Trust, Outcome) {
	return JoinWorkerWithKey(ctx, token, spec, nil, options...)
}

// JoinWorkerWithKey enrols the worker of spec, whose private key is workerKey, with token. It returns the trust chain for the
// worker to pin, which is nil only if the token or an option is invalid.
func JoinWorkerWithKey(
	ctx context.Context, token string, spec *api.WorkerSpec, workerKey *certificate.PrivateKey, options ...Option,
) (*certificate.Trust, Outcome) {
	config, err := ParseJoinToken(token)
	if err != nil {
		return nil, newRefusedOutcome(err)
	}
	c, err := Dial(ctx, config, append([]Option{WithSessionLifetime(OneShotSessionLifetime)}, options...)...)
	if err != nil {
		return nil, newRefusedOutcome(err)
	}
	defer c.Close()
	var proof []byte
	if workerKey != nil {
		proof = workerKey.ProvePossession(config.Trust.ClusterID(), config.Key.Public())
	}
	outcome := c.executeJoin(ctx, spec, proof)
	return c.Trust(), outcome
}

// executeJoin sends proof and the architecture in spec only if the cluster's feature level accepts them.
func (c *Client) executeJoin(ctx context.Context, spec *api.WorkerSpec, proof []byte) Outcome {
	sendJoin := func(proof []byte) Outcome {
		return c.Execute(ctx, &api.Operation{Kind: &api.Operation_JoinWorker{JoinWorker: &api.JoinWorker{Spec: spec, PossessionProof: proof}}})
	}
	outcome := sendJoin(proof)
	// A token cannot read the feature level. Below level 5 the architecture is rejected as an unknown field, and below level 4 the proof.
	if spec.GetArchitecture() != "" && hasUnknownField(outcome) {
		spec = spec.CloneVT()
		spec.Architecture = ""
		outcome = sendJoin(proof)
	}
	if proof != nil && hasUnknownField(outcome) {
		// The level may rise between the two commands.
		if outcome = sendJoin(nil); strings.Contains(outcome.Result.GetMessage(), "which feature level 4 requires") {
			outcome = sendJoin(proof)
		}
	}
	return outcome
}

func hasUnknownField(outcome Outcome) bool {
	return outcome.Result.GetCode() == api.ResultCode_RESULT_CODE_INVALID && strings.Contains(outcome.Result.Message, " at feature level ")
}
