package overlay

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// syntheticFleet builds the views of worker 0, whose 10 networks have 5 services of 50 replicas each.
type syntheticFleet struct {
	settings *api.NetworkSettings
	routes   []*workerpb.DirectoryRoute
	random   *rand.Rand
	// services holds the endpoints of each service, and view is derived from it.
	services [50][]*workerpb.DirectoryEndpoint
	view     discovery.View
}

func newSyntheticFleet(workerCount int, ownTunnel *api.WorkerTunnel, hasRoutesOnDemand bool) *syntheticFleet {
	f := &syntheticFleet{
		settings: &api.NetworkSettings{AddressRange: testRange, Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD, HasRoutesOnDemand: hasRoutesOnDemand},
		random:   rand.New(rand.NewPCG(1, 2)), view: discovery.View{},
	}
	for index := range workerCount {
		key := getSyntheticKey(index)
		f.routes = append(f.routes, &workerpb.DirectoryRoute{
			WorkerIndex: uint32(index), Address: ConvertAddress(127<<24 | 1<<20 + uint32(index)).String(),
			KeyPrefix: key[:directory.KeyPrefixLength], Tunnel: &api.WorkerTunnel{PublicKey: key[:], Port: 9, SendsTaskNumbers: true},
		})
	}
	f.routes[0].Tunnel = ownTunnel
	if hasRoutesOnDemand {
		f.setLeaf(routesSelection, 0, api.Encode(&workerpb.DirectoryRoutes{Settings: f.settings}))
		f.setLeaf(directory.Selection{Scope: directory.WorkersScope, Name: directory.FormatRouteName(f.routes[0].KeyPrefix)}, 0, api.Encode(f.routes[0]))
	}
	for group := 0; !hasRoutesOnDemand && group*32 < workerCount; group++ {
		f.publishGroup(group)
	}
	for service := range f.services {
		f.services[service] = lo.Times(50, func(int) *workerpb.DirectoryEndpoint { return f.placeEndpoint() })
		f.publishService(service)
	}
	return f
}

func getSyntheticKey(index int) certificate.PublicKey {
	return certificate.PublicKey(certificate.HashTagged("test", fmt.Append(nil, index)))
}

func (f *syntheticFleet) setLeaf(selection directory.Selection, id int, value []byte) {
	content := f.view[selection].Set(directory.EncodeID(uint64(id)), value, nil)
	content.Seal(0)
	f.view = lo.Assign(f.view, discovery.View{selection: content})
}

func (f *syntheticFleet) publishGroup(group int) {
	routes := lo.Slice(f.routes, 32*group, 32*group+32)
	for _, route := range routes {
		directory.SetSubnets(route, route.WorkerIndex, f.settings, 0)
	}
	f.setLeaf(routesSelection, group, api.Encode(&workerpb.DirectoryRoutes{Routes: routes, Settings: f.settings}))
}

func (f *syntheticFleet) placeEndpoint() *workerpb.DirectoryEndpoint {
	index := 1 + f.random.IntN(len(f.routes)-1)
	endpoint := &workerpb.DirectoryEndpoint{Address: getTaskAddress(index, 2+f.random.IntN(1000))}
	if f.settings.HasRoutesOnDemand {
		endpoint.Route = api.Encode(f.routes[index])
	}
	return endpoint
}

func (f *syntheticFleet) publishService(service int) {
	f.view = setService(f.view, fmt.Sprint("network-", service/5), 1+service, f.services[service]...)
	delete(f.view, ingressSelection)
}

// BenchmarkRoutes measures the processor time of one router, with that of the programs that it runs. A poll replaces 20
// endpoints. The other workers do not exist.
func BenchmarkRoutes(b *testing.B) {
	dockertest.RequireIsolation(b)
	for _, workerCount := range []int{2000, 20_000, 100_000} {
		for _, layout := range []string{"mesh", "demand"} {
			b.Run(fmt.Sprint(workerCount, "/", layout), func(b *testing.B) {
				if layout == "mesh" && workerCount > 1<<16 {
					b.Skip("wireguard-go has at most 65,536 peers")
				}
				router := lo.Must(Open(Config{Owner: "0123456789ab", Directory: b.TempDir(), Logger: slog.Default()}))
				defer func() { require.NoError(b, router.RemoveAll(context.Background())) }()
				f := newSyntheticFleet(workerCount, router.GetTunnel(), layout == "demand")
				measure := func(name string, count int, isCheck bool, change func()) {
					var total time.Duration
					for range count {
						change()
						initialTime := getProcessorTime()
						if !isCheck {
							router.ApplyView(getSyntheticKey(0), f.view)
							router.checkHeldRoutesAt(time.Now().Add(time.Hour))
						}
						require.NoError(b, router.update(b.Context(), isCheck))
						total += getProcessorTime() - initialTime
					}
					b.ReportMetric(total.Seconds()*1000/float64(count), name+"-cpu-ms")
				}
				measure("first", 1, false, func() {})
				b.ReportMetric(float64(len(router.path.peers.ordered)), "peers")
				require.Nil(b, router.path.problems.getMostSevere(time.Now().Add(time.Hour)))
				require.NoError(b, router.update(b.Context(), true))
				measure("check", 10, true, func() {})
				replaceEndpoints := func() {
					for range 4 {
						service := f.random.IntN(len(f.services))
						f.services[service] = append(f.services[service][5:], lo.Times(5, func(int) *workerpb.DirectoryEndpoint { return f.placeEndpoint() })...)
						f.publishService(service)
					}
				}
				measure("poll", 10, false, replaceEndpoints)
				measure("check-after-poll", 10, true, func() {
					replaceEndpoints()
					router.ApplyView(getSyntheticKey(0), f.view)
					require.NoError(b, router.update(b.Context(), false))
				})
				if layout == "mesh" {
					measure("moved-worker", 3, false, func() {
						f.routes[1].Tunnel = &api.WorkerTunnel{PublicKey: f.routes[1].Tunnel.PublicKey, Port: f.routes[1].Tunnel.Port + 1}
						f.publishGroup(0)
					})
				}
			})
		}
	}
}
