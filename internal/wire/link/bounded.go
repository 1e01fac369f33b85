package link

import (
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ReceiveBounded is stream.Receive through api.DecodeBounded. It returns the size of the encoding.
// Unlike ReceiveCounted, it does not scan a message that is too short to exceed the limit.
func ReceiveBounded(stream transport.Stream, message api.GeneratedMessage) (int, error) {
	bounded := &boundedMessage{GeneratedMessage: message}
	err := stream.Receive(bounded)
	return bounded.size, err
}

// ReceiveCounted is stream.Receive through api.DecodeCounted. It returns the size of the encoding, and its number of
// fields.
func ReceiveCounted(stream transport.Stream, message api.GeneratedMessage) (size, fieldCount int, err error) {
	counted := &countedMessage{GeneratedMessage: message}
	err = stream.Receive(counted)
	return counted.size, counted.fieldCount, err
}

type countedMessage struct {
	api.GeneratedMessage
	size, fieldCount int
}

func (m *countedMessage) UnmarshalVT(encoded []byte) (err error) {
	m.size = len(encoded)
	m.fieldCount, err = api.DecodeCounted(encoded, m.GeneratedMessage)
	return err
}

type boundedMessage struct {
	api.GeneratedMessage
	size int
}

func (m *boundedMessage) UnmarshalVT(encoded []byte) error {
	m.size = len(encoded)
	return api.DecodeBounded(encoded, m.GeneratedMessage)
}

// EstimateDecodeTime returns the processing time that is charged for a message of size bytes and fieldCount fields.
func EstimateDecodeTime(size, fieldCount int) time.Duration {
	return time.Duration(size)*decodeTimePerByte + time.Duration(fieldCount)*decodeTimePerField
}

// EstimateMaxDecodeTime is EstimateDecodeTime for the most fields that api.DecodeBounded accepts in size bytes.
func EstimateMaxDecodeTime(size int) time.Duration {
	return EstimateDecodeTime(size, min(size/2, api.MaxMessageFields))
}

// ReceiveCharged is ReceiveCounted that first charges EstimateMaxDecodeTime to the peer's key, and waits for the key's
// share. It returns the charge, of which the caller refunds what the message has not needed. A charge afterwards would
// let each stream of a key have one expensive message decoded at the same time.
func ReceiveCharged(
	ctx context.Context, stream transport.Stream, message api.GeneratedMessage, timeRate *fairshare.Rate[certificate.PublicKey],
) (size, fieldCount int, charge time.Duration, err error) {
	charged := &chargedMessage{countedMessage: countedMessage{GeneratedMessage: message}}
	charged.waitForShare = func(size int) error {
		charge = EstimateMaxDecodeTime(size)
		return timeRate.ChargeAndWait(ctx, stream.PeerKey(), float64(charge))
	}
	err = stream.Receive(charged)
	return charged.size, charged.fieldCount, charge, err
}

type chargedMessage struct {
	countedMessage
	waitForShare func(size int) error
}

func (m *chargedMessage) UnmarshalVT(encoded []byte) error {
	err := m.waitForShare(len(encoded))
	if err != nil {
		return err
	}
	return m.countedMessage.UnmarshalVT(encoded)
}
