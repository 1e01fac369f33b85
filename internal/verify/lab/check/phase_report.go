package check

import (
	"cmp"
	"fmt"
	"slices"
)

// PhaseReport divides the effect latency of the commands that changed tasks.
type PhaseReport struct {
	Phases []Phase `json:"phases"`
	Total  Phase   `json:"total"`
	// IncompletePaths counts the commands that are omitted because a milestone is missing.
	IncompletePaths int `json:"incomplete_paths"`
	// Slowest holds the slowest 1% of the paths, the slowest first.
	Slowest []CriticalPath `json:"slowest"`
}

// Phase summarizes one interval of the critical paths, in milliseconds.
type Phase struct {
	Name string `json:"name"`
	Distribution
	// Propagation is the part of Mean that the trace's round trips explain.
	Propagation float64 `json:"propagation"`
	// SlowestMean is the mean in PhaseReport.Slowest.
	SlowestMean float64 `json:"slowest_mean"`
}

func summarizePaths(paths []CriticalPath, incompleteCount int) *PhaseReport {
	slices.SortStableFunc(paths, func(a, b CriticalPath) int { return cmp.Compare(b.EffectMs, a.EffectMs) })
	report := &PhaseReport{IncompletePaths: incompleteCount, Slowest: paths[:(len(paths)+99)/100]}
	listValues := func(getValue func(*CriticalPath) float64) []float64 {
		values := make([]float64, len(paths))
		for i := range paths {
			values[i] = getValue(&paths[i])
		}
		return values
	}
	summarizePhase := func(name string, sample []float64, propagationMs float64) Phase {
		slowestMean := computeMean(sample[:len(report.Slowest)])
		return Phase{Name: name, Distribution: summarizeDistribution(sample), Propagation: propagationMs, SlowestMean: slowestMean}
	}
	var totalPropagationMs float64
	for phase, name := range phaseNames {
		propagationMs := computeMean(listValues(func(path *CriticalPath) float64 { return path.propagationMs[phase] }))
		report.Phases = append(report.Phases, summarizePhase(name, listValues(func(path *CriticalPath) float64 { return path.PhasesMs[phase] }), propagationMs))
		totalPropagationMs += propagationMs
	}
	report.Total = summarizePhase("effect", listValues(func(path *CriticalPath) float64 { return path.EffectMs }), roundToThousandths(totalPropagationMs))
	return report
}

const distributionHeading = "     p50      p90      p99      max     mean"

func (d Distribution) formatRow(name string) string {
	return fmt.Sprintf("  %-22s %8.1f %8.1f %8.1f %8.1f %8.1f", name, d.P50, d.P90, d.P99, d.Max, d.Mean)
}

func (r *PhaseReport) formatTable() string {
	text := fmt.Sprintf("%-24s %s  propagation  slowest 1%%\n", "phases, ms", distributionHeading)
	for _, phase := range append(slices.Clone(r.Phases), r.Total) {
		text += fmt.Sprintf("%s %12.1f %11.1f\n", phase.formatRow(phase.Name), phase.Propagation, phase.SlowestMean)
	}
	return text + fmt.Sprintf("  of %d commands that changed tasks; %d more lack a milestone\n", r.Total.Count, r.IncompletePaths)
}
