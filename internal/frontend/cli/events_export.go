package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/export"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

func addStreamsFlag(command *cobra.Command, usage string) *[]api.EventStream {
	var streams []api.EventStream
	newStreamValue().bind(command.Flags(), "stream", usage+"; may be repeated (default: all)", func(stream api.EventStream) { streams = append(streams, stream) })
	return &streams
}

func (a *app) newEventsExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Append the events that a file lacks, with the managers' signatures",
		Long:  "Append the events that a file lacks, with the managers' signatures. The file is JSON Lines. Run the command again to resume or update it.",
		Args:  cobra.ExactArgs(1),
	}
	follow := command.Flags().BoolP("follow", "f", false, fmt.Sprintf("append the new events every %v", exportInterval))
	streams := addStreamsFlag(command, "for a new file: only this stream")
	command.RunE = a.withSession(func(ctx context.Context, s *session, paths []string) error {
		file, err := export.Open(paths[0], s.client.Trust(), *streams...)
		if err != nil {
			return err
		}
		defer file.Close()
		for {
			summary, err := file.Update(ctx, s.client)
			switch {
			case *follow && ctx.Err() != nil:
				return nil
			case *follow && errors.Is(err, client.ErrRefused):
				printLine(a.stderr, "Warning: retrying: %v", err)
			case err != nil:
				return err
			case !*follow:
				return a.printExport(paths[0], "Added events:", summary)
			default:
				for _, gap := range summary.Gaps {
					printLine(a.stderr, "Warning: gap: %s", formatGap(gap))
				}
			}
			if wait.Sleep(ctx, exportInterval) != nil {
				return nil
			}
		}
	})
	return command
}

func (a *app) newEventsVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify an event export offline, and list its gaps", Args: cobra.ExactArgs(1)}
	allowsGaps := command.Flags().Bool("allow-gaps", false, "exit with 0 although the file lacks events")
	streams := addStreamsFlag(command, "a stream that the file must hold")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		config, err := a.loadConfig()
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
			return fmt.Errorf("%s is authentic, but lacks %s", paths[0], joinItems(summary.Gaps, formatGap))
		}
		return a.printExport(paths[0], "Verified events:", summary)
	}
	return command
}

func formatGap(gap export.Gap) string {
	since := "the start"
	if gap.SinceMs > 0 {
		since = formatTime(gap.SinceMs)
	}
	return fmt.Sprintf("events %d to %d of the stream %s (between %s and %s)",
		gap.FirstSequence, gap.LastSequence, apijson.FormatEnum(gap.Stream), since, formatTime(gap.UntilMs))
}

func (a *app) printExport(path, countLabel string, summary *export.Summary) error {
	formatStream := func(stream api.EventStream) string { return apijson.FormatEnum(stream) }
	gaps := []any{}
	for _, gap := range summary.Gaps {
		gaps = append(gaps, object{
			"stream": formatStream(gap.Stream), "first_sequence": gap.FirstSequence, "last_sequence": gap.LastSequence,
			"since_ms": gap.SinceMs, "until_ms": gap.UntilMs,
		})
	}
	document := object{
		"file": path, "event_count": summary.EventCount, "streams": mapItems(summary.Streams, formatStream),
		"height": summary.Height, "time_ms": summary.TimeMs, "gaps": gaps,
	}
	return a.print(document, func() error {
		rows := newTable("Export:", path)
		rows.addRow(countLabel, summary.EventCount)
		rows.addRow("Streams:", joinItems(summary.Streams, formatStream))
		rows.addRow("Certified until:", fmt.Sprintf("%s, height %d", formatTime(summary.TimeMs), summary.Height))
		for _, gap := range summary.Gaps {
			rows.addRow("Gap:", formatGap(gap))
		}
		return rows.write(a.stdout)
	})
}
