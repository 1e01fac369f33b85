package main

const reloadHistories = "internal/state TestEveryWrittenStateReloads"

// snapshotBugs are caught by random histories, which know none of them. The first three are HALT-110 to HALT-112.
var snapshotBugs = []plantedBug{
	{
		name: "snapshots: the reader applies the quota of tasks", file: "internal/state/snapshot/snapshot.go",
		original:    "math.MaxUint32, l.decoder.decodeWorker",
		replacement: "min(math.MaxUint32, store.MaxWorkerTasks), l.decoder.decodeWorker",
		test:        reloadHistories, tags: smallLimits,
	},
	{
		name: "snapshots: the reader applies the rules for a worker's markers to a move", file: "internal/state/store/volume_moves.go",
		original:    "!isWellFormedMarker(moved.Marker)",
		replacement: "!isValidMarker(moved.Marker)",
		test:        reloadHistories, tags: smallLimits,
	},
	{
		name: "snapshots: a marker may take the copy ID of a move", file: "internal/state/store/volume_inventory.go",
		original:    "return moved.Marker.CopyId == id",
		replacement: "return false",
		test:        reloadHistories, tags: smallLimits,
	},
}
