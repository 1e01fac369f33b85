package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/workload"
)

// table is a Markdown table with a column for each system.
type table struct {
	caption string
	// rows[0] is the header.
	rows [][]string
}

func newTable(caption string, labels ...string) *table {
	t := &table{caption: caption, rows: [][]string{{""}}}
	for _, label := range labels {
		t.rows = append(t.rows, []string{label})
	}
	return t
}

// addColumn shows no figure of a system that has failed.
func (t *table) addColumn(title string, cells []string, err error) {
	if err != nil {
		cells = slices.Repeat([]string{"failed"}, len(t.rows)-1)
	}
	for index, cell := range append([]string{title}, cells...) {
		t.rows[index] = append(t.rows[index], cell)
	}
}

// String is empty if the table has no column.
func (t *table) String() string {
	columnCount := len(t.rows[0]) - 1
	if columnCount == 0 {
		return ""
	}
	text := "\n" + t.caption + "\n\n"
	for index, row := range t.rows {
		text += "| " + strings.Join(row, " | ") + " |\n"
		if index == 0 {
			text += "| --- |" + strings.Repeat(" ---: |", columnCount) + "\n"
		}
	}
	return text
}

func formatLatency(latency load.Latency) string {
	formatMs := func(ms float64) string {
		switch {
		case ms >= load.NoResponseMs:
			return "timeout"
		case ms >= 1000:
			return fmt.Sprintf("%.1f s", ms/1000)
		}
		return fmt.Sprintf("%.1f ms", ms)
	}
	return formatMs(latency.P50) + " / " + formatMs(latency.P99)
}

func newOrchestratorTable(o options) *table {
	return newTable(
		fmt.Sprintf("%d workers, %d tasks, %g scale commands/s for %v, seed %d; timeout %v after that:",
			o.workerCount, o.workerCount*tasksPerWorker, o.Rate, o.Duration, o.seed, o.drainTimeout),
		"setup", "ack p50 / p99", "effect p50 / p99", "commands acknowledged", "commands without effect at the timeout",
		"CPU cores, busiest manager / all", "peak MiB, largest manager / all")
}

func formatOrchestratorCells(result workload.Result) []string {
	var maxCores, totalCores, maxMiB, totalMiB float64
	for _, usage := range result.Managers {
		maxCores, totalCores = max(maxCores, usage.CPUCores), totalCores+usage.CPUCores
		maxMiB, totalMiB = max(maxMiB, usage.PeakRSSMiB), totalMiB+usage.PeakRSSMiB
	}
	return []string{
		fmt.Sprintf("%.1f s", result.SetupSeconds), formatLatency(result.Ack), formatLatency(result.Effect),
		fmt.Sprintf("%d of %d", result.Commands.Applied, result.Commands.Sent), fmt.Sprint(result.UnfinishedCount),
		fmt.Sprintf("%.2f / %.2f", maxCores, totalCores), fmt.Sprintf("%.0f / %.0f", maxMiB, totalMiB),
	}
}

func newOrderingTable(o options) *table {
	return newTable(
		fmt.Sprintf("Ordering unsigned %d-byte payloads, fsync on; the peak is the best %v closed loop of %v clients:", load.PayloadBytes, o.PeakDuration, o.ClientCounts),
		fmt.Sprintf("ack p50 / p99 at %g/s", o.Rate), "peak payloads/s", "clients at the peak", "ack p50 / p99 at the peak",
		fmt.Sprintf("failed or unanswered at %g/s / at the peak", o.Rate))
}

func formatOrderingCells(result load.Result) []string {
	return []string{
		formatLatency(result.Open.Latency), fmt.Sprintf("%.0f", result.Peak.Rate), fmt.Sprint(result.Peak.ClientCount), formatLatency(result.Peak.Latency),
		fmt.Sprintf("%d / %d", result.Open.FailedCount, result.Peak.FailedCount),
	}
}
