package overlay

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// listener is a socket of the host that waits for IPv4 traffic.
type listener struct {
	address netip.Addr
	port    Port
	inode   uint32
}

type listenerState struct {
	seenAt time.Time
	// service is empty unless a HostTask owns the socket. isOwnerKnown is set once that has been determined.
	service      string
	isOwnerKnown bool
	// isOfEngine is set for one of HostTask.EnginePorts, which is free as soon as its socket is closed.
	isOfEngine bool
}

// listeners holds those that are open, or were within listenerHoldTime.
type listeners map[listener]listenerState

// listenersFileName is the file in the worker's runtime directory that passes the listeners to the next agent.
const listenersFileName = "listeners.json"

type storedListener struct {
	Address    netip.Addr `json:"address"`
	Port       Port       `json:"port"`
	SeenAt     time.Time  `json:"seen_at"`
	Inode      uint32     `json:"inode"`
	Service    string     `json:"service,omitempty"`
	IsOfEngine bool       `json:"is_of_engine,omitempty"`
}

// loadListeners returns no listeners if the file at path is unreadable.
func loadListeners(path string) listeners {
	var stored []storedListener
	loaded, now := listeners{}, time.Now()
	if encoded, err := os.ReadFile(path); err == nil && json.Unmarshal(encoded, &stored) == nil {
		for _, entry := range stored {
			seenAt := restoreTime(entry.SeenAt, now)
			loaded[listener{entry.Address, entry.Port, entry.Inode}] = listenerState{seenAt, entry.Service, entry.Service != "", entry.IsOfEngine}
		}
	}
	return loaded
}

// restoreTime returns stored with a monotonic reading, and not after now.
func restoreTime(stored, now time.Time) time.Time { return now.Add(min(stored.Sub(now), 0)) }

func (l listeners) saveFile(path string) {
	var stored []storedListener
	for entry, state := range l {
		stored = append(stored, storedListener{entry.address, entry.port, state.seenAt, entry.inode, state.service, state.isOfEngine})
	}
	if encoded, err := json.Marshal(stored); err == nil {
		// Without the file, the next agent knows only the sockets that are open.
		_ = os.WriteFile(path, encoded, 0o600)
	}
}

// The structures of linux/inet_diag.h. The netlink library cannot select sockets by state, and would list every
// connection of the machine.
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      [2]uint32
	}
	socketRequest struct {
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              socketID
	}
	socketResponse struct {
		Family, State, Timer, Retransmissions         uint8
		ID                                            socketID
		Expires, ReadQueue, WriteQueue, UserID, Inode uint32
	}
)

func (l listeners) refresh(now time.Time) error {
	maps.DeleteFunc(l, func(_ listener, state listenerState) bool { return now.Sub(state.seenAt) > listenerHoldTime })
	// A UDP socket that is not connected is in the state TCP_CLOSE.
	for protocol, state := range map[uint8]uint32{unix.IPPROTO_TCP: unix.BPF_TCP_LISTEN, unix.IPPROTO_UDP: unix.BPF_TCP_CLOSE} {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			err := l.addSockets(socketRequest{Family: family, Protocol: protocol, States: 1 << state}, now)
			if err != nil {
				return fmt.Errorf("list the machine's listening sockets: %w", err)
			}
		}
	}
	return nil
}

func (l listeners) addSockets(selection socketRequest, now time.Time) error {
	encoded, err := binary.Append(nil, binary.NativeEndian, selection)
	if err != nil {
		return err
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.AddRawData(encoded)
	messages, err := acceptPartialDump(request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY))
	for _, message := range messages {
		var socket socketResponse
		if err := binary.Read(bytes.NewReader(message), binary.NativeEndian, &socket); err != nil {
			return err
		}
		address := netip.AddrFrom16(socket.ID.Source).Unmap()
		if socket.Family == unix.AF_INET || address.IsUnspecified() {
			address = netip.AddrFrom4([4]byte(socket.ID.Source[:]))
		}
		if address.Is4() {
			key := listener{address, Port{selection.Protocol == unix.IPPROTO_UDP, binary.BigEndian.Uint16(socket.ID.SourcePort[:])}, socket.Inode}
			state := l[key]
			state.seenAt = now
			l[key] = state
		}
	}
	return err
}

// identifyOwners calls findServices, which reads all processes, if the refresh at now has found a new listener. A UDP socket
// on an ephemeral port is mostly a client's, so it counts only if previous has it too.
func (l listeners) identifyOwners(previous listeners, now time.Time, findServices func() map[uint32]string) {
	findServices = sync.OnceValue(findServices)
	for key, state := range l {
		_, isLasting := previous[key]
		mayBeClient := key.port.IsUDP && key.port.Number >= firstEphemeralPort && !isLasting
		if !state.isOwnerKnown && !mayBeClient && state.seenAt.Equal(now) {
			l[key] = listenerState{now, findServices()[key.inode], true, state.isOfEngine}
		}
	}
}

// trackEngineListeners marks the engine's listeners among those of the refresh at now, and forgets the closed ones.
func (l listeners) trackEngineListeners(now time.Time, isEnginePort func(Port) bool) {
	for key, state := range l {
		if isOpen := state.seenAt.Equal(now); !isOpen && state.isOfEngine {
			delete(l, key)
		} else if isOpen && key.address.IsUnspecified() && isEnginePort(key.port) {
			state.isOfEngine = true
			l[key] = state
		}
	}
}

// checkHostPorts fails if a process of the machine listens on one of ports, on all addresses.
func checkHostPorts(ports []HostPort) error {
	if len(ports) == 0 {
		return nil
	}
	current := listeners{}
	// The router reports a failure as a problem, and serves the port.
	_ = current.refresh(time.Now())
	for key := range current {
		if key.address.IsUnspecified() && slices.ContainsFunc(ports, func(port HostPort) bool { return port.Port == key.port }) {
			return fmt.Errorf("host port %s: address already in use", key.port)
		}
	}
	return nil
}
