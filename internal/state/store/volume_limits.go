package store

// The limits of the volume objects of feature level 5.
const (
	// MaxVolumes and MaxCopies bound the records of the cluster. A volume has at most one instance for each copy, or one in all.
	MaxVolumes = min(1<<22, 2*quotaCap)
	MaxCopies  = min(1<<22, 4*quotaCap)
	// MaxVolumeServices is the number of services that may mount one volume.
	MaxVolumeServices = min(64, quotaCap/4)
	// MaxGroupInstances is the number of instances that may have to be on one store.
	MaxGroupInstances = min(256, quotaCap/2)
	// MaxInstanceCopies is the number of copies that moves may give one instance.
	MaxInstanceCopies = min(64, quotaCap/4)
	// MaxCopyInstances is the number of instances that may come to share one copy.
	MaxCopyInstances = MaxWorkerTasks
	// MaxVolumeOptionBytes bounds the driver options of a new volume, so that its marker fits in a report.
	MaxVolumeOptionBytes = 16 << 10
	// MaxAssignedOrders is the number of orders in one assignment. It gets no further one once they have MaxAssignedOrderBytes, so that
	// it stays within what a worker accepts.
	MaxAssignedOrders     = min(256, quotaCap/4)
	MaxAssignedOrderBytes = 128 << 10

	// maxMountCount is the number of mounts that a valid spec may have.
	maxMountCount = 64
	// storeIDBits and volumeIDBits are the widths of these IDs in the keys of indexes.
	storeIDBits  = 24
	volumeIDBits = 24

	// catalogWriteCost is what the write of a volume, instance, copy or store adds to the cost of a block.
	catalogWriteCost = 4
)
