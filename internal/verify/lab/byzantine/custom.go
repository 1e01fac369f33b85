package byzantine

import (
	"bytes"
	"context"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// colludingPrefix starts the service name in each command of the colluding client. No valid name does, so the command is
// rejected when it executes.
const colludingPrefix = "colluding client "

// paddingStatusUpdateFramingBytes is the encoded size of a padding status update without its message.
const paddingStatusUpdateFramingBytes = 17

// customStrategy adds the parts of an adversary.Strategy that are not consensus messages.
type customStrategy struct {
	omissionFault
	operatorIndexes map[certificate.PublicKey]int
	// colludingKey is nil without a colluding client.
	colludingKey *certificate.PrivateKey
	// isClientStarted is set by the first tick, after which Serve ends the client.
	isClientStarted bool
}

func newCustomStrategy(base omissionFault) strategy {
	c := &customStrategy{omissionFault: base, operatorIndexes: map[certificate.PublicKey]int{}}
	for index, operator := range base.faulty.config.Operators {
		if c.operatorIndexes[operator.Key.Public()] = index; base.mode.behavior.Strategy.Client.CommandsPerSecond > 0 {
			c.colludingKey = operator.Key
		}
	}
	return c
}

func (c *customStrategy) getCommandDelay(signed *api.SignedCommand) time.Duration {
	index, isKnown := c.operatorIndexes[decodeSigner(signed)]
	if !isKnown || bytes.Contains(signed.Command, []byte(colludingPrefix)) {
		return 0
	}
	return c.filter.GetCommandDelay(time.Now(), c.faulty.config.Operators[index].Region, index+1, crc32.ChecksumIEEE(signed.Signature))
}

// sendClientResponse gives the colluding client its receipts, without which it would run out of credits.
func (c *customStrategy) sendClientResponse(s *stream, response *api.ClientResponse) {
	if c.colludingKey != nil && s.PeerKey() == c.colludingKey.Public() {
		s.Stream.Send(response)
	} else {
		c.omissionFault.sendClientResponse(s, response)
	}
}

func (c *customStrategy) handleTick(time.Time) {
	if c.colludingKey != nil && !c.isClientStarted && time.Since(c.mode.startedAt) >= c.mode.behavior.Strategy.HonestFor.Duration() {
		c.isClientStarted = true
		c.faulty.startBackgroundTask(c.runClient)
	}
}

func (c *customStrategy) runClient(ctx context.Context) {
	settings := c.mode.behavior.Strategy.Client
	colluder, err := client.Dial(ctx, client.Config{Key: c.colludingKey, Trust: c.epoch.trust},
		link.WithNetwork[client.Option](selectiveNetwork{c.faulty.config.Network, c}), client.WithLogger(slog.New(slog.DiscardHandler)))
	if err != nil {
		slog.Error("cannot start the colluding client", "error", err)
		return
	}
	defer colluder.Close()
	operation := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: colludingPrefix + strings.Repeat("x", settings.CommandBytes)}}}
	var pending []*client.Pending
	for ticks := time.Tick(settings.GetInterval()); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.mode.ctx.Done():
			return
		case <-ticks:
			if pending = slices.DeleteFunc(pending, isDone); settings.MaySend(len(pending)) {
				pending = append(pending, colluder.Submit(operation))
			}
		}
	}
}

func isDone(pending *client.Pending) bool {
	select {
	case <-pending.Done():
		return true
	default:
		return false
	}
}

// selectiveNetwork sends the colluding client's commands to its recipients only.
type selectiveNetwork struct {
	transport.Network
	owner *customStrategy
}

func (n selectiveNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	inner, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	index, isMember := n.owner.epoch.signer.Managers.FindIndex(inner.PeerKey())
	return selectiveStream{inner, n.owner.faulty, isMember && n.owner.mode.behavior.Strategy.Client.Recipients[index]}, nil
}

type selectiveStream struct {
	transport.Stream
	faulty      *Controller
	isRecipient bool
}

func (s selectiveStream) Send(message api.Message) {
	if request, isRequest := message.(*api.ClientRequest); isRequest && len(request.Commands) > 0 {
		if !s.isRecipient {
			return
		}
		s.faulty.countAction(ColludingCommands, len(request.Commands))
		if recordCommand := s.faulty.config.RecordColludingCommand; recordCommand != nil {
			for _, signed := range request.Commands {
				recordCommand(certificate.HashCommand(signed.Command))
			}
		}
	}
	s.Stream.Send(message)
}

// EditReport is the manager.Config.EditReport that applies the padding of a strategy.
func (l *Controller) EditReport(report *statepb.Report) {
	custom, isCustom := l.mode.Load().strategy.(*customStrategy)
	if !isCustom {
		return
	}
	custom.filter.Lock()
	count := min(custom.filter.TakePaddingStatusUpdates(time.Now()), adversary.MaxPaddingStatusUpdates-len(report.StatusUpdates))
	custom.filter.Unlock()
	message := strings.Repeat("x", adversary.PaddingStatusUpdateBytes-paddingStatusUpdateFramingBytes)
	for range count {
		report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: rand.Uint64(), Exited: true, Message: message})
	}
	l.countAction(PaddingStatusUpdates, count)
}
