package volumemove

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/volumecopy"
)

// outgoingCopy is the source's transfer of one copy.
type outgoingCopy struct {
	*Mover
	*statepb.MovedCopy
	move    *move
	limiter *rate.Limiter
	// converged asks for an update before the next interval.
	converged wait.Signal
	// failingSince is the time of the first failed connection since the tasks have stopped, or zero.
	failingSince time.Time

	// statusMutex guards the fields below.
	statusMutex sync.Mutex
	// sender is that of the newest connection, or nil.
	sender      *volumecopy.Sender
	isConverged bool
	problem     string
}

// sendMove transfers all copies of mv, and states their progress until it ends.
func (m *Mover) sendMove(mv *move) {
	order, orderChanged := m.getOrder(mv)
	limiter, converged := rate.NewLimiter(rate.Inf, limitedWriteBytes), wait.NewSignal()
	setBandwidth(limiter, order.BandwidthLimit)
	var copies []*outgoingCopy
	for _, moved := range order.Copies {
		outgoing := &outgoingCopy{Mover: m, MovedCopy: moved, move: mv, limiter: limiter, converged: converged}
		copies = append(copies, outgoing)
		m.background.Go(outgoing.sendUntilComplete)
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-mv.ctx.Done():
			return
		case <-orderChanged:
			order, orderChanged = m.getOrder(mv)
			setBandwidth(limiter, order.BandwidthLimit)
		case <-converged:
		case <-ticker.C:
		}
		m.editUpdate(mv, func(update *statepb.MoveUpdate) { sumProgress(update, copies) })
	}
}

func sumProgress(update *statepb.MoveUpdate, copies []*outgoingCopy) {
	update.CopiedBytes, update.TotalBytes, update.IsConverged, update.Problem = 0, 0, true, ""
	for _, outgoing := range copies {
		outgoing.statusMutex.Lock()
		if outgoing.sender != nil {
			progress := outgoing.sender.GetProgress()
			update.CopiedBytes, update.TotalBytes = update.CopiedBytes+uint64(progress.CopiedBytes), update.TotalBytes+uint64(progress.TotalBytes)
		}
		update.IsConverged, update.Problem = update.IsConverged && outgoing.isConverged, cmp.Or(update.Problem, outgoing.problem)
		outgoing.statusMutex.Unlock()
	}
}

func (o *outgoingCopy) setStatus(sender *volumecopy.Sender, isConverged bool, problem string) {
	o.statusMutex.Lock()
	defer o.statusMutex.Unlock()
	if isConverged && !o.isConverged {
		o.converged.Notify()
	}
	o.sender, o.isConverged, o.problem = cmp.Or(sender, o.sender), isConverged, problem
}

func (o *outgoingCopy) sendUntilComplete() {
	for {
		err := o.sendOverOneConnection()
		if err == nil || errors.Is(err, volumecopy.ErrComplete) {
			return
		}
		if order, _ := o.getOrder(o.move); isFinishing(order) && o.failingSince.IsZero() {
			o.failingSince = time.Now()
		}
		if errors.Is(err, errStalled) {
			o.failMove(o.move, errStalled)
		} else if !isTransient(err) || !o.failingSince.IsZero() && time.Since(o.failingSince) > stoppedRetryTimeout {
			o.failMove(o.move, err)
		}
		if o.setStatus(nil, false, describeProblem(err)); wait.Sleep(o.move.ctx, retryInterval) != nil {
			return
		}
	}
}

// describeProblem omits the local port, which would make each retry another update.
func describeProblem(err error) string {
	if networkErr, found := errors.AsType[*net.OpError](err); found && networkErr.Addr != nil {
		return fmt.Sprintf("the connection to %v has failed: %v", networkErr.Addr, networkErr.Err)
	}
	return err.Error()
}

func (o *outgoingCopy) sendOverOneConnection() error {
	ctx, cancel := context.WithCancel(o.move.ctx)
	defer cancel()
	directory, err := o.move.store.LocateData(ctx, o.SourceCopyId)
	if err != nil {
		return err
	}
	c, err := o.dialTarget(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", volumecopy.ErrConnection, err)
	}
	sender, err := volumecopy.NewSender(c, directory)
	if err != nil {
		return err
	}
	defer sender.Close()
	o.setStatus(sender, false, "")
	if err := o.sendWhileTasksRun(ctx, sender); err != nil {
		return err
	}
	if _, err := o.waitForOrder(ctx, o.move, isFinishing); err != nil {
		return err
	}
	return sender.Finish(ctx)
}

