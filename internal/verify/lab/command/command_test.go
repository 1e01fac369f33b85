package command

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/verify/lab/check"
	"github.com/quorate/quorate/internal/verify/lab/search"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// asLabVariable makes the test binary behave as quorate-lab, so that the run command can start it as its components.
const asLabVariable = "QUORATE_TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLabVariable) != "" {
		os.Exit(Main())
	}
	os.Exit(m.Run())
}

// newLabCommand splits commandLine at spaces. The command keeps all its files under directory.
func newLabCommand(t *testing.T, directory, commandLine string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, strings.Fields(commandLine)...)
	command.Dir, command.Env = directory, append(os.Environ(), asLabVariable+"=1", "TMPDIR="+directory)
	return command
}

func runLab(t *testing.T, directory, commandLine string) string {
	t.Helper()
	output, err := newLabCommand(t, directory, commandLine).CombinedOutput()
	if err != nil {
		t.Fatalf("quorate-lab %s: %v\n%s", commandLine, err, output)
	}
	return string(output)
}

func startLab(t *testing.T, directory, commandLine string) *child.Process {
	t.Helper()
	process, err := child.Start(newLabCommand(t, directory, commandLine), child.Config{ParentDeathSignal: syscall.SIGTERM})
	require.NoError(t, err)
	t.Cleanup(func() { _ = stopLab(process, syscall.SIGTERM) })
	return process
}

func stopLab(process *child.Process, signal syscall.Signal) error {
	process.Signal(signal)
	return process.Wait()
}

func loadReport(t *testing.T, directory string) *check.Report {
	t.Helper()
	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	report := &check.Report{}
	require.NoError(t, json.Unmarshal(encoded, report))
	return report
}

// listDescendants returns the IDs of the processes below the one with id.
func listDescendants(id int) (descendants []int) {
	children := map[int][]int{}
	for _, process := range lo.Must(procfs.AllProcs()) {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	for pending := []int{id}; len(pending) > 0; pending = pending[1:] {
		pending, descendants = append(pending, children[pending[0]]...), append(descendants, children[pending[0]]...)
	}
	return descendants
}

func isProcessAlive(id int) bool {
	process, err := procfs.NewProc(id)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State != "Z"
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isSatisfied(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout waiting until " + description)
		}
	}
}

const everyEventTrace = `{"type":"fleet","name":"every-event","regions":["a","b","c","d"],"round_trip_ms":{"a-b":10,"d-a":20},"workers":[{"count":2,"region":"a","cpu_millis":4000,"memory_mib":4096,"labels":{"disk":"ssd"}},{"count":2,"region":"b","cpu_millis":4000,"memory_mib":4096}]}
{"type":"deploy","phase":"setup","at_ms":0,"operator":"admin","service":"web","image":"web:1","replicas":6,"cpu_millis":100,"memory_mib":64,"secrets":["token"],"env":{"A":"1"}}
{"type":"secret","phase":"setup","at_ms":0,"operator":"Ann Lee","region":"b","name":"token","size_bytes":100}
{"type":"scale","phase":"setup","at_ms":0,"operator":"Ann Lee","region":"b","service":"web","replicas":4}
{"type":"deploy","phase":"setup","at_ms":0,"operator":"admin","service":"large","image":"large:1","replicas":3,"cpu_millis":3000,"memory_mib":64,"constraints":["node.labels.disk==ssd"]}
{"type":"deploy","phase":"setup","at_ms":0,"operator":"admin","service":"old","image":"old:1","replicas":1,"cpu_millis":100,"memory_mib":64}
{"type":"scale","phase":"run","at_ms":0,"operator":"admin","service":"missing","replicas":1}
{"type":"scale","phase":"run","at_ms":10,"operator":"admin","service":"web","replicas":-1}
{"type":"scale","phase":"run","at_ms":20,"operator":"admin","service":"web","replicas":8}
{"type":"deploy","phase":"run","at_ms":100,"operator":"Ann Lee","region":"b","service":"web","image":"web:2","replicas":8,"cpu_millis":100,"memory_mib":64,"update_parallelism":0}
{"type":"drain","phase":"run","at_ms":200,"operator":"admin","worker":"b-0"}
{"type":"remove","phase":"run","at_ms":300,"operator":"admin","service":"old"}
{"type":"read","phase":"run","at_ms":400,"operator":"admin","service":"old"}
{"type":"activate","phase":"run","at_ms":500,"operator":"admin","worker":"b-0"}
{"type":"fault","phase":"run","at_ms":1000,"action":"kill","target":"workers:a-0","duration_ms":300}
{"type":"fault","phase":"run","at_ms":1000,"action":"crash-tasks","target":"workers:b-1","duration_ms":0}
{"type":"fault","phase":"run","at_ms":2000,"action":"kill","target":"leader","duration_ms":500}
{"type":"read","phase":"run","at_ms":2100,"operator":"Ann Lee","region":"b","service":"web"}
`

