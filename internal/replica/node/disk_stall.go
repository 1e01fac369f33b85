package node

import (
	"fmt"
	"time"
)

// diskStallTimeout is the age of a write from which a manager whose votes wait for it no longer counts as voting.
const diskStallTimeout = 10 * time.Second

// describeDiskStall names the write that keeps the manager from voting, or returns "". A disk that hangs reports no
// error, and the manager goes on following the commits from memory.
func (n *Node) describeDiskStall() string {
	switch journal, log := &n.journal, &n.log; {
	case journal.syncedSequence < journal.sequence && n.now.Sub(journal.writeStartedAt) >= diskStallTimeout:
		return fmt.Sprintf("a write of the signing journal in %s has not finished within %s", n.config.Keys.Directory(), diskStallTimeout)
	case (log.queuedBytes >= maxQueuedLogBytes || n.isJournalAwaitingLog()) && log.finishedJob < log.startedJob && n.now.Sub(log.jobStartedAt) >= diskStallTimeout:
		return fmt.Sprintf("a write of the log in %s has not finished within %s", n.config.DataDirectory, diskStallTimeout)
	}
	return ""
}
