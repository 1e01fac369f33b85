package invariants

import (
	"os"
	"syscall"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// evictionWait exceeds the time from a worker's being marked down to its eviction.
const evictionWait = 5 * time.Second

// fault is something that happens to a worker. inject returns once it is over.
type fault struct {
	name   string
	inject func(c *cluster, target string)
	// movesTasks is set if the target may lose its tasks, and evicts if it loses them whatever their budget.
	movesTasks, evicts bool
}

var faults = []fault{
	{name: "restart", inject: func(c *cluster, target string) {
		c.killAgent(target)
		c.startAgent(target)
	}},
	{name: "wipe", inject: func(c *cluster, target string) {
		c.killAgent(target)
		c.removeDirectory(bootstrap.GetTaskDirectory(c.getPath(target)))
		c.startAgent(target)
	}},
	{name: "rollback", inject: func(c *cluster, target string) {
		c.killAgent(target)
		c.removeDirectory(c.getPath(target))
		c.copyDirectory(target+".backup", target)
		c.startAgent(target)
	}},
	{name: "clone", inject: func(c *cluster, target string) {
		c.copyDirectory(target+".backup", "clone")
		c.startAgent("clone")
		c.waitForWorker(target, (*api.WorkerInfo).GetHasDuplicateAgent)
		// A restart of the original must not let the clone take over.
		c.killAgent(target)
		c.startAgent(target)
		time.Sleep(streampb.HeartbeatInterval)
		c.killAgent("clone")
		c.removeDirectory(c.getPath("clone"))
	}},
	{name: "pause of all workers", inject: func(c *cluster, _ string) {
		for _, name := range workerNames {
			c.signalAgent(name, syscall.SIGSTOP)
		}
		c.waitForWorker(workerNames[0], (*api.WorkerInfo).GetDown)
		time.Sleep(evictionWait)
		for _, name := range workerNames {
			c.signalAgent(name, syscall.SIGCONT)
			time.Sleep(time.Second)
		}
	}},
	{name: "drain", movesTasks: true, inject: (*cluster).drainAndActivate},
	{name: "pause", movesTasks: true, evicts: true, inject: func(c *cluster, target string) {
		c.signalAgent(target, syscall.SIGSTOP)
		c.waitForWorker(target, (*api.WorkerInfo).GetDown)
		time.Sleep(evictionWait)
		c.signalAgent(target, syscall.SIGCONT)
	}},
	{name: "loss of two managers", movesTasks: true, evicts: true, inject: func(c *cluster, target string) {
		c.killAgent(target)
		require.NoError(c.t, c.agents.StartProgram(target, lo.Must(os.Executable()), "partitioned-worker", c.getPath(target)))
		c.waitForWorker(target, (*api.WorkerInfo).GetDown)
		time.Sleep(evictionWait)
		c.killAgent(target)
		c.startAgent(target)
	}},
}

func (c *cluster) copyDirectory(source, destination string) {
	require.NoError(c.t, os.CopyFS(c.getPath(destination), os.DirFS(c.getPath(source))))
}

// removeDirectory renames path first, because a supervisor may be creating a file in it.
func (c *cluster) removeDirectory(path string) {
	require.NoError(c.t, os.Rename(path, path+".removed"))
	require.NoError(c.t, os.RemoveAll(path+".removed"))
}
