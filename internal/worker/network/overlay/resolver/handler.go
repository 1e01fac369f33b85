package resolver

import (
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/quorate/quorate/internal/wire/directory"
)

// handler responds to each task with the names of its own networks, and forwards other names.
type handler struct {
	files       Files
	listServers func() []string

	mutex sync.Mutex
	table *Table
	// tableFile stays open, so that no later table can have its inode number.
	tableFile   *os.File
	queryCounts map[netip.Addr]int
}

func newHandler(files Files, listServers func() []string) *handler {
	return &handler{files: files, listServers: listServers, table: &Table{}, queryCounts: map[netip.Addr]int{}}
}

func listSystemServers() (servers []string) {
	if config, err := dns.ClientConfigFromFile("/etc/resolv.conf"); err == nil {
		for _, host := range config.Servers {
			servers = append(servers, net.JoinHostPort(host, config.Port))
		}
	}
	return servers
}

// loadTable returns the newest table that could be read.
func (h *handler) loadTable() *Table {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	loaded, _ := h.tableFile.Stat()
	if current, err := os.Stat(h.files.getTablePath()); err != nil || os.SameFile(current, loaded) {
		return h.table
	}
	if file, err := os.Open(h.files.getTablePath()); err == nil {
		_ = h.tableFile.Close()
		h.tableFile = file
		if table := new(Table); json.NewDecoder(file).Decode(table) == nil && table.FormatVersion == tableVersion {
			h.table = table
		}
	}
	return h.table
}

func (h *handler) countQuery(source netip.Addr, delta int) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queryCounts[source] += delta
	return h.queryCounts[source]
}

// ServeDNS implements dns.Handler. The server passes on only queries with one question.
func (h *handler) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	source, _ := netip.ParseAddrPort(writer.RemoteAddr().String())
	protocol, response := writer.RemoteAddr().Network(), new(dns.Msg).SetRcode(query, dns.RcodeRefused)
	if client, found := h.loadTable().Clients[source.Addr()]; found && len(query.Question) == 1 {
		if h.countQuery(source.Addr(), 1) <= maxClientQueries {
			response = h.buildResponse(client, query, protocol)
		}
		h.countQuery(source.Addr(), -1)
	}
	if protocol == "udp" {
		size := dns.MinMsgSize
		if options := query.IsEdns0(); options != nil {
			size = int(options.UDPSize())
		}
		response.Truncate(size)
	}
	// The client repeats a query whose response is lost.
	_ = writer.WriteMsg(response)
}

func (h *handler) buildResponse(client Client, query *dns.Msg, protocol string) *dns.Msg {
	question := query.Question[0]
	name, selectsTasks := strings.CutPrefix(strings.ToLower(strings.TrimSuffix(question.Name, ".")), "tasks.")
	found, isCertain := h.findName(client, name)
	response := new(dns.Msg).SetReply(query)
	response.RecursionAvailable = true
	switch addresses := found.Services; {
	case len(addresses) > 0:
		if selectsTasks {
			addresses = found.Tasks
		}
		if response.Authoritative = true; question.Qtype == dns.TypeA {
			for _, index := range rand.Perm(len(addresses)) {
				header := dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: recordTTL}
				response.Answer = append(response.Answer, &dns.A{Hdr: header, A: addresses[index].AsSlice()})
			}
		}
	case !isCertain && !strings.Contains(name, "."):
		response.Rcode = dns.RcodeServerFailure
	case client.IsInternal:
		response.Rcode = dns.RcodeNameError
	case client.HasOwnServers:
		response.Rcode = dns.RcodeRefused
	default:
		response.Rcode = dns.RcodeServerFailure
		for _, server := range h.listServers() {
			forwarded, _, err := (&dns.Client{Net: protocol, Timeout: upstreamTimeout}).Exchange(query, server)
			if err == nil && forwarded.Rcode != dns.RcodeServerFailure && forwarded.Rcode != dns.RcodeRefused {
				return forwarded
			}
		}
	}
	return response
}

// findName returns the addresses of name on the first of the client's networks that is known to have it. If none is, it
// waits for the networks that the agent is still fetching. isCertain is false if that wait has timed out.
func (h *handler) findName(client Client, name string) (_ Addresses, isCertain bool) {
	for startedAt := time.Now(); name != ""; time.Sleep(pollInterval) {
		table, mustWait := h.loadTable(), false
		var pending []string
		for _, scope := range client.Networks {
			if network := table.Networks[scope]; network != nil {
				addresses, isKnown := network.Names[name]
				if len(addresses.Services) > 0 {
					// The client may keep the address, so the agent must follow the name if the network becomes large.
					_, _ = h.files.addRequest(directory.Selection{Scope: scope, Name: name})
					return addresses, true
				}
				if !isKnown && !network.IsComplete {
					pending = append(pending, scope)
				}
			}
		}
		for _, scope := range pending {
			requestedAt, err := startedAt, error(nil)
			if table.Networks[scope].IsLarge {
				requestedAt, err = h.files.addRequest(directory.Selection{Scope: scope, Name: name})
			}
			mustWait = mustWait || err == nil && max(time.Since(requestedAt), time.Since(startedAt)) < pendingTimeout
		}
		if !mustWait {
			return Addresses{}, len(pending) == 0
		}
	}
	return Addresses{}, true
}
