package report

import "testing"

func TestReportWindowBoundsTheRepetitionOfStatusUpdates(t *testing.T) {
	var window reportWindow
	expectSpace := func(expected bool, situation string) {
		t.Helper()
		if actual := window.hasSpace(); actual != expected {
			t.Fatalf("%s: hasSpace is %t, expected %t", situation, actual, expected)
		}
	}
	for sequence := uint64(1); sequence <= maxUnproposedReports; sequence++ {
		expectSpace(true, "below maxUnproposedReports")
		window.recordReport(sequence, maxRepeatedStatusUpdates)
	}
	expectSpace(false, "at maxUnproposedReports")
	window.recordProposal(1)
	expectSpace(true, "after the proposal of the oldest report")
	window.recordReport(10, 0)
	expectSpace(true, "after a report without status updates")

	// The clock causes reports while the window is full.
	for sequence := uint64(11); sequence <= 20; sequence++ {
		window.recordReport(sequence, 1)
	}
	window.recordProposal(20 - maxUnproposedReports)
	expectSpace(false, "after the proposal of a report before the window")

	window.recordProposal(20)
	window.recordReport(21, maxRepeatedStatusUpdates+1)
	expectSpace(false, "after a large report")
	window.recordProposal(21)
	expectSpace(true, "after the proposal of a large report")
}
