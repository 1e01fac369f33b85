package docker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInheritedResolverOptionsHideNoServiceName(t *testing.T) {
	for _, test := range []struct{ own, inherited, expected string }{
		{"", "ndots:2 edns0 rotate no-tld-query timeout:1", "edns0 timeout:1 ndots:0"},
		{"timeout:3", "ndots:2", "timeout:3 ndots:0"},
		{"ndots:3", "ndots:2 edns0", "ndots:3"},
	} {
		options := selectResolverOptions(strings.Fields(test.own), strings.Fields(test.inherited))
		require.Equal(t, "options "+test.expected+"\n", formatResolverConfig(nil, nil, options))
	}
}
