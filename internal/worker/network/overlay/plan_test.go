package overlay

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

var testRange = &api.AddressRange{Address: 10<<24 | 64<<16, PrefixLength: 10}

func getTaskAddress(workerIndex, hostNumber int) uint32 {
	return directory.GetSubnet(testRange, uint32(workerIndex), 0) + uint32(hostNumber)
}

// recordedPlanner is a planner with the result of its writes.
type recordedPlanner struct {
	*planner
	writtenElements elementMap
	writtenRecords  recordMap
	writeCount      int
}

func recordWrite[K comparable](written map[K]string, count *int) func(K, *string) {
	return func(key K, value *string) {
		*count++
		if value == nil {
			delete(written, key)
		} else {
			written[key] = *value
		}
	}
}

func newRecordedPlanner() *recordedPlanner {
	p := &recordedPlanner{writtenElements: elementMap{}, writtenRecords: recordMap{}}
	p.planner = newPlanner(recordWrite(p.writtenElements, &p.writeCount), recordWrite(p.writtenRecords, &p.writeCount))
	p.setAddressRanges([]*api.AddressRange{testRange})
	return p
}

func (p *recordedPlanner) listValues(set string) (values []string) {
	for element, value := range p.writtenElements {
		if element.Set == set {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

// setService returns view with a service that has a name on a network, and an ingress port.
func setService(
	view discovery.View,
	network string,
	serviceID int,
	endpoints ...*workerpb.DirectoryEndpoint,
) discovery.View {
	var tasks, services *directory.Node
	port := &api.Port{Target: 80, Ingress: uint32(10000 + serviceID)}
	for _, e := range endpoints {
		if len(e.IngressPorts) > 0 {
			port.Protocol = e.IngressPorts[0].Protocol
		}
		e.IngressPorts = []*api.Port{port}
		tasks = tasks.Set(directory.EncodeID(uint64(e.Address)), api.Encode(e), nil)
	}
	if len(endpoints) > 0 {
		services = services.Set(directory.EncodeID(uint64(serviceID)), []byte{}, tasks)
	}
	next := discovery.View{}
	maps.Copy(next, view)
	for selection, name := range map[directory.Selection]string{
		{Scope: network}: fmt.Sprint("service", serviceID), ingressSelection: directory.FormatIngressName(port),
	} {
		next[selection] = next[selection].Set(name, nil, services)
		next[selection].Seal(0)
	}
	return next
}

func TestConnectionsGoToTheBestEndpointsThatExist(t *testing.T) {
	serving, dead := &workerpb.DirectoryEndpoint{
		Address: getTaskAddress(0, 2),
	}, &workerpb.DirectoryEndpoint{
		Address: getTaskAddress(0, 3),
	}
	stopping := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 4), IsFallback: true}
	unready, simulated := &workerpb.DirectoryEndpoint{
		Address:    getTaskAddress(0, 5),
		IsFallback: true,
		IsUnready:  true,
	}, &workerpb.DirectoryEndpoint{}
	for expected, endpoints := range map[string][]*workerpb.DirectoryEndpoint{
		"[10.66.0.2]": {serving, dead, stopping, unready, simulated}, "[10.66.0.4]": {dead, stopping, unready},
		"[10.66.0.3]": {dead, unready}, "[]": {unready, simulated},
	} {
		p := newRecordedPlanner()
		p.balancers.isDead = func(address netip.Addr, _ time.Time) bool { return address == ConvertAddress(dead.Address) }
		p.applyView(setService(nil, "a", 1, endpoints...))
		require.Equal(t, expected, fmt.Sprint(p.listValues("service_targets")))
		require.Len(t, p.listValues("ingress_targets"), len(p.listValues("service_targets")))
	}
}

func TestTaskLeavesItsNetworksOnlyOnceOneIsKnownNotToBeInternal(t *testing.T) {
	p, network := newRecordedPlanner(), directory.Selection{Scope: "a"}
	p.setTasks(
		map[uint64]*localTask{
			1: {Attachment: &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"a"}}},
		},
	)
	require.Empty(t, p.listValues("external_tasks"))
	p.applyView(discovery.View{network: nil})
	require.Len(t, p.listValues("external_tasks"), 1)
	var empty *directory.Node
	internal := empty.Set(directory.InternalName, nil, empty.Set("service", []byte{}, nil))
	internal.Seal(0)
	p.applyView(discovery.View{network: internal})
	require.Empty(t, p.listValues("external_tasks"))
}

