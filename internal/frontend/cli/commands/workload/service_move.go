package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

func newServiceMoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "move SERVICE.SLOT --without-data",
		Short: "Restart a replica that has local volumes on another worker, without their data",
		Long: "Restart a replica that has local volumes on another worker, without their data.\n" +
			"This is `quorate volume move` for the instances that the replica mounts. Their old copies stay where they are.",
		Example: "  quorate service move db.1 --without-data --to worker2",
	}
	move, wait := &api.MoveTask{}, progress.AddFlags(command)
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		// A service's name may contain dots.
		separator := strings.LastIndex(arguments[0], ".")
		move.Slot, err = flagvalue.ParseCount(arguments[0][separator+1:])
		if separator < 1 || err != nil {
			return fmt.Errorf("argument %q is not SERVICE.SLOT, as in the column NAME of `quorate service ps`",
				arguments[0])
		}
		move.Service = arguments[0][:separator]
		return nil
	}, addMoveFlags(command, &move.Worker))
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: move}})
		if err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, []string{move.Service}, progress.ObserveScale(nil))
	})
	return command
}
