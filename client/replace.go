package client

import (
	"bytes"
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ReplaceOptions describes the replacement of one manager.
type ReplaceOptions struct {
	// OldName names the manager to retire. It takes no part, so it may be down or faulty.
	OldName string
	// Newcomer is the identity of the learner, obtained from its machine. The learner must be running.
	Newcomer *api.Manager
	// RecoveryKey, if set, splits the secrets, and never leaves the process. Otherwise the three other managers split them, and any of
	// those can make that fail. Below feature level 5, a cluster with secrets requires it.
	RecoveryKey hpke.PrivateKey
	// VoidableSecrets names the secrets, removed ones included, whose unverified versions become unreadable instead of causing an
	// UnverifiedSecretsError. One faulty manager can make any version unverified. ReshareSecrets repairs them, with the recovery key.
	VoidableSecrets []string
	// Progress, if set, receives a line of text for each step.
	Progress func(string)
}

// replacement is one run of ReplaceManager.
type replacement struct {
	ReplaceOptions
	client *Client
	// epoch is the epoch that the replacement ends, and index the position of the old manager in its set.
	epoch *epoch
	index int
}

// ReplaceManager replaces one manager while the cluster runs, and gives the other three fresh keys. It requires those
// three to be ready, so it never costs the quorum. All progress is in the cluster state: after an error, a call with the
// same options resumes. That includes a *ProposedError, once the proposal has its approvals.
// It returns one lease after the reconfiguration, when no worker accepts the old set's assignment updates any more.
func (c *Client) ReplaceManager(ctx context.Context, options ReplaceOptions) error {
	if options.Progress == nil {
		options.Progress = func(string) {}
	}
	if _, err := certificate.ParsePublicKey(options.Newcomer.GetSigningKey()); err != nil {
		return fmt.Errorf("the new manager's signing key: %w", err)
	}
	if err := secret.ValidatePublicKey(options.Newcomer.SealingKey); err != nil {
		return fmt.Errorf("the new manager's sealing key: %w", err)
	}
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return err
	}
	r := &replacement{ReplaceOptions: options, client: c, epoch: c.getEpoch()}
	if !r.isComplete() {
		if err := r.commitReconfiguration(ctx, cluster); err != nil {
			return err
		}
	}
	// A read by the new set shows both that the reconfiguration has happened and that the new epoch works.
	if err := c.confirmEpoch(ctx); err != nil {
		return fmt.Errorf("the reconfiguration has committed, but the new manager set does not respond: %w", err)
	}
	r.Progress(fmt.Sprintf("epoch %d has begun; waiting %s for the old managers' leases to end", c.Trust().Current().Epoch(), streampb.LeaseDuration))
	return wait.Sleep(ctx, streampb.LeaseDuration)
}

// confirmEpoch repeats a refused read, because the new managers can be busy with the whole fleet's reconnection for
// longer than the ready timeout.
func (c *Client) confirmEpoch(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		if _, err := c.GetCluster(ctx); !errors.Is(err, ErrRefused) || ctx.Err() != nil || attemptCount >= maxAttempts {
			return err
		}
	}
}

// isComplete reports whether the newest reconfiguration is this replacement.
func (r *replacement) isComplete() bool {
	current := r.epoch.trust.Current()
	previous, err := r.epoch.trust.GetManagers(current.Epoch() - 1)
	index := slices.IndexFunc(current.Set().Managers, r.Newcomer.EqualVT)
	return err == nil && index >= 0 && previous.Set().Managers[index].Name == r.OldName
}

func (r *replacement) commitReconfiguration(ctx context.Context, cluster *api.ClusterInfo) error {
	c := r.client
	if err := r.begin(ctx, cluster); err != nil {
		return err
	}
	if err := r.waitForLearner(ctx); err != nil {
		return err
	}
	staged, err := r.stageManagers(ctx, cluster.Replacement.GetStagedManagers())
	if err != nil {
		return err
	}
	stagedHash := staged.Hash()
	complete := &api.CompleteReplacement{ManagerSetHash: stagedHash[:]}
	return retryConflict(ctx, func() error {
		count, err := r.splitSecrets(ctx, cluster, staged)
		if err != nil {
			return err
		}
		r.Progress(fmt.Sprintf("split %d secret versions afresh", count))
		if err := r.waitForSurvivors(ctx); err != nil {
			return err
		}
		if err := c.Execute(ctx, &api.Operation{Kind: &api.Operation_CompleteReplacement{CompleteReplacement: complete}}).Err; err != nil {
			return fmt.Errorf("complete the replacement: %w", err)
		}
		return nil
	})
}

