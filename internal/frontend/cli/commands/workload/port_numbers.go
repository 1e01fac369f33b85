package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// The range from which Swarm selects the number of a port that states none.
const (
	firstDynamicPort = 30000
	lastDynamicPort  = 32767
)

func lacksNumber(port *api.Port) bool { return port.Published == 0 && port.Ingress == 0 }

// assignPortNumbers publishes the ports of services that state no number, and returns a notice for each. deployed has the
// earlier versions of those services.
func assignPortNumbers(
	ctx context.Context, conn *app.Connection, services []*api.ServiceSpec, deployed []*api.ServiceInfo, cluster *api.ClusterInfo,
) ([]string, error) {
	if !slices.ContainsFunc(services, func(service *api.ServiceSpec) bool { return slices.ContainsFunc(service.Task.Ports, lacksNumber) }) {
		return nil, nil
	}
	all, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
	if err != nil {
		return nil, err
	}
	freeNumbers := listFreePortNumbers(slices.Concat(services, lo.Map(all.Services, func(info *api.ServiceInfo, _ int) *api.ServiceSpec { return info.Spec })))
	// A key with a prefix sees only its own services, so two such keys must not begin with the same number.
	rand.Shuffle(len(freeNumbers), func(i, j int) { freeNumbers[i], freeNumbers[j] = freeNumbers[j], freeNumbers[i] })
	return publishUnnumberedPorts(services, deployed, cluster, freeNumbers)
}

func listFreePortNumbers(services []*api.ServiceSpec) []uint32 {
	var used []uint32
	for _, service := range services {
		for _, port := range service.GetTask().GetPorts() {
			used = append(used, port.Ingress, port.Published)
		}
	}
	return lo.Without(lo.RangeFrom(uint32(firstDynamicPort), lastDynamicPort-firstDynamicPort+1), used...)
}

// publishUnnumberedPorts takes numbers from freeNumbers only for new services of containers, so a redeploy opens no closed port.
func publishUnnumberedPorts(services []*api.ServiceSpec, deployed []*api.ServiceInfo, cluster *api.ClusterInfo, freeNumbers []uint32) (notices []string, _ error) {
	deployedByName := lo.KeyBy(deployed, func(info *api.ServiceInfo) string { return info.GetSpec().GetName() })
	for _, service := range services {
		task, current := service.Task, deployedByName[service.Name].GetSpec().GetTask()
		isPublishable := task.SelectsContainers(current, cluster.GetFleet().GetContainerWorkers()) && !task.GetContainer().GetHostNetwork()
		for _, port := range task.Ports {
			if !lacksNumber(port) {
				continue
			}
			earlier, wasPublished := lo.Find(current.GetPorts(), func(other *api.Port) bool {
				return other.Target == port.Target && other.Protocol == port.Protocol && firstDynamicPort <= other.Ingress && other.Ingress <= lastDynamicPort &&
					!slices.ContainsFunc(task.Ports, func(stated *api.Port) bool {
						return stated.Ingress == other.Ingress && stated.Protocol == other.Protocol
					})
			})
			switch {
			case isPublishable && wasPublished && !slices.ContainsFunc(current.Ports, port.EqualVT):
				port.Ingress = earlier.Ingress
			case !isPublishable || current != nil:
				notices = append(notices, fmt.Sprintf("port %d of %s is not published, because it states no published number", port.Target, service.Name))
			case len(freeNumbers) == 0:
				return nil, fmt.Errorf("port %d of %s states no published number, and none from %d to %d is free", port.Target, service.Name, firstDynamicPort, lastDynamicPort)
			default:
				port.Ingress, freeNumbers = freeNumbers[0], freeNumbers[1:]
				notices = append(notices, fmt.Sprintf("port %d of %s is published as port %d of every worker", port.Target, service.Name, port.Ingress))
			}
		}
	}
	return notices, nil
}
