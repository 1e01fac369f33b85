package link

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/transport"
)

// slowResolver reads an address as the duration of its lookup, which fails if the address starts with "!".
type slowResolver struct{ transport.Network }

func (slowResolver) ResolveAddress(ctx context.Context, address string) error {
	text, fails := strings.CutPrefix(address, "!")
	duration, err := time.ParseDuration(text)
	if err = errors.Join(err, wait.Sleep(ctx, duration)); fails {
		return errors.New("no such host")
	}
	return err
}

func TestWaitForAddressesEndsWithAQuorumOrTheLastLookup(t *testing.T) {
	for addresses, expected := range map[string]time.Duration{
		"5s 6s 7s 30s":    7 * time.Second,
		"!1s 5s 6s 8s":    8 * time.Second,
		"!1s !2s !9s 3s":  9 * time.Second,
		"1s 2s 100s 100s": time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			var managers []*api.Manager
			for address := range strings.FieldsSeq(addresses) {
				managers = append(managers, &api.Manager{Address: address})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startedAt := time.Now()
			WaitForAddresses(ctx, slowResolver{}, managers...)
			require.Equal(t, expected, time.Since(startedAt), "wait for the lookups %q", addresses)
		})
	}
}
