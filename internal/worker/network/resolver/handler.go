package resolver

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/directory"
)

// FormatTaskName returns the name that a task has on its networks. It is also the task's default host name.
func FormatTaskName(taskID uint64) string { return "task-" + strconv.FormatUint(taskID, 10) }

// FormatPointerName returns the name of the PTR record of address.
func FormatPointerName(address netip.Addr) string {
	name, _ := dns.ReverseAddr(address.String())
	return strings.TrimSuffix(name, ".")
}

// handler responds to each task with the names of its own networks, and forwards other names.
type handler struct {
	directory   Directory
	listServers func() []string

	mutex       sync.Mutex
	queryCounts map[queryClass]int
}

// queryClass holds the queries that share a limit. Those that wait for an upstream server have their own, so that its
// outage does not affect service names.
type queryClass struct {
	source      netip.Addr
	isForwarded bool
}

func newHandler(directory Directory, listServers func() []string) *handler {
	return &handler{directory: directory, listServers: listServers, queryCounts: map[queryClass]int{}}
}

func (h *handler) countQuery(class queryClass, delta int) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queryCounts[class] += delta
	return h.queryCounts[class]
}

// runLimited returns the result of respond, or a refusal of query if class has maxClientQueries in progress.
func (h *handler) runLimited(class queryClass, query *dns.Msg, respond func() *dns.Msg) *dns.Msg {
	defer h.countQuery(class, -1)
	if h.countQuery(class, 1) > maxClientQueries {
		return new(dns.Msg).SetRcode(query, dns.RcodeRefused)
	}
	return respond()
}

// ServeDNS implements dns.Handler.
func (h *handler) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	sender, _ := netip.ParseAddrPort(writer.RemoteAddr().String())
	source, protocol := sender.Addr(), writer.RemoteAddr().Network()
	response := new(dns.Msg).SetRcode(query, dns.RcodeRefused)
	var client Client
	if len(query.Question) == 1 && h.directory.readRecord(GetClientKey(source), &client) {
		response = h.runLimited(queryClass{source, false}, query, func() *dns.Msg { return h.buildResponse(source, client, query) })
	}
	if response == nil {
		response = h.runLimited(queryClass{source, true}, query, func() *dns.Msg { return h.fetchResponse(client, query, protocol) })
		// The upstream server has chosen the size. One that exceeds the query's limit may have no TCP to fall back to.
		response.Compress = true
	} else if protocol == "udp" {
		size := dns.MinMsgSize
		if options := query.IsEdns0(); options != nil {
			size = int(options.UDPSize())
		}
		response.Truncate(size)
	}
	// The client repeats a query whose response is lost.
	_ = writer.WriteMsg(response)
}

// buildResponse returns nil if query must be forwarded.
func (h *handler) buildResponse(source netip.Addr, client Client, query *dns.Msg) *dns.Msg {
	question := query.Question[0]
	name := strings.ToLower(strings.TrimSuffix(question.Name, "."))
	found, isCertain := h.findAnswer(client.Networks, name)
	response := new(dns.Msg).SetReply(query)
	response.RecursionAvailable = true
	if found != nil && found.isAmbiguous {
		response.Rcode = dns.RcodeServerFailure
		return response
	}
	if found != nil {
		response.Authoritative, response.Answer = true, found.listRecords(question)
		return response
	}
	// A task counts as internal until its networks have been fetched, for which findAnswer may have waited.
	if client.IsInternal {
		var current Client
		client.IsInternal = !h.directory.readRecord(GetClientKey(source), &current) || current.IsInternal
	}
	switch {
	case !isCertain && (client.IsInternal || !strings.Contains(name, ".")):
		response.Rcode = dns.RcodeServerFailure
	case client.IsInternal:
		response.Rcode = dns.RcodeNameError
	case client.HasNextServer:
		response.Rcode = dns.RcodeRefused
	default:
		return nil
	}
	return response
}

func (h *handler) fetchResponse(client Client, query *dns.Msg, protocol string) *dns.Msg {
	response := forwardQuery(query, protocol, h.listUpstreams(client))
	if response == nil {
		response = new(dns.Msg).SetRcode(query, dns.RcodeServerFailure)
		response.RecursionAvailable = true
	}
	return response
}

