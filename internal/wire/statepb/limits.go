package statepb

import "github.com/quorate/quorate/api"

// Limits on which the validity of a block depends.
const (
	// MaxReportBytes is the largest encoded Report.
	MaxReportBytes = 512 << 10
	// MaxReportConditions is the number of worker conditions that count in a Report, and MaxConditionBytes the largest one.
	MaxReportConditions = 16
	MaxConditionBytes   = 640
	// Level2MaxConditionBytes replaces MaxConditionBytes below feature level 3.
	Level2MaxConditionBytes = 320
	// MaxPayloadCommands is the largest number of commands in a Payload.
	MaxPayloadCommands = 4096
	// MaxPayloadFields is the largest number of fields in all commands of a Payload together.
	MaxPayloadFields = 2 * api.MaxMessageFields
	// MaxStatusUpdateMessageBytes is the longest TaskStatusUpdate.Message.
	MaxStatusUpdateMessageBytes = 256
)
