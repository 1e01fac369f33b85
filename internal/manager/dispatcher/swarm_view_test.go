package dispatcher

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func addViewWorkers(chain *managertest.Chain, first, count int) {
	chain.Apply(lo.Times(count, func(offset int) *api.Operation {
		key := certificate.GenerateKey().Public()
		spec := &api.WorkerSpec{Name: fmt.Sprint("worker", first+offset), Key: key[:], Address: "192.0.2.1", CpuMillis: 16_000, MemoryMib: 65_536}
		return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}
	})...)
}

func deployViewService(name string, replicas int, label string, networks ...string) *api.Operation {
	task := &api.TaskSpec{Image: "nginx", Env: []string{"PASSWORD=hunter2"}, Command: []string{"hunter2"}}
	for _, network := range networks {
		task.Networks = append(task.Networks, &api.NetworkAttachment{Name: network, Aliases: []string{"alias"}})
	}
	spec := &api.ServiceSpec{Name: name, Replicas: new(uint32(replicas)), Labels: []*api.Label{{Key: "label", Value: label}}, Task: task}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func decodeView(built *query.SwarmView) *workerpb.SwarmView {
	view := &workerpb.SwarmView{}
	lo.Must0(view.UnmarshalVT(bytes.Join(built.Parts, nil)))
	return view
}

// Managers have built different earlier views, and in different orders, and must still agree.
func TestSwarmViewDependsOnlyOnTheState(t *testing.T) {
	chain, random, networks := managertest.NewChain(t), rand.New(rand.NewPCG(1, 2)), []string{"a", "b"}
	addViewWorkers(chain, 0, 70)
	builder, fleets := query.NewSwarmViewBuilder(networks), []*query.Reader(nil)
	isDeployed, digests := map[string]bool{}, map[[32]byte]bool{}
	for range 200 {
		name := fmt.Sprint("web", random.IntN(5))
		switch choice := random.IntN(6); {
		case choice == 0 && isDeployed[name]:
			chain.Apply(&api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}})
			isDeployed[name] = false
		case choice == 1:
			chain.Apply(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
				Name: fmt.Sprint("worker", random.IntN(70)), AddLabels: []*api.Label{{Key: "rack", Value: fmt.Sprint(random.Int())}},
			}}})
		default:
			attached := lo.Filter([]string{"a", "b", "c"}, func(string, int) bool { return random.IntN(2) == 0 })
			chain.Apply(deployViewService(name, []int{0, 1, 3, 300}[random.IntN(4)], fmt.Sprint(random.IntN(2)), attached...))
			isDeployed[name] = true
		}
		fleets = append(fleets, chain.State.Fleet())
		for _, fleet := range []*query.Reader{fleets[max(0, len(fleets)-1-random.IntN(4))], chain.State.Fleet()} {
			built := builder.BuildView(fleet)
			require.Equal(t, query.NewSwarmViewBuilder(networks).BuildView(fleet), built)
			require.NotContains(t, string(bytes.Join(built.Parts, nil)), "hunter2")
			digests[built.Digest] = true
		}
	}
	require.Greater(t, len(digests), 100)
}

func TestSwarmViewIgnoresOtherNetworksAndWorkers(t *testing.T) {
	chain, builder := managertest.NewChain(t), query.NewSwarmViewBuilder([]string{"public"})
	addViewWorkers(chain, 0, 2)
	chain.Apply(deployViewService("web", 2, "route", "public", "private"))
	before := builder.BuildView(chain.State.Fleet())
	view := decodeView(before)
	require.Equal(t, []int{1, 1, 2, 2}, []int{len(view.Networks), len(view.Services), len(view.Tasks), len(view.Nodes)})
	require.NotContains(t, string(api.Encode(view)), "private")

	addViewWorkers(chain, 2, 200)
	chain.Apply(deployViewService("db", 500, "", "private"))
	require.Same(t, before, builder.BuildView(chain.State.Fleet()))
}

func TestExpiringCacheDropsUnusedAndLeastRecentValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newExpiringCache[int, string](2, time.Minute)
		for key := range 3 {
			cache.setValue(key, "value")
			time.Sleep(time.Second)
			cache.getValue(0)
			time.Sleep(time.Second)
		}
		require.ElementsMatch(t, []int{0, 2}, lo.Keys(cache.entries))
		time.Sleep(time.Minute)
		cache.setValue(3, "value")
		require.Equal(t, []int{3}, lo.Keys(cache.entries))
	})
}

// BenchmarkSwarmView builds views in a cluster of 2,000 workers and 30,000 tasks.
func BenchmarkSwarmView(b *testing.B) {
	chain := managertest.NewChain(b)
	addViewWorkers(chain, 0, 2000)
	for index := range 3000 {
		chain.Apply(deployViewService(fmt.Sprint("web", index), 10, "", "all", fmt.Sprint("part", index%64)))
	}
	fleets := []*query.Reader{chain.State.Fleet()}
	chain.Apply(deployViewService("web0", 11, "", "all", "part0"))
	fleets = append(fleets, chain.State.Fleet())
	for _, network := range []string{"part0", "all"} {
		for _, change := range []string{"unchanged", "one-task", "first"} {
			b.Run(network+"/"+change, func(b *testing.B) {
				builder := query.NewSwarmViewBuilder([]string{network})
				view := builder.BuildView(fleets[0])
				for index := 0; b.Loop(); index++ {
					if change == "first" {
						builder = query.NewSwarmViewBuilder([]string{network})
					}
					view = builder.BuildView(fleets[lo.Ternary(change == "unchanged", 0, index%2)])
				}
				b.ReportMetric(float64(len(bytes.Join(view.Parts, nil))), "view-bytes")
				b.ReportMetric(float64(len(view.Manifest)), "manifest-bytes")
			})
		}
	}
}
