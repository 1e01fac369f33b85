package concentrator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestPollWaitsForARoundUnlessTheCopyIsRecentAndHasItsHeight(t *testing.T) {
	const copyHeight = 10
	for name, test := range map[string]struct {
		minHeight            uint64
		copyAge              time.Duration
		isTracked, isStarted bool
	}{
		"recent copy":           {copyHeight, 100 * time.Millisecond, true, true},
		"older copy":            {copyHeight, 101 * time.Millisecond, true, false},
		"worker ahead":          {copyHeight + 1, 0, true, false},
		"poll without a height": {0, 0, true, false},
		"unknown networks":      {copyHeight, 0, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			replica, reader := newDirectoryReplica(nil, slog.New(slog.DiscardHandler)), &directoryReader{}
			replica.version.Store(&directoryVersion{height: copyHeight, receivedAt: time.Now().Add(-test.copyAge)})
			reader.isTracked.Store(test.isTracked)
			require.Equal(t, test.isStarted, replica.tryStartPoll(poll{reader, &workerpb.DirectoryRequest{MinHeight: test.minHeight}}), name)
		})
	}
}