// splitSecrets stores shares for staged of every secret, and returns the number of versions that it has split.
func (r *replacement) splitSecrets(ctx context.Context, cluster *api.ClusterInfo, staged *certificate.Managers) (count int, err error) {
	if r.RecoveryKey == nil && cluster.FeatureLevel >= api.DealingFeatureLevel {
		return r.dealSecrets(ctx, staged)
	}
	// The recovery key is verified, so a version that it does not open was unreadable already, or its writer meant to cause this.
	// It must not keep the old manager in.
	return r.client.reshareSecrets(ctx, r.RecoveryKey, staged, func(err error) {
		r.Progress(fmt.Sprintf("warning: %v, and no new task can read it after the reconfiguration", err))
	})
}

// checkRecoveryKey fails if r has a wrong recovery key, or needs one and has none.
func (r *replacement) checkRecoveryKey(ctx context.Context, cluster *api.ClusterInfo) error {
	if r.RecoveryKey != nil {
		return r.client.checkRecoveryKey(r.RecoveryKey)
	}
	if cluster.FeatureLevel >= api.DealingFeatureLevel {
		return nil
	}
	versions, _, err := r.client.listSharedVersions(ctx, 1)
	if len(versions) > 0 {
		return fmt.Errorf("the cluster has secrets, and below feature level %d splitting them afresh requires the recovery key", api.DealingFeatureLevel)
	}
	return err
}

// retryConflict repeats step while the cluster rejects it with a conflict. A survivor that has just started has no
// committed report yet, and a secret that has just been written lacks new shares.
func retryConflict(ctx context.Context, step func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := step()
		isTransient := GetResultCode(err) == api.ResultCode_RESULT_CODE_CONFLICT && !IsPreconditionFailure(err)
		if !isTransient || attemptCount == maxAttempts || wait.Sleep(ctx, conflictDelay) != nil {
			return err
		}
	}
}

var errOtherReplacementCompleted = errors.New("another replacement has just completed: check the manager set and try again")

// begin checks what can be checked before anything changes, and records the replacement unless cluster has it.
func (r *replacement) begin(ctx context.Context, cluster *api.ClusterInfo) error {
	c, managers := r.client, r.epoch.trust.Current()
	if cluster.Managers.GetEpoch() != managers.Epoch() {
		return errOtherReplacementCompleted
	}
	r.index = slices.IndexFunc(managers.Set().Managers, func(manager *api.Manager) bool { return manager.Name == r.OldName })
	if r.index < 0 {
		return fmt.Errorf("the manager set of epoch %d has no manager %q", managers.Epoch(), r.OldName)
	}
	if err := r.checkRecoveryKey(ctx, cluster); err != nil {
		return err
	}
	if err := r.waitForSurvivors(ctx); err != nil {
		return err
	}
	if begun := cluster.Replacement; begun != nil {
		if int(begun.Index) != r.index || !begun.Newcomer.EqualVT(r.Newcomer) {
			return fmt.Errorf("another replacement, by %q, is in progress: resume or cancel it first", begun.Newcomer.GetName())
		}
		r.Progress(fmt.Sprintf("resuming the replacement of %q by %q", r.OldName, r.Newcomer.Name))
		return nil
	}
	begin := &api.Operation{Kind: &api.Operation_BeginReplacement{BeginReplacement: &api.BeginReplacement{Index: uint32(r.index), Newcomer: r.Newcomer}}}
	// In a later epoch, the index can be that of another manager.
	preconditions := (&api.Preconditions{Epoch: managers.Epoch()}).RestrictToCluster(cluster)
	if err := retryConflict(ctx, func() error { return c.ExecuteOrProposeIf(ctx, preconditions, begin).Err }); err != nil {
		if proposed, isProposed := errors.AsType[*ProposedError](err); isProposed && preconditions == nil {
			err = r.withdrawStaleProposal(ctx, proposed, managers.Epoch())
		}
		return fmt.Errorf("begin the replacement: %w", err)
	}
	if preconditions == nil {
		current, err := c.GetCluster(ctx)
		if err != nil {
			r.Progress(fmt.Sprintf("began a replacement by %q", r.Newcomer.Name))
			return fmt.Errorf("check which manager is being replaced: %w", err)
		}
		if err := r.checkBegunEpoch(current, managers.Epoch()); err != nil {
			return err
		}
	}
	r.Progress(fmt.Sprintf("began the replacement of %q by %q", r.OldName, r.Newcomer.Name))
	return nil
}

