package query

import (
	"bytes"
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// ListWorkerNetworks iterates over the networks of a worker's tasks, stopping ones included. It repeats a network for each
// attachment of a task to it.
func (q *Reader) ListWorkerNetworks(index uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		for t := range q.store.Workers.Get(index).Tasks.All() {
			for network := range listTaskNetworks(t) {
				if !yield(network) {
					return
				}
			}
		}
	}
}

func listTaskNetworks(t *store.Task) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, attachment := range t.Template.GetAttachments() {
			if network, _ := directory.ParseScope(attachment.Scope); attachment.IsNetwork() && !yield(network) {
				return
			}
		}
	}
}

// EncodeNetworkChanges returns the changes of ListWorkerNetworks for the workers of previous, an earlier state, in the format of
// directory.AppendNetworkChange. Its time depends only on the workers that have changed.
func (q *Reader) EncodeNetworkChanges(previous *Reader) []byte {
	return directory.EncodeInScratch(func(buffer []byte) []byte { return q.appendNetworkChanges(buffer, previous) })
}

func (q *Reader) appendNetworkChanges(encoded []byte, previous *Reader) []byte {
	change := &workerpb.NetworkChange{}
	q.store.Workers.VisitChanges(&previous.store.Workers, func(index uint32, before, after *store.Worker) {
		if before == nil {
			return
		}
		change.AddedNetworks, change.RemovedNetworks = change.AddedNetworks[:0], change.RemovedNetworks[:0]
		change.IsWorkerRemoved = after == nil || after.Spec != before.Spec && !bytes.Equal(after.Spec.Key, before.Spec.Key)
		if !change.IsWorkerRemoved {
			addTaskChanges(change, &before.Tasks, &after.Tasks)
		}
		if change.IsWorkerRemoved || !slices.Equal(change.AddedNetworks, change.RemovedNetworks) {
			encoded = directory.AppendNetworkChange(encoded, index, change)
		}
	})
	return encoded
}

// addTaskChanges adds to change the networks of the tasks that only one of the lists has with that template.
func addTaskChanges(change *workerpb.NetworkChange, before, after *store.TaskList) {
	for beforeIndex, afterIndex := 0, 0; beforeIndex < before.Len() || afterIndex < after.Len(); {
		switch hasBoth := beforeIndex < before.Len() && afterIndex < after.Len(); {
		case hasBoth && isSameTask(before.Get(beforeIndex), after.Get(afterIndex)):
			beforeIndex, afterIndex = beforeIndex+1, afterIndex+1
		case afterIndex == after.Len() || hasBoth && before.Get(beforeIndex).ID <= after.Get(afterIndex).ID:
			change.RemovedNetworks = slices.AppendSeq(change.RemovedNetworks, listTaskNetworks(before.Get(beforeIndex)))
			beforeIndex++
		default:
			change.AddedNetworks = slices.AppendSeq(change.AddedNetworks, listTaskNetworks(after.Get(afterIndex)))
			afterIndex++
		}
	}
}

// isSameTask reads neither record if both versions share it.
func isSameTask(a, b *store.Task) bool { return a == b || a.ID == b.ID && a.Template == b.Template }
