package fleet

import (
	"strings"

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
	ResourceCount
)

// Usage holds an amount of each Resource.
type Usage [ResourceCount]int64

// ClusterQuota is the Usage that all services together can have. Reservations have no quota.
var ClusterQuota = Usage{
	ResourceReplicas: MaxTotalReplicas, ResourceServices: MaxServices, ResourceGlobalServices: MaxGlobalServices,
	ResourceSpecBytes: maxTotalSpecBytes, ResourceIngressPorts: maxIngressPorts, ResourceStoppingTasks: MaxTotalReplicas,
}

// specFootprint is the part of a footprint that derives from a config. It has the maximum over the specs that the
// service may run without a further command, so that an automatic rollback raises no usage.
type specFootprint struct{ cpuMillis, memoryMiB, ingressPorts, specBytes uint32 }

// footprint is what one service contributes to a Usage.
type footprint struct {
	specFootprint
	replicas, stoppingTasks uint32
	exists, isGlobal        bool
}

func measureSpecFootprint(c *config) specFootprint {
	result := specFootprint{specBytes: uint32(c.measureSize())}
	for active := range c.listActiveSpecs() {
		task := active.GetTask()
		result.cpuMillis, result.memoryMiB = max(result.cpuMillis, task.GetCpuMillis()), max(result.memoryMiB, task.GetMemoryMib())
		result.ingressPorts = max(result.ingressPorts, uint32(len(listIngressPorts(task))))
	}
	return result
}

// usageSum is a sum of footprints.
type usageSum struct {
	fixed Usage
	// The reservations of the global services on one worker.
	globalCPUMillis, globalMemoryMiB int64
}

func (u *usageSum) add(p *footprint, sign int64) {
	u.fixed[ResourceServices] += sign * int64(countIf(p.exists))
	u.fixed[ResourceSpecBytes] += sign * int64(p.specBytes)
	u.fixed[ResourceIngressPorts] += sign * int64(p.ingressPorts)
	u.fixed[ResourceStoppingTasks] += sign * int64(p.stoppingTasks)
	u.fixed[ResourceReplicas] += sign * int64(p.replicas)
	u.fixed[ResourceCPUMillis] += sign * int64(p.replicas) * int64(p.cpuMillis)
	u.fixed[ResourceMemoryMiB] += sign * int64(p.replicas) * int64(p.memoryMiB)
	if p.isGlobal {
		u.fixed[ResourceGlobalServices] += sign
		u.globalCPUMillis, u.globalMemoryMiB = u.globalCPUMillis+sign*int64(p.cpuMillis), u.globalMemoryMiB+sign*int64(p.memoryMiB)
	}
}

// prefixUsage is the usage of the services whose names have one prefix, with the number of its TrackPrefix calls.
type prefixUsage struct {
	usageSum
	referenceCount int
}

// updateFootprint brings the sums up to date with s. Operations and sealService call it.
func (f *Fleet) updateFootprint(s *service, isDeleted bool) {
	var next footprint
	if !isDeleted {
		next = footprint{specFootprint: s.config.footprint, exists: true, stoppingTasks: uint32(s.tasks.stopping - s.tasks.lostStopping)}
		if s.removed {
			next.ingressPorts = 0
		} else if next.replicas, next.isGlobal = s.replicas, s.isGlobal(); s.fallbackReplicas != nil {
			next.replicas = max(s.replicas, *s.fallbackReplicas)
		}
	}
	if next == s.footprint {
		return
	}
	f.totals.usage.add(&s.footprint, -1)
	f.totals.usage.add(&next, 1)
	for name := s.getName(); name != "" && f.prefixUsages.Len() > 0; {
		// The greatest key up to name is a prefix of it, or has all such prefixes in common with it.
		prefix, sum, found := f.prefixUsages.SeekLast(name)
		if !found {
			break
		}
		length := 0
		for length < min(len(prefix), len(name)) && prefix[length] == name[length] {
			length++
		}
		if length == len(prefix) {
			sum.add(&s.footprint, -1)
			sum.add(&next, 1)
			f.prefixUsages.Set(prefix, sum)
			length--
		}
		name = name[:length]
	}
	s.footprint = next
}