// withdrawStaleProposal returns proposed if the cluster is still in expectedEpoch. Otherwise the proposal can name another
// manager than r.OldName, so it is withdrawn.
func (r *replacement) withdrawStaleProposal(ctx context.Context, proposed *ProposedError, expectedEpoch uint64) error {
	cluster, err := r.client.GetCluster(ctx)
	if err != nil {
		return fmt.Errorf("%w; check that it replaces %q, because the cluster cannot be read: %w", proposed, r.OldName, err)
	}
	if cluster.Managers.GetEpoch() == expectedEpoch {
		return proposed
	}
	if err := r.client.WithdrawProposal(ctx, proposed.ID).Err; err != nil {
		return fmt.Errorf("proposal %s may replace another manager than %q, and its withdrawal failed: %w", proposed.ID, r.OldName, err)
	}
	return errOtherReplacementCompleted
}

// checkBegunEpoch fails if cluster has left expectedEpoch, in which r.index was resolved. Below feature level 4, no precondition checks that.
func (r *replacement) checkBegunEpoch(cluster *api.ClusterInfo, expectedEpoch uint64) error {
	if cluster.Managers.GetEpoch() == expectedEpoch {
		return nil
	}
	if begun := cluster.Replacement; begun.GetNewcomer().EqualVT(r.Newcomer) {
		return fmt.Errorf("another replacement has completed since this one of %q was requested, and %q is now being replaced by %q: "+
			"cancel that replacement unless it is intended", r.OldName, cluster.Managers.Managers[begun.Index].Name, r.Newcomer.Name)
	}
	return errOtherReplacementCompleted
}

// waitForSurvivors waits, for at most the ready timeout, until the three other managers are ready.
func (r *replacement) waitForSurvivors(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.client.readyTimeout, errReadyTimeout)
	defer cancel()
	var problems [certificate.ManagerCount]error
	err := r.client.waitUntil(ctx, func() bool {
		for index := range problems {
			if index != r.index {
				_, problems[index] = r.epoch.getReadiness(index, time.Now())
			}
		}
		return errors.Join(problems[:]...) == nil
	})
	if err != nil {
		summary := fmt.Sprintf("replacing %q is unsafe unless the other three managers are ready", r.OldName)
		return joinCause(newQuorumError(summary, r.epoch.trust.Current(), problems), err)
	}
	return nil
}

// waitForLearner waits until the learner follows the commits closely. It trusts the learner's status: a learner
// that reports a false one is the one faulty manager of the new set.
func (r *replacement) waitForLearner(ctx context.Context) error {
	r.Progress(fmt.Sprintf("waiting for %q at %s to catch up", r.Newcomer.Name, r.Newcomer.Address))
	for lastProblem := ""; ; {
		_, height, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
		if err != nil {
			return fmt.Errorf("wait for the new manager%s: %w", lastProblem, err)
		}
		if err = r.waitForLearnerHeight(ctx, height); err == nil {
			return nil
		}
		if problem := fmt.Sprintf(" (%v)", err); problem != lastProblem && ctx.Err() == nil {
			lastProblem = problem
			r.Progress("the new manager is not ready" + problem)
		}
		if err := wait.Sleep(ctx, catchUpInterval); err != nil {
			return fmt.Errorf("wait for the new manager%s: %w", lastProblem, err)
		}
	}
}

func (r *replacement) dialLearner(ctx context.Context) (transport.Stream, error) {
	return link.Dial(ctx, r.client.network, transport.ChannelClient, r.client.key, r.epoch.trust, r.Newcomer)
}

// exchangeMessages sends request, and returns the response with its ID.
func exchangeMessages(stream transport.Stream, request *api.ClientRequest) (*api.ClientResponse, error) {
	for stream.Send(request); ; {
		response := &api.ClientResponse{}
		if _, err := link.ReceiveBounded(stream, response); err != nil {
			return nil, err
		}
		if response.Id == request.Id {
			return response, nil
		}
	}
}

// waitForLearnerHeight fails unless the learner reaches height within maxLearnerLag.
func (r *replacement) waitForLearnerHeight(ctx context.Context, height uint64) error {
	stream, err := r.dialLearner(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxLearnerLag)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	problem := errReadyTimeout
	for requestID := uint64(1); ctx.Err() == nil; requestID++ {
		response, err := exchangeMessages(stream, &api.ClientRequest{Id: requestID, Status: true})
		if err != nil {
			return problem
		}
		if response.Status.GetHeight() >= height {
			return nil
		}
		problem = errors.New("it lags, in phase " + link.QuoteRemoteText(response.Status.GetPhase()))
		_ = wait.Sleep(ctx, catchUpInterval) // The loop's condition checks ctx.
	}
	return problem
}

