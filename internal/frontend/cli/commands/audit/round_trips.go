package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// NewRoundTripsCommand returns `quorate round-trips`.
func NewRoundTripsCommand(a *app.App) *cobra.Command {
	list := &cobra.Command{
		Use:   "ls",
		Short: "List the certified and the measured round trips between the managers",
		Args:  cobra.NoArgs,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			cluster, err := conn.GetCluster(ctx)
			if err != nil {
				return err
			}
			return printRoundTrips(a, newRoundTrips(cluster))
		}),
	}
	summary := "Show and certify the round trips from which leaders and their deadlines follow"
	return app.NewGroup("round-trips", summary, list, newCertifyCommand(a))
}

func printRoundTrips(a *app.App, trips *roundTrips) error {
	documents, table := []output.Object{}, output.NewTable("LINK", "CERTIFIED", "MEASURED")
	for link, ends := range roundtrip.Links {
		documents = append(documents, output.Object{
			"first": trips.names[ends[0]], "second": trips.names[ends[1]],
			"certified_us": trips.certified[link], "measured_us": trips.measured[link],
		})
		table.AddRow(trips.formatLink(link), formatRoundTrip(trips.certified[link]), formatRoundTrip(trips.measured[link]))
	}
	return a.Print(documents, func() error { return table.Write(a.Stdout) })
}

func newCertifyCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "certify [MILLISECONDS MILLISECONDS MILLISECONDS MILLISECONDS MILLISECONDS MILLISECONDS]",
		Short: "Certify the measured round trips after the network has changed, or the given ones in the order of `ls`",
	}
	isRaiseConfirmed := command.Flags().Bool("raise", false, "confirm that measured round trips are longer than the certified ones")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		var matrix roundtrip.Matrix
		var err error
		if len(arguments) > 0 {
			matrix, err = parseRoundTrips(arguments)
		} else {
			matrix, err = readMeasuredRoundTrips(ctx, conn, *isRaiseConfirmed)
		}
		if err != nil {
			return err
		}
		return conn.ExecuteAndPrint(ctx, []string{"certified"}, func(string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_SetRoundTrips{SetRoundTrips: &api.SetRoundTrips{RoundTripsUs: matrix[:]}}}
		})
	})
	return command
}

func parseRoundTrips(arguments []string) (matrix roundtrip.Matrix, _ error) {
	if len(arguments) != roundtrip.LinkCount {
		return matrix, app.NewUsageError("got %d round trips, expected %d", len(arguments), roundtrip.LinkCount)
	}
	for link, argument := range arguments {
		milliseconds, err := strconv.ParseFloat(strings.TrimSuffix(argument, "ms"), 64)
		microseconds := math.Round(milliseconds * 1000)
		if isInRange := microseconds >= 1 && microseconds <= roundtrip.MaxMicroseconds; err != nil || !isInRange {
			return matrix, app.NewUsageError("round trip %q: expected 0.001 to %d milliseconds", argument, roundtrip.MaxMicroseconds/1000)
		}
		matrix[link] = uint32(microseconds)
	}
	return matrix, nil
}

func readMeasuredRoundTrips(ctx context.Context, conn *app.Connection, isRaiseConfirmed bool) (roundtrip.Matrix, error) {
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return roundtrip.Matrix{}, err
	}
	trips := newRoundTrips(cluster)
	if !trips.measured.IsComplete() {
		return trips.measured, errors.New("not every round trip is measured: that needs feature level 3, and all four managers")
	}
	if drift := trips.describeRise(); drift != "" && !isRaiseConfirmed {
		return trips.measured, fmt.Errorf("%s Compare them with a measurement of your own, and repeat this with --raise", drift)
	}
	return trips.measured, nil
}
