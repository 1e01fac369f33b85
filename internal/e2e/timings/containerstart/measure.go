package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"time"

	"github.com/miekg/dns"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

const (
	// The first smallReplicaCount containers of each system are not measured.
	smallReplicaCount = 4
	largeReplicaCount = 60
	stepTimeout       = 3 * time.Minute
	// requestTimeout bounds a request to a replica. One that times out is repeated.
	requestTimeout = 100 * time.Millisecond
	pollInterval   = 10 * time.Millisecond
)

type measurement struct {
	engine  *dockertest.Engine
	systems []*system
	// announcements receives the time at which each new container's program has connected to this one.
	announcements <-chan time.Time
}

// receiveAnnouncements serves url on an address that it adds to the private namespace.
func receiveAnnouncements() (_ <-chan time.Time, url string, _ error) {
	const host = "192.0.2.1"
	if output, err := exec.Command("ip", "address", "add", host+"/32", "dev", "lo").CombinedOutput(); err != nil {
		return nil, "", fmt.Errorf("add the address %s: %w: %s", host, err, output)
	}
	listener, err := net.Listen("tcp4", host+":0")
	if err != nil {
		return nil, "", err
	}
	announcements := make(chan time.Time, largeReplicaCount)
	go func() {
		// The listener lasts as long as the process.
		_ = http.Serve(
			listener,
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) { announcements <- time.Now() }),
		)
	}()
	return announcements, "http://" + listener.Addr().String(), nil
}

func (m *measurement) waitForAnnouncement() (time.Time, error) {
	select {
	case announcedAt := <-m.announcements:
		return announcedAt, nil
	case <-time.After(stepTimeout):
		return time.Time{}, fmt.Errorf("no container has connected within %v", stepTimeout)
	}
}

// measureStarts asks for one more container about once a second. The systems take turns in a random order, so that each
// sees the same number of containers on the engine.
func (m *measurement) measureStarts(ctx context.Context, sampleCount int) error {
	requestedAt := time.Now()
	for replicaCount := 1; replicaCount <= smallReplicaCount+sampleCount; replicaCount++ {
		for _, index := range rand.Perm(len(m.systems)) {
			// The jitter keeps the requests out of phase with the systems' timers.
			if err := wait.Sleep(
				ctx,
				max(900*time.Millisecond-time.Since(requestedAt), 0)+rand.N(200*time.Millisecond),
			); err != nil {
				return err
			}
			s := m.systems[index]
			var err error
			if requestedAt, err = s.scale(ctx, replicaCount); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			announcedAt, err := m.waitForAnnouncement()
			if err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			if replicaCount > smallReplicaCount {
				s.startLatencies = append(s.startLatencies, announcedAt.Sub(requestedAt))
			}
		}
	}
	return nil
}

func (m *measurement) measureScaleOuts(ctx context.Context, count int) error {
	for range count {
		for _, s := range m.systems {
			if err := m.measureScaleOut(ctx, s); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
		}
	}
	return nil
}

// scaleIn returns when each system has smallReplicaCount containers, and none that has exited.
func (m *measurement) scaleIn(ctx context.Context) error {
	for _, s := range m.systems {
		if _, err := s.scale(ctx, smallReplicaCount); err != nil {
			return err
		}
	}
	err := wait.UntilNil(ctx, 200*time.Millisecond, func() error {
		listed, err := m.engine.ContainerList(ctx, client.ContainerListOptions{All: true})
		if expected := len(m.systems) * smallReplicaCount; err == nil && len(listed.Items) != expected {
			err = fmt.Errorf("the engine has %d containers, expected %d", len(listed.Items), expected)
		}
		return err
	})
	// The kernel removes their namespaces in the background.
	return errors.Join(err, wait.Sleep(ctx, time.Second))
}

// measureScaleOut lets one replica resolve tasks.NAME and connect to each result, until it has reached every replica.
func (m *measurement) measureScaleOut(ctx context.Context, s *system) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := m.scaleIn(ctx); err != nil {
		return err
	}
	namespace, err := m.findCaller(ctx, s)
	if err != nil {
		return err
	}
	requestedAt, err := s.scale(ctx, largeReplicaCount)
	if err != nil {
		return err
	}
	responders := map[string]bool{}
	err = dockertest.RunInNetworkNamespace(namespace, func() error {
		return wait.Until(ctx, pollInterval, func() bool {
			for _, address := range resolveTasks() {
				if !responders[address] && canConnect(address) {
					responders[address] = true
				}
			}
			return len(responders) == largeReplicaCount
		})
	})
	s.scaleOutMs = append(s.scaleOutMs, time.Since(requestedAt).Milliseconds())
	for index := smallReplicaCount; index < largeReplicaCount && err == nil; index++ {
		_, err = m.waitForAnnouncement()
	}
	if err != nil {
		return fmt.Errorf("%d replicas have responded: %w", len(responders), err)
	}
	return nil
}

// findCaller returns the network namespace of a replica of s.
func (m *measurement) findCaller(ctx context.Context, s *system) (string, error) {
	listed, err := m.engine.ContainerList(
		ctx,
		client.ContainerListOptions{Filters: client.Filters{}.Add("label", systemLabel+"="+s.name)},
	)
	if err != nil || len(listed.Items) == 0 {
		return "", errors.Join(errors.New("no replica is listed"), err)
	}
	inspected, err := m.engine.ContainerInspect(ctx, listed.Items[0].ID, client.ContainerInspectOptions{})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("/proc/%d/ns/net", inspected.Container.State.Pid), nil
}

// resolveTasks returns nothing after a failure.
func resolveTasks() (addresses []string) {
	query := new(dns.Msg).SetQuestion("tasks."+serviceName+".", dns.TypeA).SetEdns0(dns.DefaultMsgSize, false)
	response, _, err := (&dns.Client{Timeout: requestTimeout}).Exchange(query, "127.0.0.11:53")
	for index := 0; err == nil && index < len(response.Answer); index++ {
		addresses = append(addresses, dns.Field(response.Answer[index], 1))
	}
	return addresses
}

func canConnect(address string) bool {
	connection, err := net.DialTimeout("tcp4", address+":80", requestTimeout)
	return err == nil && connection.Close() == nil
}
