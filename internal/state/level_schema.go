package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/schema"
)

// IsBelowLevel3 reports whether the cluster is at a feature level that lacks the behavior of level 3.
func (c *clusterContext) IsBelowLevel3() bool { return c.membership.FeatureLevel < 3 }

// IsBelowLevel4 reports whether the cluster is at a feature level that lacks the behavior of level 4.
func (c *clusterContext) IsBelowLevel4() bool { return c.membership.FeatureLevel < 4 }

// IsBelowLevel5 reports whether the cluster is at a feature level that lacks the behavior of level 5.
func (c *clusterContext) IsBelowLevel5() bool { return c.membership.FeatureLevel < 5 }

// IsBelowLevel6 reports whether the cluster is at a feature level that lacks the behavior of level 6.
func (c *clusterContext) IsBelowLevel6() bool { return c.membership.FeatureLevel < 6 }

// typeByLevel holds the pinned schema of one message type at each feature level. Index 0 is unused.
type typeByLevel [FeatureLevel + 1]*schema.Message

var (
	commandTypes     = loadTypes("Command")
	reportTypes      = loadTypes("Report")
	queryTypes       = loadTypes("Query")
	queryKindTypes   = loadTypes("QueryKind")
	queryResultTypes = loadTypes("QueryResult")
)

func loadTypes(name string) (types typeByLevel) {
	for level := uint32(1); level <= FeatureLevel; level++ {
		types[level] = schema.LoadMessage(level, name)
	}
	return types
}

// getSchemaLevel returns the level whose schema applies to s. The cluster's level can exceed FeatureLevel, in the
// last state that this release executes.
func (c *clusterContext) getSchemaLevel() uint32 { return min(c.membership.FeatureLevel, FeatureLevel) }

// interpretAtLevel returns the command as level decodes it: a later level's field is unknown and has no content.
func (c *Command) interpretAtLevel(level uint32) *Command {
	if level >= c.schemaLevel {
		return c
	}
	interpreted := *c
	// Whether decodeBody fails does not depend on the level, and it has succeeded in DecodeCommand.
	_ = interpreted.decodeBody(c.Signed.Command, level)
	return &interpreted
}

// countFields returns the FieldCount of interpretAtLevel(level), without decoding the command again.
func (c *Command) countFields(level uint32) int {
	if level < c.schemaLevel {
		return int(c.earlierFieldCounts[level])
	}
	return c.FieldCount
}

// CountFields returns the number of fields that command adds to a block on s.
func (s *State) CountFields(command *Command) int { return command.countFields(s.getSchemaLevel()) }

// GetReportLevel returns the lowest feature level at which a block may hold encoded, which DecodeReport has accepted.
func GetReportLevel(encoded []byte) uint32 {
	for level := uint32(1); level < FeatureLevel; level++ {
		fields, err := reportTypes[level].Summarize(encoded, len(encoded))
		if err == nil && fields.UnknownFieldError == nil {
			return level
		}
	}
	return FeatureLevel
}

// restrictToLevel returns message, or a copy without the fields that its type lacks at level.
func restrictToLevel[T any, M interface {
	*T
	api.Message
}](message M, types *typeByLevel, level uint32) M {
	if level == FeatureLevel {
		return message
	}
	encoded := api.Encode(message)
	fields, err := types[level].Summarize(encoded, len(encoded))
	if err != nil || fields.UnknownFieldError == nil {
		return message
	}
	restricted := M(new(T))
	// These are fields of an encoded message of the same type.
	_ = restricted.UnmarshalVT(types[level].RemoveUnknownFields(encoded))
	return restricted
}
