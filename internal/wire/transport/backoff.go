package transport

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/internal/async/wait"
)

var errBackedOff = fmt.Errorf("send: the retransmission timeout exceeds %s", maxRetransmissionTimeout)

// watchBackoff fails s once its data waits for TCP's exponential backoff, which would outlast the loss by seconds. A
// new stream starts without that backoff, and without a backlog. It returns when ctx ends.
func (s *stream) watchBackoff(ctx context.Context) {
	for wait.Sleep(ctx, backoffCheckInterval) == nil {
		s.mutex.Lock()
		lanes, toleratedCount := s.activeLanes, s.parityCount
		s.mutex.Unlock()
		if lanes == nil {
			toleratedCount = 0
		}
		path, _ := s.wire.readStatistics(lanes)
		if path.backedOffCount > toleratedCount {
			_ = s.fail(errBackedOff, 0)
			return
		}
	}
}
