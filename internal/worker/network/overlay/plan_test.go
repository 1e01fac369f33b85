package overlay

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func planEndpoints(port *api.Port, endpoints ...*workerpb.DirectoryEndpoint) *rulesPlan {
	var empty, tasks *directory.Node
	for index, endpoint := range endpoints {
		endpoint.IngressPorts = []*api.Port{port}
		tasks = tasks.Set(directory.EncodeID(uint64(index)), api.Encode(endpoint), nil)
	}
	services, client := empty.Set(directory.EncodeID(1), []byte{}, tasks), netip.MustParseAddr("240.0.4.2")
	in := inputs{tasks: map[uint64]*Attachment{1: {Address: client, Networks: []string{"a"}}}, view: discovery.View{
		{Scope: "a"}: empty.Set("web", nil, services), ingressSelection: empty.Set(directory.FormatIngressName(port), nil, services),
	}}
	return in.planRules(GetSubnet(client))
}

func TestTrafficPrefersServingContainersAndNeverReachesStandIns(t *testing.T) {
	serving, standIn := &workerpb.DirectoryEndpoint{Address: 240<<24 + 2}, &workerpb.DirectoryEndpoint{}
	fallback := &workerpb.DirectoryEndpoint{Address: 240<<24 + 3, IsFallback: true}
	for expected, endpoints := range map[string][]*workerpb.DirectoryEndpoint{
		"[240.0.0.2]": {serving, fallback, standIn}, "[240.0.0.3]": {fallback, standIn}, "[]": {standIn},
	} {
		if actual := fmt.Sprint(planEndpoints(&api.Port{Target: 80, Ingress: 8080}, endpoints...).listTargets()); actual != expected {
			t.Errorf("the targets are %s, expected %s", actual, expected)
		}
	}
}

func TestIngressLeavesAPortToItsListener(t *testing.T) {
	listener := lo.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	plan := planEndpoints(&api.Port{Target: 80, Ingress: uint32(listener.Addr().(*net.TCPAddr).Port)}, &workerpb.DirectoryEndpoint{Address: 240<<24 + 2})
	if removed := lo.Must(plan.removeOccupiedPorts()); len(removed) != 1 || len(plan.Ingress) != 0 {
		t.Errorf("the ports %v are removed, and %v remain", removed, plan.Ingress)
	}
}
