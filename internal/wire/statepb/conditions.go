package statepb

// ConditionLimits bounds the worker conditions that count in a Report. The first MaxReportConditions count whatever their size.
type ConditionLimits struct{ Count, Bytes int }

// GetConditionLimits returns those of featureLevel. From level 5 every worker states its store at once, so small conditions
// may fill the bytes that large ones would.
func GetConditionLimits(featureLevel uint32) ConditionLimits {
	switch {
	case featureLevel < 5:
		return ConditionLimits{Count: MaxReportConditions}
	case featureLevel == 5:
		return ConditionLimits{Level5MaxReportConditions, MaxReportConditionBytes}
	}
	return ConditionLimits{Level6MaxReportConditions, Level6MaxReportConditionBytes}
}

// LimitConditions returns the first elements of conditions, as many as count in a Report at featureLevel.
func LimitConditions(conditions []*WorkerCondition, featureLevel uint32) []*WorkerCondition {
	const tagAndLengthBytes = 4
	limits, count, byteCount := GetConditionLimits(featureLevel), min(len(conditions), MaxReportConditions), 0
	for index, condition := range conditions[:min(len(conditions), limits.Count)] {
		if byteCount += tagAndLengthBytes + condition.SizeVT(); byteCount <= limits.Bytes {
			count = max(count, index+1)
		}
	}
	return conditions[:count]
}

// LimitUnreadyTasks returns the first elements of taskIDs, as many as count in a WorkerCondition.
func LimitUnreadyTasks(taskIDs []uint64) []uint64 {
	return taskIDs[:min(len(taskIDs), MaxUnreadyTasks)]
}
