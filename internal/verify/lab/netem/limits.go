package netem

const (
	// windowBytes bounds the data in flight in each direction of a connection, as a TCP window does.
	windowBytes = 8 << 20
	// readBufferBytes is the most that one read takes from a socket.
	readBufferBytes = 64 << 10
	// queuesPerDelay spreads the write system calls of one delay over several goroutines.
	queuesPerDelay = 4
)
