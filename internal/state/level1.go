package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/schema"
)

// IsLevel1 reports whether the cluster is still at feature level 1, at which every hash, result and query response
// must equal that of the first release.
func (s *State) IsLevel1() bool { return s.membership.FeatureLevel <= 1 }

// level1TableCount is the number of leading tables of listTables that level 1 hashes and stores.
const level1TableCount = 14

var (
	level1Command     = schema.LoadMessage(1, "Command")
	level1Report      = schema.LoadMessage(1, "Report")
	level1Query       = schema.LoadMessage(1, "Query")
	level1QueryKind   = schema.LoadMessage(1, "QueryKind")
	level1QueryResult = schema.LoadMessage(1, "QueryResult")
)

// interpretAtLevel1 returns the command as level 1 decodes it: a later level's field is unknown and has no content.
func (c *Command) interpretAtLevel1() *Command {
	if c.level1Fields.UnknownFieldError == nil {
		return c
	}
	interpreted := *c
	interpreted.Body, interpreted.fieldError = &api.Command{}, c.level1Fields.UnknownFieldError
	// DecodeCommand has decoded these fields.
	_ = interpreted.Body.UnmarshalVT(level1Command.RemoveUnknownFields(c.Signed.Command))
	return &interpreted
}

// CountFields returns the number of fields that command adds to a block on s.
func (s *State) CountFields(command *Command) int {
	if s.IsLevel1() {
		return command.level1Fields.FieldCount
	}
	return command.FieldCount
}

// GetReportLevel returns the lowest feature level at which a block may hold encoded, which DecodeReport has accepted.
func GetReportLevel(encoded []byte) uint32 {
	if fields, err := level1Report.Summarize(encoded, len(encoded)); err == nil && fields.UnknownFieldError == nil {
		return 1
	}
	return 2
}

// restrictToLevel1 returns message, or a copy without the fields that level1Type lacks.
func restrictToLevel1[T any, M interface {
	*T
	api.Message
}](message M, level1Type *schema.Message) M {
	encoded := api.Encode(message)
	if fields, err := level1Type.Summarize(encoded, len(encoded)); err != nil || fields.UnknownFieldError == nil {
		return message
	}
	restricted := M(new(T))
	// These are fields of an encoded message of the same type.
	_ = restricted.UnmarshalVT(level1Type.RemoveUnknownFields(encoded))
	return restricted
}