func TestRunReplaysEveryCommandTypeOnRealProcesses(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "trace.jsonl"), []byte(everyEventTrace), 0o600))
	runLab(t, directory, "run trace.jsonl --report report.json --history history.jsonl --driver process --no-pin --output-directory output")
	report := loadReport(t, directory)
	if report.Commands != (check.Outcomes{Sent: 7, Applied: 5, Rejected: 2}) || report.SetupCommands.Applied != 5 ||
		report.Checked.FinalTasks != 10 || report.LeftOut.PendingTasks != 1 || len(report.Faults) != 3 {
		t.Errorf("unexpected report: %+v", report)
	}
	runLab(t, directory, "check history.jsonl --plan output/plan --report report.json")
	if rechecked := loadReport(t, directory); rechecked.EffectMs != report.EffectMs || rechecked.Checked != report.Checked {
		t.Errorf("the exported history gives another report: %+v", rechecked)
	}
}

func TestComponentsAndTasksEndWhenRunIsKilled(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		directory := t.TempDir()
		runLab(t, directory, "generate trace.jsonl --preset small --workers 4 --tasks 8 --rate 1 --read-rate 0 --duration 10m --fault pause:manager:1")
		run := startLab(t, directory, "run trace.jsonl --driver process --no-pin --no-delay")
		var started []int
		waitUntil(t, "4 managers, 4 fleets, the replay and 8 tasks run", func() bool {
			started = listDescendants(run.PID())
			return len(started) >= 4+4+1+8
		})
		if err := stopLab(run, signal); err == nil {
			t.Errorf("run succeeded despite %v", signal)
		}
		waitUntil(t, "every process has ended", func() bool {
			return !slices.ContainsFunc(started, isProcessAlive)
		})
	}
}

func TestComponentsRunWithoutASupervisor(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var addresses []string
	for range certificate.ManagerCount {
		listener, err := bootstrap.ListenOnLoopback()
		require.NoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		_ = listener.Close()
	}
	clockSocket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	_ = clockSocket.Close()
	runLab(t, directory, "generate trace.jsonl.gz --preset small --workers 4 --tasks 20 --rate 10 --duration 2s --mix scale=1")
	runLab(t, directory, fmt.Sprintf("prepare trace.jsonl.gz --plan plan --managers %s --clock %s", strings.Join(addresses, ","), clockSocket.LocalAddr()))
	const shared = " --plan plan --output-directory output"
	const censor = " --fault byzantine:manager:3:censor"
	output, err := newLabCommand(t, directory, "manager --number 4 --index 3 --data-directory unused"+censor+":nobody"+shared).CombinedOutput()
	if err == nil || !strings.Contains(string(output), `"nobody", which sends no command`) {
		t.Errorf("a manager with an unknown victim returned %v: %s", err, output)
	}
	var servers []*child.Process
	for number := range certificate.ManagerCount {
		servers = append(servers, startLab(t, directory, fmt.Sprintf("manager --number %d --data-directory manager-%d --digest-only=%t"+censor+shared, number, number, number >= 2)))
	}
	for slice := range 2 {
		servers = append(servers, startLab(t, directory, fmt.Sprintf("fleet --slice %d --slice-count 2 --data-directory workers"+shared, slice)))
	}
	for _, region := range []string{"east", "south", "west"} {
		startLab(t, directory, "replay --region "+region+shared)
	}
	runLab(t, directory, "replay --region north"+shared)
	for _, server := range servers {
		if err := stopLab(server, syscall.SIGTERM); err != nil {
			t.Errorf("stopping a component: %v", err)
		}
	}
	runLab(t, directory, "check output --plan plan --report report.json")
	if report := loadReport(t, directory); report.Commands.Applied != 20 {
		t.Errorf("commands = %+v, expected 20 applied", report.Commands)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, "output", "manager4.0.history")))
	if output, err := newLabCommand(t, directory, "check output --plan plan").CombinedOutput(); err == nil || !strings.Contains(string(output), "index 3 has no history") {
		t.Errorf("the check without the faulty manager's history returned %v: %s", err, output)
	}
}

func TestSearchRunsStrategiesWithAColludingClientOnRealProcesses(t *testing.T) {
	directory := t.TempDir()
	findings := make([]search.Finding, 4)
	for index := range findings {
		findings[index].Name, findings[index].Faulty = fmt.Sprintf("manager-%d.json", index), index
		findings[index].Strategy.Client = adversary.Client{CommandsPerSecond: 10, CommandBytes: 1 << 20, Recipients: [4]bool{true, true, true, true}}
	}
	require.NoError(t, search.SaveFindings(directory, findings))
	output := runLab(t, directory, "search --preset small --duration 1s --no-delay --no-pin --evaluations 0 --real-runs 1 --load . --save worst")
	worst, err := search.LoadFindings(filepath.Join(directory, "worst"))
	if err != nil || !slices.Equal(worst, findings) || strings.Count(output, "| pass |") != len(findings) {
		t.Errorf("the worst strategies are %+v (error %v), with the output:\n%s", worst, err, output)
	}
}

func TestMatrixShardsCoverEachCaseOnce(t *testing.T) {
	directory := t.TempDir()
	whole, sharded := runLab(t, directory, "matrix --list"), ""
	for shard := range 3 {
		sharded += runLab(t, directory, fmt.Sprintf("matrix --list --shard %d --shard-count 3", shard))
	}
	sortLines := func(text string) []string { return slices.Sorted(strings.Lines(text)) }
	if !slices.Equal(sortLines(whole), sortLines(sharded)) || strings.Count(whole, "byzantine:manager:") != 4*len(trace.Behaviors) {
		t.Errorf("all cases:\n%s\nsharded:\n%s", whole, sharded)
	}
}
