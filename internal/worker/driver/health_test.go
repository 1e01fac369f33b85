package driver_test

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestAgentsLackOfResourcesFailsNoHealthCheck(t *testing.T) {
	for cause, isFailure := range map[syscall.Errno]bool{syscall.EMFILE: false, syscall.EAGAIN: false, syscall.ECONNREFUSED: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			probe := func(context.Context) error { return &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", cause)} }
			err := driver.RunHealthCheck(ctx, &api.HealthCheck{}, probe, true, nil)
			require.Equal(t, isFailure, err != nil, cause)
		})
	}
}
