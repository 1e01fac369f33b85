package supervisor

import (
	"context"
	"errors"
	"os/exec"
	"strconv"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/component"
)

// startReplays starts one component for all clients or, on a packet network, one for each region. The first is the primary.
func (s *supervisor) startReplays() error {
	regions := []string{""}
	if s.UsesPackets {
		regions = s.plan.Fleet.Regions
	}
	for position, region := range regions {
		config := componentConfig{
			name: "replay", cores: s.cores[certificate.ManagerCount], host: s.packets.clients[region],
			arguments: []string{
				"replay", "--region=" + region, "--closed-loop", strconv.Itoa((s.ClosedLoopClients + len(regions) - 1) / len(regions)),
				"--idle", s.IdleDuration.String(), "--receipt-interval", strconv.FormatUint(s.ReceiptInterval, 10),
			},
			onNotification: func(notification component.Notification) {
				if position == 0 {
					s.stages <- notification.Stage
				}
			},
			onExit: func(err error) {
				// A replay that exits with status 1 has recorded its own failure.
				if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != 1) {
					s.abort(err)
				}
				if position == 0 {
					s.stages <- ""
				}
			},
		}
		if position > 0 {
			config.name += "-" + strconv.Itoa(position)
		}
		started, err := s.startComponent(config)
		if err != nil {
			return err
		}
		s.replays = append(s.replays, started)
	}
	return nil
}

// announceEndOfFaults tells the primary replay last, because it must read the final state after all commands of the others.
func (s *supervisor) announceEndOfFaults(ctx context.Context) error {
	err := s.update(func() error {
		s.conditions.AreFaultsOver, s.isPrimaryHeld = true, true
		return nil
	})
	for _, secondary := range s.replays[1:] {
		select {
		case <-secondary.Exited():
		case <-ctx.Done():
		}
	}
	return errors.Join(err, s.update(func() error {
		s.isPrimaryHeld = false
		return nil
	}))
}

// runReplacement transfers index to the spare manager number, in a component of its own.
func (s *supervisor) runReplacement(ctx context.Context, index, number int) error {
	var started *componentProcess
	err := s.update(func() error {
		host, err := s.packets.addRegionalHost("")
		if err != nil {
			return err
		}
		started, err = s.startComponent(componentConfig{
			name: "replace-manager", cores: s.cores[certificate.ManagerCount], host: host,
			arguments:      []string{"replace-manager", "--index", strconv.Itoa(index), "--number", strconv.Itoa(number)},
			onNotification: func(component.Notification) {}, onExit: func(error) {},
		})
		s.replacement = started
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-started.Exited():
		return started.Wait()
	case <-ctx.Done():
		return ctx.Err()
	}
}
