package spec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func parseLabelLines(lines string) (labels []*api.Label) {
	for line := range strings.SplitSeq(lines, "\n") {
		key, value, _ := strings.Cut(line, "=")
		labels = append(labels, &api.Label{Key: key, Value: value})
	}
	return labels
}

func TestGuestLabelsMustPassTheAllowlist(t *testing.T) {
	share := &api.NetworkShare{Network: "public", Prefix: "shop_", Hosts: []string{"*.shop.example.com", "shop.example.com"}}
	const router, validRule = "traefik.http.routers.shop-web.", "traefik.http.routers.shop-web.rule=Host(`shop.example.com`)\n"
	for label, expected := range map[string]string{
		"team=shop":                  "",
		"Traefik.Enable=true":        "",
		"traefik.swarm.lbswarm=true": "",
		router + "RULE=Host(\"A.b.shop.example.com\")&& PathPrefix(`/v1/a`)": "",
		router + "tls.certresolver=acme":                                     "",
		router + "middlewares=shop-a, shop_b":                                "",
		router + "service=shop-web":                                          "",
		"traefik.http.services.shop-web.loadbalancer.server.port=80":         "",
		"traefik.http.middlewares.shop-a.stripPrefix.prefixes=/v1":           "",

		router + "rule=Host(`bank.example.com`)":                                       "not among the hosts",
		router + "rule=Host(`myshop.example.com`)":                                     "not among the hosts",
		router + "rule=Host(`shop.example.com`) || Host(`bank.example.com`)":           "a rule other than",
		router + "rule=Host(`bank.example.com`,`a.shop.example.com`)":                  "a rule other than",
		router + "rule=Host(`shop.example.com`) && PathPrefix(`/`) || PathPrefix(`/`)": "a rule other than",
		router + "rule=!Host(`shop.example.com`)":                                      "a rule other than",
		router + "rule=Host(`*.shop.example.com`)":                                     "a rule other than",
		router + "rule=":                                                               "a rule other than",
		router + "priority=1000":                                                       "not allowed",
		router + "tls.options=legacy":                                                  "not allowed",
		router + "tls.domains[0].main=bank.example.com":                                "not allowed",
		router + "service=api@internal":                                                `the name "api@internal"`,
		router + "service=shop-web@file":                                               `the name "shop-web@file"`,
		router + "service=bank":                                                        `the name "bank"`,
		router + "middlewares=shop-a,bank-token":                                       `the name "bank-token"`,
		"TRAEFIK.HTTP.ROUTERS.bank.RULE=Host(`shop.example.com`)":                      `the name "bank"`,
		"traefik.http.routers.shop-other.tls=true":                                     `router "shop-other" has no rule`,
		"traefik.http.services.bank.loadbalancer.server.port=80":                       `the name "bank"`,
		"traefik.http.services.shop-web.loadbalancer.server.port=80@bank":              "expected a port number",
		"traefik.http.services.shop-web.loadbalancer.server.url=http://bank":           "not allowed",
		"traefik.http.middlewares.shop-a.forwardauth.address=http://bank":              "not allowed",
		"traefik.tcp.routers.shop-web.rule=HostSNI(`*`)":                               "not allowed",
		"traefik.tls.stores.default.defaultgeneratedcert.domain.main=bank.example.com": "not allowed",
		"traefik.http..shop-web.traefik.enable=true":                                   "not allowed",
	} {
		if err := CheckGuestLabels(parseLabelLines(validRule+label), share); expected == "" {
			require.NoError(t, err, label)
		} else {
			require.ErrorContains(t, err, expected, label)
		}
	}
	require.ErrorContains(t, CheckGuestLabels(parseLabelLines("traefik.enable=true"), share), "has no label")
}

func TestFilteredLabelsDisableAGuestThatIsNotRouted(t *testing.T) {
	labels := parseLabelLines("TRAEFIK.enable=true\ncom.docker.compose.project=bank\nteam=shop\nzone=a")
	require.Equal(t, parseLabelLines("TRAEFIK.enable=true\nteam=shop\nzone=a"), FilterGuestLabels(labels, true))
	require.Equal(t, parseLabelLines("team=shop\ntraefik.enable=false\nzone=a"), FilterGuestLabels(labels, false))
}