func (o *outgoingCopy) dialTarget(ctx context.Context) (*connection, error) {
	order, err := o.waitForOrder(ctx, o.move, func(order *statepb.MoveOrder) bool { return order.TargetPort != 0 })
	if err != nil {
		return nil, err
	}
	config, err := transport.NewPinnedTLSConfig(protocolName, o.config.Key, func(key certificate.PublicKey) bool { return bytes.Equal(key[:], order.TargetWorkerKey) })
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: handshakeTimeout, Control: setSocketTimeout}
	raw, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(order.TargetAddress, strconv.Itoa(int(order.TargetPort))))
	if err != nil {
		return nil, err
	}
	guard := &stallGuard{Conn: raw}
	c, err := openConnection(ctx, guard, tls.Client, config)
	if err != nil {
		return nil, err
	}
	err = errors.Join(volumecopy.WriteRequest(c, order.Id, o.Marker.CopyId), raw.SetDeadline(time.Time{}))
	c.limiter = o.limiter
	o.background.Go(func() {
		if _, err := o.waitForOrder(ctx, o.move, isFinishing); err == nil {
			guard.enableTimeout(o.stallTimeout)
		}
	})
	return c, err
}

// sendWhileTasksRun runs passes until the cluster stops the tasks.
func (o *outgoingCopy) sendWhileTasksRun(ctx context.Context, sender *volumecopy.Sender) error {
	copying, endCopying := context.WithCancel(ctx)
	defer endCopying()
	isStopped := func(order *statepb.MoveOrder) bool { return order.Phase != api.MovePhase_MOVE_PHASE_COPYING }
	if order, _ := o.getOrder(o.move); isStopped(order) {
		return nil
	}
	o.background.Go(func() {
		_, _ = o.waitForOrder(copying, o.move, isStopped)
		endCopying()
	})
	var previousBytes int64
	for passCount, isConverged := 1, false; copying.Err() == nil; passCount++ {
		// The last pass needs new markers, so a move without them fails before the stop.
		if err := o.move.store.CheckMarkerWritable(o.SourceCopyId); err != nil {
			return err
		}
		select {
		case o.passSlots <- struct{}{}:
		case <-copying.Done():
			return nil
		}
		startedAt := time.Now()
		sentBytes, err := sender.SendChanges(ctx)
		if <-o.passSlots; err != nil {
			return err
		}
		o.config.Logger.Info("sent a pass of a move", "copy", api.FormatCopyID(o.SourceCopyId), "bytes", sentBytes, "duration", time.Since(startedAt))
		order, _ := o.getOrder(o.move)
		isConverged = isConverged || hasConverged(passCount, sentBytes, previousBytes, order.BandwidthLimit)
		if previousBytes = sentBytes; isConverged {
			o.setStatus(sender, true, "")
			_ = wait.Sleep(copying, getIdlePause(time.Since(startedAt), sentBytes, order.BandwidthLimit))
		}
	}
	return nil
}

// hasConverged reports whether the tasks may stop after pass number passCount, which has sent sentBytes. previousBytes is what the pass
// before it has sent. bandwidthLimit is in bytes per second, or 0.
func hasConverged(passCount int, sentBytes, previousBytes int64, bandwidthLimit uint64) bool {
	thresholdBytes := int64(min(convergedBytes, cmp.Or(bandwidthLimit, convergedBytes)))
	if bandwidthLimit != 0 {
		return passCount >= maxLimitedPasses || passCount > 1 && (sentBytes <= thresholdBytes || 10*sentBytes > 9*previousBytes)
	}
	return passCount >= maxPasses || passCount > 1 && (sentBytes <= thresholdBytes || 2*sentBytes > previousBytes)
}

// getIdlePause returns the pause after a pass that has sent sentBytes in duration, once the copy has converged. The time that bandwidthLimit
// has taken does not count, or else the changes of each pause would exceed those of the previous one.
func getIdlePause(duration time.Duration, sentBytes int64, bandwidthLimit uint64) time.Duration {
	if bandwidthLimit != 0 {
		duration -= time.Duration(float64(sentBytes) / float64(bandwidthLimit) * float64(time.Second))
	}
	return max(idlePassFactor*duration, minIdlePause)
}