// stageManagers fixes the next manager set, unless staged already is one.
func (r *replacement) stageManagers(ctx context.Context, staged *api.ManagerSet) (*certificate.Managers, error) {
	current := r.epoch.trust.Current()
	if staged != nil {
		return certificate.NewManagers(current.ClusterID(), staged)
	}
	offers, err := r.collectOffers(ctx)
	if err != nil {
		return nil, err
	}
	staged = &api.ManagerSet{Epoch: current.Epoch() + 1}
	for _, offer := range offers {
		staged.Managers = append(staged.Managers, offer.Manager)
	}
	staged.Managers = slices.Insert(staged.Managers, r.index, r.Newcomer)
	next, err := certificate.NewManagers(current.ClusterID(), staged)
	if err != nil {
		return nil, fmt.Errorf("the offered manager set is invalid: %w", err)
	}
	stage := &api.StageManagerSet{Offers: offers}
	if err := r.client.Execute(ctx, &api.Operation{Kind: &api.Operation_StageManagerSet{StageManagerSet: stage}}).Err; err != nil {
		return nil, fmt.Errorf("stage the next manager set: %w", err)
	}
	r.Progress(fmt.Sprintf("staged the manager set of epoch %d", next.Epoch()))
	return next, nil
}

// collectOffers returns the three survivors' verified key offers, in index order.
func (r *replacement) collectOffers(ctx context.Context) ([]*api.KeyOffer, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, r.client.readyTimeout, errReadyTimeout)
	defer cancel()
	managers := r.epoch.trust.Current()
	attempts := make(chan attempt[*api.KeyOffer])
	var offers [certificate.ManagerCount]*api.KeyOffer
	var problems [certificate.ManagerCount]error
	for index := range offers {
		if index == r.index {
			continue
		}
		problems[index] = errReadyTimeout
		retryRequest(ctx, index, attempts, func() (*api.KeyOffer, error) {
			response, err := r.client.callManager(ctx, r.epoch, index, &api.ClientRequest{KeyOffer: true})
			if err != nil {
				return nil, err
			}
			return verifyOffer(managers, index, response.KeyOffer)
		})
	}
	for errors.Join(problems[:]...) != nil {
		select {
		case received := <-attempts:
			offers[received.index], problems[received.index] = received.value, received.err
		case <-ctx.Done():
			summary := "a surviving manager offers no valid keys: cancel this replacement, and replace that manager first"
			return nil, joinCause(newQuorumError(summary, managers, problems), context.Cause(ctx))
		}
	}
	return slices.Delete(offers[:], r.index, r.index+1), nil
}

// verifyOffer returns the signed fields of offer if manager index offers usable fresh keys and changes nothing else.
func verifyOffer(managers *certificate.Managers, index int, offer *api.KeyOffer) (*api.KeyOffer, error) {
	if err := managers.VerifyKeyOffer(index, offer); err != nil {
		return nil, err
	}
	current, offered := managers.Set().Managers[index], offer.GetManager()
	if offered.GetName() != current.Name || offered.GetAddress() != current.Address {
		return nil, errors.New("its key offer changes its name or address")
	}
	if bytes.Equal(offered.SigningKey, current.SigningKey) || bytes.Equal(offered.SealingKey, current.SealingKey) {
		return nil, errors.New("its key offer repeats a current key")
	}
	if _, err := certificate.ParsePublicKey(offered.SigningKey); err != nil {
		return nil, fmt.Errorf("its offered signing key: %w", err)
	}
	if err := secret.ValidatePublicKey(offered.SealingKey); err != nil {
		return nil, fmt.Errorf("its offered sealing key: %w", err)
	}
	proof := offer.PossessionProof
	if len(proof) > 0 && !certificate.VerifyPossession(offered.SigningKey, managers.ClusterID(), certificate.PublicKey(current.SigningKey), proof) {
		return nil, errors.New("its key offer has an invalid proof of possession")
	}
	next := &api.Manager{Name: current.Name, Address: current.Address, SigningKey: offered.SigningKey, SealingKey: offered.SealingKey}
	return &api.KeyOffer{Manager: next, Signature: offer.Signature, PossessionProof: proof}, nil
}