func (h *handler) listUpstreams(client Client) (servers []string) {
	if len(client.Servers) == 0 {
		return h.listServers()
	}
	for _, server := range client.Servers {
		servers = append(servers, netip.AddrPortFrom(server, Port).String())
	}
	return servers
}

// answer is the content of a name that exists.
type answer struct {
	addresses []netip.Addr
	pointer   string
	// isPartial is set if a pending name may have further addresses.
	isPartial bool
	// scope is the network that has the name. It is empty if no other network can take precedence.
	scope string
	// serviceName is the NAME of a query for NAME, tasks.NAME or peers.NAME. It is empty if the query names a network or a task.
	serviceName string
	// mayBeHidden is set if anything that the lookup has read is pending on a network that precedes scope. isAmbiguous is set if that
	// includes serviceName, which may belong to another service there.
	mayBeHidden, isAmbiguous bool
}

func (a *answer) listRecords(question dns.Question) (records []dns.RR) {
	header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: dns.ClassINET, Ttl: recordTTL}
	switch {
	case question.Qtype == dns.TypePTR && a.pointer != "":
		records = append(records, &dns.PTR{Hdr: header, Ptr: dns.Fqdn(a.pointer)})
	case question.Qtype == dns.TypeA:
		for _, index := range rand.Perm(len(a.addresses)) {
			records = append(records, &dns.A{Hdr: header, A: a.addresses[index].AsSlice()})
		}
	}
	return records
}

// findAnswer returns nil if name is on none of networks. It waits for what the agent is still fetching. isCertain is
// false if that wait has timed out.
func (h *handler) findAnswer(networks []string, name string) (_ *answer, isCertain bool) {
	for startedAt := time.Now(); name != ""; time.Sleep(pollInterval) {
		l := lookup{directory: h.directory, networks: networks}
		found := l.findAnswer(name)
		if (found != nil && !found.isPartial && !found.mayBeHidden) || len(l.pending) == 0 {
			return found, true
		}
		mustWait := false
		for _, missing := range l.pending {
			requestedAt, err := startedAt, error(nil)
			if missing.Name != "" {
				requestedAt, err = h.directory.AddRequest(missing)
			}
			mustWait = mustWait || (err == nil && max(time.Since(requestedAt), time.Since(startedAt)) < pendingTimeout)
		}
		if !mustWait {
			return found, false
		}
	}
	return nil, true
}

// lookup is one pass over the records of a task's networks.
type lookup struct {
	directory Directory
	networks  []string
	// pending holds the networks, and the names of large networks, that the agent has not fetched.
	pending []directory.Selection
}

// findAnswer looks name up on all networks, and then as NAME.NETWORK on that network alone.
func (l *lookup) findAnswer(name string) *answer {
	found, hosts := l.findUnqualified(name)
	for _, network := range l.networks {
		suffix, _ := directory.ParseScope(network)
		if prefix, isQualified := strings.CutSuffix(name, "."+strings.ToLower(suffix)); isQualified && found == nil {
			single := lookup{directory: l.directory, networks: []string{network}}
			var qualifiedHosts []netip.Addr
			if found, qualifiedHosts = single.findUnqualified(prefix); found != nil {
				found.serviceName = ""
			}
			if l.pending = append(l.pending, single.pending...); len(hosts) == 0 {
				hosts = qualifiedHosts
			}
		}
	}
	// A deployer chooses any host name, so it must hide no other kind of name.
	if found == nil && len(hosts) > 0 && len(l.pending) == 0 {
		return &answer{addresses: hosts}
	}
	if found != nil {
		earlierScopes := l.networks[:max(slices.Index(l.networks, found.scope), 0)]
		for _, missing := range l.pending {
			if slices.Contains(earlierScopes, missing.Scope) {
				found.mayBeHidden = true
				found.isAmbiguous = found.isAmbiguous || found.serviceName != "" && (missing.Name == "" || missing.Name == found.serviceName)
			}
		}
	}
	return found
}

