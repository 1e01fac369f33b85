// Package internaltypes exposes an internal type in every kind of declaration.
package internaltypes

import "github.com/quorate/quorate/internal/wire/transport"

type (
	Alias     = transport.Channel
	Callback  func(channel transport.Channel)
	Interface interface{ Method() []transport.Channel }
	Struct    struct {
		Field map[string]transport.Channel
		Name  string
		*embedded
		channel transport.Channel
	}
	embedded struct{ PromotedField transport.Channel }
)

var Variable chan transport.Channel

func Function(count int, channels ...transport.Channel) {}

func (*embedded) PromotedMethod(transport.Channel) {}
