package process

import (
	"sync"
	"sync/atomic"
	"time"
)

// writeMonitor keeps a disk that blocks writes from blocking the driver. It is safe for concurrent use.
type writeMonitor struct {
	// background counts the goroutines of runOptionalWrite.
	background sync.WaitGroup
	// These count the writes in progress that have exceeded optionalWriteTimeout and blockedWriteTimeout.
	lateCount, blockedCount atomic.Int32
}

// runWrite calls write, and counts it as blocked after blockedWriteTimeout.
func (m *writeMonitor) runWrite(write func()) {
	timer := time.AfterFunc(blockedWriteTimeout, func() { m.blockedCount.Add(1) })
	write()
	if !timer.Stop() {
		m.blockedCount.Add(-1)
	}
}

// runOptionalWrite starts write, and waits for it at most optionalWriteTimeout, or not at all while an earlier one is late.
func (m *writeMonitor) runOptionalWrite(write func()) {
	released := make(chan struct{})
	timer := time.AfterFunc(optionalWriteTimeout, func() {
		m.lateCount.Add(1)
		close(released)
	})
	m.background.Go(func() {
		if m.runWrite(write); timer.Stop() {
			close(released)
		} else {
			m.lateCount.Add(-1)
		}
	})
	if m.lateCount.Load() <= 0 {
		<-released
	}
}
