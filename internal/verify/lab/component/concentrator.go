package component

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/quorate/quorate/internal/manager/concentrator"
	"github.com/quorate/quorate/internal/manager/gctuning"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ConcentratorOptions selects the concentrator of a concentrator component.
type ConcentratorOptions struct {
	Options
	// Number is the concentrator's position in the plan's addresses.
	Number int
	// ListenAddress defaults to the concentrator's address in the plan.
	ListenAddress string
}

// GetConcentratorName returns the name of the component of concentrator number.
func GetConcentratorName(number int) string { return fmt.Sprintf("concentrator-%d", number) }

// RunConcentrator runs a concentrator until ctx ends. No delay is added between it and its manager.
func RunConcentrator(ctx context.Context, options ConcentratorOptions) error {
	identity := Identity{Kind: history.KindConcentrator, Name: GetConcentratorName(options.Number), ManagerIndex: plan.GetConcentratorOwner(options.Number)}
	return Run(ctx, options.Options, identity, func(ctx context.Context, p *Process) error {
		addresses := p.Plan.ConcentratorAddresses
		if options.Number < 0 || options.Number >= len(addresses) {
			return fmt.Errorf("the concentrator number is %d, and the plan has %d concentrators", options.Number, len(addresses))
		}
		listener, err := net.Listen("tcp", cmp.Or(options.ListenAddress, addresses[options.Number]))
		if err != nil {
			return err
		}
		defer listener.Close()
		instance, err := concentrator.New(concentrator.Config{
			Key: p.Plan.DeriveConcentratorKey(options.Number), Trust: p.Plan.Trust,
			ManagerName: plan.GetManagerName(plan.GetConcentratorOwner(options.Number)),
			Listener:    listener, Network: p.observeConcentrator(transport.NewNetwork(nil)), Logger: p.Logger,
		})
		if err != nil {
			return err
		}
		gctuning.Start(ctx)
		err = instance.Run(ctx)
		if errors.Is(err, concentrator.ErrManagerReplaced) {
			<-ctx.Done()
			return nil
		}
		return err
	})
}
