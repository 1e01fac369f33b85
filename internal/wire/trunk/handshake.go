package trunk

import (
	"bytes"
	"context"
	"errors"
)

// SignHandshake returns the manager's signature of a worker's TLS handshake.
func (t *Trunk) SignHandshake(ctx context.Context, transcriptHash []byte) ([]byte, error) {
	response := make(chan []byte, 1)
	t.mutex.Lock()
	t.lastSignRequest++
	number := t.lastSignRequest
	t.signatures[number] = response
	t.addFrameLocked(frame{kind: kindSignRequest, number: number, body: transcriptHash})
	t.mutex.Unlock()
	defer t.takeSignRequest(number)
	select {
	case signature := <-response:
		return signature, nil
	case <-t.ended:
		return nil, ErrEnded
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeSignRequest returns nil if no call of SignHandshake waits for number.
func (t *Trunk) takeSignRequest(number uint64) chan<- []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := t.signatures[number]
	delete(t.signatures, number)
	return response
}

func (t *Trunk) serveSignRequest(request frame, manager *Manager) error {
	if manager == nil {
		return errors.New("the manager has asked its concentrator for a signature")
	}
	signature, err := manager.SignHandshake(request.body)
	if err == nil {
		t.addFrame(frame{kind: kindSignature, number: request.number, body: signature})
	}
	return err
}

func (t *Trunk) deliverSignature(received frame) {
	if response := t.takeSignRequest(received.number); response != nil {
		response <- bytes.Clone(received.body)
	}
}
