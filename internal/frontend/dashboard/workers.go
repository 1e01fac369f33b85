package dashboard

import (
	"github.com/quorate/quorate/api"
)

type workerEntry = entry[*api.WorkerInfo]

// usage is the load of a worker or of a region.
type usage struct {
	TaskCount         uint64 `json:"task_count"`
	CPUMillis         uint64 `json:"cpu_millis"`
	ReservedCPUMillis uint64 `json:"reserved_cpu_millis"`
	MemoryMiB         uint64 `json:"memory_mib"`
	ReservedMemoryMiB uint64 `json:"reserved_memory_mib"`
	GPUs              uint64 `json:"gpus,omitempty"`
	ReservedGPUs      uint64 `json:"reserved_gpus,omitempty"`
}

func (u *usage) addWorker(worker *api.WorkerInfo) {
	u.TaskCount += uint64(worker.TaskCount)
	u.CPUMillis += uint64(worker.GetSpec().GetCpuMillis())
	u.ReservedCPUMillis += uint64(worker.ReservedCpuMillis)
	u.MemoryMiB += uint64(worker.GetSpec().GetMemoryMib())
	u.ReservedMemoryMiB += uint64(worker.ReservedMemoryMib)
	u.GPUs += uint64(worker.GetSpec().GetGpus())
	u.ReservedGPUs += uint64(worker.ReservedGpus)
}

type workerRow struct {
	usage
	Name   string `json:"name"`
	Region string `json:"region"`
	State  state  `json:"state"`
	Cause  string `json:"cause"`
}

type regionRow struct {
	usage
	Name        string `json:"name"`
	WorkerCount uint64 `json:"worker_count"`
	DownCount   uint64 `json:"down_count"`
}

// classifyWorker does not count a drain or a pause as a problem, since an operator has asked for it.
func classifyWorker(worker *api.WorkerInfo) state {
	isDrain := worker.Availability == api.Availability_AVAILABILITY_DRAIN
	switch {
	case worker.Down:
		return state{"down", "bad"}
	case worker.LacksLease, worker.LacksEngine, worker.HasDuplicateAgent, worker.Problem != nil:
		return state{"impaired", "warning"}
	case isDrain && worker.TaskCount > 0:
		return state{"draining", "accent"}
	case isDrain:
		return state{"drained", "accent"}
	case worker.Availability == api.Availability_AVAILABILITY_PAUSE:
		return state{"paused", "accent"}
	default:
		return state{"active", "good"}
	}
}

func classifyWorkers(workers []*api.WorkerInfo) []workerEntry {
	entries := make([]workerEntry, len(workers))
	for index, worker := range workers {
		entries[index] = workerEntry{worker, worker.GetSpec().GetName(), classifyWorker(worker)}
	}
	return entries
}

func describeWorker(listed workerEntry) workerRow {
	row := workerRow{Name: listed.name, Region: listed.item.GetSpec().GetRegion(), State: listed.state, Cause: listed.item.Message}
	row.addWorker(listed.item)
	return row
}

func listWorkerKeywords(worker *api.WorkerInfo) []string {
	keywords := []string{worker.GetSpec().GetRegion(), worker.GetSpec().GetAddress()}
	for _, label := range worker.GetSpec().GetLabels() {
		keywords = append(keywords, label.Key+"="+label.Value)
	}
	return keywords
}

// describeRegions adds up the workers of result, unless the managers have.
func describeRegions(result *api.QueryResult) []regionRow {
	regions, sums := result.Regions, api.RegionSums{}
	if len(regions) == 0 {
		for _, worker := range result.Workers {
			sums.AddWorker(worker)
		}
		regions = sums.ListRegions()
	}
	rows := []regionRow{}
	for _, region := range regions {
		rows = append(rows, regionRow{Name: region.Name, WorkerCount: region.WorkerCount, DownCount: region.DownCount, usage: usage{
			TaskCount: region.TaskCount, CPUMillis: region.CpuMillis, ReservedCPUMillis: region.ReservedCpuMillis,
			MemoryMiB: region.MemoryMib, ReservedMemoryMiB: region.ReservedMemoryMib,
		}})
	}
	return rows
}
