// Command mutations shows that the tests can fail. It plants each bug of a table in the production code, through
// `go test -overlay`, and runs the test that must catch it. No source file changes.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// coresPerJob leaves each test's cluster enough processor time to keep its real timeouts.
const coresPerJob = 4

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "mutations:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	filter := flag.String("filter", "", "regular expression that selects planted bugs by name")
	jobCount := flag.Int("jobs", max(1, runtime.GOMAXPROCS(0)/coresPerJob), "number of bugs to test at once")
	isVerbose := flag.Bool("verbose", false, "print the output of each test that catches a bug")
	test := flag.String("test", "", "package directory and test function, separated by a space, to run in place of each bug's own")
	flag.Parse()
	if flag.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q: select bugs with -filter", flag.Arg(0))
	}
	if *jobCount < 1 {
		return fmt.Errorf("-jobs is %d, expected at least 1", *jobCount)
	}
	pattern, err := regexp.Compile(*filter)
	if err != nil {
		return fmt.Errorf("-filter: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(plantedBugs), func(bug plantedBug) bool { return !pattern.MatchString(bug.name) })
	if len(selected) == 0 {
		return fmt.Errorf("-filter %q matches no planted bug", *filter)
	}
	for index := range selected {
		selected[index].test = cmp.Or(*test, selected[index].test)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, err := findModuleRoot(ctx)
	if err != nil {
		return err
	}
	return checkBugs(ctx, os.Stdout, root, selected, *jobCount, *isVerbose)
}

// checkBugs prints a verdict for each of bugs, and returns an error unless all are caught.
func checkBugs(ctx context.Context, output io.Writer, root string, bugs []plantedBug, jobCount int, isVerbose bool) error {
	var group errgroup.Group
	group.SetLimit(jobCount)
	var mutex sync.Mutex
	failureCount := 0
	for _, bug := range bugs {
		group.Go(func() error {
			start := time.Now()
			testOutput, err := bug.checkCaught(ctx, root)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failureCount++
				fmt.Fprintf(output, "FAIL    %s: %v\n", bug.name, err)
			} else {
				fmt.Fprintf(output, "caught  %-56s %s (%.0f s)\n", bug.name, bug.test, time.Since(start).Seconds())
			}
			if err != nil || isVerbose {
				fmt.Fprint(output, testOutput)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "%d of %d planted bugs were caught\n", len(bugs)-failureCount, len(bugs))
	if failureCount > 0 {
		return errors.New("not every planted bug was caught")
	}
	return nil
}
