package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reportAbsence lets managers 1 and 2 report whether manager 3 is unavailable.
func (f *fixture) reportAbsence(isUnavailable bool) {
	var unavailable uint32
	if isUnavailable {
		unavailable = 1 << 3
	}
	f.advanceTime(100 * millisecond)
	f.RecordUnavailablePeers(f.now, 1, unavailable)
	f.RecordUnavailablePeers(f.now, 2, unavailable)
}

func TestLeaderMarksAFollowerOnlyOnTheReportsOfTwoAvailableOnes(t *testing.T) {
	f := newFixture(0)
	f.RecordUnavailablePeers(f.now, 1, 1<<3)
	require.Equal(t, NoPeer, f.SelectMarkedPeer(f.now))
	f.RecordUnavailablePeers(f.now, 2, 1<<3)
	require.Equal(t, 3, f.SelectMarkedPeer(f.now))
	f.SetConnected(2, false)
	require.Equal(t, NoPeer, f.SelectMarkedPeer(f.now))
}

func TestOnlyARepeatedAbsenceKeepsItsMarkAndAFailedViewEndsThat(t *testing.T) {
	f := newFixture(0)
	for _, expected := range []int{NoPeer, 3} {
		f.reportAbsence(true)
		f.reportAbsence(false)
		require.Equal(t, expected, f.SelectMarkedPeer(f.now))
	}
	f.advanceTime(markHoldTime / 2)
	require.Equal(t, 3, f.SelectMarkedPeer(f.now))
	f.deposeLeader(0, 1, 2)
	require.Equal(t, NoPeer, f.SelectMarkedPeer(f.now), "after a failed view")
	f.reportAbsence(true)
	f.reportAbsence(false)
	f.advanceTime(markHoldTime)
	require.Equal(t, NoPeer, f.SelectMarkedPeer(f.now), "after markHoldTime")
}

func TestFollowerComplainsAboutAMarkThatItHasNotCaused(t *testing.T) {
	for age, hasFailed := range map[time.Duration]bool{markHoldTime + pingTimeout: false, 2 * markHoldTime: true} {
		f := newFixture(0)
		f.RecordUnavailablePeers(f.now, 0, 1<<3)
		f.advanceTime(age)
		f.startTerm(2)
		f.RecordMark(f.now, 3)
		require.Equal(t, hasFailed, f.HasLeaderFailed(), "%v after the report", age)
	}
}
