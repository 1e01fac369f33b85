package store

import (
	"math"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// Resource is something that services consume, and an index of Usage.
type Resource int

// The resources.
const (
	ResourceReplicas Resource = iota
	ResourceCPUMillis
	ResourceMemoryMiB
	// ResourceServices and ResourceSpecBytes include the services whose removal is in progress.
	ResourceServices
	ResourceGlobalServices
	ResourceSpecBytes
	ResourceIngressPorts
	// ResourceStoppingTasks leaves out the tasks on down workers.
	ResourceStoppingTasks
	// ResourceVolumes and ResourceCopies outlast their services. For a prefix, a copy counts for each instance that lists it.
	ResourceVolumes
	ResourceCopies
	ResourceGPUs
	ResourceCount
)

// Usage holds an amount of each Resource.
type Usage [ResourceCount]int64

// GetClusterQuota returns the Usage that all services together can have. Reservations have no quota.
func (st *Store) GetClusterQuota() Usage {
	replicas := int64(st.GetFleetQuota().Replicas)
	return Usage{
		ResourceReplicas: replicas, ResourceServices: MaxServices, ResourceGlobalServices: MaxGlobalServices,
		ResourceSpecBytes: MaxTotalSpecBytes, ResourceIngressPorts: maxIngressPorts, ResourceStoppingTasks: replicas,
		ResourceVolumes: MaxVolumes, ResourceCopies: MaxCopies,
	}
}

// specFootprint is the part of a footprint that derives from a config. It has the maximum over the specs that the
// service may run without a further command, so that an automatic rollback raises no usage.
type specFootprint struct {
	cpuMillis, memoryMiB, gpus, ingressPorts, specBytes uint32
	// maxSurge is the number of slots that an unfinished start-first rollout may give a second task.
	maxSurge uint32
}

// footprint is what one service contributes to a Usage.
type footprint struct {
	specFootprint
	replicas, stoppingTasks uint32
	// level5Surge replaces maxSurge below feature level 6.
	level5Surge uint32
	// rebalanceSurge is the number of slots that a rebalance may give a second task.
	rebalanceSurge uint32
	// secondTasks is the result of countSecondTasks.
	secondTasks uint32
	// excessTasks is the result of countExcessTasks.
	excessTasks      uint32
	exists, isGlobal bool
	// stopping is the result of measureStoppingExcess, and allStopping is what all stopping tasks reserve.
	stopping, allStopping reservation
}

func measureSpecFootprint(c *ServiceConfig) specFootprint {
	result := specFootprint{specBytes: uint32(c.measureSize())}
	for active := range c.ListActiveSpecs() {
		task := active.GetTask()
		result.cpuMillis, result.memoryMiB = max(result.cpuMillis, task.GetCpuMillis()), max(result.memoryMiB, task.GetMemoryMib())
		result.gpus = max(result.gpus, task.GetGpus())
		result.ingressPorts = max(result.ingressPorts, uint32(len(listIngressPorts(task))))
	}
	for _, policy := range [...]*api.UpdatePolicy{c.Spec.GetUpdate(), c.Spec.GetRollback()} {
		if policy.GetStartFirst() && len(c.Retained) > 0 && !c.Template.Data.IsExclusive {
			result.maxSurge = max(result.maxSurge, spec.GetBatchSize(policy))
		}
	}
	return result
}

// usageSum is a sum of footprints.
type usageSum struct {
	fixed Usage
	// The reservations of the global services on one worker.
	globalCPUMillis, globalMemoryMiB, globalGPUs int64
	surge, level5Surge                           surgeSum
	// These count from feature level 6. unplanned holds the second tasks that surge omits.
	rebalanceSurge, unplanned, stopping, allStopping, excess reservation
	excessTasks                                              int64
}

// surgeSum holds the reservations of the second tasks of rollouts, and apart from them those that global services add on each worker.
type surgeSum struct{ fixed, perWorker reservation }

func (u *surgeSum) add(p *footprint, batchSize uint32, sign int64) {
	if taskCount := p.limitSurge(batchSize); taskCount == math.MaxUint32 {
		u.perWorker.addTasks(p, sign)
	} else {
		u.fixed.addTasks(p, sign*int64(taskCount))
	}
}

// limitSurge returns the number of second tasks that count for a batch of batchSize, or math.MaxUint32 for one on each worker.
func (p *footprint) limitSurge(batchSize uint32) uint32 {
	switch {
	case !p.isGlobal:
		return min(batchSize, p.replicas)
	case batchSize <= 1:
		return batchSize
	}
	return math.MaxUint32
}

type reservation struct{ cpuMillis, memoryMiB, gpus int64 }

func (r *reservation) addTasks(p *footprint, taskCount int64) {
	r.add(reservation{int64(p.cpuMillis), int64(p.memoryMiB), int64(p.gpus)}, taskCount)
}

func (r *reservation) add(other reservation, count int64) {
	r.cpuMillis += count * other.cpuMillis
	r.memoryMiB += count * other.memoryMiB
	r.gpus += count * other.gpus
}

func (r *reservation) addTemplate(t *Template, taskCount int64) {
	r.add(reservation{int64(t.Demand.CPUMillis), int64(t.Demand.MemoryMiB), int64(t.GPUCount)}, taskCount)
}

func (r reservation) addTo(usage *Usage) {
	usage[ResourceCPUMillis] += r.cpuMillis
	usage[ResourceMemoryMiB] += r.memoryMiB
	usage[ResourceGPUs] += r.gpus
}

func (u *usageSum) add(p *footprint, sign int64) {
	u.fixed[ResourceServices] += sign * int64(CountIf(p.exists))
	u.fixed[ResourceSpecBytes] += sign * int64(p.specBytes)
	u.fixed[ResourceIngressPorts] += sign * int64(p.ingressPorts)
	u.fixed[ResourceStoppingTasks] += sign * int64(p.stoppingTasks)
	u.fixed[ResourceReplicas] += sign * int64(p.replicas)
	u.fixed[ResourceCPUMillis] += sign * int64(p.replicas) * int64(p.cpuMillis)
	u.fixed[ResourceMemoryMiB] += sign * int64(p.replicas) * int64(p.memoryMiB)
	u.fixed[ResourceGPUs] += sign * int64(p.replicas) * int64(p.gpus)
	u.rebalanceSurge.addTasks(p, sign*int64(p.rebalanceSurge))
	u.stopping.add(p.stopping, sign)
	u.allStopping.add(p.allStopping, sign)
	u.excess.addTasks(p, sign*int64(p.excessTasks))
	u.excessTasks += sign * int64(p.excessTasks)
	if p.maxSurge|p.level5Surge|p.secondTasks != 0 {
		u.surge.add(p, p.maxSurge, sign)
		u.level5Surge.add(p, p.level5Surge, sign)
		u.unplanned.addTasks(p, sign*max(int64(p.secondTasks)-int64(p.limitSurge(p.maxSurge)), 0))
	}
	if p.isGlobal {
		u.fixed[ResourceGlobalServices] += sign
		u.globalGPUs += sign * int64(p.gpus)
		u.globalCPUMillis, u.globalMemoryMiB = u.globalCPUMillis+sign*int64(p.cpuMillis), u.globalMemoryMiB+sign*int64(p.memoryMiB)
	}
}

// prefixUsage is the usage of the services whose names have one prefix, with the number of its TrackPrefix calls.
type prefixUsage struct {
	usageSum
	referenceCount int
}

// UpdateFootprint brings the sums and the port reservations up to date with s. Operations and sealService call it.
func (st *Store) UpdateFootprint(s *Service, isDeleted bool) {
	if s.Removed {
		st.portReservations.update(s, nil)
	} else {
		st.portReservations.update(s, s.Config.publishedPorts)
	}
	var next footprint
	if !isDeleted {
		next = footprint{specFootprint: s.Config.footprint, exists: true, stoppingTasks: uint32(s.Tasks.Stopping - s.Tasks.LostStopping)}
		next.level5Surge, next.secondTasks = measureLevel5Surge(s), countSecondTasks(s)
		if s.Removed {
			next.ingressPorts = 0
		} else if next.replicas, next.isGlobal = max(s.Replicas, s.GetSlotTarget()), s.IsGlobal(); s.FallbackReplicas != nil {
			next.replicas = max(s.Replicas, *s.FallbackReplicas)
		}
		next.rebalanceSurge, next.stopping = measureRebalanceSurge(s, s.Replicas), measureStoppingExcess(s, &next)
		next.excessTasks, next.allStopping = countExcessTasks(s, next.replicas), s.stoppingReservation
	}
	if next == s.footprint {
		return
	}
	st.Totals.usage.add(&s.footprint, -1)
	st.Totals.usage.add(&next, 1)
	st.updatePrefixUsages(s.GetName(), func(sum usageSum) usageSum {
		sum.add(&s.footprint, -1)
		sum.add(&next, 1)
		return sum
	})
	s.footprint = next
}

// updatePrefixUsages applies update to the usage of each tracked prefix that covers ownerName.
func (st *Store) updatePrefixUsages(ownerName string, update func(usageSum) usageSum) {
	for name := ownerName; name != "" && st.prefixUsages.Len() > 0; {
		// The greatest key up to name is a prefix of it, or has all such prefixes in common with it.
		prefix, sum, found := st.prefixUsages.SeekLast(name)
		if !found {
			break
		}
		length := 0
		for length < min(len(prefix), len(name)) && prefix[length] == name[length] {
			length++
		}
		if length == len(prefix) {
			if st.GetScope(prefix).Covers(ownerName) {
				sum.usageSum = update(sum.usageSum)
				st.prefixUsages.Set(prefix, sum)
			}
			length--
		}
		name = name[:length]
	}
}

// TrackPrefix adds delta to the number of references to prefix. While it has any, GetUsage may be called with it.
func (st *Store) TrackPrefix(prefix string, delta int) {
	if prefix == "" {
		return
	}
	sum, found := st.prefixUsages.Get(prefix)
	if !found {
		sum.usageSum = st.sumFootprints(prefix)
	}
	if sum.referenceCount += delta; sum.referenceCount == 0 {
		st.prefixUsages.Delete(prefix)
	} else {
		st.prefixUsages.Set(prefix, sum)
	}
}

// GetScope returns the names that prefix covers at the store's feature level.
func (st *Store) GetScope(prefix string) spec.Scope {
	return spec.Scope{Prefix: prefix, MatchesPartialParts: st.IsBelowLevel3()}
}

// RecountPrefixes recomputes the usage of each tracked prefix, after GetScope has changed.
func (st *Store) RecountPrefixes() {
	var prefixes []string
	for prefix := range st.prefixUsages.All() {
		prefixes = append(prefixes, prefix)
	}
	for _, prefix := range prefixes {
		sum, _ := st.prefixUsages.Get(prefix)
		sum.usageSum = st.sumFootprints(prefix)
		st.prefixUsages.Set(prefix, sum)
	}
}

func (st *Store) sumFootprints(prefix string) (sum usageSum) {
	for ownerName, counts := range st.listVolumeUsages(prefix) {
		if st.GetScope(prefix).Covers(ownerName) {
			sum = counts.addTo(sum)
		}
	}
	for _, names := range [...]*table.Map[string, uint32]{&st.ServicesByName, &st.removedServices} {
		for name, index := range names.Ascend(prefix) {
			if !strings.HasPrefix(name, prefix) {
				break
			}
			if s := st.Services.Get(index); st.GetScope(prefix).Covers(s.GetName()) {
				sum.add(&s.footprint, 1)
			}
		}
	}
	return sum
}

// GetUsage returns the usage of the services in the scope of prefix, which is empty or tracked. A global service
// counts once for each worker.
func (st *Store) GetUsage(prefix string) Usage {
	sum := st.Totals.usage
	if prefix != "" {
		tracked, _ := st.prefixUsages.Get(prefix)
		sum = tracked.usageSum
	} else {
		// The cluster's quota also counts the specs of assigned tasks.
		sum.fixed[ResourceSpecBytes] = int64(st.Totals.SpecBytes)
		sum.fixed[ResourceVolumes], sum.fixed[ResourceCopies] = int64(st.Catalog.CountVolumes()), int64(st.Catalog.CountCopies())
	}
	usage, workerCount := sum.fixed, int64(st.Workers.Len())
	usage[ResourceReplicas] += workerCount * usage[ResourceGlobalServices]
	surge := sum.surge
	if st.IsBelowLevel6() {
		surge = sum.level5Surge
	}
	if !st.IsBelowLevel4() {
		// A global service reserves on the first worker that joins.
		workerCount = max(workerCount, 1)
		usage[ResourceCPUMillis] += surge.fixed.cpuMillis + workerCount*surge.perWorker.cpuMillis
		usage[ResourceMemoryMiB] += surge.fixed.memoryMiB + workerCount*surge.perWorker.memoryMiB
	}
	usage[ResourceCPUMillis] += workerCount * sum.globalCPUMillis
	usage[ResourceMemoryMiB] += workerCount * sum.globalMemoryMiB
	usage[ResourceGPUs] += surge.fixed.gpus + workerCount*(sum.globalGPUs+surge.perWorker.gpus)
	if !st.IsBelowLevel6() {
		sum.rebalanceSurge.addTo(&usage)
		sum.unplanned.addTo(&usage)
	}
	return usage
}

// MeasureGrowth returns the most by which the scaling of a service to replicas can raise a Usage.
func (st *Store) MeasureGrowth(name string, replicas uint32) Usage {
	var sum usageSum
	if s := st.LookUpService(name); s != nil {
		added := footprint{replicas: replicas - min(replicas, s.Replicas)}
		added.cpuMillis, added.memoryMiB, added.gpus = s.Config.footprint.cpuMillis, s.Config.footprint.memoryMiB, s.Config.footprint.gpus
		if !st.IsBelowLevel4() {
			added.maxSurge = max(s.Config.footprint.maxSurge, s.footprint.level5Surge)
		}
		sum.add(&added, 1)
		if !st.IsBelowLevel6() {
			sum.surge.fixed.addTasks(&added, int64(measureRebalanceSurge(s, replicas)))
		}
		sum.surge.fixed.addTo(&sum.fixed)
	}
	return sum.fixed
}
