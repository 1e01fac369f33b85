package resolver

import (
	"errors"
	"net"
	"time"

	"github.com/miekg/dns"
)

func listSystemServers() (servers []string) {
	if config, err := dns.ClientConfigFromFile("/etc/resolv.conf"); err == nil {
		for _, host := range config.Servers {
			servers = append(servers, net.JoinHostPort(host, config.Port))
		}
	}
	return servers
}

// exchangeQuery accepts a response of any size, whereas dns.Client reads only as many bytes as query allows.
func exchangeQuery(query *dns.Msg, protocol, server string) (*dns.Msg, error) {
	deadline := time.Now().Add(upstreamTimeout)
	connection, err := dns.DialTimeout(protocol, server, upstreamTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	connection.UDPSize = dns.MaxMsgSize
	if err := errors.Join(connection.SetDeadline(deadline), connection.WriteMsg(query)); err != nil {
		return nil, err
	}
	for {
		if response, err := connection.ReadMsg(); err != nil || response.Id == query.Id {
			return response, err
		}
	}
}

// forwardQuery returns the first usable response of servers, or nil. It asks each server when the previous one has
// failed or is slow, and still accepts a slow one's response.
func forwardQuery(query *dns.Msg, protocol string, servers []string) *dns.Msg {
	responses := make(chan *dns.Msg, len(servers))
	for pendingCount := 0; pendingCount > 0 || len(servers) > 0; {
		var nextServerDue <-chan time.Time
		if len(servers) > 0 {
			server, copied := servers[0], query.Copy()
			servers, pendingCount, nextServerDue = servers[1:], pendingCount+1, time.After(upstreamDelay)
			go func() {
				response, err := exchangeQuery(copied, protocol, server)
				if err != nil || response.Rcode == dns.RcodeServerFailure || response.Rcode == dns.RcodeRefused {
					response = nil
				}
				responses <- response
			}()
		}
		select {
		case response := <-responses:
			if response != nil {
				return response
			}
			pendingCount--
		case <-nextServerDue:
		}
	}
	return nil
}
