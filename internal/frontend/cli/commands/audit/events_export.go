package audit

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/export"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

func addStreamsFlag(command *cobra.Command, usage string) *[]api.EventStream {
	var streams []api.EventStream
	newStreamValue().Repeatable().Bind(command.Flags(), "stream", usage+"; may be repeated (default: all)", func(stream api.EventStream) { streams = append(streams, stream) })
	return &streams
}

func newEventsExportCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Append the events that a file lacks, with the managers' signatures",
		Long:  "Append the events that a file lacks, with the managers' signatures. The file is JSON Lines. Run the command again to resume or update it.",
		Args:  cobra.ExactArgs(1),
	}
	follow := command.Flags().BoolP("follow", "f", false, fmt.Sprintf("append the new events every %v", exportInterval))
	streams := addStreamsFlag(command, "for a new file: only this stream")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, paths []string) error {
		file, err := export.Open(paths[0], conn.Client.Trust(), *streams...)
		if err != nil {
			return err
		}
		defer file.Close()
		for {
			summary, err := file.Update(ctx, conn.Client)
			switch {
			case *follow && ctx.Err() != nil:
				return nil
			case *follow && client.IsTransient(err):
				output.PrintLine(a.Stderr, "Warning: retrying: %v", err)
			case err != nil:
				return err
			case !*follow:
				return printExport(a, paths[0], "Added events:", summary)
			default:
				for _, gap := range summary.Gaps {
					output.PrintLine(a.Stderr, "Warning: gap: %s", formatGap(gap))
				}
			}
			if wait.Sleep(ctx, exportInterval) != nil {
				return nil
			}
		}
	})
	return command
}

func newEventsVerifyCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify an event export offline, and list its gaps", Args: cobra.ExactArgs(1)}
	allowsGaps := command.Flags().Bool("allow-gaps", false, "exit with 0 although the file lacks events")
	streams := addStreamsFlag(command, "a stream that the file must hold")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		config, err := a.LoadConfig()
		if err != nil {
			return err
		}
		input, err := os.Open(paths[0])
		if err != nil {
			return err
		}
		defer input.Close()
		summary, err := export.Verify(input, config.Trust, *streams...)
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		if len(summary.Gaps) > 0 && !*allowsGaps {
			return fmt.Errorf("%s is authentic, but lacks %s", paths[0], lists.Join(summary.Gaps, formatGap))
		}
		return printExport(a, paths[0], "Verified events:", summary)
	}
	return command
}

func formatGap(gap export.Gap) string {
	since := "the start"
	if gap.SinceMs > 0 {
		since = output.FormatTime(gap.SinceMs)
	}
	return fmt.Sprintf("events %d to %d of the stream %s (between %s and %s)",
		gap.FirstSequence, gap.LastSequence, apijson.FormatEnum(gap.Stream), since, output.FormatTime(gap.UntilMs))
}

func printExport(a *app.App, path, countLabel string, summary *export.Summary) error {
	formatStream := func(stream api.EventStream) string { return apijson.FormatEnum(stream) }
	gaps := []any{}
	for _, gap := range summary.Gaps {
		gaps = append(gaps, output.Object{
			"stream": formatStream(gap.Stream), "first_sequence": gap.FirstSequence, "last_sequence": gap.LastSequence,
			"since_ms": gap.SinceMs, "until_ms": gap.UntilMs,
		})
	}
	document := output.Object{
		"file": path, "event_count": summary.EventCount, "streams": lists.Map(summary.Streams, formatStream),
		"height": summary.Height, "time_ms": summary.TimeMs, "gaps": gaps,
	}
	return a.Print(document, func() error {
		rows := output.NewTable("Export:", path)
		rows.AddRow(countLabel, summary.EventCount)
		rows.AddRow("Streams:", lists.Join(summary.Streams, formatStream))
		rows.AddRow("Certified until:", fmt.Sprintf("%s, height %d", output.FormatTime(summary.TimeMs), summary.Height))
		for _, gap := range summary.Gaps {
			rows.AddRow("Gap:", formatGap(gap))
		}
		return rows.Write(a.Stdout)
	})
}
