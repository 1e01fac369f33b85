package overlay

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/samber/lo"
)

// The kernel empties an anonymous map before the last packet has left the rules that a transaction replaces.
func TestTargetsShareConnectionsWithoutAMap(t *testing.T) {
	first := netip.MustParseAddr("240.0.4.2")
	plan := &rulesPlan{
		Subnet:   GetSubnet(first),
		Services: map[string][]netip.Addr{"244.0.0.1": {first, first.Next(), first.Next().Next()}},
		Ingress:  []ingressPlan{{ingressPort{"tcp", 8080}, []netip.AddrPort{netip.AddrPortFrom(first, 80)}}},
	}
	rules := strings.Join(strings.Fields(lo.Must(plan.formatRules())), " ")
	const expected = "244.0.0.1 numgen random mod 3 0 dnat to 240.0.4.2 ip daddr 244.0.0.1 numgen random mod 2 0 dnat to 240.0.4.3 " +
		"ip daddr 244.0.0.1 dnat to 240.0.4.4"
	if !strings.Contains(rules, expected) || strings.Contains(rules, "map {") {
		t.Errorf("the rules are %q, expected %q and no map", rules, expected)
	}
}
