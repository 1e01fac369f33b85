package orchestrator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// workload is a fleet with 15 tasks per worker, in services of heavy-tailed sizes with several kinds of constraints.
type workload struct {
	*simulation
	random   *rand.Rand
	services []*api.ServiceSpec
	hot      *rand.Zipf
	// statusUpdates holds what the workers will report about the last block's changes.
	statusUpdates []*statepb.TaskStatusUpdate
	// versions keeps old fleets reachable, as a manager does for pinned reads.
	versions []*Orchestrator

	changeCount int
	blockTimes  []time.Duration
}

const retainedVersionCount = 300

func newWorkload(b *testing.B, workerCount int) *workload {
	w := &workload{simulation: newSimulation(b), random: rand.New(rand.NewPCG(1, 2)), versions: make([]*Orchestrator, retainedVersionCount)}
	w.checked = false
	w.addWorkers(0, workerCount, func(number int, worker *api.WorkerSpec) {
		worker.Labels = []*api.Label{{Key: "disk", Value: []string{"ssd", "ssd", "hdd"}[number%3]}, {Key: "rack", Value: fmt.Sprint(number / 40)}}
	})
	constraints := [][]string{nil, nil, {"node.labels.disk==ssd"}, {"node.region!=west"}, {"node.labels.disk==hdd", "node.region==east"}}
	for remaining := 15 * workerCount; remaining > 0; {
		replicas := min(remaining, workerCount, int(2/math.Pow(1-w.random.Float64(), 1/1.1)))
		remaining -= replicas
		service := makeServiceSpec(fmt.Sprintf("service-%d", len(w.services)), "v0", uint32(replicas))
		service.Placement = &api.Placement{Constraints: constraints[w.random.IntN(len(constraints))]}
		w.services = append(w.services, service)
	}
	w.hot = rand.NewZipf(w.random, 1.1, 1, uint64(len(w.services)-1))
	return w
}

// runTimedBlock runs the status updates that follow from the previous block, and then submit.
func (w *workload) runTimedBlock(submit func(*Orchestrator)) {
	w.timeMs += 25
	start := time.Now()
	effects := w.runBlock(func(o *Orchestrator) {
		for _, statusUpdate := range w.statusUpdates {
			o.ApplyStatusUpdate(statusUpdate)
		}
		if submit != nil {
			submit(o)
		}
	})
	w.blockTimes = append(w.blockTimes, time.Since(start))
	w.statusUpdates, w.events = w.statusUpdates[:0], nil
	for _, change := range effects.TaskChanges {
		if !w.fleet.store.IsWorkerDown(store.GetWorkerIndex(change.TaskID)) {
			w.statusUpdates = append(w.statusUpdates, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Started: true, Healthy: true, Exited: !change.Start})
		}
	}
	w.changeCount += len(effects.TaskChanges)
	w.versions[w.height%retainedVersionCount] = w.fleet
}

func (w *workload) runUntilIdle() {
	for w.fleet.HasWork() || len(w.statusUpdates) > 0 || w.fleet.store.EvictionQueue.Len() > 0 {
		w.runTimedBlock(nil)
	}
}

func (w *workload) deployAll() {
	for services := range slices.Chunk(w.services, 100) {
		w.runTimedBlock(func(o *Orchestrator) {
			for _, service := range services {
				w.submitDeploy(o, service)
			}
		})
	}
	w.runUntilIdle()
}

// submitScales scales Zipf-hot services by a few replicas around their initial size.
func (w *workload) submitScales(count int) func(*Orchestrator) {
	return func(o *Orchestrator) {
		for range count {
			service := w.services[w.hot.Uint64()]
			w.submitScale(o, service.GetName(), service.GetReplicas()+w.random.Uint32N(8))
		}
	}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure reports the cost of a task change with its status update, on the executing goroutine and with garbage collection.
func (w *workload) measure(b *testing.B, iterate func()) {
	w.changeCount, w.blockTimes = 0, nil
	runtime.GC()
	b.ReportAllocs()
	start := getProcessCPUTime()
	for b.Loop() {
		iterate()
	}
	cpuTime, changes := getProcessCPUTime()-start, float64(max(w.changeCount, 1))
	var total time.Duration
	for _, elapsed := range w.blockTimes {
		total += elapsed
	}
	slices.Sort(w.blockTimes)
	b.ReportMetric(changes/float64(b.N), "changes/op")
	b.ReportMetric(float64(len(w.blockTimes))/float64(b.N), "blocks/op")
	b.ReportMetric(float64(total.Microseconds())/changes, "us/change")
	b.ReportMetric(float64(cpuTime.Microseconds())/changes, "cpu-us/change")
	b.ReportMetric(w.blockTimes[len(w.blockTimes)*99/100].Seconds()*1000, "p99-block-ms")
	b.ReportMetric(getHeapMiB(), "heap-MiB")
	runtime.KeepAlive(w)
}

func getHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

func runAtBothSizes(b *testing.B, run func(b *testing.B, w *workload)) {
	for _, workerCount := range []int{2000, 20000} {
		b.Run(fmt.Sprintf("workers=%d", workerCount), func(b *testing.B) { run(b, newWorkload(b, workerCount)) })
	}
}

// measureScenario measures scenario, which starts from the same fleet in each iteration.
func (w *workload) measureScenario(b *testing.B, scenario func()) {
	initial := w.fleet
	w.measure(b, func() {
		w.fleet = initial
		scenario()
		w.runUntilIdle()
	})
}

func BenchmarkScaleCommands(b *testing.B) {
	for _, commandCount := range []int{10, 400} {
		b.Run(fmt.Sprintf("commands=%d", commandCount), func(b *testing.B) {
			runAtBothSizes(b, func(b *testing.B, w *workload) {
				w.deployAll()
				w.measure(b, func() { w.runTimedBlock(w.submitScales(commandCount)) })
			})
		})
	}
}

func BenchmarkScaleBesideUnschedulableServices(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		w.runTimedBlock(func(o *Orchestrator) {
			for number := range 10_000 {
				service := makeServiceSpec(fmt.Sprintf("unschedulable-%d", number), "v0", 1)
				if service.Task.MemoryMib = 200_000 + uint32(number); number%2 == 0 {
					service.Task.MemoryMib, service.Placement = 1, &api.Placement{Constraints: []string{fmt.Sprintf("node.labels.gpu==%d", number)}}
				}
				w.submitDeploy(o, service)
			}
		})
		w.runUntilIdle()
		for range 1000 {
			w.runTimedBlock(w.submitScales(10))
		}
		w.measure(b, func() { w.runTimedBlock(w.submitScales(10)) })
	})
}

