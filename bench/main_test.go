package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
	"github.com/quorate/quorate/bench/internal/workload"
)

func TestParseOptionsNamesInvalidFlag(t *testing.T) {
	for _, argument := range []string{"--systems=nomad", "--workers=0", "--rate=NaN", "--clients=8,2", "--duration=-1s", "etcd"} {
		name, _, _ := strings.Cut(argument, "=")
		if _, err := parseOptions([]string{argument}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: error %v", argument, err)
		}
	}
}

func TestTableShowsTimeoutsAndFailures(t *testing.T) {
	o, err := parseOptions(nil)
	if err != nil {
		t.Fatal(err)
	}
	orchestrators := newOrchestratorTable(o)
	cells := formatOrchestratorCells(workload.Result{
		Ack: load.Latency{P50: 2.5, P99: 1500}, Effect: load.Latency{P50: 10, P99: load.NoResponseMs},
		Managers: []process.Usage{{CPUCores: 1, PeakRSSMiB: 300}, {CPUCores: 2, PeakRSSMiB: 100}},
	})
	orchestrators.addColumn("A", cells, nil)
	orchestrators.addColumn("B", cells, errors.New("no leader"))
	for _, expected := range []string{
		"|  | A | B |\n| --- | ---: | ---: |\n", "| ack p50 / p99 | 2.5 ms / 1.5 s | failed |", "| effect p50 / p99 | 10.0 ms / timeout | failed |",
		"| 2.00 / 3.00 | failed |", "| 300 / 400 | failed |",
	} {
		if !strings.Contains(orchestrators.String(), expected) {
			t.Errorf("%q is not in %s", expected, orchestrators)
		}
	}
	orderers := newOrderingTable(o)
	if orderers.String() != "" {
		t.Errorf("a table without columns is printed as %s", orderers)
	}
	orderers.addColumn("C", formatOrderingCells(load.Result{Peak: load.Step{Rate: 1234}}), nil)
	if !strings.Contains(orderers.String(), "| peak payloads/s | 1234 |") {
		t.Errorf("the peak rate is not in %s", orderers)
	}
}
