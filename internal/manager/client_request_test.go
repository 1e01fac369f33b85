package manager_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestWaitingRequestsAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		cluster.Managers[0].WaitUntilReady()
		stream, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, cluster.AdminConfig.Key, cluster.Trust, cluster.Managers[0].Identity)
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		// Each read waits for a height that never comes, and excessCount of them exceed 64 MiB. On a slow machine the oldest
		// one times out before that, so the test sends reads until the manager refuses one or holds excessCount at once.
		const excessCount, statusRequestID = 5, 1
		query := api.Encode(&api.Query{Service: strings.Repeat("x", 15<<20)})
		heldCount := 0
		for readID := uint64(statusRequestID + 1); heldCount < excessCount; readID++ {
			stream.Send(&api.ClientRequest{Id: readID, Read: &api.ReadRequest{Query: query, PinnedHeight: 1 << 60}})
			heldCount++
			// The response to a status request follows the refusal of the read, and keeps the send queue below its limit.
			stream.Send(&api.ClientRequest{Id: statusRequestID, Status: true})
			for response := (&api.ClientResponse{}); response.Id != statusRequestID; {
				response = &api.ClientResponse{}
				require.NoError(t, stream.Receive(response))
				if response.Id <= statusRequestID {
					continue
				}
				if strings.Contains(response.Error, "bytes") {
					require.GreaterOrEqual(t, readID-statusRequestID, uint64(excessCount), "a read within the limit was refused")
					return
				}
				require.Contains(t, response.Error, context.DeadlineExceeded.Error())
				heldCount--
			}
		}
		t.Errorf("the manager holds %d reads of 15 MiB at once", heldCount)
	})
}
