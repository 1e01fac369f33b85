package overlay

import (
	"errors"
	"testing"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// Below feature level 5, no route says that its worker sends task numbers.
func TestFragmentedDatagramDoesNotReachATaskWithTheSameTagTTL(t *testing.T) {
	dockertest.RequireIsolation(t)
	address, otherID := getTaskAddress(1, 9), uint64(2)
	for computeTaskTag(otherID).ttl != computeTaskTag(uint64(address)).ttl {
		otherID++
	}
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	for index, router := range routers {
		router.path.table.SetElement(nftables.Element{Set: "numbering_subnets", Key: ConvertAddress(getTaskAddress(1-index, 0)).String()}, nil)
	}
	client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	startServer(t, startTask(t, routers[1], otherID, address, "blue"))
	var violation error
	if sendRequest(client, "udp4", "10.64.0.1:80", 5000) == nil {
		violation = errors.New("a task on another network has responded")
	}
	knownissue.ExpectFailure(t, "NET-3", violation)
}
