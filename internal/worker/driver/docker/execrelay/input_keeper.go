package execrelay

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// paddingBytes exceeds the 4,097 bytes that the engine's HTTP server reads ahead.
	paddingBytes = 16 << 10
	// maxMessageDescriptors is the kernel's SCM_MAX_FD.
	maxMessageDescriptors = 253
)

// ErrNotKept means that the peer of an InputKeeper has read its descriptor or has closed the connection.
var ErrNotKept = errors.New("the engine's socket does not keep unread descriptors, as behind a proxy, so a crash could end the input early")

// InputKeeper keeps connections to the engine open after the death of every process of the worker, so that only CloseWrite ends the
// input of an exec process.
//
// The kernel keeps a socket open while an unread message has its descriptor. The connections are such messages in a queue, which is a
// pair of sockets. The queue in turn is an unread message to the engine, behind a request that lasts until the container exits.
type InputKeeper struct {
	engine *net.UnixConn

	mutex sync.Mutex
	// sender and receiver are the ends of the queue, which has messageCount messages of one byte with the descriptors of kept.
	sender, receiver *os.File
	messageCount     int
	kept             []*os.File
}

// OpenInputKeeper posts to waitPath, to which engine must send the header of its response at once, and the body at the container's
// exit. The result owns engine.
func OpenInputKeeper(engine *net.UnixConn, waitPath string) (*InputKeeper, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	k := &InputKeeper{engine: engine, sender: os.NewFile(uintptr(sockets[0]), "sender"), receiver: os.NewFile(uintptr(sockets[1]), "receiver")}
	if err := k.sendQueue(waitPath); err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

func (k *InputKeeper) sendQueue(waitPath string) error {
	// The request has no body, so the server takes what follows for a further request, which it never serves.
	request := "POST " + waitPath + " HTTP/1.1\r\nHost: docker\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
	_, err := k.engine.Write(append([]byte(request), make([]byte, paddingBytes)...))
	if err == nil {
		_, _, err = k.engine.WriteMsgUnix([]byte{0}, unix.UnixRights(int(k.receiver.Fd())), nil)
	}
	if err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(k.engine), nil) //nolint:bodyclose // Closing it would wait for the container's exit.
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("the response to %s has the status %s", waitPath, response.Status)
	}
	return err
}

// IsActive reports whether the engine still has the queue. That ends with the container, or with the engine.
func (k *InputKeeper) IsActive() bool {
	raw, err := k.engine.SyscallConn()
	if err != nil {
		return false
	}
	var unreadBytes int
	controlErr := raw.Control(func(descriptor uintptr) { unreadBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return cmp.Or(controlErr, err) == nil && unreadBytes > 0
}

// Keep keeps the socket of c open until the call of release, which must follow the end of the exec process.
func (k *InputKeeper) Keep(c *Connection) (release func(), _ error) {
	shared, err := duplicateSocket(c.engine)
	if err != nil {
		return nil, err
	}
	release = func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.kept = slices.DeleteFunc(k.kept, func(file *os.File) bool { return file == shared })
		// After an error, the socket stays open until the next update.
		_, _ = k.updateQueue(), shared.Close()
	}
	k.mutex.Lock()
	k.kept = append(k.kept, shared)
	if err = k.updateQueue(); err == nil && !k.IsActive() {
		err = ErrNotKept
	}
	k.mutex.Unlock()
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// updateQueue sends k.kept before it discards the earlier messages, so that each descriptor is in the queue at all times.
func (k *InputKeeper) updateQueue() error {
	earlierCount := k.messageCount
	for files := range slices.Chunk(k.kept, maxMessageDescriptors) {
		var descriptors []int
		for _, file := range files {
			descriptors = append(descriptors, int(file.Fd()))
		}
		if err := unix.Sendmsg(int(k.sender.Fd()), []byte{0}, unix.UnixRights(descriptors...), nil, 0); err != nil {
			return fmt.Errorf("queue %d descriptors: %w", len(descriptors), err)
		}
		k.messageCount++
	}
	// A read without a control buffer closes the descriptors of a message.
	discardedCount, err := io.ReadFull(k.receiver, make([]byte, earlierCount))
	k.messageCount -= discardedCount
	return err
}

// Close has the effect of the agent's death: the sockets that have not been released stay open until the container exits.
func (k *InputKeeper) Close() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, file := range append(k.kept, k.sender, k.receiver) {
		_ = file.Close()
	}
	k.kept, _ = nil, k.engine.Close()
}
