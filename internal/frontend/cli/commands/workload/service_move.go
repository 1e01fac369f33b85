package workload

import (
	"context"
	"errors"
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
			"The old volumes stay where they are. The new task gets the volumes of the same names on its worker, " +
			"which are empty unless you have filled them.",
		Example: "  quorate service move db.1 --without-data --to worker2",
	}
	move, wait := &api.MoveTask{}, progress.AddFlags(command)
	command.Flags().StringVar(&move.Worker, "to", "", "the new worker (default: the scheduler's choice)")
	isConfirmed := command.Flags().Bool("without-data", false, "confirm that the data stays behind")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		// A service's name may contain dots.
		separator := strings.LastIndex(arguments[0], ".")
		move.Slot, err = flagvalue.ParseCount(arguments[0][separator+1:])
		if separator < 1 || err != nil {
			return fmt.Errorf("argument %q is not SERVICE.SLOT, as in the column NAME of `quorate service ps`",
				arguments[0])
		}
		move.Service = arguments[0][:separator]
		if !*isConfirmed {
			return errors.New("the replica's local volumes do not move with it; confirm that with --without-data")
		}
		return nil
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: move}})
		if err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, []string{move.Service}, progress.ObserveScale(nil))
	})
	return command
}
