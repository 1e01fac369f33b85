package dispatcher

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// concentratedWorker passes the messages of a stream on a trunk to its session. The trunk's goroutine handles a small
// message itself. The stream has a goroutine only for its first message and for a large one, while the worker is above its
// share, and while its greeting waits.
type concentratedWorker struct {
	session *session
	stream  *trunk.Stream
	// interceptor is nil, except in tests of a faulty manager. The session then sends through it.
	interceptor trunk.Interceptor
	// openSessions counts the session until it has been closed.
	openSessions *sync.WaitGroup

	mutex sync.Mutex
	// isBusy is set while a goroutine owns the session, and for good once the session is being closed.
	isBusy, isEnded bool
	// inbox holds the messages that have arrived meanwhile. The stream's window bounds their number.
	inbox []transport.Encoded
}

// startGreeting completes and sends welcome. It does not block, and precedes the other calls.
func (w *concentratedWorker) startGreeting(welcome *streampb.Welcome) {
	d := w.session.dispatcher
	if d.canAuthorize(w.stream.PeerKey()) {
		w.sendWelcome(welcome)
		return
	}
	w.isBusy = true
	go func() {
		// A manager that starts may not have replayed the enrolment yet, and a refusal would cost the worker a handshake.
		ctx, cancel := context.WithTimeout(w.session.ctx, maxGreetingDelay)
		_, _ = d.config.States.WaitUntil(ctx, func(*statestore.Committed) bool { return d.canAuthorize(w.stream.PeerKey()) })
		cancel()
		w.sendWelcome(welcome)
		w.drainInbox(false)
	}()
}

// sendWelcome closes the stream if the worker is refused.
func (w *concentratedWorker) sendWelcome(welcome *streampb.Welcome) {
	err := w.session.authorize()
	if err != nil {
		welcome.Refusal = err.Error()
		defer w.stream.Close()
	}
	w.session.worker.stream.Send(welcome)
}

// HandleMessage implements trunk.Handler.
func (w *concentratedWorker) HandleMessage(message transport.Encoded) {
	w.mutex.Lock()
	wasBusy := w.isBusy
	w.isBusy = true
	isInline := !wasBusy && w.session.isAdmitted && len(message.Data) <= maxInlineMessageBytes
	var err error
	if !isInline && !w.isEnded {
		err = w.addToInboxLocked(message)
	}
	w.mutex.Unlock()
	if err != nil {
		w.stream.Close()
	}
	if wasBusy {
		return
	}
	isThrottled := isInline && w.handleMessage(message)
	if isThrottled || !w.releaseSession() {
		go w.drainInbox(isThrottled)
	}
}

// HandleEnd implements trunk.Handler.
func (w *concentratedWorker) HandleEnd(cause error) {
	if errors.Is(cause, trunk.ErrEnded) {
		w.session.dispatcher.config.Witness.SuspendTimeout(w.stream.PeerKey(), time.Now().Add(link.MaxTrunkOutage))
	}
	w.session.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isEnded = true
	if !w.isBusy {
		w.isBusy = true
		go w.drainInbox(false)
	}
}

func (w *concentratedWorker) addToInboxLocked(message transport.Encoded) error {
	err := w.session.dispatcher.resources.trunkBytes.Acquire(w.stream.PeerKey(), int64(len(message.Data)))
	if err == nil {
		message.Data = bytes.Clone(message.Data)
		w.inbox = append(w.inbox, message)
	}
	return err
}

// handleMessage closes the stream after an error. It reports whether the worker is above its share.
func (w *concentratedWorker) handleMessage(message transport.Encoded) (isThrottled bool) {
	err := panics.Call(func() error {
		encoded := message.Data
		if w.interceptor != nil {
			encoded = w.interceptor.EditMessage(encoded)
		}
		err := w.session.decodeRequest(encoded)
		if err == nil && !w.session.isAdmitted {
			err = w.session.admit()
		}
		if err != nil {
			return err
		}
		return w.session.handleRequest()
	})
	if err != nil {
		w.stream.Close()
	}
	w.stream.ReturnCredit(message)
	return w.session.chargeTime()
}

// releaseSession ends the caller's ownership of the session, unless drainInbox has work.
func (w *concentratedWorker) releaseSession() (isReleased bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isBusy = w.isEnded || len(w.inbox) > 0
	return !w.isBusy
}

// drainInbox owns the session until the inbox is empty. It closes the session if the stream has ended.
func (w *concentratedWorker) drainInbox(isThrottled bool) {
	for {
		if isThrottled && w.session.waitForShare() != nil {
			w.stream.Close()
		}
		if w.releaseSession() {
			return
		}
		message, isEnded, found := w.takeMessage()
		if !found {
			w.session.close()
			if w.interceptor != nil {
				w.interceptor.Close()
			}
			w.openSessions.Done()
			return
		}
		isThrottled = false
		if isEnded {
			// A worker must not avoid the charge for a message by ending its stream.
			w.session.unchargedTime += link.EstimateMaxDecodeTime(len(message.Data))
		} else {
			isThrottled = w.handleMessage(message)
		}
		w.session.dispatcher.resources.trunkBytes.Release(w.stream.PeerKey(), int64(len(message.Data)))
	}
}

func (w *concentratedWorker) takeMessage() (message transport.Encoded, isEnded, found bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.inbox) == 0 {
		return message, w.isEnded, false
	}
	message, w.inbox[0] = w.inbox[0], transport.Encoded{}
	if w.inbox = w.inbox[1:]; len(w.inbox) == 0 {
		w.inbox = nil
	}
	return message, w.isEnded, true
}
