package oracle

import (
	"bytes"
	"encoding/hex"
	"maps"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
)

func (w *world) chooseWorkerName() string {
	return chooseValue(w.random, w.cluster.listWorkers()...).GetSpec().GetName()
}

func (w *world) submitAvailability(workerName string, availability api.Availability) *api.Result {
	return w.submitCommand(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: workerName, Availability: &availability}}})
}

// toggleDrain drains an active worker, or activates a drained one.
func (w *world) toggleDrain() outcome {
	worker, availability := chooseValue(w.random, w.cluster.listWorkers()...), api.Availability_AVAILABILITY_ACTIVE
	if worker == nil {
		return outcomeSkipped
	}
	if worker.Availability == availability {
		availability = api.Availability_AVAILABILITY_DRAIN
	}
	return classifyResult(w.submitAvailability(worker.Spec.Name, availability))
}

// submitWorkerRemoval removes the worker workerName, which may have the form NAME@KEY. Without isForced the operator states that it
// is off, and so first turns off its machine or, if it is removed already, all machines that have had that name.
func (w *world) submitWorkerRemoval(workerName string, isForced bool) *api.Result {
	if !isForced {
		spec, _ := w.cluster.state.Fleet().GetWorkerValues(workerName)
		name, keyPrefix, _ := strings.Cut(workerName, "@")
		if spec != nil {
			keyPrefix = hex.EncodeToString(spec.Key)
		}
		for _, id := range w.identities {
			isInUse := bytes.Equal(id.key, id.machine.workerKey) || id.machine.runsEarlierIdentity()
			if id.name == name && strings.HasPrefix(hex.EncodeToString(id.key), keyPrefix) && isInUse {
				w.logStep("! %v is turned off", id.machine)
				id.machine.turnOff()
			}
		}
		// The managers mark the worker as down.
		w.runRounds(2, fullPace)
	}
	return w.submitCommand(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: workerName, Force: isForced}}})
}

func (w *world) removeWorker(isForced bool) outcome {
	name := w.chooseWorkerName()
	if name == "" {
		return outcomeSkipped
	}
	return classifyResult(w.submitWorkerRemoval(name, isForced))
}

// findFreeWorkerName returns preferred unless it is empty or a worker has it, and otherwise the lowest free name.
func (w *world) findFreeWorkerName(preferred string) string {
	for number, name := 1, preferred; ; number++ {
		if _, isTaken := w.cluster.state.Fleet().FindWorkerByName(name); !isTaken && name != "" {
			return name
		}
		name = "w" + strconv.Itoa(number)
	}
}

// joinMachine gives the agent of m a new identity. The processes of its earlier one continue until it stops them.
func (w *world) joinMachine(m *machine, workerName string) *api.Result {
	m.disconnect()
	w.recordUnknownStore(m)
	w.createIdentity(m, workerName)
	m.isOff, m.isUnreachable = false, false
	w.logStep("! %v joins", m)
	return w.submitCommand(buildAddWorker(m.workerName, m.workerKey))
}

// recordUnknownStore applies a limit of the raise to m, which joins again. If the cluster has never learned its store's key,
// it cannot tell that m has the directories of a removed worker, and finds them only by their markers or names.
func (w *world) recordUnknownStore(m *machine) {
	for _, instance := range w.cluster.listInstances() {
		current, _ := instance.SplitCopies()
		name := w.getInstanceName(instance)
		if d := w.ledger.expected[name]; d != nil && current != nil && len(current.StoreKey) == 0 && w.findStore(current) == m {
			d.isOnUnknownStore = true
		}
	}
}

// joinNewMachine returns nil if there are maxMachines.
func (w *world) joinNewMachine() *api.Result {
	if len(w.machines) >= maxMachines {
		return nil
	}

	return w.joinMachine(w.addMachine(), w.findFreeWorkerName(""))
}

func (w *world) listRemovedMachines() []*machine {
	return filterValues(w.machines, func(m *machine) bool { return !w.isEnrolled(m) })
}

// joinWorker adds a removed machine or a new one, often under the name of a removed worker.
func (w *world) joinWorker() outcome {
	if m := chooseValue(w.random, w.listRemovedMachines()...); m != nil && w.drawEvent(0.7) {
		return classifyResult(w.joinMachine(m, w.findFreeWorkerName(chooseValue(w.random, m.workerName, m.workerName, ""))))
	}
	if len(w.machines) >= maxMachines/3 {
		return outcomeSkipped
	}
	return classifyResult(w.joinNewMachine())
}

// replaceStore gives a worker an empty store, as "--new-store" does. Its old disk remains as a machine that can join later.
func (w *world) replaceStore() outcome {
	old := chooseValue(w.random, filterValues(w.machines, w.isEnrolled)...)
	// A cluster cannot tell two stores apart whose worker has not reported a key since the raise.
	if old == nil || w.profile.level < api.VolumeObjectsFeatureLevel || len(w.machines) >= maxMachines/3 {
		return outcomeSkipped
	}
	old.turnOff()
	m := w.addMachine()
	m.workerName, m.workerKey, m.statuses = old.workerName, old.workerKey, maps.Clone(old.statuses)
	findFirst(w.identities, func(id *identity) bool { return bytes.Equal(id.key, m.workerKey) }).machine = m
	w.createIdentity(old, old.workerName)
	w.logStep("! %v replaces %v under the same key", m, old)
	return outcomeApplied
}

// injectFault applies change to a random machine.
func (w *world) injectFault(description string, change func(*machine)) outcome {
	m := chooseValue(w.random, w.machines...)
	change(m)
	w.logStep("! %v: %s (off: %t, unreachable: %t, fails creations: %t)", m, description, m.isOff, m.isUnreachable, m.failsCreations)
	return outcomeApplied
}

func (m *machine) togglePower() {
	if m.isOff {
		m.isOff = false
	} else {
		m.turnOff()
	}
}

// destroyCopy deletes the data of a copy that no process mounts, and sometimes its marker.
func (w *world) destroyCopy() outcome {
	m := chooseValue(w.random, filterValues(w.machines, func(m *machine) bool { return len(m.copies) > 0 })...)
	if m == nil {
		return outcomeSkipped
	}
	copyID := chooseValue(w.random, m.listCopyIDs()...)
	d := m.findCopyDirectory(copyID)
	if d == nil || !isDeletable(m.copies[copyID].inPlaceName) {
		return outcomeSkipped
	}
	if m.isMounted(d) {
		m.killProcesses()
	}
	if m.destroyDirectory(d); w.drawEvent(0.3) {
		delete(m.copies, copyID)
		d.hasLostMarker = true
	}
	w.logStep("! %v is destroyed (marker remains: %t)", d, m.copies[copyID] != nil)
	return outcomeApplied
}
