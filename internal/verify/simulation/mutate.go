package simulation

import (
	"reflect"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// mutateMessage changes one field of a copy of original: any field of the schema, or one under the faulty manager's
// signature, which it then renews.
func (b *byzantineManager) mutateMessage(signer *consensus.Signer, original *peerpb.PeerMessage) *peerpb.PeerMessage {
	sim, message := b.simulator, original.CloneVT()
	header, headerErr := certificate.DecodeHeader(message.Block.GetHeader().GetHeader())
	checkpoint, checkpointErr := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint())
	switch {
	case headerErr == nil && sim.drawChance(0.5):
		b.mutateValue(drawElement(sim, listFields(reflect.ValueOf(&header), nil)...))
		message.Block.Header = forge.SignHeader(signer, header)
	case checkpointErr == nil && sim.drawChance(0.5):
		b.mutateValue(drawElement(sim, listFields(reflect.ValueOf(&checkpoint), nil)...))
		message.Vote = signer.SignBlockVote(checkpoint, message.Vote.Header)
	case message.Vote != nil && sim.drawChance(0.5):
		message.Vote = signer.SignSkipVote(b.mutateInteger(message.Vote.View))
	default:
		b.mutateValue(drawElement(sim, listFields(reflect.ValueOf(message), nil)...))
	}
	// The round trip leaves only what a stream can carry.
	decoded := &peerpb.PeerMessage{}
	lo.Must0(decoded.UnmarshalVT(api.Encode(message)))
	return decoded
}

// listFields appends the exported fields of value, at all depths, except unset messages.
func listFields(value reflect.Value, fields []reflect.Value) []reflect.Value {
	switch value.Kind() {
	case reflect.Pointer:
		for index := range value.Elem().NumField() {
			if field := value.Elem().Field(index); field.CanSet() && (field.Kind() != reflect.Pointer || !field.IsNil()) {
				fields = listFields(field, append(fields, field))
			}
		}
	case reflect.Slice:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() == reflect.Pointer; index++ {
			fields = listFields(value.Index(index), fields)
		}
	}
	return fields
}

func (b *byzantineManager) mutateValue(value reflect.Value) {
	random := b.simulator.random
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanUint():
		value.SetUint(b.mutateInteger(value.Uint()))
	case value.CanInt():
		value.SetInt(int64(b.mutateInteger(uint64(value.Int()))))
	case kind != reflect.Slice && kind != reflect.Array:
		value.SetZero()
	case value.Len() == 0:
		// An empty list gets an element with no fields.
		element := reflect.Zero(value.Type().Elem())
		if element.Kind() == reflect.Pointer {
			element = reflect.New(element.Type().Elem())
		}
		value.Set(reflect.Append(value, element))
	case value.Index(0).CanUint() && (kind == reflect.Array || random.IntN(2) == 0):
		target := value.Index(random.IntN(value.Len()))
		target.SetUint(target.Uint() ^ 1<<random.IntN(8))
	case random.IntN(2) == 0:
		value.SetLen(random.IntN(value.Len()))
	default:
		value.Set(reflect.Append(value, value.Index(random.IntN(value.Len()))))
	}
}
