package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link"
)

// UnverifiedSecretsError is the error of a replacement without the recovery key in which the staged managers could not verify their new
// shares of some versions that ReplaceOptions.VoidableSecrets does not name. Nothing is lost.
type UnverifiedSecretsError struct {
	// Problems has a line for each version, with what a manager claims about it.
	Problems []string
}

// Error implements error.
func (e *UnverifiedSecretsError) Error() string {
	problems := strings.Join(e.Problems[:min(len(e.Problems), maxListedProblems)], "; ")
	if omittedCount := len(e.Problems) - maxListedProblems; omittedCount > 0 {
		problems += fmt.Sprintf("; and %d more", omittedCount)
	}
	return fmt.Sprintf("the new shares of %d secret versions cannot be verified: give --recovery-key, or name each secret in --void-unverified to make it "+
		"unreadable until `quorate secret reshare` or a new value: %s", len(e.Problems), problems)
}

// versionKey identifies a sharedVersion in a map.
type versionKey struct {
	name, digest string
	version      uint64
	isRemoved    bool
}

func (v sharedVersion) getKey() versionKey {
	return versionKey{v.name, string(v.Digest), v.Version, v.isRemoved}
}

// dealingRelay carries the messages of a secret.Handover between the managers. It sees no share.
type dealingRelay struct {
	*replacement
	handover secret.Handover

	mutex       sync.Mutex
	storedCount int
	// problems holds the versions that have been dealt and not accepted.
	problems map[versionKey]string
}

// dealSecrets stores shares for staged of every version that lacks them, and returns the number that the survivors have dealt.
func (r *replacement) dealSecrets(ctx context.Context, staged *certificate.Managers) (count int, err error) {
	relay := &dealingRelay{
		replacement: r, handover: secret.Handover{Current: r.epoch.trust.Current(), Staged: staged, ReplacedIndex: r.index}, problems: map[versionKey]string{},
	}
	// A version that was deleted during a pass looks like a failure. Only those count that the next list still has.
	for range maxAttempts {
		versions, height, listErr := r.client.listSharedVersions(ctx, 0)
		if listErr != nil {
			return relay.storedCount, listErr
		}
		versions = slices.DeleteFunc(versions, func(version sharedVersion) bool { return version.hasSharesFor(staged) })
		untried := slices.DeleteFunc(slices.Clone(versions), func(version sharedVersion) bool {
			return !version.IsReadable() || relay.problems[version.getKey()] != ""
		})
		if len(untried) == 0 {
			if err = relay.voidVersions(ctx, versions); !isChangedSecretError(err) {
				return relay.storedCount, err
			}
		} else if err = relay.dealVersions(ctx, untried, height); err != nil && !isChangedSecretError(err) {
			return relay.storedCount, err
		}
	}
	return relay.storedCount, errors.Join(fmt.Errorf("the secrets have changed during each of %d attempts to split them", maxAttempts), err)
}

// voidVersions gives versions shares that no manager can open. It voids none if one was readable until now and is not in VoidableSecrets.
func (d *dealingRelay) voidVersions(ctx context.Context, versions []sharedVersion) error {
	var unverified, warnings []string
	var operations []*api.Operation
	for _, version := range versions {
		description := fmt.Sprintf("%s has no usable shares", version)
		if problem := d.problems[version.getKey()]; problem != "" {
			description = fmt.Sprintf("%s: %s", version, problem)
			if !slices.Contains(d.VoidableSecrets, version.name) {
				unverified = append(unverified, description)
			}
		}
		warnings = append(warnings, fmt.Sprintf("warning: %s; no new task can read it until `quorate secret reshare` or a new value", description))
		operations = append(operations, version.makeReshare(secret.CreateVoidShares(d.handover.Staged)))
	}
	if len(unverified) > 0 {
		return &UnverifiedSecretsError{unverified}
	}
	for _, warning := range warnings {
		d.Progress(warning)
	}
	_, err := d.client.storeShares(ctx, operations)
	return err
}

// dealVersions runs the protocol for versions, which were listed at height, in concurrent batches.
func (d *dealingRelay) dealVersions(ctx context.Context, versions []sharedVersion, height uint64) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDealings)
	for batch := range slices.Chunk(versions, api.MaxDealings) {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			dealings, err := d.collectDealings(groupCtx, batch, height)
			if err != nil {
				return err
			}
			acceptances, err := d.collectAcceptances(groupCtx, dealings, len(batch), height)
			if err != nil {
				return err
			}
			// The failure of another batch does not abandon a command that has been sent.
			count, err := d.client.storeShares(ctx, d.assembleShares(batch, acceptances))
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.storedCount += count
			return err
		})
	}
	return group.Wait()
}

