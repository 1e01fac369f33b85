package directory

import "strings"

// The guests of a shared network have their names in a second scope, which only the network's other members use. The router
// permits a task's connections by the scopes that it uses, so guests do not reach guests.

// GuestsName is a name of a network. Its services, which have no endpoints there, are guests of the network.
const GuestsName = "/guests"

// guestScopeSuffix is no part of a valid name of a network.
const guestScopeSuffix = "+guests"

// GetGuestScope returns the scope of the guests of network.
func GetGuestScope(network string) string { return network + guestScopeSuffix }

// ParseScope returns the network to which scope belongs, and whether scope is that of its guests.
func ParseScope(scope string) (network string, isGuestScope bool) {
	return strings.CutSuffix(scope, guestScopeSuffix)
}

// FormatGuestName returns the only name of a guest with the lowercase name service. A name with a dot could capture the queries
// for a host on the Internet, so it becomes one that no task asks for.
func FormatGuestName(service string) string {
	if strings.Contains(service, ".") {
		return "/" + service
	}
	return service
}

// CanHaveName reports whether a task's query for name can have a response in scope.
func CanHaveName(scope, name string) bool {
	_, isGuestScope := ParseScope(scope)
	_, isTaskName := ParseTaskName(name)
	return !isGuestScope || isTaskName || !strings.Contains(name, ".")
}
