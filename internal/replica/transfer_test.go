package replica

import (
	"flag"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/stretchr/testify/require"
)

var snapshotMiB = flag.Int("snapshot-mib", 8, "the snapshot size of TestLargeSnapshotCrossesASlowLinkWhileCommitsContinue")

const (
	// transferSeconds is the least time that the slow link needs for one snapshot.
	transferSeconds = 5
	linkBurstBytes  = 64 << 10
)

// slowConnection shares the bandwidth of limiter with the other connections of its manager.
type slowConnection struct {
	net.Conn
	limiter *rate.Limiter
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), linkBurstBytes)])
	time.Sleep(c.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}

func TestLargeSnapshotCrossesASlowLinkWhileCommitsContinue(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.snapshotBytes = *snapshotMiB << 20
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(3, 0, 1, 2, 3)

	wiped, limiter := cluster.managers[1], rate.NewLimiter(rate.Limit(cluster.snapshotBytes/transferSeconds), linkBurstBytes)
	wiped.stop()
	require.NoError(t, os.RemoveAll(wiped.dataDirectory))
	// Without the genesis state it needs the snapshot, although its peers still have their whole logs.
	wiped.lacksGenesis = true
	wiped.wrapConnection = func(connection net.Conn) net.Conn { return slowConnection{connection, limiter} }
	cluster.startManagers(1)
	start, commitCount := time.Now(), 0
	var longestCommit time.Duration
	cluster.waitUntil("the snapshot has arrived", func() bool {
		submittedAt := time.Now()
		cluster.commitCommands(1, 0, 2, 3)
		commitCount, longestCommit = commitCount+1, max(longestCommit, time.Since(submittedAt))
		time.Sleep(20 * time.Millisecond)
		return wiped.application.hasReadSnapshot.Load()
	})
	t.Logf("%d MiB took %v, during which the slowest of %d commits took %v", *snapshotMiB, time.Since(start), commitCount, longestCommit)
	if elapsed := time.Since(start); elapsed < (transferSeconds-1)*time.Second {
		t.Errorf("the transfer took %v, so it bypassed the slow link", elapsed)
	}
	if commitCount < 3 {
		t.Errorf("%d commands committed during the transfer, so it stalled the commits", commitCount)
	}
	cluster.waitUntilReady(1)
	cluster.managers[2].stop()
	cluster.commitCommands(3, 0, 1, 3)
}
