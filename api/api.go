// Package api holds the protobuf messages that a client sends or verifies. The others are in internal/wire.
//
// The schema has no map fields, and all encoding goes through the committed generated code, which writes
// fields in a fixed order. Equal messages therefore have equal encodings. Regenerate with scripts/generate.
package api

// Message is implemented by every message of the schema.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

// Encode returns the encoding of message.
func Encode(message Message) []byte {
	return AppendEncoded(nil, message)
}

// AppendEncoded appends the encoding of message to buffer.
func AppendEncoded(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, message.SizeVT())...)
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		// The generated code fails only for well-known types, which the schema does not use.
		panic("api: encoding failed: " + err.Error())
	}
	return buffer
}
