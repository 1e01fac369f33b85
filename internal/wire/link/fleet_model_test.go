package link_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// The model has the links and the handshake queues of four sites, each with a manager and eight concentrators on four machines. Its
// rates are those of referenceWorkerCount workers, scaled to the fleet of the test.
const (
	referenceWorkerCount = 100_000
	// A link delivers linkPacketsPerSecond from the workers. Above that it drops the excess, and as large a share of the responses.
	linkPacketsPerSecond = 40_000
	// A dial sends its SYN every second, and then two flights of flightPackets each.
	flightPackets = 3
	// These are the handshakes of one process in a second.
	concentratorHandshakeRate, managerHandshakeRate = 600, 2000
	maxDirectStreams                                = 10_000
	modelRoundTrip                                  = 40 * time.Millisecond
)

// modelLink is the network interface of one machine.
type modelLink struct {
	capacity float64
	// offered holds the number of packets in each second.
	offered map[int64]int
}

// modelServer is a manager or a concentrator.
type modelServer struct {
	site                        *modelSite
	link                        *modelLink
	handshakeTime, queueTimeout time.Duration
	idleAt                      time.Time
	dialCount, handshakeCount   int
	state                       serverState
	// running ends with the server's streams.
	running context.Context
	stop    context.CancelFunc
}

type serverState int

const (
	stateRunning serverState = iota
	stateStopped
	stateUnreachable
)

type modelSite struct {
	key               certificate.PublicKey
	manager           *modelServer
	concentrators     []*modelServer
	addresses         []string
	directStreamCount int
}

type fleetModel struct {
	linktest.Network
	scale float64

	mutex   sync.Mutex
	random  *rand.Rand
	sites   [certificate.ManagerCount]modelSite
	servers map[string]*modelServer
}

func newFleetModel(ctx context.Context, epoch *linktest.Epoch, workerCount int) *fleetModel {
	m := &fleetModel{scale: float64(workerCount) / referenceWorkerCount, random: rand.New(rand.NewPCG(80, 1)), servers: map[string]*modelServer{}}
	newLink := func() *modelLink {
		return &modelLink{capacity: m.scale * linkPacketsPerSecond, offered: map[int64]int{}}
	}
	for index := range m.sites {
		site := &m.sites[index]
		addServer := func(address string, link *modelLink, handshakeRate float64, queueTimeout time.Duration) *modelServer {
			server := &modelServer{site: site, link: link, handshakeTime: time.Duration(float64(time.Second) / (m.scale * handshakeRate)), queueTimeout: queueTimeout}
			server.running, server.stop = context.WithCancel(ctx)
			m.servers[address] = server
			return server
		}
		site.key, site.manager = epoch.SigningKeys[index].Public(), addServer(epoch.GetAddress(index), newLink(), managerHandshakeRate, 4*time.Second)
		for machine := range 4 {
			link := newLink()
			for port := range 2 {
				address := fmt.Sprintf("concentrator-%d-%d:%d", index, machine, port)
				site.addresses = append(site.addresses, address)
				site.concentrators = append(site.concentrators, addServer(address, link, concentratorHandshakeRate, 3*time.Second))
			}
		}
	}
	return m
}

// setState also ends the streams of servers, unless state is stateRunning.
func (m *fleetModel) setState(ctx context.Context, state serverState, servers ...*modelServer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, server := range servers {
		if server.state = state; state != stateRunning {
			server.stop()
			server.running, server.stop = context.WithCancel(ctx)
		}
	}
}

// exchangePackets repeats packetCount packets every second until they have a response. It returns the state of server then.
func (m *fleetModel) exchangePackets(ctx context.Context, server *modelServer, packetCount int) (serverState, error) {
	for {
		m.mutex.Lock()
		state, second, isDelivered := server.state, time.Now().Unix(), false
		if link := server.link; state != stateUnreachable {
			link.offered[second] += packetCount
			share := link.capacity / float64(max(link.offered[second-1], link.offered[second]))
			isDelivered = m.random.Float64() < share*share
		}
		m.mutex.Unlock()
		delay := time.Second
		if isDelivered {
			delay = modelRoundTrip
		}
		if err := wait.Sleep(ctx, delay); err != nil || isDelivered {
			return state, err
		}
	}
}

// Dial implements transport.Network. A forwarder takes the handshake, and refuses the worker.
func (m *fleetModel) Dial(ctx context.Context, address string, channel transport.Channel, _ *certificate.PrivateKey) (transport.Stream, error) {
	m.mutex.Lock()
	server := m.servers[address]
	server.dialCount++
	m.mutex.Unlock()
	if state, err := m.exchangePackets(ctx, server, 1); err != nil {
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	} else if state == stateStopped {
		return nil, syscall.ECONNREFUSED
	}
	_, err := m.exchangePackets(ctx, server, flightPackets)
	if err == nil {
		err = m.waitForHandshake(ctx, server)
	}
	if err == nil {
		_, err = m.exchangePackets(ctx, server, flightPackets)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", transport.ErrHandshakeDropped, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	opened := &modelStream{model: m, server: server, isForward: channel == transport.ChannelForward}
	opened.ctx, opened.cancel = context.WithCancel(server.running)
	return opened, nil
}

// waitForHandshake costs server a handshake even if ctx ends first.
func (m *fleetModel) waitForHandshake(ctx context.Context, server *modelServer) error {
	m.mutex.Lock()
	delay, err := max(time.Until(server.idleAt), 0), error(nil)
	if delay > server.queueTimeout {
		delay, err = server.queueTimeout, io.EOF
	} else {
		server.idleAt = time.Now().Add(delay + server.handshakeTime)
		server.handshakeCount++
	}
	m.mutex.Unlock()
	return cmp.Or(wait.Sleep(ctx, delay), err)
}

// modelStream carries only the greeting.
type modelStream struct {
	transport.Stream
	model                        *fleetModel
	server                       *modelServer
	ctx                          context.Context
	cancel                       context.CancelFunc
	isForward, isCountedAsDirect bool
	welcome                      *streampb.Welcome
}

func (s *modelStream) PeerKey() certificate.PublicKey { return s.server.site.key }

func (s *modelStream) Send(message api.Message) {
	s.model.mutex.Lock()
	defer s.model.mutex.Unlock()
	site := s.server.site
	switch s.welcome = (&streampb.Welcome{ConcentratorAddresses: site.addresses}); {
	case s.isForward:
		s.welcome.Refusal = "the rate of forwarded connections is exceeded"
	case s.server != site.manager:
	case message.(*streampb.Hello).HasTriedConcentrators && float64(site.directStreamCount) < s.model.scale*maxDirectStreams:
		s.isCountedAsDirect = true
		site.directStreamCount++
	default:
		s.welcome.IsReferral = true
	}
}

func (s *modelStream) Receive(message api.Message) error {
	if welcome := s.welcome; welcome != nil {
		s.welcome = nil
		return message.UnmarshalVT(api.Encode(welcome))
	}
	<-s.ctx.Done()
	return io.EOF
}

func (s *modelStream) Close() {
	s.cancel()
	s.model.mutex.Lock()
	defer s.model.mutex.Unlock()
	if s.isCountedAsDirect {
		s.isCountedAsDirect = false
		s.server.site.directStreamCount--
	}
}
