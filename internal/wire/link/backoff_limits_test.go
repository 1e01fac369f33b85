package link

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/transport"
)

func TestWorkerThatHasHadAStreamRedialsWithinTheHeartbeatTimeout(t *testing.T) {
	d := &dialer{config: &Config{Channel: transport.ChannelWorker}}
	for _, overload := range []error{transport.ErrHandshakeDropped, errGreetingTimeout} {
		d.hasConnected = false
		require.Equal(t, 4*time.Second, d.limitBackoff(minBackoff, overload))
		d.hasConnected = true
		require.Equal(t, minBackoff, d.limitBackoff(minBackoff, overload))
		require.Equal(t, 6*time.Second, d.limitBackoff(time.Hour, overload))
		require.Equal(t, time.Second, d.limitBackoff(time.Hour, context.DeadlineExceeded))
	}
}
