package replica

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/transport"
)

// relayBlock gives each proposal a second path, through the other followers, if that alternative is selected.
func (m *mesh) relayBlock(from int, message *api.PeerMessage) {
	if !transport.HasExperiment("relay") || len(message.GetBlock().GetPayload()) == 0 || len(message.OmittedCommands) > 0 {
		return
	}
	header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader())
	for peer := range certificate.ManagerCount {
		if err == nil && int(header.View%certificate.ManagerCount) == from && peer != from && peer != m.status.Index {
			m.sendMessage(peer, &api.PeerMessage{Epoch: message.Epoch, Block: message.Block})
		}
	}
}
