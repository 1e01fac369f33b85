package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

// With routes on demand, a receiver may lack the route of a sender, whose packets the tunnel then drops. So the sender names
// itself in an introduction, outside the tunnel. That goes to the tunnel's own UDP port, which firewalls already allow, and
// the host's table passes it to the agent's socket. It can only make the receiver fetch a certified route.
//
//	8 bytes of zeros, which are neither WireGuard nor VXLAN | the receiver's token | the sender's ID | 1 if it is unanswered

const (
	introductionPaddingBytes = 8
	introductionTokenBytes   = 8
	introductionHeaderBytes  = introductionPaddingBytes + introductionTokenBytes
	introductionBytes        = introductionHeaderBytes + len(peering.WorkerID{}) + 1
)

// computeIntroductionHeader returns the start of the introductions to the worker with tunnelKey. The token selects one worker of
// a machine, and a host outside the cluster cannot guess it.
func computeIntroductionHeader(tunnelKey []byte) []byte {
	hash := certificate.HashTagged("quorate/introduction/v1", tunnelKey)
	return slices.Concat(make([]byte, introductionPaddingBytes), hash[:introductionTokenBytes])
}

// introducer sends and receives introductions on the host.
type introducer struct {
	// header is that of the introductions to this worker.
	header []byte
	// receive is called by a goroutine that lasts as long as socket, which is nil in a full mesh.
	receive func(peering.Introduction)
	socket  *net.UDPConn
}

func (i *introducer) ensureSocket() (err error) {
	if i.socket != nil {
		return nil
	}
	if i.socket, err = net.ListenUDP("udp4", nil); err != nil {
		return fmt.Errorf("open the socket for introductions: %w", err)
	}
	// With the default size, a burst of introductions is only repeated more often.
	_ = i.socket.SetReadBuffer(probeBufferBytes)
	go i.receiveAll(i.socket)
	return nil
}

// getPort returns 0 without a socket.
func (i *introducer) getPort() int {
	if i.socket == nil {
		return 0
	}
	return i.socket.LocalAddr().(*net.UDPAddr).Port
}

func (i *introducer) receiveAll(socket *net.UDPConn) {
	var packet [introductionBytes]byte
	for {
		length, source, err := socket.ReadFromUDPAddrPort(packet[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if length == len(packet) && bytes.HasPrefix(packet[:], i.header) {
			i.receive(peering.Introduction{
				Sender: peering.WorkerID(packet[introductionHeaderBytes:]), Source: source.Addr(), IsUnanswered: packet[length-1] != 0,
			})
		}
	}
}

// sendIntroduction drops a packet that cannot be sent, because the next probe repeats it.
func (i *introducer) sendIntroduction(sender peering.WorkerID, p *peer, isUnanswered bool) {
	if i.socket == nil || !p.address.IsValid() {
		return
	}
	packet := slices.Concat(computeIntroductionHeader(p.route.Tunnel.GetPublicKey()), sender[:], []byte{0})
	if isUnanswered {
		packet[len(packet)-1] = 1
	}
	_, _ = i.socket.WriteToUDPAddrPort(packet, netip.AddrPortFrom(p.address, uint16(p.getTunnelPort())))
}

func (i *introducer) close() {
	if i.socket != nil {
		_ = i.socket.Close()
		i.socket = nil
	}
}
