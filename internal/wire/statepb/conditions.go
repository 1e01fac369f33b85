package statepb

// LimitConditions returns the first elements of conditions, as many as count in a Report. From feature level 5 every worker states
// its store at once, so small conditions may fill the bytes that MaxReportConditions large ones would.
func LimitConditions(conditions []*WorkerCondition, isBelowLevel5 bool) []*WorkerCondition {
	const tagAndLengthBytes = 4
	count := min(len(conditions), MaxReportConditions)
	if isBelowLevel5 {
		return conditions[:count]
	}
	byteCount := 0
	for index, condition := range conditions[:min(len(conditions), Level5MaxReportConditions)] {
		if byteCount += tagAndLengthBytes + condition.SizeVT(); byteCount <= MaxReportConditionBytes {
			count = max(count, index+1)
		}
	}
	return conditions[:count]
}
