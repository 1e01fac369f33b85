package oracle

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// directory is a physical directory. Only a move copies data, so otherwise its identity is its content.
type directory struct {
	name string
	// storeID is 0 for the directory on the file server.
	storeID                             int
	hasData, isDestroyed, hasLostMarker bool
	// isFromLevel4 is set if a task has mounted it at feature level 4, at which the replicas on one worker share it.
	isFromLevel4 bool
	// isOnUnknownStore is set if an administrator can adopt it for another instance than its own: see recordUnknownStore.
	isOnUnknownStore bool
	// writerCount is the number of writers that have started on it. A move has copied original when that had originalWriterCount.
	writerCount, originalWriterCount int
	original                         *directory
}

func (d *directory) String() string { return d.name }

// storedCopy is a copy with its marker. It has either its own directory, or the name of one of machine.engineVolumes.
type storedCopy struct {
	marker      *statepb.CopyMarker
	directory   *directory
	inPlaceName string
}

// machine is a host with its store and its agent.
type machine struct {
	storeID  int
	storeKey []byte
	// workerName and workerKey are the agent's newest identity.
	workerName string
	workerKey  []byte

	isOff, isUnreachable, failsCreations, failsPulls bool
	// pulledServices has the services whose image the engine has.
	pulledServices map[string]bool

	copies map[uint64]*storedCopy
	// engineVolumes holds the engine's own volumes by name, and the host paths.
	engineVolumes map[string]*directory
	processes     []*task
	// statuses has the newest status update of each task that the agent has prepared or started.
	statuses map[uint64]*statepb.TaskStatusUpdate

	// assignment is the one on which the agent acts, and status what the managers have received. Both can be outdated or nil.
	assignment *workerpb.Assignment
	status     *agentStatus
	// outcomes is keyed by copy ID.
	outcomes map[uint64]orderOutcome
}

type orderOutcome struct {
	order   *statepb.CopyOrder
	outcome statepb.CopyOutcome
}

func newMachine(storeID int) *machine {
	m := &machine{
		storeID: storeID, storeKey: deriveKey("store " + strconv.Itoa(storeID)), copies: map[uint64]*storedCopy{},
		engineVolumes: map[string]*directory{}, statuses: map[uint64]*statepb.TaskStatusUpdate{}, outcomes: map[uint64]orderOutcome{},
		pulledServices: map[string]bool{},
	}
	m.createEngineVolume(hostPath)
	m.createEngineVolume(externalName)
	return m
}

func (m *machine) String() string { return fmt.Sprintf("%s(store %d)", m.workerName, m.storeID) }

func (m *machine) createDirectory(name string) *directory {
	return &directory{name: fmt.Sprintf("%s in store %d", name, m.storeID), storeID: m.storeID}
}

func (m *machine) createEngineVolume(name string) { m.engineVolumes[name] = m.createDirectory(name) }

// findCopyDirectory returns nil if the marker or the data of the copy is absent.
func (m *machine) findCopyDirectory(copyID uint64) *directory {
	switch stored := m.copies[copyID]; {
	case stored == nil:
		return nil
	case stored.inPlaceName != "":
		return m.engineVolumes[stored.inPlaceName]
	case stored.directory.isDestroyed:
		return nil
	default:
		return stored.directory
	}
}

func (m *machine) listCopyIDs() []uint64 { return slices.Sorted(maps.Keys(m.copies)) }

func (m *machine) hasOtherCopyInPlace(copyID uint64, name string) bool {
	return slices.ContainsFunc(m.listCopyIDs(), func(id uint64) bool { return id != copyID && m.copies[id].inPlaceName == name })
}

func (m *machine) isMounted(d *directory) bool {
	return slices.ContainsFunc(m.processes, func(t *task) bool { return slices.Contains(t.directories, d) })
}

func (m *machine) destroyDirectory(d *directory) {
	d.isDestroyed = true
	maps.DeleteFunc(m.engineVolumes, func(_ string, other *directory) bool { return other == d })
}