// TrackPrefix adds delta to the number of references to prefix. While it has any, GetUsage may be called with it.
func (f *Fleet) TrackPrefix(prefix string, delta int) {
	if prefix == "" {
		return
	}
	sum, found := f.prefixUsages.Get(prefix)
	if !found {
		sum.usageSum = f.sumFootprints(prefix)
	}
	if sum.referenceCount += delta; sum.referenceCount == 0 {
		f.prefixUsages.Delete(prefix)
	} else {
		f.prefixUsages.Set(prefix, sum)
	}
}

func (f *Fleet) sumFootprints(prefix string) (sum usageSum) {
	for _, names := range [...]*table.Map[string, uint32]{&f.servicesByName, &f.removedServices} {
		for name, index := range names.Ascend(prefix) {
			if !strings.HasPrefix(name, prefix) {
				break
			}
			sum.add(&f.services.Get(index).footprint, 1)
		}
	}
	return sum
}

// GetUsage returns the usage of the services whose names start with prefix, which is empty or tracked. A global service
// counts once for each worker.
func (f *Fleet) GetUsage(prefix string) Usage {
	sum := f.totals.usage
	if prefix != "" {
		tracked, _ := f.prefixUsages.Get(prefix)
		sum = tracked.usageSum
	} else {
		// The cluster's quota also counts the specs of assigned tasks.
		sum.fixed[ResourceSpecBytes] = int64(f.totals.specBytes)
	}
	usage, workerCount := sum.fixed, int64(f.workers.Len())
	usage[ResourceReplicas] += workerCount * usage[ResourceGlobalServices]
	usage[ResourceCPUMillis] += workerCount * sum.globalCPUMillis
	usage[ResourceMemoryMiB] += workerCount * sum.globalMemoryMiB
	return usage
}

// MeasureGrowth returns the most by which the scaling of a service to replicas can raise a Usage.
func (f *Fleet) MeasureGrowth(name string, replicas uint32) Usage {
	var sum usageSum
	if index, found := f.servicesByName.Get(name); found {
		s := f.services.Get(index)
		added := footprint{replicas: replicas - min(replicas, s.replicas)}
		added.cpuMillis, added.memoryMiB = s.config.footprint.cpuMillis, s.config.footprint.memoryMiB
		sum.add(&added, 1)
	}
	return sum.fixed
}

// GetCapacity returns the sums of the capacities of all workers.
func (f *Fleet) GetCapacity() (cpuMillis, memoryMiB int64) {
	return f.totalCPUMillis, f.totalMemoryMiB
}

// GetReplicaCount returns the replica count of a service, or 0 if it does not exist.
func (f *Fleet) GetReplicaCount(name string) uint32 {
	if index, found := f.servicesByName.Get(name); found {
		return f.services.Get(index).replicas
	}
	return 0
}

// ListSecretConsumers returns the names of the services that refer to a secret. They may repeat.
func (f *Fleet) ListSecretConsumers(name string) (names []string) {
	for s := range f.listSecretConsumers(name) {
		names = append(names, s.getName())
	}
	return names
}

// FindMissingConstraint returns one of required that the current spec of a service lacks, or with includeEarlier, that
// any spec lacks which the service may run without a further command.
func (f *Fleet) FindMissingConstraint(name string, required []spec.Constraint, includeEarlier bool) (expression string, found bool) {
	s, err := f.findServiceByName(name)
	if err != nil {
		return "", false
	}
	for active := range s.config.listActiveSpecs() {
		if missing := spec.ListMissingConstraints(active.GetPlacement(), required); len(missing) > 0 {
			return missing[0], true
		}
		if !includeEarlier {
			break
		}
	}
	return "", false
}
