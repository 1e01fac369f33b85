package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// nameFilesDirectory holds each task's hosts, hostname and resolv.conf. They are on disk, because a task may write
// them.
const nameFilesDirectory = "name-files"

const standardHosts = `127.0.0.1	localhost
::1	localhost ip6-localhost ip6-loopback
fe00::0	ip6-localnet
ff00::0	ip6-mcastprefix
ff02::1	ip6-allnodes
ff02::2	ip6-allrouters
`

// dnsSettings has the format of the engine's configuration file.
type dnsSettings struct {
	Servers []string `json:"dns"`
	Search  []string `json:"dns-search"`
	Options []string `json:"dns-opts"`
}

func (d *Driver) getNameFilesDirectory(t *task) string {
	return filepath.Join(d.config.Directory, nameFilesDirectory, strconv.FormatUint(t.ID, 10))
}

// mountNameFiles moves the DNS settings and extra hosts in host to files of the driver, and to the attachment of t.
func (d *Driver) mountNameFiles(ctx context.Context, t *task, hostname string, host *container.HostConfig) error {
	engine, machine := d.readEngineDNS(ctx), readMachineDNS()
	servers := host.DNS
	for index := 0; len(host.DNS) == 0 && index < len(engine.Servers); index++ {
		if server, err := netip.ParseAddr(engine.Servers[index]); err == nil {
			servers = append(servers, server)
		}
	}
	// Only the task itself can reach a server on its own loopback.
	listedServers := []netip.Addr{overlay.ResolverAddress}
	if slices.ContainsFunc(servers, overlay.LeadsToLoopback) {
		listedServers, t.Attachment.HasNextDNSServer = append(listedServers, servers...), true
	} else {
		t.Attachment.DNSServers = servers
	}
	search := selectNonEmpty(host.DNSSearch, engine.Search, machine.Search)
	options := selectResolverOptions(host.DNSOptions, selectNonEmpty(engine.Options, machine.Options))
	hosts, err := formatHosts(t.Attachment.Address, hostname, host.ExtraHosts, d.router.GetHostAddress())
	if err != nil {
		return err
	}
	contents := map[string]string{
		"/etc/resolv.conf": formatResolverConfig(listedServers, search, options), "/etc/hosts": hosts,
		"/etc/hostname": hostname + "\n",
	}
	host.DNS, host.DNSSearch, host.DNSOptions, host.ExtraHosts = nil, nil, nil, nil

	root, err := d.getContainerRoot(ctx)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(d.getNameFilesDirectory(t), 0o700); err != nil {
		return err
	}
	for target, content := range contents {
		if slices.ContainsFunc(
			host.Mounts,
			func(other mount.Mount) bool { return path.Clean(other.Target) == target },
		) {
			continue
		}
		source := filepath.Join(d.getNameFilesDirectory(t), path.Base(target))
		err := errors.Join(os.WriteFile(source, []byte(content), 0o600), os.Chmod(source, 0o644))
		// An agent without CAP_CHOWN needs no change of the owner unless the engine remaps users.
		if err == nil && root != (fileOwner{}) {
			err = os.Chown(source, root.uid, root.gid)
		}
		if err != nil {
			return err
		}
		host.Mounts = append(
			host.Mounts,
			mount.Mount{Type: mount.TypeBind, Source: source, Target: target, ReadOnly: host.ReadonlyRootfs},
		)
	}
	return nil
}

func selectNonEmpty(lists ...[]string) []string {
	for _, list := range lists {
		if len(list) > 0 {
			return list
		}
	}
	return nil
}

// selectResolverOptions returns a task's own options, or else those inherited ones that cannot hide a service's name.
// ndots and no-tld-query would try the search domains before the name, and rotate would skip the worker's resolver.
func selectResolverOptions(own, inherited []string) []string {
	if len(own) > 0 {
		return own
	}
	return slices.DeleteFunc(slices.Clone(inherited), func(option string) bool {
		name, _, _ := strings.Cut(option, ":")
		return slices.Contains([]string{"ndots", "no-tld-query", "no_tld_query", "rotate"}, name)
	})
}

func formatResolverConfig(servers []netip.Addr, search, options []string) string {
	var text strings.Builder
	for _, server := range servers {
		fmt.Fprintln(&text, "nameserver", server)
	}
	if len(search) > 0 && !slices.Equal(search, []string{"."}) {
		fmt.Fprintln(&text, "search", strings.Join(search, " "))
	}
	// A service's name is then tried before any search domain.
	if !slices.ContainsFunc(options, func(option string) bool { return strings.HasPrefix(option, "ndots:") }) {
		options = append(slices.Clip(options), "ndots:0")
	}
	fmt.Fprintln(&text, "options", strings.Join(options, " "))
	return text.String()
}

// formatHosts takes extraHosts as HOST:ADDRESS, where the address host-gateway stands for hostAddress.
func formatHosts(address netip.Addr, hostname string, extraHosts []string, hostAddress netip.Addr) (string, error) {
	text := standardHosts
	for _, entry := range extraHosts {
		name, target, _ := strings.Cut(entry, ":")
		if target == "host-gateway" {
			target = hostAddress.String()
		}
		parsed, err := netip.ParseAddr(strings.Trim(target, "[]"))
		if err != nil {
			return "", fmt.Errorf("extra host %q: %q is not an IP address", name, target)
		}
		text += parsed.String() + "\t" + name + "\n"
	}
	if shortName, _, hasDomain := strings.Cut(hostname, "."); hasDomain {
		hostname += " " + shortName
	}
	return text + address.String() + "\t" + hostname + "\n", nil
}

// readMachineDNS returns the search domains and options of the machine. The resolver reads the servers itself.
func readMachineDNS() (settings dnsSettings) {
	// A machine without the file has no such settings.
	text, _ := os.ReadFile("/etc/resolv.conf")
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case fields[0] == "search" || fields[0] == "domain":
			settings.Search = fields[1:]
		case fields[0] == "options":
			settings.Options = append(settings.Options, fields[1:]...)
		}
	}
	return settings
}

// readEngineDNS returns the engine's defaults for containers. Its API does not tell them, so they come from its command
// line and its configuration file. What cannot be read counts as unset.
func (d *Driver) readEngineDNS(ctx context.Context) (settings dnsSettings) {
	flags := pflag.NewFlagSet("dockerd", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	flags.StringSliceVar(&settings.Servers, "dns", nil, "")
	flags.StringSliceVar(&settings.Search, "dns-search", nil, "")
	flags.StringArrayVar(&settings.Options, "dns-opt", nil, "")
	configPath := flags.String("config-file", "", "")
	_ = flags.Parse(d.readEngineArguments(ctx))
	if text, err := os.ReadFile(cmp.Or(*configPath, "/etc/docker/daemon.json")); err == nil {
		_ = json.Unmarshal(text, &settings)
	}
	return settings
}

func (d *Driver) readEngineArguments(ctx context.Context) []string {
	connection, err := d.dialEngine(ctx)
	if err != nil {
		return nil
	}
	defer connection.Close()
	process, err := procfs.NewProc(findEngineProcessID(connection))
	if err != nil {
		return nil
	}
	arguments, _ := process.CmdLine()
	return arguments
}
