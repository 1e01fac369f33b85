package api

// MaxListedUnservedPorts is the largest length of ClientResponse.UnservedPorts.
const MaxListedUnservedPorts = 16

// GetProtocol returns the protocol of p in the form of Port.Protocol.
func (p *UnservedPort) GetProtocol() string {
	if p.GetIsUdp() {
		return "udp"
	}
	return "tcp"
}
