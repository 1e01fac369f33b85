// Package trace reads and writes workload traces: JSON Lines with one fleet line, then commands, reads and faults.
package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// Trace is a validated workload.
type Trace struct {
	Fleet Fleet
	// Events holds the setup phase in file order, then the run phase by time.
	Events []Event
}

// New validates fleet and events, and sorts events.
func New(fleet Fleet, events []Event) (*Trace, error) {
	if err := fleet.validate(); err != nil {
		return nil, err
	}
	workers := fleet.IndexWorkers()
	for i := range events {
		if err := events[i].validate(&fleet, workers); err != nil {
			return nil, err
		}
	}
	sortEvents(events)
	return &Trace{Fleet: fleet, Events: events}, nil
}

func sortEvents(events []Event) {
	getKey := func(event *Event) float64 {
		if event.Phase == PhaseSetup {
			return -1
		}
		return event.AtMs
	}
	// Sorting indexes avoids moving the large events more than once.
	order := make([]int, len(events))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(getKey(&events[a]), getKey(&events[b])), a-b) })
	if slices.IsSorted(order) {
		return
	}
	unsorted := slices.Clone(events)
	for i, source := range order {
		events[i] = unsorted[source]
	}
}

// Duration returns the time of the last event of the run phase.
func (t *Trace) Duration() time.Duration {
	if len(t.Events) == 0 || t.Events[len(t.Events)-1].Phase == PhaseSetup {
		return 0
	}
	return t.Events[len(t.Events)-1].At()
}

// ListFaults returns the faults and manager replacements, in order.
func (t *Trace) ListFaults() []Event {
	var faults []Event
	for i := range t.Events {
		if t.Events[i].IsFault() {
			faults = append(faults, t.Events[i])
		}
	}
	return faults
}

// ListOperators returns the operators that send commands, the busiest first.
func (t *Trace) ListOperators() []string {
	commandCounts := map[string]int{}
	for i := range t.Events {
		if t.Events[i].IsCommand() {
			commandCounts[t.Events[i].Operator]++
		}
	}
	return slices.SortedFunc(maps.Keys(commandCounts), func(a, b string) int {
		return cmp.Or(commandCounts[b]-commandCounts[a], strings.Compare(a, b))
	})
}

// ReadLines calls visit with each line of a JSON Lines file that is not blank.
// It decompresses a file whose name ends in .gz.
func ReadLines(path string, visit func(line []byte) error) error {
	return ReadFile(path, func(reader io.Reader) error {
		scanner := bufio.NewScanner(reader)
		scanner.Buffer(nil, maxLineBytes)
		for number := 1; scanner.Scan(); number++ {
			line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
			if len(line) == 0 {
				continue
			}
			if err := visit(line); err != nil {
				return fmt.Errorf("line %d: %w", number, err)
			}
		}
		return scanner.Err()
	})
}

// ReadFile calls read with the content of path, which it decompresses if the name ends in .gz.
func ReadFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		reader, err = gzip.NewReader(file)
	}
	if err == nil {
		err = read(reader)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteLines creates a JSON Lines file with what write encodes. It compresses a file whose name ends in .gz.
func WriteLines(path string, write func(*json.Encoder) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	var destination io.WriteCloser = file
	finish := file.Close
	if strings.HasSuffix(path, ".gz") {
		destination = gzip.NewWriter(file)
		finish = func() error { return errors.Join(destination.Close(), file.Close()) }
	}
	buffer := bufio.NewWriter(destination)
	return errors.Join(write(json.NewEncoder(buffer)), buffer.Flush(), finish())
}

// Load reads and validates the trace at path.
func Load(path string) (*Trace, error) {
	loaded := &Trace{}
	var workers WorkerIndexes
	err := ReadLines(path, func(line []byte) error {
		if workers == nil {
			if err := json.Unmarshal(line, &loaded.Fleet); err != nil {
				return err
			}
			if err := loaded.Fleet.validate(); err != nil {
				return err
			}
			workers = loaded.Fleet.IndexWorkers()
			return nil
		}
		if len(loaded.Events) == maxEvents {
			return fmt.Errorf("the trace has more than %d events", maxEvents)
		}
		loaded.Events = append(loaded.Events, Event{})
		event := &loaded.Events[len(loaded.Events)-1]
		if err := json.Unmarshal(line, event); err != nil {
			return err
		}
		return event.validate(&loaded.Fleet, workers)
	})
	if err != nil {
		return nil, err
	}
	if workers == nil {
		return nil, fmt.Errorf("%s: the trace has no fleet line", path)
	}
	sortEvents(loaded.Events)
	return loaded, nil
}

// Save writes the trace to path.
func (t *Trace) Save(path string) error {
	return WriteLines(path, func(encoder *json.Encoder) error {
		err := encoder.Encode(&t.Fleet)
		for i := 0; i < len(t.Events) && err == nil; i++ {
			err = encoder.Encode(&t.Events[i])
		}
		return err
	})
}