// getEngineName returns the name of the engine's volume that mount uses without a copy.
func (m *machine) getEngineName(t *task, mount *api.Mount) string {
	slotText := m.workerName
	if t.slot > 0 {
		slotText = strconv.Itoa(t.slot)
	}
	return strings.NewReplacer(slotPlaceholder, slotText, servicePlaceholder, t.spec.Name, nodePlaceholder, m.workerName).Replace(mount.Source)
}

// executeOrder carries out order as statepb.CopyOrder specifies. checkDeletion is called before a directory is deleted.
func (m *machine) executeOrder(order *statepb.CopyOrder, checkDeletion func(*machine, *directory)) statepb.CopyOutcome {
	copyID := order.Marker.CopyId
	stored := m.copies[copyID]
	switch {
	case order.Deletes:
		if d := m.findCopyDirectory(copyID); d != nil && (stored.inPlaceName == "" || isDeletable(stored.inPlaceName) && !m.hasOtherCopyInPlace(copyID, stored.inPlaceName)) {
			checkDeletion(m, d)
			m.destroyDirectory(d)
		}
		delete(m.copies, copyID)
		return statepb.CopyOutcome_COPY_OUTCOME_DONE
	case stored == nil && (order.MayCreate || order.MayAdopt):
		return m.addCopy(order)
	case stored != nil:
		stored.marker = order.Marker
	}
	if m.findCopyDirectory(copyID) == nil {
		return statepb.CopyOutcome_COPY_OUTCOME_MISSING
	}
	return statepb.CopyOutcome_COPY_OUTCOME_DONE
}

func isDeletable(engineName string) bool { return engineName != hostPath && engineName != externalName }

func (m *machine) addCopy(order *statepb.CopyOrder) statepb.CopyOutcome {
	copyID := order.Marker.CopyId
	if len(order.Marker.Volumes) == 0 {
		reportViolation(BrokenContract, "the order for copy %x names no volume", copyID)
	}
	name := strings.ReplaceAll(order.Marker.Volumes[0].Definition.Source, nodePlaceholder, m.workerName)
	exists := m.engineVolumes[name] != nil
	isUnmarked := exists && !m.hasOtherCopyInPlace(copyID, name)
	stored := &storedCopy{marker: order.Marker, inPlaceName: name}
	switch {
	case !order.MayCreate && !exists:
		return statepb.CopyOutcome_COPY_OUTCOME_MISSING
	case !order.MayCreate:
	case m.failsCreations:
		return statepb.CopyOutcome_COPY_OUTCOME_FAILED
	case !isDeletable(name), isUnmarked && order.MayAdopt:
	case isUnmarked:
		return statepb.CopyOutcome_COPY_OUTCOME_FOREIGN
	default:
		stored.inPlaceName, stored.directory = "", m.createDirectory(fmt.Sprintf("%s.%x", name, copyID))
	}
	m.copies[copyID] = stored
	return statepb.CopyOutcome_COPY_OUTCOME_DONE
}

// endProcess records the exit of the process of t.
func (m *machine) endProcess(t *task, exitCode int32, isCompleted bool) {
	m.processes = slices.DeleteFunc(m.processes, func(other *task) bool { return other == t })
	m.statuses[t.id] = &statepb.TaskStatusUpdate{TaskId: t.id, Started: true, Exited: true, ExitCode: exitCode, Completed: isCompleted}
}

func (m *machine) killProcesses() {
	const killedExitCode = 137
	for len(m.processes) > 0 {
		m.endProcess(m.processes[0], killedExitCode, false)
	}
}

// disconnect makes the agent and the managers forget what they have sent to each other.
func (m *machine) disconnect() {
	m.assignment, m.status = nil, nil
	clear(m.outcomes)
}

func (m *machine) turnOff() {
	m.isOff = true
	m.killProcesses()
	m.disconnect()
}
