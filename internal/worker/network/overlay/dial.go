package overlay

import (
	"context"
	"net"
)

// DialTask connects to the IP address and port of a local task. The host has no route to a task.
func (r *Router) DialTask(ctx context.Context, network, address string) (connection net.Conn, _ error) {
	err := r.site.router.Run(func() (err error) {
		connection, err = (&net.Dialer{}).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// IsWritten reports whether the last update of the router has succeeded. Otherwise a failure of DialTask says nothing
// about the task.
func (r *Router) IsWritten() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isWritten
}
