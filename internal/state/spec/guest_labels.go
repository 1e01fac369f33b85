package spec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// The labels of all services that one Traefik sees form one namespace, in which a service could take another's host, or expose
// api@internal. A guest's labels therefore reach Traefik only if all of them are on the allowlist of this file. Traefik ignores
// the letter case of keys, except in the names of routers, services and middlewares.

const (
	traefikRoot   = "traefik"
	traefikEnable = "traefik.enable"
	// composeLabelPrefix starts the labels from which Traefik would derive the name of a default router or service.
	composeLabelPrefix = "com.docker.compose."
)

func isTraefikLabel(label *api.Label) bool {
	return strings.HasPrefix(stable.ToLower(label.GetKey()), traefikRoot)
}

// FilterGuestLabels returns the sorted labels that a proxy gets for a guest. Unless isRouted is set, they disable it in Traefik.
func FilterGuestLabels(labels []*api.Label, isRouted bool) []*api.Label {
	filtered := slices.DeleteFunc(slices.Clone(labels), func(label *api.Label) bool {
		return strings.HasPrefix(stable.ToLower(label.GetKey()), composeLabelPrefix) || !isRouted && isTraefikLabel(label)
	})
	if isRouted {
		return filtered
	}
	index, _ := slices.BinarySearchFunc(filtered, traefikEnable, func(label *api.Label, key string) int { return cmp.Compare(label.GetKey(), key) })
	return slices.Insert(filtered, index, &api.Label{Key: traefikEnable, Value: "false"})
}

// DescribeRejectedLabels returns a warning for each network of which service is a guest, and whose share does not allow the
// labels with which it asks for a route.
func DescribeRejectedLabels(service *api.ServiceSpec, findShare ShareFinder) (warnings []string) {
	if !slices.ContainsFunc(service.GetLabels(), isTraefikLabel) || api.GetLabel(service.GetLabels(), traefikEnable) == "false" {
		return nil
	}
	for _, attachment := range service.GetTask().GetNetworks() {
		share := findShare(attachment.GetName(), service.GetName())
		if share == nil {
			continue
		}
		if err := CheckGuestLabels(service.GetLabels(), share); err != nil {
			warnings = append(warnings, stable.Sprintf("service %q is a guest of network %q, whose proxies get traefik.enable=false for it: %s",
				service.GetName(), share.Network, err.Error()))
		}
	}
	return warnings
}

// CheckGuestLabels returns why Traefik must not get labels, which are those of a guest under share.
func CheckGuestLabels(labels []*api.Label, share *api.NetworkShare) error {
	var routers []string
	hasRule := map[string]bool{}
	for _, label := range labels {
		if !isTraefikLabel(label) {
			continue
		}
		key := parseTraefikKey(label.GetKey())
		if err := checkTraefikLabel(key, label.GetValue(), share); err != nil {
			return fmt.Errorf("label %s %w", Quote(label.GetKey()), err)
		}
		if key.section == "routers" {
			routers, hasRule[key.name] = append(routers, key.name), hasRule[key.name] || key.setting == "rule"
		}
	}
	// Traefik would supply its default rule, whose host the share may lack.
	for _, router := range routers {
		if !hasRule[router] {
			return fmt.Errorf("router %s has no rule", Quote(router))
		}
	}
	if len(routers) == 0 {
		return errors.New("it has no label traefik.http.routers.NAME.rule")
	}
	return nil
}

// traefikKey is traefik.http.SECTION.NAME.SETTING or, if section is empty, any other key as setting. Only name keeps its letter case.
type traefikKey struct{ section, name, setting string }

func parseTraefikKey(key string) traefikKey {
	parts := strings.SplitN(key, ".", 5)
	if len(parts) < 5 || stable.ToLower(parts[0]+"."+parts[1]) != "traefik.http" || parts[2] == "" {
		return traefikKey{setting: stable.ToLower(key)}
	}
	return traefikKey{stable.ToLower(parts[2]), parts[3], stable.ToLower(parts[4])}
}

func (k traefikKey) isAllowed() bool {
	switch k.section {
	case "":
		return slices.Contains([]string{traefikEnable, "traefik.swarm.network", "traefik.swarm.lbswarm"}, k.setting)
	case "routers":
		return slices.Contains([]string{"rule", "entrypoints", "service", "middlewares", "tls", "tls.certresolver"}, k.setting)
	case "services":
		return k.setting == "loadbalancer.server.port"
	case "middlewares":
		return slices.Contains([]string{
			"stripprefix.prefixes", "stripprefix.forceslash", "redirectscheme.scheme", "redirectscheme.port", "redirectscheme.permanent",
		}, k.setting)
	}
	return false
}

// checkTraefikLabel returns an error whose text continues the label's key.
func checkTraefikLabel(key traefikKey, value string, share *api.NetworkShare) error {
	if !key.isAllowed() {
		return errors.New("is not allowed for a guest")
	}
	if key.section == "" {
		return nil
	}
	names := []string{key.name}
	switch key.setting {
	case "rule":
		return cmp.Or(checkTraefikName(key.name, share), checkTraefikRule(value, share))
	case "loadbalancer.server.port":
		// Traefik inserts the value into a URL, in which 80@HOST would select another server.
		if strings.Trim(value, "0123456789") != "" {
			return fmt.Errorf("has the value %s, expected a port number", Quote(value))
		}
	case "service":
		names = append(names, value)
	case "middlewares":
		// Another member's middleware can add its credentials to a request.
		for name := range strings.SplitSeq(value, ",") {
			names = append(names, strings.Trim(name, " "))
		}
	}
	for _, name := range names {
		if err := checkTraefikName(name, share); err != nil {
			return err
		}
	}
	return nil
}

// normalizeTraefikName maps names to one value if Traefik may derive the same default name from them, or DNS may confuse them.
func normalizeTraefikName(name string) string {
	return strings.ReplaceAll(strings.ReplaceAll(stable.ToLower(name), "_", "-"), ".", "-")
}

func checkTraefikName(name string, share *api.NetworkShare) error {
	if !consistsOf(name, "-_") || !(Scope{Prefix: normalizeTraefikName(share.Prefix)}).Covers(normalizeTraefikName(name)) {
		return stable.Errorf("uses the name %s, expected letters, digits, '-' and '_' under the prefix %q", Quote(name), share.Prefix)
	}
	return nil
}

func checkTraefikRule(rule string, share *api.NetworkShare) error {
	hostMatcher, pathMatcher, hasPath := strings.Cut(rule, "&&")
	host := stable.ToLower(parseMatcher(hostMatcher, "Host"))
	if !isHostName(host) || hasPath && !consistsOf(parseMatcher(pathMatcher, "PathPrefix"), "/-_.~%") {
		return errors.New("has a rule other than Host(`NAME`) or Host(`NAME`) && PathPrefix(`/PATH`)")
	}
	if !slices.ContainsFunc(share.Hosts, func(pattern string) bool { return matchesHost(pattern, host) }) {
		return fmt.Errorf("has the host %s, which is not among the hosts of the share: see `quorate network ls`", Quote(host))
	}
	return nil
}

// parseMatcher returns the text between the outer quotes of function(`TEXT`), or "". The caller must reject quotes in it.
func parseMatcher(matcher, function string) string {
	for _, quote := range []string{"`", `"`} {
		rest, hasStart := strings.CutPrefix(strings.Trim(matcher, " "), function+"("+quote)
		if argument, hasEnd := strings.CutSuffix(rest, quote+")"); hasStart && hasEnd {
			return argument
		}
	}
	return ""
}
