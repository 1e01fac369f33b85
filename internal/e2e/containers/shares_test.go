package containers

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// addTenant returns a copy of f that signs with a new deployer's key, whose prefix is name.
func (f *fixture) addTenant(name string) *fixture {
	f.expectExitCode(fmt.Sprintf("quorate trust export > trust.json && quorate operator add %[1]s --role deployer --prefix %[1]s "+
		"--key=$(quorate operator keygen %[1]s --trust trust.json -o %[1]s.json)", name), 0, "")
	tenant := *f
	tenant.configPath = filepath.Join(f.directory, name+".json")
	return &tenant
}

func TestGuestsReachMembersButNotEachOther(t *testing.T) {
	f := newFixture(t, 2)
	f.pushImage("web:1", "1")
	north, south := f.addTenant("north"), f.addTenant("south")
	create := func(signer *fixture, name, worker, flags string) containerNetwork {
		signer.expectSuccess(fmt.Sprintf("service create --name %s --constraint node.hostname==%s %s REGISTRY/web:1", name, worker, flags), "")
		return f.getContainerNetwork(name)
	}
	hub := create(f, "hub", "worker1", "--network lobby")
	north.writeFile("stack.yml", `
services:
  db:
    image: REGISTRY/web:1
    hostname: store
    networks: [lobby, default]
    deploy: {placement: {constraints: [node.hostname==worker1]}}
networks: {lobby: {external: true}}`)
	north.expectFailure("stack deploy -c stack.yml north", "quorate network share lobby --prefix north")
	f.expectSuccess("network share lobby --prefix north", "")
	f.expectSuccess("network share lobby --prefix south --host south.example.com", "")
	north.expectSuccess("stack deploy -c stack.yml north", "create +service north_db")
	north.expectSuccess("stack deploy -c stack.yml north", "unchanged +service north_db")
	guests := map[string]containerNetwork{
		"north_db":     f.getContainerNetwork("north_db"),
		"south_local":  create(south, "south_local", "worker1", "--network name=lobby,alias=db,alias=hub"),
		"south_remote": create(south, "south_remote", "worker2", "--network lobby"),
	}
	f.expectSuccess("network ls", `lobby +1 +3 +north, south \(south.example.com\)\nnorth_default +1 +0`)
	south.expectSuccess("network ls", `SHARES\nlobby +0 +2 +south \(south.example.com\)\n$`)

	canReach := func(client containerNetwork, name string) bool {
		addresses := client.resolveName(name)
		return len(addresses) == 1 && canConnect(client.namespace, addresses[0]+":80")
	}
	for name, guest := range guests {
		f.waitUntil("connections between the member and "+name, func() bool {
			return canReach(hub, name) && canReach(hub, name+".lobby") && canReach(guest, "hub") && canConnect(hub.namespace, guest.address+":80")
		})
	}
	for name, guest := range guests {
		for otherName, other := range guests {
			if name == otherName {
				continue
			}
			require.Empty(t, guest.resolveName(otherName), "%s resolves %s", name, otherName)
			for _, address := range []string{other.address, hub.resolveName(otherName)[0]} {
				require.False(t, canConnect(guest.namespace, address+":80"), "%s reaches %s at %s", name, otherName, address)
			}
		}
	}
	require.Equal(t, []string{guests["north_db"].address}, guests["north_db"].resolveName("tasks.db"))
	for _, name := range []string{"db", "store"} {
		require.Empty(t, hub.resolveName(name), "the member resolves %s", name)
	}
	pointer, _ := dns.ReverseAddr(guests["north_db"].address)
	f.waitUntil("a pointer that the guest has not chosen", func() bool {
		names, _ := hub.queryDNS(pointer, dns.TypePTR, time.Second)
		return len(names) == 1 && strings.HasPrefix(names[0], "task-")
	})

	f.expectFailure("network unshare lobby --prefix north", `"north_db" is still a guest`)
	north.expectSuccess("stack rm north", "")
	f.expectSuccess("network unshare lobby --prefix north", "")
}
