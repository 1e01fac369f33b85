package statepb

// Limits on what the state machine keeps of a report.
const (
	// MaxReportConditions is the number of worker conditions that count in a Report, and MaxConditionBytes the largest one.
	MaxReportConditions = 16
	MaxConditionBytes   = 896
	// MaxUnreadyTasks is the number of task IDs that count in a WorkerCondition.
	MaxUnreadyTasks = 48
	// Level5MaxReportConditions replaces MaxReportConditions from feature level 5, while they have at most MaxReportConditionBytes together.
	Level5MaxReportConditions = 128
	MaxReportConditionBytes   = MaxReportConditions * MaxConditionBytes
	// These replace both from feature level 6. The bytes are what validity.MaxReportBytes leaves beside the other parts of a report.
	Level6MaxReportConditions     = 512
	Level6MaxReportConditionBytes = 4 * MaxReportConditionBytes
	// Level4MaxConditionBytes replaces MaxConditionBytes below feature level 5.
	Level4MaxConditionBytes = 640
	// Level2MaxConditionBytes replaces MaxConditionBytes below feature level 3.
	Level2MaxConditionBytes = 320
	// MaxReportVolumeUpdates is the number of volume updates that count in a Report.
	MaxReportVolumeUpdates = 1024
	// MaxStatusUpdateMessageBytes is the longest TaskStatusUpdate.Message or VolumeUpdate.Message.
	MaxStatusUpdateMessageBytes = 256
)