// collectDealings returns the survivors' verified batches for exactly versions.
func (d *dealingRelay) collectDealings(ctx context.Context, versions []sharedVersion, height uint64) ([]*api.SignedBatch, error) {
	request := &api.DealRequest{MinHeight: height, StagedSetHash: new(d.handover.Staged.Hash())[:]}
	for _, version := range versions {
		request.Versions = append(request.Versions, &api.SecretVersionReference{
			Name: version.name, Version: version.Version, Digest: version.Digest, IsRemoved: version.isRemoved,
		})
	}
	dealers := d.handover.ListDealers()
	batches := make([]*api.SignedBatch, len(dealers))
	group, ctx := errgroup.WithContext(ctx)
	for position, dealer := range dealers {
		group.Go(func() error {
			response, err := d.callStagedManager(ctx, dealer, &api.ClientRequest{Deal: request})
			if err != nil {
				return err
			}
			batches[position] = response.Dealings
			dealings, err := d.handover.VerifyDealings(dealer, response.Dealings)
			if err == nil && !slices.EqualFunc(dealings, versions, func(dealing *api.Dealing, version sharedVersion) bool {
				return dealing.Name == version.name && bytes.Equal(dealing.Digest, version.Digest)
			}) {
				err = fmt.Errorf("%s has dealt other versions than requested", describeManager(d.handover.Current, dealer))
			}
			return addVetoAdvice(err)
		})
	}
	return batches, group.Wait()
}

// collectAcceptances returns the verified responses of all staged managers to dealings, by manager index.
func (d *dealingRelay) collectAcceptances(
	ctx context.Context, dealings []*api.SignedBatch, versionCount int, height uint64,
) ([][]*api.Acceptance, error) {
	acceptances := make([][]*api.Acceptance, certificate.ManagerCount)
	group, ctx := errgroup.WithContext(ctx)
	for member := range acceptances {
		group.Go(func() error {
			response, err := d.callStagedManager(ctx, member, &api.ClientRequest{Accept: &api.AcceptRequest{MinHeight: height, Dealings: dealings}})
			if err != nil {
				return err
			}
			acceptances[member], err = d.handover.VerifyAcceptances(member, response.Acceptances, dealings, versionCount)
			return addVetoAdvice(err)
		})
	}
	return acceptances, group.Wait()
}

// assembleShares returns an operation for each of versions that all four managers have accepted, and records the others.
func (d *dealingRelay) assembleShares(versions []sharedVersion, acceptances [][]*api.Acceptance) (operations []*api.Operation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	staged := d.handover.Staged
	for position, version := range versions {
		shares := &api.SecretShares{Epoch: staged.Epoch(), ManagerSetHash: new(staged.Hash())[:]}
		reportersByProblem, problems := map[string][]string{}, []string{}
		for member, batch := range acceptances {
			shares.SealedShares = append(shares.SealedShares, batch[position].SealedShare)
			if problem := batch[position].Problem; problem != "" {
				reportersByProblem[problem] = append(reportersByProblem[problem], staged.Set().Managers[member].Name)
			}
		}
		for problem, reporters := range reportersByProblem {
			problems = append(problems, fmt.Sprintf("according to %s, %s", strings.Join(reporters, " and "), link.QuoteRemoteText(problem)))
		}
		if slices.Sort(problems); len(problems) > 0 {
			d.problems[version.getKey()] = strings.Join(problems, ", and ")
		} else {
			operations = append(operations, version.makeReshare(shares))
		}
	}
	return operations
}

// addVetoAdvice completes the error, which may be nil, of a manager whose part of the protocol is missing or invalid.
func addVetoAdvice(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; if that recurs, give --recovery-key, or cancel this replacement and replace that manager first", err)
}

// callStagedManager sends request to a survivor or to the learner, and repeats it after each failure until dealingTimeout.
func (d *dealingRelay) callStagedManager(ctx context.Context, index int, request *api.ClientRequest) (*api.ClientResponse, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, dealingTimeout, fmt.Errorf("no valid response in %s", dealingTimeout))
	defer cancel()
	var lastErr error
	for {
		// Each attempt has its own ID, and the stream of an earlier one may still be encoding the request.
		attempt := &api.ClientRequest{Deal: request.Deal, Accept: request.Accept}
		var response *api.ClientResponse
		var err error
		if index == d.index {
			response, err = d.callLearner(ctx, attempt)
		} else {
			response, err = d.client.callManager(ctx, d.epoch, index, attempt)
		}
		if err == nil {
			return response, nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if wait.Sleep(ctx, maxRetryDelay) != nil {
			if err = context.Cause(ctx); lastErr != nil {
				err = fmt.Errorf("%w: %w", err, lastErr)
			}
			return nil, addVetoAdvice(fmt.Errorf("%s: %w", describeManager(d.handover.Staged, index), err))
		}
	}
}

// callLearner sends request on a stream of its own.
func (r *replacement) callLearner(ctx context.Context, request *api.ClientRequest) (*api.ClientResponse, error) {
	stream, err := r.dialLearner(ctx)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	request.Id = 1
	response, err := exchangeMessages(stream, request)
	if response.GetError() != "" {
		return nil, errors.New("responded with the error " + link.QuoteRemoteText(response.Error))
	}
	return response, err
}
