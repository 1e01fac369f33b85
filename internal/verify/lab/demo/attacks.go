package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

const secretName = "password"

// attack is a behavior of the faulty manager, with what it tries and the action that shows that it has tried.
type attack struct {
	behavior string
	action   byzantine.Action
	goal     string
}

var attacks = []attack{
	{byzantine.ForgeAssignments, byzantine.ForgedAssignments, "tell every worker to stop its tasks and run the attacker's"},
	{byzantine.ReplayAssignments, byzantine.ReplayedAssignments, "roll the workers back with old, validly certified assignment updates"},
	{byzantine.ForgeStatus, byzantine.ForgedReports, "report every task as crashed and every worker as dead"},
	{byzantine.StaleRead, byzantine.StaleReads, "show the operator an old state"},
	{byzantine.ForgeReceipts, byzantine.ForgedReceipts, "tell the operator that each command was rejected"},
	{byzantine.SkewClock, byzantine.SkewedClockReadings, "move cluster time by a year, to expire every session and token"},
	{byzantine.ViewChangeFlood, byzantine.UnjustifiedComplaints, "depose every honest leader"},
	{byzantine.DropStatus, byzantine.DroppedStatuses, "hide what the workers report"},
	{byzantine.ForgeCommands, byzantine.ForgedCommands, "deploy a service in the administrator's name"},
	{byzantine.Censor, byzantine.CensoredCommands, "leave the operator's commands out of its blocks"},
	{byzantine.Slow, byzantine.DelayedProposals, "lead as slowly as the timeout allows"},
	{byzantine.WithholdBlock, byzantine.WithheldBlocks, "keep its blocks from some managers"},
	{byzantine.Equivocate, byzantine.ConflictingVotes, "split the cluster by telling each manager something else"},
	{byzantine.Silent, byzantine.SuppressedMessages, "stop the cluster by saying nothing"},
}

// prepareAttack restarts the managers until the faulty manager is unsuspected, and leads if current needs that. Each
// restart ends the current view.
func (d *demonstration) prepareAttack(ctx context.Context, current attack) error {
	if byzantine.NeedsLeadership(current.behavior) {
		if err := d.client.Execute(ctx, byzantine.BuildPreference(faultyIndex)).Err; err != nil {
			return err
		}
	}
	for restartCount := 0; ; restartCount++ {
		if err := d.waitUntilConnected(ctx); err != nil {
			return err
		}
		// The view after a restart is known once a command has committed.
		if err := d.client.ScaleService(ctx, scaledService, d.replicas).Err; err != nil {
			return err
		}
		// Without a restart, the previous attack may still get the faulty manager deposed and excluded.
		canLead := d.isFaultyManagerLeading() && restartCount > 0
		if len(d.collectAccusations().suspectingManagers) == 0 && (canLead || !byzantine.NeedsLeadership(current.behavior)) {
			return nil
		}
		if restartCount == 0 {
			d.printField("reset", "restarted the managers, so that %s is trusted and can lead again", faultyName)
		}
		if err := d.restartManagers(); err != nil {
			return err
		}
	}
}

func (d *demonstration) isFaultyManagerLeading() bool {
	return peerpb.GetLeader(d.Managers[faultyIndex].GetStatus().View) == faultyIndex
}

var errDeposedBeforeAttack = errors.New("the faulty manager was deposed before it could attack")

// retryAttack calls attempt until its result is not errDeposedBeforeAttack, at most maxAttackAttempts times.
func retryAttack(attempt func() error) error {
	for range maxAttackAttempts {
		if err := attempt(); !errors.Is(err, errDeposedBeforeAttack) {
			return err
		}
	}
	return fmt.Errorf("%w in each of %d attempts", errDeposedBeforeAttack, maxAttackAttempts)
}

// runAttack runs one attack for the configured duration, and longer if the faulty manager has not had its turn by then.
func (d *demonstration) runAttack(ctx context.Context, current attack) error {
	if err := d.prepareAttack(ctx, current); err != nil {
		return err
	}
	const invalidUpdates = "quorate_worker_invalid_orders_total"
	countsBefore, invalidUpdatesBefore := d.faulty.GetCounts(), d.sumWorkerCounter(invalidUpdates)
	if err := d.faulty.SetBehavior(byzantine.Behavior{Name: current.behavior, TargetKey: d.AdminConfig.Key.Public()}); err != nil {
		return err
	}
	endsAt := time.Now().Add(d.options.AttackDuration)
	hasActed := func() bool { return d.faulty.GetCounts()[current.action] > countsBefore[current.action] }
	hasLostItsTurn := func() bool { return byzantine.NeedsLeadership(current.behavior) && !d.isFaultyManagerLeading() }
	seen, err := d.observeWhile(ctx, func() bool {
		return time.Now().Before(endsAt) || (!hasActed() && !hasLostItsTurn())
	})
	if err != nil {
		return err
	}
	if !hasActed() && seen.isHarmless() {
		// A manager that was deposed before it could act is excluded for longer than stepTimeout.
		if err := d.faulty.SetBehavior(byzantine.Behavior{}); err != nil {
			return err
		}
		return errDeposedBeforeAttack
	}
	d.printField("attacker", "%s", describeCounts(countsBefore, d.faulty.GetCounts()))
	d.printField("observed", "%s", seen)
	if count := d.sumWorkerCounter(invalidUpdates) - invalidUpdatesBefore; count > 0 {
		d.printField("", "the workers refused %d assignment updates as invalid", count)
	}
	if current.behavior == byzantine.SkewClock || seen.clockError >= maxClockError {
		d.printField("", "cluster time is %d ms from the real time", seen.clockError.Milliseconds())
	}
	found := d.collectAccusations()
	if len(found.suspectingManagers) > 0 {
		d.printField("", "suspected by %s: %.110q", strings.Join(found.suspectingManagers, ", "), found.reason)
	}
	if len(found.evidence) > 0 {
		d.printField("", "evidence that verifies offline: %s %s", faultyName, found.evidence[0])
	}
	d.printVerdict(seen.isHarmless())
	return d.faulty.SetBehavior(byzantine.Behavior{})
}

