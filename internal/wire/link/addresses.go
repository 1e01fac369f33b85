package link

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// WaitForAddresses blocks until the host names of a quorum of managers are resolved, all lookups have ended or ctx has
// ended. It precedes a timeout that is too short for a lookup while a name server is down. A dial reports the errors.
func WaitForAddresses(ctx context.Context, network transport.Network, managers ...*api.Manager) {
	resolver, canResolve := network.(transport.AddressResolver)
	if !canResolve {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var resolvedCount atomic.Int32
	var group sync.WaitGroup
	for _, manager := range managers {
		group.Go(func() {
			if resolver.ResolveAddress(ctx, manager.Address) == nil && resolvedCount.Add(1) == certificate.Quorum {
				cancel()
			}
		})
	}
	group.Wait()
}
