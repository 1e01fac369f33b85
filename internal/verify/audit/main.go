// Command audit checks Quorate's promises from outside. It runs real managers and workers under load and faults,
// records what clients get and which processes run, and checks the record. It uses only the public packages and the
// documented commands. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
)

func main() {
	if err := runMain(); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runMain() error {
	options := runOptions{progress: os.Stderr}
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the workload and the fault schedule")
	flag.DurationVar(&options.duration, "duration", 0, "inject faults for this long (default: one round of all steps)")
	flag.StringVar(&options.directory, "output-directory", "", "new `directory` for the record, logs and data (default: a temporary one, kept on failure)")
	flag.DurationVar(&options.maxRoundTrip, "max-round-trip", defaultMaxRoundTrip, "give each connection a random round trip of up to this")
	filter := flag.String("filter", "", "run only the steps whose names match this `regexp`")
	binaryDirectory := flag.String("binary-directory", "", "`directory` with quorate and quorate-lab (default: build them)")
	recordPath := flag.String("check", "", "check this saved record `file`, and run nothing")
	isLatency := flag.Bool("latency", false, "compare the lab's reported latencies with the audit's own measurements")
	flag.Parse()
	if flag.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	if *recordPath != "" {
		observed, err := loadRecord(*recordPath)
		if err != nil {
			return err
		}
		return printVerdict(os.Stdout, observed)
	}
	var err error
	if options.filter, err = regexp.Compile(*filter); err != nil {
		return fmt.Errorf("--filter: %w", err)
	}
	if options.duration < 0 || options.maxRoundTrip < 0 {
		return fmt.Errorf("--duration %v and --max-round-trip %v must not be negative", options.duration, options.maxRoundTrip)
	}
	isTemporary := options.directory == ""
	if isTemporary {
		options.directory, err = os.MkdirTemp("", "quorate-audit-")
	} else {
		err = os.Mkdir(options.directory, 0o700)
	}
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if options.binaries, err = findBinaries(ctx, *binaryDirectory, options.directory); err != nil {
		return err
	}
	runCheck := auditPromises
	if *isLatency {
		runCheck = auditLatency
	}
	if err := runCheck(ctx, options); err != nil {
		return fmt.Errorf("%w; the files are in %s", err, options.directory)
	}
	if isTemporary {
		return os.RemoveAll(options.directory)
	}
	return nil
}

// findBinaries builds the programs under outputDirectory if directory is empty.
func findBinaries(ctx context.Context, directory, outputDirectory string) (found binaries, err error) {
	if directory == "" {
		directory = filepath.Join(outputDirectory, "bin")
		_, err = runProgram(ctx, "go", "build", "-o", directory+"/", "github.com/quorate/quorate/cmd/...")
	}
	directory, pathErr := filepath.Abs(directory)
	return binaries{quorate: filepath.Join(directory, "quorate"), lab: filepath.Join(directory, "quorate-lab")}, errors.Join(err, pathErr)
}

// auditPromises checks one run. Without a filter, it then checks each behavior that has not acted in that run.
func auditPromises(ctx context.Context, options runOptions) error {
	observed, err := recordAndCheckRun(ctx, options)
	if err != nil || options.filter.String() != "" {
		return err
	}
	for _, behavior := range observed.listInactiveBehaviors() {
		if err := auditBehavior(ctx, options, behavior); err != nil {
			return err
		}
	}
	return nil
}

func recordAndCheckRun(ctx context.Context, options runOptions) (*record, error) {
	observed, err := recordRun(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := observed.save(filepath.Join(options.directory, "record.json")); err != nil {
		return nil, err
	}
	return observed, printVerdict(os.Stdout, observed)
}
