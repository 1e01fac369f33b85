package volumemove

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/volumecopy"
)

// listener accepts the connections of sources.
type listener struct {
	socket    net.Listener
	tlsConfig *tls.Config
	// ctx ends the listener with its connections.
	ctx    context.Context
	cancel context.CancelFunc
	// handshakeSlots has an element for each connection that is not authorized yet.
	handshakeSlots chan struct{}
}

// receiver is a connection that writes a new copy.
type receiver struct {
	cancel context.CancelFunc
	// stopped is closed when this connection and all earlier ones for the copy have stopped writing.
	stopped chan struct{}
}

// updateListener listens exactly while the worker is the target of a move. The caller holds the mutex.
func (m *Mover) updateListener() {
	isNeeded := false
	for _, known := range m.moves {
		if !known.isTarget {
			continue
		}
		if isNeeded = true; m.listener == nil {
			if err := m.startListener(); err != nil {
				known.update.Failure = err.Error()
				continue
			}
		}
		known.update.Port = uint32(m.listener.socket.Addr().(*net.TCPAddr).Port)
	}
	if !isNeeded && m.listener != nil {
		m.listener.cancel()
		_ = m.listener.socket.Close()
		m.listener = nil
	}
}

func (m *Mover) startListener() (err error) {
	l := &listener{handshakeSlots: make(chan struct{}, maxHandshakes)}
	if l.tlsConfig, err = transport.NewPinnedTLSConfig(protocolName, m.config.Key, m.isSource); err != nil {
		return err
	}
	listenConfig := net.ListenConfig{Control: setSocketTimeout}
	l.socket, err = listenConfig.Listen(context.Background(), "tcp", ":"+strconv.Itoa(int(m.config.Port)))
	if errors.Is(err, syscall.EADDRINUSE) {
		m.config.Logger.Warn("the port for moves of volumes is taken, as by another worker on this machine; using a free one", "port", m.config.Port)
		l.socket, err = listenConfig.Listen(context.Background(), "tcp", ":0")
	}
	if err != nil {
		return err
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	m.listener = l
	m.background.Go(func() { m.acceptConnections(l) })
	return nil
}

// isSource reports whether an order names the worker with key as the source of a move to this one.
func (m *Mover) isSource(key certificate.PublicKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, known := range m.moves {
		if known.isTarget && bytes.Equal(known.order.SourceWorkerKey, key[:]) {
			return true
		}
	}
	return false
}

func (m *Mover) acceptConnections(l *listener) {
	for l.ctx.Err() == nil {
		raw, err := l.socket.Accept()
		if err != nil {
			_ = wait.Sleep(l.ctx, retryInterval)
			continue
		}
		l.handshakeSlots <- struct{}{}
		m.background.Go(func() { m.serveConnection(l, raw) })
	}
}

func (m *Mover) serveConnection(l *listener, raw net.Conn) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	c, mv, moved, err := m.authorizeConnection(ctx, l, raw)
	if <-l.handshakeSlots; err != nil {
		m.config.Logger.Debug("refused a connection for the move of a volume", "address", raw.RemoteAddr(), "error", err)
		return
	}
	defer context.AfterFunc(mv.ctx, cancel)()
	defer m.replaceReceiver(moved.Marker.CopyId, cancel)()
	if err := m.receiveCopy(c, mv, moved); err != nil && !isTransient(err) {
		m.failMove(mv, err)
	}
}

// authorizeConnection returns the copy that the peer asks to send, if the order with that copy names the peer's key.
func (m *Mover) authorizeConnection(ctx context.Context, l *listener, raw net.Conn) (*connection, *move, *statepb.MovedCopy, error) {
	c, err := openConnection(ctx, raw, tls.Server, l.tlsConfig)
	if err != nil {
		return nil, nil, nil, err
	}
	peerKey, keyErr := transport.GetPeerKey(c.Conn)
	moveID, copyID, err := volumecopy.ReadRequest(c)
	if err := errors.Join(keyErr, err, raw.SetDeadline(time.Time{})); err != nil {
		return nil, nil, nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mv := m.moves[moveID]
	if mv == nil || !mv.isTarget || !bytes.Equal(mv.order.SourceWorkerKey, peerKey[:]) || findCopy(mv.order, copyID) == nil {
		return nil, nil, nil, fmt.Errorf("no order lets the worker with the key %s send the copy %x of the move %x", peerKey, copyID, moveID)
	}
	return c, mv, findCopy(mv.order, copyID), nil
}

// replaceReceiver ends the earlier connection for the copy with copyID, and waits for it. The caller calls release in the end.
func (m *Mover) replaceReceiver(copyID uint64, cancel context.CancelFunc) (release func()) {
	current := &receiver{cancel: cancel, stopped: make(chan struct{})}
	m.mutex.Lock()
	previous := m.receivers[copyID]
	m.receivers[copyID] = current
	m.mutex.Unlock()
	if previous != nil {
		previous.cancel()
		<-previous.stopped
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if close(current.stopped); m.receivers[copyID] == current {
			delete(m.receivers, copyID)
		}
	}
}

func (m *Mover) receiveCopy(c *connection, mv *move, moved *statepb.MovedCopy) error {
	isComplete, err := mv.store.HasMarker(moved.Marker.CopyId)
	if err := errors.Join(err, mv.ctx.Err()); err != nil {
		return err
	}
	if isComplete {
		m.checkCompletion(mv)
		return volumecopy.RefuseCompleteCopy(c)
	}
	directory, err := mv.store.PrepareIncoming(c.ctx, moved.Marker)
	if err != nil {
		return err
	}
	return volumecopy.Receive(c.ctx, c, directory, func() error {
		if _, err := m.waitForOrder(c.ctx, mv, isFinishing); err != nil {
			return err
		}
		if err := mv.writeMarker(moved.Marker); err != nil {
			return err
		}
		m.checkCompletion(mv)
		return nil
	})
}

func (mv *move) writeMarker(marker *statepb.CopyMarker) error {
	mv.markerMutex.Lock()
	defer mv.markerMutex.Unlock()
	if err := mv.ctx.Err(); err != nil {
		return err
	}
	return mv.store.CompleteIncoming(marker)
}

// checkCompletion states that mv is complete if all its copies have their markers, also from before a restart of the agent.
func (m *Mover) checkCompletion(mv *move) {
	order, _ := m.getOrder(mv)
	mv.markerMutex.Lock()
	isComplete := true
	for index := 0; index < len(order.Copies) && isComplete; index++ {
		hasMarker, err := mv.store.HasMarker(order.Copies[index].GetMarker().GetCopyId())
		isComplete = hasMarker && err == nil
	}
	mv.markerMutex.Unlock()
	if isComplete {
		m.editUpdate(mv, func(update *statepb.MoveUpdate) { update.IsComplete = true })
	}
}
