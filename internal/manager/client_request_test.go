package manager_test

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestWaitingRequestsAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Managers[0].WaitUntilReady()
	stream, err := link.Dial(t.Context(), transport.NewNetwork(nil), transport.ChannelClient, cluster.AdminConfig.Key, cluster.Trust, cluster.Managers[0].Identity)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	// Each read waits for a height that never comes. Together they exceed 64 MiB.
	const requestCount = 5
	query := api.Encode(&api.Query{Service: strings.Repeat("x", 15<<20)})
	for index := range uint64(requestCount) {
		stream.Send(&api.ClientRequest{Id: index + 1, Read: &api.ReadRequest{Query: query, PinnedHeight: 1 << 60}})
		// The response to a status request keeps the send queue below its limit.
		stream.Send(&api.ClientRequest{Id: 100, Status: true})
		for response := (&api.ClientResponse{}); response.Id != 100; {
			response = &api.ClientResponse{}
			if err := stream.Receive(response); err != nil {
				t.Fatal(err)
			}
			if response.Id == requestCount && strings.Contains(response.Error, "bytes") {
				return
			}
		}
	}
	t.Error("the manager holds all the requests")
}
