package orchestrator

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/samber/lo"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// directoryReader holds one worker's copies, and counts what they cost.
type directoryReader struct {
	s         *simulation
	key       certificate.PublicKey
	copies    map[directory.Selection]*directory.Node
	height    uint64
	byteCount int
	cpuTime   time.Duration
}

func getThreadTime() time.Duration {
	var elapsed unix.Timespec
	lo.Must0(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed))
	return time.Duration(elapsed.Nano())
}

// fetchChanges proves and verifies each selection that has changed.
func (r *directoryReader) fetchChanges() {
	root, _ := r.s.fleet.store.Trees.GetDirectory()
	for selection, held := range r.copies {
		if held != nil && selection.FindContent(held).GetHash() == selection.FindContent(root).GetHash() {
			continue
		}
		query := directory.Query{Selection: selection, WorkerKey: r.key}
		proof, startedAt := query.Prove(root, r.height), getThreadTime()
		r.copies[selection] = lo.Must(query.Verify(root.GetHash(), proof, held))
		r.byteCount, r.cpuTime = r.byteCount+len(proof), r.cpuTime+getThreadTime()-startedAt
	}
	r.height = r.s.height
}

func (s *simulation) newDirectoryReader(workerIndex uint32) *directoryReader {
	w := s.fleet.store.Workers.Get(workerIndex)
	r := &directoryReader{s: s, key: certificate.PublicKey(w.Spec.Key), copies: map[directory.Selection]*directory.Node{{Scope: directory.RoutesScope}: nil}}
	if s.fleet.store.HasRoutesOnDemand() {
		r.copies[directory.Selection{Scope: directory.WorkersScope, Name: directory.FormatRouteName(w.Spec.Key)}] = nil
	}
	for t := range w.Tasks.All() {
		r.copies[directory.Selection{Scope: t.Template.Spec.Networks[0].Name}] = nil
	}
	return r
}

// BenchmarkRoutes measures what the directory costs one worker, in a fleet with 10 tasks for each worker and with networks
// of 5 services of 50 replicas. It measures a full mesh first, which an outdated agent preserves.
func BenchmarkRoutes(b *testing.B) {
	const replicaCount, readerCount, changeCount = 50, 20, 50
	for _, workerCount := range []int{2000, 4096, 20_000, 100_000} {
		b.Run(fmt.Sprint(workerCount), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			s, random := newSimulation(b), rand.New(rand.NewPCG(1, 2))
			s.checked = false
			setAddress := func(number int, worker *api.WorkerSpec) {
				worker.Runtime, worker.Address = api.Runtime_RUNTIME_CONTAINER, fmt.Sprintf("172.%d.%d.%d", 16+number>>16, uint8(number>>8), uint8(number))
			}
			s.addWorkers(0, 1, setAddress)
			s.setWorkerCondition(0, &statepb.WorkerCondition{Tunnel: makeTunnel(0)})
			s.addWorkers(1, workerCount-1, setAddress)
			s.runBlock(func(o *Orchestrator) {
				for number := 1; number < workerCount; number++ {
					o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: o.store.Workers.Get(uint32(number)).Spec.Key, Tunnel: makeCurrentTunnel(number)})
				}
			})
			serviceCount := 10 * workerCount / replicaCount
			networkNumbers := random.Perm(serviceCount)
			makeSpec := func(number int, replicas uint32) *api.ServiceSpec {
				service := makeServiceSpec(fmt.Sprint("service-", number), "nginx", replicas)
				service.Task.UnresolvedImage = true
				service.Task.Networks = []*api.NetworkAttachment{{Name: fmt.Sprint("network-", networkNumbers[number]/5)}}
				return service
			}
			for _, numbers := range lo.Chunk(lo.Range(serviceCount), 20) {
				s.runBlock(func(o *Orchestrator) {
					for _, number := range numbers {
						s.submitDeploy(o, makeSpec(number, replicaCount))
					}
				})
			}
			for s.countTasks() < serviceCount*replicaCount {
				s.runBlock(nil)
			}
			measureLayout := func(layout string, addedCount int) {
				readers := lo.Times(readerCount, func(int) *directoryReader { return s.newDirectoryReader(random.Uint32N(uint32(workerCount))) })
				reportCosts := func(name string, divisor int) {
					for _, r := range readers {
						r.fetchChanges()
					}
					count := float64(readerCount * divisor)
					b.ReportMetric(float64(lo.SumBy(readers, func(r *directoryReader) int { return r.byteCount }))/count, layout+"-"+name+"-B")
					b.ReportMetric(lo.SumBy(readers, func(r *directoryReader) time.Duration { return r.cpuTime }).Seconds()*1e6/count, layout+"-"+name+"-us")
					for _, r := range readers {
						r.byteCount, r.cpuTime = 0, 0
					}
				}
				reportCosts("first", 1)
				for change := range changeCount {
					s.setWorkerCondition(random.IntN(workerCount), &statepb.WorkerCondition{Address: fmt.Sprint("192.168.", len(layout), ".", change)})
					for _, r := range readers {
						r.fetchChanges()
					}
				}
				reportCosts("moved-worker", changeCount)
				// Each network gains a task, so a poll has about 10 new endpoints.
				for _, numbers := range lo.Chunk(lo.Filter(lo.Range(serviceCount), func(number, _ int) bool { return networkNumbers[number]%5 == 0 }), 200) {
					s.runBlock(func(o *Orchestrator) {
						for _, number := range numbers {
							s.submitDeploy(o, makeSpec(number, replicaCount+uint32(addedCount)))
						}
					})
				}
				for s.countTasks() < serviceCount*replicaCount+addedCount*((serviceCount+4)/5) {
					s.runBlock(nil)
				}
				reportCosts("poll", 1)
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), layout+"-state-MiB")
				runtime.KeepAlive(s)
			}
			measureLayout("mesh", 1)
			startedAt := getThreadTime()
			s.setWorkerCondition(0, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(0)})
			s.requireNoError(s.enableRoutesOnDemand())
			blockCount, longestBlock := 2, time.Duration(0)
			for ; s.fleet.store.HasRouteScan(); blockCount++ {
				blockStartedAt := getThreadTime()
				s.runBlock(nil)
				longestBlock = max(longestBlock, getThreadTime()-blockStartedAt)
			}
			b.ReportMetric(float64(blockCount), "change-of-layout-blocks")
			b.ReportMetric(longestBlock.Seconds()*1000, "change-of-layout-longest-block-cpu-ms")
			b.ReportMetric((getThreadTime()-startedAt).Seconds()*1000, "change-of-layout-cpu-ms")
			measureLayout("demand", 2)
		})
	}
}

func (s *simulation) countTasks() (count int) {
	for w := range s.fleet.store.ListContainerWorkers() {
		count += w.Tasks.Len()
	}
	return count
}