func TestChangesGiveTheSameResultAsANewPlan(t *testing.T) {
	networks := []string{"a", "b"}
	rapid.Check(t, func(t *rapid.T) {
		incremental, view, tasks, isDead := newRecordedPlanner(), discovery.View{}, map[uint64]*localTask{}, map[netip.Addr]bool{}
		prepare := func(p *recordedPlanner) {
			p.balancers.isDead = func(address netip.Addr, _ time.Time) bool { return isDead[address] }
			for _, network := range networks {
				p.getNetworkID(network)
			}
		}
		prepare(incremental)
		t.Repeat(map[string]func(*rapid.T){
			"service": func(t *rapid.T) {
				serviceID := rapid.IntRange(1, 8).Draw(t, "service")
				var endpoints []*workerpb.DirectoryEndpoint
				for hostNumber, state := range rapid.SliceOfN(rapid.IntRange(0, 2), 0, 4).Draw(t, "states") {
					endpoints = append(
						endpoints,
						&workerpb.DirectoryEndpoint{
							Address:    getTaskAddress(serviceID, hostNumber),
							IsFallback: state > 0,
							IsUnready:  state > 1,
						},
					)
				}
				view = setService(view, networks[serviceID%2], serviceID, endpoints...)
				incremental.applyView(view)
			},
			"unsubscribe": func(t *rapid.T) {
				view = maps.Clone(view)
				delete(view, directory.Selection{Scope: rapid.SampledFrom(networks).Draw(t, "network")})
				incremental.applyView(view)
			},
			"probe": func(t *rapid.T) {
				address := ConvertAddress(
					getTaskAddress(rapid.IntRange(1, 8).Draw(t, "worker"), rapid.IntRange(0, 3).Draw(t, "host")),
				)
				isDead[address] = !isDead[address]
				incremental.balancers.refreshSubnet(getSubnet(address))
			},
			"task": func(t *rapid.T) {
				taskID := rapid.Uint64Range(1, 3).Draw(t, "task")
				if tasks[taskID] == nil {
					tasks[taskID] = &localTask{
						Attachment: &Attachment{
							Address:  ConvertAddress(getTaskAddress(0, int(taskID))),
							Networks: networks[taskID%2:],
						},
					}
				} else {
					tasks[taskID] = nil
				}
				incremental.setTasks(map[uint64]*localTask{taskID: tasks[taskID]})
			},
			"": func(t *rapid.T) {
				fresh := newRecordedPlanner()
				prepare(fresh)
				fresh.applyView(view)
				fresh.setTasks(tasks)
				require.Equal(t, fresh.writtenElements, incremental.writtenElements)
				require.Equal(t, fresh.writtenRecords, incremental.writtenRecords)
				require.Equal(t, fresh.balancers.ingressPorts, incremental.balancers.ingressPorts)
			},
		})
	})
}

// listFleetEndpoints returns the endpoints of a service in a fleet of 2,000 workers and 15 tasks for each service.
func listFleetEndpoints(serviceID int) (endpoints []*workerpb.DirectoryEndpoint) {
	for index := 15 * serviceID; index < 15*(serviceID+1); index++ {
		endpoints = append(endpoints, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1+index%1999, 2+index/1999)})
	}
	return endpoints
}

func getFleetNetwork(serviceID int) string { return fmt.Sprint("network", serviceID%20) }

func buildFleetView(serviceCount int) (view discovery.View) {
	for serviceID := 1; serviceID <= serviceCount; serviceID++ {
		view = setService(view, getFleetNetwork(serviceID), serviceID, listFleetEndpoints(serviceID)...)
	}
	return view
}

func TestChangeCostsTheSameInEveryFleet(t *testing.T) {
	var writeCounts []int
	for _, serviceCount := range []int{1, 2000} {
		p, view := newRecordedPlanner(), buildFleetView(serviceCount)
		p.applyView(view)
		require.Len(t, p.listValues("ingress_targets"), 15*serviceCount)
		p.writeCount = 0
		p.applyView(setService(view, getFleetNetwork(1), 1, listFleetEndpoints(1)[1:]...))
		writeCounts = append(writeCounts, p.writeCount)
		require.NotContains(t, p.writtenElements, nftables.Element{Set: "service_targets", Key: "10.64.0.1 . 14"})
		require.Contains(t, p.writtenRecords, resolver.GetNameKey(getFleetNetwork(1), "service1"))
	}
	require.Equal(t, writeCounts[0], writeCounts[1])
}
