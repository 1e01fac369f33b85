package dispatcher

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// resources holds all that a key can make a Dispatcher spend. Only processingTime pauses the reading of a worker's
// stream, and so its heartbeats. The other waits happen on the goroutine of one request.
type resources struct {
	streams *fairshare.Quota[certificate.PublicKey]
	// processingTime is the estimated time that the messages of each worker cost.
	processingTime *fairshare.Rate[certificate.PublicKey]
	// responseBytes counts the assignments and secrets that a worker has requested, and large pushes.
	responseBytes *fairshare.Rate[certificate.PublicKey]
	// trunkBytes counts the large messages that wait on a trunk, or for their worker's processingTime.
	trunkBytes *trunk.Quota
	// refusalBytes counts the assignments that go to duplicate agents.
	refusalBytes *fairshare.Rate[certificate.PublicKey]
	// largeSecretSlot admits one large secret at a time to the queue of the pacer.
	largeSecretSlot *fairshare.Semaphore[certificate.PublicKey]

	// A directory update is sent in one of directorySlots, which it holds until the link has room for another.
	directoryBytes     *fairshare.Rate[certificate.PublicKey]
	directorySlots     *fairshare.Semaphore[certificate.PublicKey]
	directoryLinkBytes *fairshare.Rate[struct{}]
	directoryAllowance fleetAllowance
	directoryWindow    pacer.SpareWindow

	// relayRequests and relayReplyBytes count, for each worker, what all clients have relayed to it.
	relayRequests, relayReplyBytes *fairshare.Rate[certificate.PublicKey]
	// relaySlots names the semaphore in each relayTable.
	relaySlots fairshare.Resource
	// confirmedTasks counts the tasks of the requests of each client key to ConfirmTasks.
	confirmedTasks *fairshare.Rate[certificate.PublicKey]
}

func newResources(monitor *fairshare.Monitor) resources {
	type key = certificate.PublicKey
	return resources{
		streams:         fairshare.NewQuota[key](monitor.NewResource("worker_streams"), streamLimits),
		processingTime:  fairshare.NewRate[key](monitor.NewResource("worker_time"), processingTimeLimits),
		responseBytes:   fairshare.NewRate[key](monitor.NewResource("worker_response_bytes"), responseByteLimits),
		trunkBytes:      trunk.NewQuota(monitor),
		refusalBytes:    fairshare.NewRate[key](fairshare.Resource{}, refusalByteLimits),
		largeSecretSlot: fairshare.NewSemaphore[key](monitor.NewResource("large_secret_slot"), 1),

		directoryBytes:     fairshare.NewRate[key](monitor.NewResource("directory_bytes"), getDirectoryKeyLimits(directoryBytesPerSecond)),
		directorySlots:     fairshare.NewSemaphore[key](monitor.NewResource("directory_slots"), directorySlotCount),
		directoryLinkBytes: fairshare.NewRate[struct{}](fairshare.Resource{}, getDirectoryLinkLimits(directoryBytesPerSecond)),

		relayRequests:   fairshare.NewRate[key](fairshare.Resource{}, relayRequestLimits),
		relayReplyBytes: fairshare.NewRate[key](fairshare.Resource{}, relayReplyByteLimits),
		relaySlots:      monitor.NewResource("relay_slots"),
		confirmedTasks:  fairshare.NewRate[key](monitor.NewResource("confirmed_tasks"), confirmedTaskLimits),
	}
}

// estimateRequestTime returns the charge for request, whose encoding had size bytes.
func estimateRequestTime(request *workerpb.WorkerRequest, size int) time.Duration {
	statusTime := time.Duration(len(request.GetStatus().GetStatusUpdates())) * statusUpdateTime
	directoryTime := time.Duration(min(len(request.GetDirectory().GetQueries()), directory.MaxQueries)) * directoryQueryTime
	return messageTime + link.EstimateMaxDecodeTime(size) + statusTime + directoryTime
}

// collectAssignmentCredit returns the cost of the messages that the committed changes of the worker's assignment have
// required since the last call. An operator has caused those, so they must not delay the worker's heartbeats.
func (d *Dispatcher) collectAssignmentCredit(worker *workerStream) time.Duration {
	fleet := d.config.States.GetLatest().State.Fleet()
	changeCounter := fleet.GetChangeCounter(worker.index)
	if changeCounter <= worker.creditedChangeCounter {
		return 0
	}
	credit := time.Duration(changeCounter-worker.creditedChangeCounter) * creditPerChange
	worker.creditedChangeCounter = changeCounter
	assignment, _, _ := fleet.GetAssignment(worker.index)
	for _, task := range assignment.GetTasks() {
		if task.Id > worker.creditedTaskID {
			credit += creditPerTask
			worker.creditedTaskID = task.Id
		}
	}
	return credit
}
