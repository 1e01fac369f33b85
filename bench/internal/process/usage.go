package process

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the cost of one process. Its JSON form is that of a manager in quorate-lab's report.
type Usage struct {
	CPUCores   float64 `json:"cpu_cores"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
}

// MeasureUsage returns the mean CPU use of each process over duration, and its peak memory since its start.
func MeasureUsage(ctx context.Context, processIDs []int, duration time.Duration) ([]Usage, error) {
	usages := make([]Usage, len(processIDs))
	addSamples := func(sign float64) error {
		for index, id := range processIDs {
			process, err := procfs.NewProc(id)
			if err != nil {
				return err
			}
			stat, err := process.Stat()
			if err != nil {
				return err
			}
			status, err := process.NewStatus()
			if err != nil {
				return err
			}
			usages[index].CPUCores += sign * stat.CPUTime() / duration.Seconds()
			usages[index].PeakRSSMiB = float64(status.VmHWM) / (1 << 20)
		}
		return nil
	}
	if err := addSamples(-1); err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-time.After(duration):
		return usages, addSamples(1)
	}
}
