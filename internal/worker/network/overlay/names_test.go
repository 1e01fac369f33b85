package overlay

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestLeavesOfALargeServiceAreMerged(t *testing.T) {
	serving := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 2)}
	unready := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 3), IsFallback: true, IsUnready: true}
	p, view, network := newRecordedPlanner(), setService(nil, "a", 1, serving), directory.Selection{Scope: "a"}
	group := (*directory.Node)(nil).Set(directory.EncodeID(3), api.Encode(unready), nil)
	services := view[network].FindNested("service1").Set(directory.EncodeGroupKey(1, 2), nil, group)
	view[network] = view[network].Set("service1", nil, services)
	view[network].Seal(0)
	p.applyView(view)

	var record resolver.Name
	require.NoError(t, json.Unmarshal([]byte(p.writtenRecords[resolver.GetNameKey("a", "service1")]), &record))
	require.ElementsMatch(t, []netip.Addr{ConvertAddress(serving.Address), ConvertAddress(unready.Address)}, record.Peers)
	require.Equal(t, []netip.Addr{ConvertAddress(serving.Address)}, record.Tasks)
	require.Len(t, record.Services, 1)
	require.Equal(t, []string{"10.66.0.2"}, p.listValues("service_targets"))
}

func TestSharedAliasLeadsToTheBestServices(t *testing.T) {
	endpoints := map[string]*workerpb.DirectoryEndpoint{
		"serving":  {Address: getTaskAddress(0, 2)},
		"stopping": {Address: getTaskAddress(0, 3), IsFallback: true, IsLeaving: true},
		"starting": {Address: getTaskAddress(0, 4), IsFallback: true, IsUnready: true},
	}
	for states, expected := range map[[2]string]string{
		{"none", "serving"}: "[10.64.0.2]", {"serving", "starting"}: "[10.64.0.1]", {"stopping", "serving"}: "[10.64.0.2]",
		{"stopping", "starting"}: "[10.64.0.1]", {"none", "starting"}: "[10.64.0.2]",
		{"serving", "serving"}: "[10.64.0.1 10.64.0.2]", {"none", "none"}: "[10.64.0.1 10.64.0.2]",
	} {
		var services, tasks *directory.Node
		for index, state := range states {
			if tasks = nil; state != "none" {
				tasks = tasks.Set(directory.EncodeID(uint64(index)), api.Encode(endpoints[state]), nil)
			}
			services = services.Set(directory.EncodeID(uint64(1+index)), []byte{1}, tasks)
		}
		p := newRecordedPlanner()
		p.planName(directory.Selection{Scope: "a", Name: "app"}, services, true)
		var record resolver.Name
		require.NoError(t, json.Unmarshal([]byte(p.writtenRecords[resolver.GetNameKey("a", "app")]), &record))
		require.Equal(t, expected, fmt.Sprint(record.Services), states)
	}
}

// resolveHostNumbers returns the host numbers of the addresses of name, in the network namespace at path.
func resolveHostNumbers(t *testing.T, path, name string) []int {
	var response *dns.Msg
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() (err error) {
		response, _, err = (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeA), "127.0.0.11:53")
		return err
	}))
	return lo.Map(response.Answer, func(record dns.RR, _ int) int { return getHostNumber(netip.MustParseAddr(dns.Field(record, 1))) })
}

func TestTasksOfAServiceAreMergedOverTheClientsNetworks(t *testing.T) {
	dockertest.RequireIsolation(t)
	serving := &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 2)}
	starting := &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 3), IsFallback: true, IsUnready: true}
	stopping := &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 4), IsFallback: true, IsLeaving: true}
	view := setService(setService(nil, "a", 1, starting, stopping), "b", 1, serving, starting, stopping)
	view = setService(view, "c", 2, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 5)})
	// On each network, the service gets the alias "db", and its tasks the host name "host".
	for network, name := range map[directory.Selection]string{{Scope: "a"}: "service1", {Scope: "b"}: "service1", {Scope: "c"}: "service2"} {
		services := view[network].FindNested(name)
		hosts := (*directory.Node)(nil).Set(directory.EncodeID(directory.HostsID), nil, services.Nested)
		view[network] = view[network].Set("db", nil, services).Set("host", nil, hosts)
		view[network].Seal(0)
	}
	router := openRouters(t, view)[0]
	for index, test := range []struct {
		networks            []string
		tasks, peers, hosts []int
	}{
		{[]string{"a", "b"}, []int{2}, []int{2, 3}, []int{2}},
		{[]string{"b", "a"}, []int{2}, []int{2, 3}, []int{2}},
		{[]string{"a", "c"}, []int{4}, []int{3}, []int{3}},
	} {
		client := startTask(t, router, uint64(1+index), getTaskAddress(0, 2+index), test.networks...)
		for name, expected := range map[string][]int{"tasks.db": test.tasks, "peers.db": test.peers, "host": test.hosts} {
			require.ElementsMatch(t, expected, resolveHostNumbers(t, client, name), "%s on %v", name, test.networks)
		}
	}
}