// findUnqualified returns the answer for the name of a service or a task, or else the tasks with name as their host name.
func (l *lookup) findUnqualified(name string) (_ *answer, hosts []netip.Addr) {
	record, scope := l.findName(name)
	if len(record.Services) > 0 {
		return &answer{addresses: record.Services, scope: scope, serviceName: name}, nil
	}
	hosts = record.Hosts
	if label, service, _ := strings.Cut(name, "."); service != "" && (label == "tasks" || label == "peers") {
		record, scope = l.findName(service)
		pendingCount := len(l.pending)
		record = l.mergeTasks(service, record)
		isPartial := len(l.pending) > pendingCount
		switch {
		case len(record.Services) == 0:
		case label == "tasks":
			return &answer{addresses: record.Tasks, isPartial: isPartial, scope: scope, serviceName: service}, nil
		default:
			return &answer{addresses: record.Peers, isPartial: isPartial, scope: scope, serviceName: service}, nil
		}
	}
	for _, network := range l.networks {
		var task Name
		if l.directory.readRecord(GetTaskKey(network, name), &task) {
			// An address belongs to one task on all networks, whereas a service can have an alias such as task-7.
			return &answer{addresses: task.Hosts, pointer: task.Pointer, scope: lo.Ternary(task.Pointer == "", network, "")}, nil
		}
	}
	return nil, hosts
}

// mergeTasks returns first with the tasks that its services have under name on all networks. Those differ while an update
// changes the networks of a service.
func (l *lookup) mergeTasks(name string, first Name) Name {
	if len(first.ByService) == 0 || len(l.networks) == 1 {
		return first
	}
	merged := map[netip.Addr]ServiceTasks{}
	for _, scope := range l.networks {
		record := l.readName(scope, name)
		for service := range first.ByService {
			all, part := merged[service], record.ByService[service]
			if part.IsServing && !all.IsServing {
				all.Tasks, all.IsServing = nil, true
			}
			if part.IsServing == all.IsServing {
				all.Tasks = lo.Union(all.Tasks, part.Tasks)
			}
			all.Peers = lo.Union(all.Peers, part.Peers)
			merged[service] = all
		}
	}
	first.ByService = merged
	first.CombineServices()
	return first
}

// readName returns the record of name on the network scope, which is empty if it is pending or does not exist.
func (l *lookup) readName(scope, name string) (record Name) {
	if !directory.CanHaveName(scope, name) {
		// Guests that make their scope large must not delay the members' queries for other domains.
		return record
	}
	var network, laterNetwork Network
	selection := directory.Selection{Scope: scope, Name: name}
	isFetched := l.directory.readRecord(GetNetworkKey(scope), &network)
	isKnown := l.directory.readRecord(GetNameKey(scope, name), &record)
	switch {
	case len(record.Services)+len(record.Hosts) > 0 || isKnown && network.IsLarge:
		// The client may keep the address, so the agent must follow the name if the network becomes large.
		l.directory.renewRequest(selection)
	// The names of a network are deleted after it has been dropped or has become large, which can happen between the reads.
	case !isFetched || !isKnown && !l.directory.readRecord(GetNetworkKey(scope), &laterNetwork):
		l.pending = append(l.pending, directory.Selection{Scope: scope})
	case (network.IsLarge || laterNetwork.IsLarge) && !isKnown:
		l.pending = append(l.pending, selection)
	}
	return record
}

// findName returns the first network that has a service with name, and its record. Otherwise it returns only the record of the
// first network that has a host.
func (l *lookup) findName(name string) (hostRecord Name, serviceScope string) {
	for _, scope := range l.networks {
		switch record := l.readName(scope, name); {
		case len(record.Services) > 0:
			return record, scope
		case len(record.Hosts) == 0:
		case len(hostRecord.Hosts) == 0:
			hostRecord = record
		case hostRecord.AreHostsFallback && !record.AreHostsFallback:
			// During an update, the first network can have only some of the tasks that this one has.
			if l.directory.readRecord(GetTaskKey(scope, FormatPointerName(hostRecord.Hosts[0])), new(Name)) {
				hostRecord = record
			}
		}
	}
	return hostRecord, ""
}
