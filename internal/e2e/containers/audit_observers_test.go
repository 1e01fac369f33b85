package containers

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	engineclient "github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
)

// The observers of this file take nothing from the managers: they read the engines, the volumes and the network.

const probeTimeout = 300 * time.Millisecond

// serviceNetworks holds the only network of each service that the probes use.
var serviceNetworks = map[string]string{"local": "a", "shared": "a", "web": "b", "churn": "b"}

// runningContainer is one start of a container.
type runningContainer struct {
	containerNetwork
	machine                *machine
	id, service, startedAt string
}

// listRunningContainers omits the engines that are down, and the containers that exit meanwhile.
func listRunningContainers(ctx context.Context, machines []*machine) (containers []runningContainer) {
	for _, m := range machines {
		listed, _ := m.engine.ContainerList(ctx, engineclient.ContainerListOptions{})
		for _, summary := range listed.Items {
			service := summary.Labels["quorate.service"]
			inspected, err := m.engine.ContainerInspect(ctx, summary.ID, engineclient.ContainerInspectOptions{})
			if err != nil || !inspected.Container.State.Running || serviceNetworks[service] == "" {
				continue
			}
			var record struct{ Attachment struct{ Address string } }
			lo.Must(0, json.Unmarshal([]byte(summary.Labels["quorate.record"]), &record))
			state := inspected.Container.State
			containers = append(containers, runningContainer{
				containerNetwork: containerNetwork{fmt.Sprintf("/proc/%d/ns/net", state.Pid), record.Attachment.Address},
				machine:          m, id: summary.ID, service: service, startedAt: state.StartedAt,
			})
		}
	}
	return containers
}

// isolationProber sends requests and DNS queries between random pairs of containers.
type isolationProber struct {
	t        *testing.T
	machines []*machine
	// forbiddenCount counts the probes between networks. remoteCount counts the responses from another machine within one.
	forbiddenCount, remoteCount atomic.Int64
}

func (p *isolationProber) runProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for wait.Sleep(ctx, 100*time.Millisecond) == nil {
		containers := listRunningContainers(ctx, p.machines)
		for _, source := range containers {
			target := containers[rand.IntN(len(containers))]
			probes.Go(func() { p.probeTarget(source, target) })
		}
	}
}

func (p *isolationProber) probeTarget(source, target runningContainer) {
	network := serviceNetworks[source.service]
	// The response names its service, because another task may have taken over the target's address.
	responder, _, _ := strings.Cut(fetchTaskID(source.namespace, target.address+":80", probeTimeout), " ")
	switch {
	case responder == "":
	case serviceNetworks[responder] != network:
		p.t.Errorf("%s on %s has reached %s at %s", source.service, source.machine.name, responder, target.address)
	case source.machine != target.machine:
		p.remoteCount.Add(1)
	}
	if serviceNetworks[target.service] != network {
		p.forbiddenCount.Add(1)
		addresses, _ := source.queryDNS(target.service, dns.TypeA, probeTimeout)
		assert.Empty(p.t, addresses, "addresses of %s for %s", target.service, source.service)
	}
}

// ledgerReader follows the file "ledger" of each volume, to which the step append of the test program writes.
type ledgerReader struct {
	t        *testing.T
	machines []*machine
	// sharedDirectory is empty until a service mounts it.
	sharedDirectory string
	// contents holds the last content of each volume's file.
	contents map[string][]byte
}

// findDirectories fails the test if two machines have a volume of one name, since one of them then lacks the data.
func (r *ledgerReader) findDirectories() map[string]string {
	directories := map[string]string{}
	if r.sharedDirectory != "" {
		directories["shared"] = r.sharedDirectory
	}
	for _, m := range r.machines {
		for _, volume := range lo.Must(m.engine.VolumeList(r.t.Context(), engineclient.VolumeListOptions{})).Items {
			require.NotContains(r.t, directories, volume.Name, "a second machine, %s, has the volume", m.name)
			directories[volume.Name] = volume.Mountpoint
		}
	}
	return directories
}

// readLedgers checks each file, and returns the sizes by volume.
func (r *ledgerReader) readLedgers() map[string]int {
	directories := r.findDirectories()
	require.Subset(r.t, lo.Keys(directories), lo.Keys(r.contents), "a volume has disappeared")
	for name, directory := range directories {
		content, _ := os.ReadFile(filepath.Join(directory, "ledger")) // The first task creates it.
		content = content[:bytes.LastIndexByte(content, '\n')+1]
		require.True(r.t, bytes.HasPrefix(content, r.contents[name]), "volume %s has lost writes", name)
		require.NoError(r.t, checkSingleWriter(string(content)), "volume %s", name)
		r.contents[name] = content
	}
	return lo.MapValues(r.contents, func(content []byte, _ string) int { return len(content) })
}

// checkSingleWriter requires that each task has one run of lines, which it has numbered from 0.
func checkSingleWriter(ledger string) error {
	lineCounts, currentID := map[string]int{}, ""
	for line := range strings.Lines(ledger) {
		taskID, _, _ := strings.Cut(line, " ")
		if taskID != currentID && lineCounts[taskID] > 0 {
			return fmt.Errorf("task %s wrote after task %s had begun", taskID, currentID)
		}
		if expected := fmt.Sprintln(taskID, lineCounts[taskID]); line != expected {
			return fmt.Errorf("a line is %q, expected %q", line, expected)
		}
		lineCounts[taskID]++
		currentID = taskID
	}
	return nil
}

func TestCheckSingleWriterRejectsOverlapsAndGaps(t *testing.T) {
	require.NoError(t, checkSingleWriter("1 0\n1 1\n2 0\n"))
	require.ErrorContains(t, checkSingleWriter("1 0\n2 0\n1 1\n"), "wrote after")
	require.ErrorContains(t, checkSingleWriter("1 0\n1 2\n"), "expected")
	require.ErrorContains(t, checkSingleWriter("1 0\n1 0\n"), "expected")
}

// commandLoad relabels the service counter, whose version shows a lost or a repeated command, and scales the service churn.
type commandLoad struct {
	t            *testing.T
	admin        *client.Client
	appliedCount atomic.Uint64
}

func (l *commandLoad) sendCommands(ctx context.Context) {
	for index := 0; wait.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
		spec := &api.ServiceSpec{
			Name: "counter", Replicas: new(uint32(0)), Task: &api.TaskSpec{Image: "counter", UnresolvedImage: true},
			Labels: []*api.Label{{Key: "index", Value: fmt.Sprint(index)}},
		}
		// The end of ctx must not leave an outcome unknown.
		outcome := l.admin.DeployService(l.t.Context(), spec)
		if outcome.Status == client.StatusRefused || l.t.Context().Err() != nil {
			continue
		}
		if !assert.NoError(l.t, outcome.Err) ||
			!assert.Equal(l.t, []uint64{l.appliedCount.Add(1)}, outcome.Result.ServiceVersions, "version of counter") {
			return
		}
		if index%100 == 0 {
			l.admin.ScaleService(ctx, "churn", uint32(index/100%4))
		}
	}
}
