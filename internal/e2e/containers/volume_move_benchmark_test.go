package containers

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var (
	moveScale      = flag.Int("move-scale", 325, "the scale factor of pgbench in BenchmarkMove/database; 325 gives 5 GiB with the log")
	moveFileCount  = flag.Int("move-files", 1_000_000, "the number of files in BenchmarkMove/files")
	moveRoundCount = flag.Int("move-rounds", 3, "the number of runs of each method in BenchmarkMove")
)

// BenchmarkMove alternates between a move and two passes of rsync, on the same two machines. The downtime is the longest time in which
// the server acknowledges no row, so it includes its stop and its start. It needs 11 GiB of disk.
func BenchmarkMove(b *testing.B) {
	b.Run("database", func(b *testing.B) {
		d := startMovingDatabase(b)
		runProgram(b, d.binaryDirectory+"/pgbench", "-i", "-I", "dtGp", "-s", strconv.Itoa(*moveScale), "-h", d.current.address, "-U", "postgres", "postgres")
		d.startTransactions(b)
		d.compareMethods(b, []string{"--no-whole-file", "--whole-file"}, func(string) {})
	})
	b.Run("files", func(b *testing.B) {
		d := startMovingDatabase(b)
		const directoryCount, changeInterval = 1000, 1000
		writeFiles := func(directory string, interval int) {
			var group errgroup.Group
			group.SetLimit(8)
			for directoryIndex := range directoryCount {
				group.Go(func() error {
					parent := fmt.Sprintf("%s/files/%d", directory, directoryIndex)
					err := os.MkdirAll(parent, 0o755)
					for index := 0; index < *moveFileCount/directoryCount && err == nil; index += interval {
						err = os.WriteFile(fmt.Sprintf("%s/%d", parent, index), makeRandomBytes(100+(directoryIndex+index)*37%3900), 0o644)
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
		}
		writeFiles(d.getDataDirectory(d.current), 1)
		d.compareMethods(b, []string{"--whole-file"}, func(directory string) { writeFiles(directory, changeInterval) })
	})
}

func runProgram(b *testing.B, program string, arguments ...string) {
	output, err := exec.CommandContext(b.Context(), program, arguments...).CombinedOutput()
	// rsync exits with 24 if a file has vanished during a pass.
	if exitErr, isExit := err.(*exec.ExitError); !isExit || exitErr.ExitCode() != 24 { //nolint:errorlint // The error is not wrapped.
		require.NoError(b, err, "%s", output)
	}
}

// startMovingDatabase returns a database whose image is on both machines.
func startMovingDatabase(b *testing.B) *database {
	dockertest.RequireIsolation(b)
	n, _ := startNetwork(b, testcluster.Options{})
	d := startDatabase(b, n, executablePath, formatPostgresStack("{}"))
	for _, statement := range []string{"alter system set max_wal_size = '256MB'", "select pg_reload_conf()"} {
		lo.Must(d.runStatement(d.current, statement))
	}
	d.runMove()
	return d
}

// startTransactions runs 1,000 transactions of pgbench a second on whichever machine has the server.
func (d *database) startTransactions(b *testing.B) {
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	for _, m := range d.machines {
		clients.Go(func() {
			for wait.Sleep(ctx, 200*time.Millisecond) == nil {
				_ = exec.CommandContext(ctx, d.binaryDirectory+"/pgbench", "-n", "-c", "8", "-R", "1000", "-T", "3600", "-h", m.address, "-U", "postgres", "postgres").Run()
			}
		})
	}
	b.Cleanup(func() {
		cancel()
		clients.Wait()
	})
}

// measureDowntime returns the longest time without a new row during change.
func (d *database) measureDowntime(change func()) (longest time.Duration) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for lastCount, lastAt := 0, time.Now(); wait.Sleep(ctx, 5*time.Millisecond) == nil; {
			if rowCount, _ := d.getProgress(); rowCount != lastCount {
				longest, lastCount, lastAt = max(longest, time.Since(lastAt)), rowCount, time.Now()
			}
		}
	})
	change()
	cancel()
	watcher.Wait()
	return longest
}

var passPattern = regexp.MustCompile(`sent a pass of a move.* bytes=(\d+) duration=(\S+)`)

// runMove moves the database, and deletes its old copy.
func (d *database) runMove() (firstCopy, downtime time.Duration) {
	source, copyID := d.waitForWrites("the previous run"), d.getCopyID("ledger_data/1")
	logLength := len(source.readLog())
	downtime = d.measureDowntime(func() {
		d.expectSuccess("volume move ledger_data/1", "")
		d.waitForWrites("the move")
	})
	passes := passPattern.FindAllStringSubmatch(source.readLog()[logLength:], -1)
	fmt.Println("passes:", lo.Map(passes, func(pass []string, _ int) string { return pass[1] + " bytes in " + pass[2] + ";" }))
	d.expectSuccess("volume rm ledger_data --copy "+copyID, "")
	require.NoError(d.t, wait.Until(d.t.Context(), 100*time.Millisecond, func() bool {
		return len(lo.Must(filepath.Glob(filepath.Join(source.getStoreDirectory(), copyID+"*")))) == 0
	}))
	return lo.Must(time.ParseDuration(passes[0][2])), downtime
}

// runRsync copies the database to a daemon on the other machine, without encryption. Each pass ends with a sync, as those of a move do.
// The server then starts on its old copy, which takes as long.
func (d *database) runRsync(b *testing.B, algorithm string, changeFiles func(directory string)) (firstCopy, downtime time.Duration) {
	source := d.waitForWrites("the previous run")
	target, directory, destination := lo.Without(d.machines, source)[0], d.getDataDirectory(source), d.directory+"/rsync"
	require.NoError(b, os.Mkdir(destination, 0o700))
	d.writeFile("rsyncd.conf", "[copy]\npath = "+destination+"\nread only = no\nuid = 0\ngid = 0\nreverse lookup = no\n")
	daemon := exec.Command("nsenter", "--net="+target.namespace, "rsync", "--daemon", "--no-detach", "--config", d.directory+"/rsyncd.conf")
	require.NoError(b, daemon.Start())
	defer func() {
		_, _ = daemon.Process.Kill(), daemon.Wait()
		require.NoError(b, os.RemoveAll(destination))
	}()
	d.waitUntil("the daemon of rsync", func() bool { return canConnect(source.namespace, target.address+":873") })
	runPass := func(arguments ...string) time.Duration {
		startedAt := time.Now()
		runProgram(b, "nsenter", append([]string{
			"--net=" + source.namespace, "rsync", "-aHAX", "--numeric-ids", "--inplace", "--delete", directory + "/", "rsync://" + target.address + "/copy",
		}, arguments...)...)
		runProgram(b, "sync", "-f", destination)
		return time.Since(startedAt)
	}
	firstCopy = runPass()
	changeFiles(directory)
	return firstCopy, d.measureDowntime(func() {
		d.expectSuccess("service scale ledger_db=0", "")
		d.waitUntil("the exit of the server", func() bool { return len(source.listContainers(d.service)) == 0 })
		fmt.Println("second pass:", runPass(algorithm))
		d.expectSuccess("service scale ledger_db=1", "")
		d.waitForWrites("rsync")
	})
}

// compareMethods reports the medians of a move, and of rsync with each of algorithms in its second pass. Both get one call of
// changeFiles after their first pass.
func (d *database) compareMethods(b *testing.B, algorithms []string, changeFiles func(directory string)) {
	runProgram(b, "sync", "-f", d.directory)
	seconds := map[string][]float64{}
	record := func(method string, firstCopy, downtime time.Duration) {
		fmt.Printf("%s: first copy %.2f s, downtime %.2f s\n", method, firstCopy.Seconds(), downtime.Seconds())
		seconds[method+"-first-copy-s"] = append(seconds[method+"-first-copy-s"], firstCopy.Seconds())
		seconds[method+"-downtime-s"] = append(seconds[method+"-downtime-s"], downtime.Seconds())
		runProgram(b, "sync", "-f", d.directory)
	}
	for range *moveRoundCount {
		source := d.waitForWrites("the previous run")
		directory, logLength := d.getDataDirectory(source), len(source.readLog())
		var changer sync.WaitGroup
		changer.Go(func() {
			if wait.Until(b.Context(), 20*time.Millisecond, func() bool { return passPattern.MatchString(source.readLog()[logLength:]) }) == nil {
				changeFiles(directory)
			}
		})
		firstCopy, downtime := d.runMove()
		changer.Wait()
		record("move", firstCopy, downtime)
		for _, algorithm := range algorithms {
			firstCopy, downtime = d.runRsync(b, algorithm, changeFiles)
			record("rsync"+algorithm[1:], firstCopy, downtime)
		}
	}
	for unit, values := range seconds {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
	d.verifyRows()
}
