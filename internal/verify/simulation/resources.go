package simulation

import (
	"path/filepath"
	"reflect"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// Bounds on each honest manager. The simulated commands are small, so these are far below the limits of production.
const (
	maxMemoryBytes = 4 << 20
	// maxDiskBytes includes the preallocated signing journal. The log grows by diskBytesPerBlock until a snapshot.
	maxDiskBytes      = 4 << 20
	diskBytesPerBlock = 1 << 10
	// A manager may send each peer sentBurstBytes at once, and sentBytesPerSecond after that.
	sentBurstBytes     = 8 << 20
	sentBytesPerSecond = 1 << 20
	// maxProofAncestors does not grow with the length of an outage.
	maxProofAncestors = 1024
	// These bound one Step, or the handling of one message. A message pays for one more signature with each
	// messageBytesPerSignature of its size.
	maxExecutionsPerCall     = 1
	maxSignaturesPerCall     = 1024
	messageBytesPerSignature = 32
	maxSentBytesPerCall      = 2 << 20
)

// usage counts the work of all managers. Only one runs at a time.
type usage struct{ executions, signatures, sentBytes int }

func (sim *simulator) getUsage() usage {
	return usage{executions: sim.executionCount, signatures: sim.scheme.OperationCount, sentBytes: sim.sentBytes}
}

// checkBound records the peak of a resource, and reports a violation if value exceeds limit.
func (sim *simulator) checkBound(m *machine, resource string, value, limit int) {
	if value == 0 || !m.isHonest() {
		return
	}
	if value > sim.peaks[resource] {
		sim.peaks[resource] = value
	}
	if value > limit {
		sim.reportViolation("%s has %d %s, limit %d", m, value, resource, limit)
	}
}

// checkCall bounds the work of m since before. messageBytes is the size of the message that it has handled, or 0.
func (sim *simulator) checkCall(m *machine, before usage, messageBytes int) {
	if after := sim.getUsage(); sim.checksResources && after != before {
		sim.checkBound(m, "executions in one call", after.executions-before.executions, maxExecutionsPerCall)
		sim.checkBound(m, "signatures in one call", after.signatures-before.signatures, maxSignaturesPerCall+messageBytes/messageBytesPerSignature)
		sim.checkBound(m, "bytes sent in one call", after.sentBytes-before.sentBytes, maxSentBytesPerCall)
	}
}

// countSentBytes fills the leaky bucket of p for peer.
func (p *process) countSentBytes(peer, size int) {
	sim, bucket := p.machine.simulator, &p.sentBuckets[peer]
	sim.sentBytes += size
	bucket.level, bucket.drainedAt = max(0, bucket.level-int((sim.Elapsed-bucket.drainedAt).Seconds()*sentBytesPerSecond))+size, sim.Elapsed
	sim.checkBound(p.machine, "bytes sent to one peer above the rate", bucket.level, sentBurstBytes)
}

// Execute implements consensus.Application.
func (p *process) Execute(parent consensus.OpaqueState, managers *certificate.Managers, height uint64, payload []byte) (consensus.OpaqueExecution, error) {
	sim := p.machine.simulator
	sim.executionCount++
	if sim.transfers != nil && p.machine.isHonest() {
		sim.transfers.recordExecution(height, payload)
	}
	if sim.panics != nil && sim.panics.mustPanic(p.machine, height, payload) {
		return consensus.OpaqueExecution{}, consensus.ErrPanicked
	}
	return p.Application.Execute(parent, managers, height, payload)
}

// checkStoredBytes bounds the memory and the disk of each honest manager.
func (sim *simulator) checkStoredBytes() {
	for _, m := range sim.machines {
		if m.isHonest() && m.running != nil {
			sim.checkBound(m, "bytes of memory", measureHeap(reflect.ValueOf(m.running.node), map[uintptr]reflect.Value{}), maxMemoryBytes)
			sim.checkBound(m, "bytes on disk", m.disk.measureDirectory("/"), maxDiskBytes+diskBytesPerBlock*int(sim.checker.highest.Height))
		}
	}
}

// measureHeap returns the bytes that value refers to, so that no new field of a node escapes the bound. It stops at
// interfaces, behind which are the application and the simulator. It adds each pointer to visited.
func measureHeap(value reflect.Value, visited map[uintptr]reflect.Value) (size int) {
	kind := value.Kind()
	if kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		if value.IsNil() || visited[value.Pointer()].IsValid() {
			return 0
		}
		visited[value.Pointer()] = value
	}
	switch kind {
	case reflect.Pointer:
		return int(value.Type().Elem().Size()) + measureHeap(value.Elem(), visited)
	case reflect.String:
		return value.Len()
	case reflect.Struct:
		for index := range value.NumField() {
			size += measureHeap(value.Field(index), visited)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			size += int(key.Type().Size()+element.Type().Size()) + measureHeap(key, visited) + measureHeap(element, visited)
		}
	case reflect.Slice, reflect.Array:
		element := value.Type().Elem()
		if kind == reflect.Slice {
			size = value.Cap() * int(element.Size())
		}
		for index := 0; index < value.Len() && element.Kind() >= reflect.Array; index++ {
			size += measureHeap(value.Index(index), visited)
		}
	}
	return size
}

func (d *disk) measureDirectory(path string) (size int) {
	for _, name := range lo.Must(d.memory.List(path)) {
		child := filepath.Join(path, name)
		if info := lo.Must(d.memory.Stat(child)); info.IsDir() {
			size += d.measureDirectory(child)
		} else {
			size += int(info.Size())
		}
	}
	return size
}
