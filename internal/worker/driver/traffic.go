package driver

// TaskTraffic counts the bytes on the network interface of a task.
type TaskTraffic struct {
	Identity
	ReceivedBytes, TransmittedBytes uint64
}

// TrafficReader is implemented by a Driver that creates the network interfaces of its tasks.
type TrafficReader interface {
	// ReadTraffic returns the counters of each task that has such an interface. It may overlap with any other call.
	ReadTraffic() ([]TaskTraffic, error)
}
