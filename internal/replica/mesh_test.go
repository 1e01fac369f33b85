package replica

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestRouteSendsOnItsDialedStreamUnlessThePeerSeemsToHaveRestarted(t *testing.T) {
	for name, test := range map[string]struct {
		dialedAge, acceptedAge time.Duration
		expectsDialed          bool
	}{
		"both dial at once":              {time.Second, 0, true},
		"the peer dials again":           {time.Hour, 0, false},
		"the dialed stream has survived": {time.Hour, 2 * brokenStreamTimeout, true},
	} {
		target := &route{channel: transport.ChannelPeer, streams: []*openStream{
			{isDialed: true, openedAt: time.Now().Add(-test.dialedAge)}, {openedAt: time.Now().Add(-test.acceptedAge)},
		}}
		if isDialed := target.chooseStream(&peerpb.PeerMessage{}).isDialed; isDialed != test.expectsDialed {
			t.Errorf("%s: the chosen stream has isDialed %t, expected %t", name, isDialed, test.expectsDialed)
		}
	}
}

func TestRouteSendsCatchUpResponsesOnItsAcceptedStream(t *testing.T) {
	dialed, accepted := &openStream{isDialed: true}, &openStream{}
	for _, streams := range [][]*openStream{{dialed, accepted}, {accepted, dialed}} {
		target := &route{channel: transport.ChannelSync, streams: streams}
		if target.chooseStream(&peerpb.PeerMessage{SyncResponse: &peerpb.SyncResponse{}}) != accepted {
			t.Errorf("the dialed stream was chosen; it is the older one: %t", streams[0].isDialed)
		}
	}
}
