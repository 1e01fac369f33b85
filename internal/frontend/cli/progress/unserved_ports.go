package progress

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
)

// describeUnservedPorts returns one clause for each port of service and each cause, with the names of its workers.
func describeUnservedPorts(service string, ports []*api.UnservedPort) (clauses []string) {
	type group struct {
		port   string
		isHeld bool
	}
	var groups []group
	workers := map[group][]string{}
	for _, port := range ports {
		key := group{fmt.Sprintf("%d/%s", port.Number, port.GetProtocol()), port.IsHeld}
		if workers[key] == nil {
			groups = append(groups, key)
		}
		workers[key] = append(workers[key], port.Worker)
	}
	for _, key := range groups {
		cause := "another process listens on it"
		if key.isHeld {
			cause = "it is held for up to 30 s for the restart of the process that has closed it"
		}
		clauses = append(clauses, fmt.Sprintf("port %s of service %s is not served on %s, where %s", key.port, service, strings.Join(workers[key], ", "), cause))
	}
	if len(ports) >= api.MaxListedUnservedPorts {
		clauses = append(clauses, "`quorate node ls` shows any further workers")
	}
	return clauses
}
