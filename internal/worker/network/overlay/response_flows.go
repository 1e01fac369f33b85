package overlay

import (
	"errors"
	"net"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The attributes of linux/netfilter/nfnetlink_conntrack.h that the netlink library lacks.
const (
	ctaNATSource       = 6
	ctaNATDestination  = 13
	ctaTupleZone       = 3
	ctaNATMinAddress   = 1
	ctaNATProtocol     = 3
	ctaProtoNATMinPort = 1
)

// maxResponseZones bounds the former targets that can respond to one socket of a client.
const maxResponseZones = 64

// addResponseFlow restores the translation of a deleted UDP flow for its responses only, in the namespace of socket. The
// original direction is in a conntrack zone that no packet has, so the client's next datagram starts a new flow.
func addResponseFlow(socket *nl.SocketHandle, flow *netlink.ConntrackFlow) (err error) {
	// An earlier target of the same socket may occupy a zone.
	for zone := uint16(1); zone <= maxResponseZones; zone++ {
		request := createFlowRequest(flow, zone)
		request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: socket}
		_, err = request.Execute(unix.NETLINK_NETFILTER, 0)
		if !errors.Is(err, unix.EEXIST) {
			break
		}
	}
	return ignoreExisting(err)
}

func createFlowRequest(flow *netlink.ConntrackFlow, zone uint16) *nl.NetlinkRequest {
	sent := flow.Forward
	original := encodeUDPTuple(nl.CTA_TUPLE_ORIG, sent.SrcIP, sent.DstIP, sent.SrcPort, sent.DstPort)
	original.AddRtAttr(ctaTupleZone, nl.BEUint16Attr(zone))
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_NEW, unix.NLM_F_ACK|unix.NLM_F_CREATE|unix.NLM_F_EXCL)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: unix.AF_INET, Version: unix.NFNETLINK_V0})
	request.AddData(original)
	// The kernel applies the translations to this tuple.
	request.AddData(encodeUDPTuple(nl.CTA_TUPLE_REPLY, sent.DstIP, sent.SrcIP, sent.DstPort, sent.SrcPort))
	request.AddData(encodeTranslation(ctaNATDestination, flow.Reverse.SrcIP, flow.Reverse.SrcPort))
	request.AddData(encodeTranslation(ctaNATSource, flow.Reverse.DstIP, flow.Reverse.DstPort))
	request.AddData(nl.NewRtAttr(nl.CTA_MARK, nl.BEUint32Attr(flow.Mark)))
	request.AddData(nl.NewRtAttr(nl.CTA_TIMEOUT, nl.BEUint32Attr(flow.TimeOut)))
	return request
}

func encodeUDPTuple(kind int, source, destination net.IP, sourcePort, destinationPort uint16) *nl.RtAttr {
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|kind, nil)
	addresses, ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil), tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	addresses.AddRtAttr(nl.CTA_IP_V4_SRC, source.To4())
	addresses.AddRtAttr(nl.CTA_IP_V4_DST, destination.To4())
	ports.AddRtAttr(nl.CTA_PROTO_NUM, nl.Uint8Attr(unix.IPPROTO_UDP))
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, nl.BEUint16Attr(sourcePort))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, nl.BEUint16Attr(destinationPort))
	return tuple
}

func encodeTranslation(kind int, address net.IP, port uint16) *nl.RtAttr {
	translation := nl.NewRtAttr(unix.NLA_F_NESTED|kind, nil)
	translation.AddRtAttr(ctaNATMinAddress, address.To4())
	translation.AddRtAttr(unix.NLA_F_NESTED|ctaNATProtocol, nil).AddRtAttr(ctaProtoNATMinPort, nl.BEUint16Attr(port))
	return translation
}
