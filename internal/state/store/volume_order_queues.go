package store

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// An assignment has room for a part of a store's orders. From feature level 6, those that end quickly therefore come first, and those
// that have failed come last. If the failed ones alone exceed that room, they take turns.

// retryTurnMs is how long an assignment lists the same failed orders while others wait.
const retryTurnMs = 30_000

// queuesByPriority is the order of the queues in an assignment.
var queuesByPriority = [...]statepb.OrderQueue{
	statepb.OrderQueue_ORDER_QUEUE_MARKERS, statepb.OrderQueue_ORDER_QUEUE_CREATIONS, statepb.OrderQueue_ORDER_QUEUE_SLOW, retryQueue,
}

const retryQueue = statepb.OrderQueue_ORDER_QUEUE_RETRIES

// orderQueues holds the unconfirmed orders of one store. It is derived from the copies.
type orderQueues struct {
	// byCopyID is indexed by statepb.OrderQueue.
	byCopyID [len(queuesByPriority)]table.Map[uint64, *statepb.CopyOrder]
	// retryBytes is the size of the orders in retryQueue.
	retryBytes int
}

func (q *orderQueues) fork() orderQueues {
	fork := orderQueues{retryBytes: q.retryBytes}
	for index := range q.byCopyID {
		fork.byCopyID[index] = q.byCopyID[index].Fork()
	}
	return fork
}

func (q *orderQueues) countOrders() (count int) {
	for index := range q.byCopyID {
		count += q.byCopyID[index].Len()
	}
	return count
}

// replaceOrder removes the order of previous, and adds that of next. Either may be nil or have none.
func (q *orderQueues) replaceOrder(previous, next *statepb.CopyRecord) {
	if previous.GetOrder() != nil {
		q.byCopyID[previous.OrderQueue].Delete(previous.Id)
		q.retryBytes -= measureRetry(previous)
	}
	if next.GetOrder() != nil {
		q.byCopyID[next.OrderQueue].Set(next.Id, next.Order)
		q.retryBytes += measureRetry(next)
	}
}

func measureRetry(record *statepb.CopyRecord) int {
	if record.OrderQueue != retryQueue {
		return 0
	}
	return record.Order.SizeVT()
}

func isKnownQueue(queue statepb.OrderQueue) bool { return slices.Contains(queuesByPriority[:], queue) }

// selectQueue returns the queue of the new order.
func (st *Store) selectQueue(order *statepb.CopyOrder) statepb.OrderQueue {
	usesPlugin := func(marked *statepb.MarkedVolume) bool {
		return (&api.Mount{VolumeDriver: marked.Definition.GetDriver()}).UsesPlugin()
	}
	switch createsData := order.MayCreate || order.MayAdopt; {
	case st.IsBelowLevel6() || order.Deletes || createsData && slices.ContainsFunc(order.Marker.Volumes, usesPlugin):
		return statepb.OrderQueue_ORDER_QUEUE_SLOW
	case createsData:
		return statepb.OrderQueue_ORDER_QUEUE_CREATIONS
	}
	return statepb.OrderQueue_ORDER_QUEUE_MARKERS
}

// listOrders iterates over the orders of vs in queues, by the IDs of their copies. retryQueue begins at its cursor, and wraps around.
func (vs *VolumeStore) listOrders(queues ...statepb.OrderQueue) iter.Seq2[uint64, *statepb.CopyOrder] {
	return func(yield func(uint64, *statepb.CopyOrder) bool) {
		for _, queue := range queues {
			orders, firstID := &vs.orders.byCopyID[queue], vs.RetryCursor*uint64(CountIf(queue == retryQueue))
			for id, order := range orders.Ascend(firstID) {
				if !yield(id, order) {
					return
				}
			}
			for id, order := range orders.All() {
				if id >= firstID {
					break
				}
				if !yield(id, order) {
					return
				}
			}
		}
	}
}

// appendAssignedOrders appends as many of the orders of vs in queues to the empty slice assigned as an assignment holds.
func (vs *VolumeStore) appendAssignedOrders(assigned []*statepb.CopyOrder, queues ...statepb.OrderQueue) []*statepb.CopyOrder {
	byteCount := 0
	for _, order := range vs.listOrders(queues...) {
		assigned, byteCount = append(assigned, order), byteCount+order.SizeVT()
		if len(assigned) == MaxAssignedOrders || byteCount >= MaxAssignedOrderBytes {
			break
		}
	}
	return assigned
}

// indexRetryTurn adds vs to volumeCatalog.retryTurns with delta 1, or removes it with -1, if its failed orders exceed an assignment.
func (c *volumeCatalog) indexRetryTurn(vs *VolumeStore, delta int) {
	if vs.orders.byCopyID[retryQueue].Len() > MaxAssignedOrders || vs.orders.retryBytes > MaxAssignedOrderBytes {
		indexKey(&c.retryTurns, uint64(vs.RetryClockMs/1000)<<storeIDBits|uint64(vs.Id), delta)
	}
}

// FindDueRetryTurn returns a store whose next failed orders are due, or nil.
func (st *Store) FindDueRetryTurn() *VolumeStore {
	if key, found := st.Catalog.retryTurns.Min(); found {
		if vs := st.Catalog.GetStore(uint32(key & (1<<storeIDBits - 1))); vs.RetryClockMs <= st.ClockMs {
			return vs
		}
	}
	return nil
}

// AdvanceRetryTurn makes the assignment of vs, which FindDueRetryTurn has returned, list its next failed orders.
func (st *Store) AdvanceRetryTurn(vs *VolumeStore) {
	assigned, next := vs.appendAssignedOrders(nil, retryQueue), vs.CloneVT()
	next.RetryCursor, next.RetryClockMs = assigned[len(assigned)-1].GetMarker().GetCopyId()+1, st.ClockMs+retryTurnMs
	st.Block.Cost += len(assigned)
	st.WriteStore(next)
}