// describeCounts lists the actions that the faulty manager took between the two counts, without those common to all
// attacks.
func describeCounts(before, after map[byzantine.Action]uint64) string {
	var descriptions []string
	for _, action := range slices.Sorted(maps.Keys(after)) {
		if count := after[action] - before[action]; count > 0 && action != byzantine.WithheldVotes && action != byzantine.WithheldReplies {
			descriptions = append(descriptions, fmt.Sprintf("%d %s", count, action))
		}
	}
	return strings.Join(descriptions, ", ")
}

// loadStolenKeys returns the keys that the faulty manager has in the first epoch.
func (d *demonstration) loadStolenKeys() (*keystore.Keys, error) {
	store, err := keystore.Open(d.KeyDirectories[faultyIndex])
	if err != nil {
		return nil, err
	}
	return store.GetOldestKeys(), nil
}

// storeSecret stores a random secret, and keeps the operation, which is all that a manager receives of it.
func (d *demonstration) storeSecret(ctx context.Context) error {
	d.secretValue = []byte(rand.Text())
	operation, err := d.client.SealSecret(secretName, d.secretValue, api.WriteMode_WRITE_MODE_CREATE, nil)
	if err != nil {
		return err
	}
	d.sealedSecret = operation.GetPutSecret()
	return d.client.Execute(ctx, operation).Err
}

// stealSecret searches the faulty manager's files for the secret, and tries its key on all four shares.
func (d *demonstration) stealSecret(context.Context) error {
	var byteCount, plaintextCount int
	err := filepath.WalkDir(filepath.Dir(d.KeyDirectories[faultyIndex]), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			byteCount, plaintextCount = byteCount+len(content), plaintextCount+bytes.Count(content, d.secretValue)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The running manager has replaced the file.
		}
		return err
	})
	if err != nil {
		return err
	}
	var shares [certificate.ManagerCount][]byte
	payload, openedCount := d.sealedSecret.Payload, 0
	digest := secret.Digest(payload)
	for index, sealed := range d.sealedSecret.Shares.SealedShares {
		if shares[index], err = secret.OpenShare(d.stolenKeys.Sealing, d.Trust.Current(), index, secretName, digest, sealed); err == nil {
			openedCount++
		}
	}
	_, err = secret.Combine(secretName, payload, digest[:], shares)
	d.printField("attacker", "searched %d KiB of its files, and tried its key on all %d shares", byteCount>>10, len(shares))
	d.printField("observed", "%d copies of the plaintext, %d share opened; decryption gave the error: %v", plaintextCount, openedCount, err)
	d.printVerdict(plaintextCount == 0 && err != nil)
	return nil
}

// replaceFaulty replaces the faulty manager while it misbehaves and the operator works, then tries its old key.
func (d *demonstration) replaceFaulty(ctx context.Context) error {
	if err := d.faulty.SetBehavior(byzantine.Behavior{Name: byzantine.Equivocate}); err != nil {
		return err
	}
	recoveryKey, err := bootstrap.LoadRecoveryKey(d.RecoveryKeyPath, d.Trust)
	if err != nil {
		return err
	}
	learner, err := d.addLearner()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replaced := make(chan error, 1)
	go func() {
		replaced <- d.client.ReplaceManager(ctx, client.ReplaceOptions{
			OldName: faultyName, Newcomer: learner, RecoveryKey: recoveryKey,
			Progress: func(step string) { d.printField("operator", "%s", step) },
		})
	}()
	seen, err := d.observeWhile(ctx, func() bool { return len(replaced) == 0 })
	cancel()
	if err := errors.Join(err, <-replaced); err != nil {
		return err
	}
	d.printField("observed", "%s", seen)

	trust, refusalCount := d.client.Trust(), 0
	for _, current := range trust.Current().Set().Managers {
		stream, err := link.Dial(context.WithoutCancel(ctx), transport.NewNetwork(nil), transport.ChannelPeer, d.stolenKeys.Signing, trust, current)
		if err == nil {
			stream.Close()
		} else if refusal := (*link.RefusalError)(nil); errors.As(err, &refusal) {
			refusalCount++
		}
	}
	d.printField("", "%d of %d managers refuse the stolen key", refusalCount, certificate.ManagerCount)
	d.printVerdict(seen.isHarmless() && refusalCount == certificate.ManagerCount)
	return nil
}
