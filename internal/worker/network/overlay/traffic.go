package overlay

import (
	"errors"
	"fmt"
	"maps"

	"github.com/vishvananda/netlink"
)

// Traffic counts the bytes of the Ethernet frames on a task's interface, since that was created.
type Traffic struct{ ReceivedBytes, TransmittedBytes uint64 }

// ReadTraffic returns the counters of each task that has an interface, by task ID.
func (r *Router) ReadTraffic() (map[uint64]Traffic, error) {
	r.mutex.Lock()
	tasks := maps.Clone(r.tasks)
	r.mutex.Unlock()
	linkTraffic, err := r.site.readLinkTraffic()
	if err != nil {
		return nil, fmt.Errorf("read the counters of the router's links: %w", err)
	}
	taskTraffic := make(map[uint64]Traffic, len(tasks))
	for taskID, task := range tasks {
		// Until a task is connected, the link with its name may be that of an earlier task with the same address.
		if traffic, found := linkTraffic[getLinkName(task.Address)]; found && (task.process != nil || task.isAdopted) {
			taskTraffic[taskID] = traffic
		}
	}
	return taskTraffic, nil
}

// readLinkTraffic returns the counters of the peer of each link, by the link's name.
func (s *site) readLinkTraffic() (map[string]Traffic, error) {
	s.linksMutex.RLock()
	defer s.linksMutex.RUnlock()
	traffic := map[string]Traffic{}
	if s.links == nil {
		return traffic, nil
	}
	links, err := s.links.LinkList()
	// A dump that a change of the links has interrupted may omit some, but its counters are correct.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	for _, link := range links {
		if counters := link.Attrs().Statistics; counters != nil {
			traffic[link.Attrs().Name] = Traffic{ReceivedBytes: counters.TxBytes, TransmittedBytes: counters.RxBytes}
		}
	}
	return traffic, nil
}