func BenchmarkDeployFromNothing(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) { w.measureScenario(b, w.deployAll) })
}

func BenchmarkDeploy100000Replicas(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		w.measureScenario(b, func() {
			w.runTimedBlock(func(o *Orchestrator) { w.submitDeploy(o, makeServiceSpec("large", "v0", 100_000)) })
		})
	})
}

func BenchmarkDrain200Workers(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		w.measureScenario(b, func() {
			w.runTimedBlock(func(o *Orchestrator) {
				for number := range 200 {
					w.submitAvailability(o, fmt.Sprintf("worker-%d", 7*number), drain)
				}
			})
		})
	})
}

func BenchmarkLoseRegion(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		w.measureScenario(b, func() {
			w.runTimedBlock(func(o *Orchestrator) {
				for index := 0; index < newReader(o).CountWorkers(); index += len(regions) {
					o.SetWorkerDown(uint32(index))
				}
			})
		})
	})
}

// BenchmarkSelectWorker compares one placement decision, from a new selector, with a scan of all workers.
func BenchmarkSelectWorker(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		o := w.fleet.Fork()
		pickService := func() *store.Service { return o.store.Services.Get(w.random.Uint32N(uint32(len(w.services)))) }
		b.Run("bitmaps", func(b *testing.B) {
			for b.Loop() {
				s := pickService()
				o.scheduler.NewTargetSelector(s, s.Config.ParsedRevision).Peek()
			}
		})
		b.Run("naive", func(b *testing.B) {
			for b.Loop() {
				s := pickService()
				selectNaively(o, s, s.Config.ParsedRevision, false)
			}
		})
	})
}

func BenchmarkSnapshot(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		clear(w.versions)
		heapMiB, snapshot := getHeapMiB(), encodeSnapshot(w.fleet)
		b.Run("write", func(b *testing.B) {
			for b.Loop() {
				encodeSnapshot(w.fleet)
			}
			b.ReportMetric(float64(len(snapshot))/(1<<20), "snapshot-MiB")
			b.ReportMetric(heapMiB, "heap-MiB")
			b.ReportMetric(float64(len(w.services)), "services")
		})
		b.Run("read", func(b *testing.B) {
			for b.Loop() {
				_, err := decodeSnapshot(snapshot)
				w.requireNoError(err)
			}
		})
	})
}

func BenchmarkListAllTasks(b *testing.B) {
	runAtBothSizes(b, func(b *testing.B, w *workload) {
		w.deployAll()
		for b.Loop() {
			w.listTasks("")
		}
	})
}

// BenchmarkReadFleet compares the lists of all services and workers with those of the unsettled ones.
func BenchmarkReadFleet(b *testing.B) {
	for name, maxSettledCount := range map[string]*uint32{"all": nil, "unsettled": new(uint32(0))} {
		b.Run(name, func(b *testing.B) {
			runAtBothSizes(b, func(b *testing.B, w *workload) {
				w.deployAll()
				byteCount := 0
				for b.Loop() {
					byteCount = 0
					for _, kind := range []api.QueryKind{api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_WORKERS} {
						for query, hasPage := (&api.Query{Kind: kind, MaxSettledCount: maxSettledCount}), true; hasPage; hasPage = query.PageToken != nil {
							page := newReader(w.fleet).Query(query, "")
							query.PageToken, byteCount = page.NextPageToken, byteCount+len(api.Encode(page))
						}
					}
				}
				b.ReportMetric(float64(byteCount), "result-bytes")
			})
		})
	}
}
