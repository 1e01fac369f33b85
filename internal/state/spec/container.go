package spec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// reservedLabelPrefixes start the container labels by which a driver or an engine recognizes its own containers.
var reservedLabelPrefixes = []string{"quorate.", "com.docker.swarm."}

var ulimitNames = strings.Fields("core cpu data fsize locks memlock msgqueue nice nofile nproc rss rtprio rttime sigpending stack")

// checkContainerFields checks the fields of feature level 2. It accepts every task that has none of them.
func checkContainerFields(task *api.TaskSpec) error {
	if length := task.GetEntrypointLength(); int64(length) > int64(len(task.GetCommand())) {
		return fmt.Errorf("entrypoint_length %d exceeds the %d words of the command", length, len(task.GetCommand()))
	}
	if task.GetContainer().GetHostNetwork() && (len(task.GetNetworks()) > 0 || slices.ContainsFunc(task.GetPorts(), isTranslated)) {
		return errors.New("a container on the host's network can have no other network, no ingress port, and no published port that differs from its target")
	}
	return cmp.Or(
		checkEnum("runtime", task.GetRuntime(), api.Runtime_name), checkContainer(task.GetContainer()),
		checkFiles(task), checkNetworks(task.GetNetworks()), checkSwarmAPI(task),
	)
}

func isTranslated(port *api.Port) bool {
	return port.GetIngress() != 0 || port.GetPublished() != 0 && port.GetPublished() != port.GetTarget()
}

func checkContainer(container *api.ContainerSpec) error {
	if container == nil {
		return nil
	}
	_, labelsErr := NormalizeLabels(container.GetLabels())
	return cmp.Or(
		checkLine("user", container.GetUser(), maxLabelKeyLength),
		checkLine("hostname", container.GetHostname(), maxAddressLength),
		checkWords("group", container.GetGroups()),
		checkWords("DNS server", container.GetDnsServers()),
		checkWords("DNS search domain", container.GetDnsSearch()),
		checkWords("DNS option", container.GetDnsOptions()),
		checkEach("extra hosts", container.GetExtraHosts(), checkExtraHost),
		checkEach("added capabilities", container.GetCapAdd(), checkCapability),
		checkEach("dropped capabilities", container.GetCapDrop(), checkCapability),
		checkEach("ulimits", container.GetUlimits(), checkUlimit),
		checkOptions("sysctls", container.GetSysctls()),
		labelsErr, checkReservedLabels(container.GetLabels()), checkLimits(container), CheckLogging(container.GetLogging()),
	)
}

// checkEach bounds the length of items, and returns the first error of check. subject is a plural.
func checkEach[T any](subject string, items []T, check func(T) error) error {
	if err := checkCount(subject, len(items), maxListLength); err != nil {
		return err
	}
	for _, item := range items {
		if err := check(item); err != nil {
			return err
		}
	}
	return nil
}

func checkWords(subject string, words []string) error {
	return checkEach(subject+"s", words, func(word string) error { return checkWord(subject, word, maxAddressLength) })
}

func checkOptions(subject string, options []*api.Label) error {
	if _, err := NormalizeLabels(options); err != nil {
		return fmt.Errorf("%s: %w", subject, err)
	}
	return nil
}

func checkExtraHost(entry string) error {
	if hostname, address, _ := strings.Cut(entry, ":"); hostname == "" || address == "" {
		return fmt.Errorf("extra host %s is not of the form HOSTNAME:ADDRESS", Quote(entry))
	}
	return checkWord("extra host", entry, 2*maxAddressLength)
}

func checkUlimit(limit *api.Ulimit) error {
	if !slices.Contains(ulimitNames, limit.GetName()) {
		return fmt.Errorf("unknown ulimit %s, expected one of %s", Quote(limit.GetName()), strings.Join(ulimitNames, ", "))
	}
	// As an unsigned number, -1 is the highest limit.
	if soft, hard := limit.GetSoft(), limit.GetHard(); min(soft, hard) < -1 || uint64(soft) > uint64(hard) {
		return fmt.Errorf("ulimit %s has the soft limit %d and the hard limit %d, expected soft <= hard, with -1 for unlimited",
			limit.GetName(), soft, hard)
	}
	return nil
}

func checkReservedLabels(labels []*api.Label) error {
	for _, label := range labels {
		for _, prefix := range reservedLabelPrefixes {
			if strings.HasPrefix(label.GetKey(), prefix) {
				return fmt.Errorf("container label %s has the reserved prefix %s", Quote(label.GetKey()), prefix)
			}
		}
	}
	return nil
}

func checkLimits(container *api.ContainerSpec) error {
	if limit := container.GetMemoryLimitBytes(); limit != 0 && limit < minMemoryLimitBytes {
		return fmt.Errorf("the memory limit of %d bytes is below the minimum of %d MiB", limit, minMemoryLimitBytes>>20)
	}
	if limit := container.GetCpuLimitMillis(); limit != 0 && limit < minCPULimitMillis {
		return fmt.Errorf("the CPU limit of %d millicores is below the minimum of %d", limit, minCPULimitMillis)
	}
	return cmp.Or(checkByteSize("memory limit", container.GetMemoryLimitBytes()), checkByteSize("size of /dev/shm", container.GetShmSizeBytes()))
}

// checkByteSize rejects the sizes that an engine would read as negative, which means unlimited.
func checkByteSize(subject string, size uint64) error {
	if size > math.MaxInt64 {
		return fmt.Errorf("the %s of %d bytes is above %d", subject, size, int64(math.MaxInt64))
	}
	return nil
}

func checkNetworks(networks []*api.NetworkAttachment) error {
	var names []string
	return checkEach("networks", networks, func(network *api.NetworkAttachment) error {
		if slices.Contains(names, network.GetName()) {
			return fmt.Errorf("network %s is attached twice", Quote(network.GetName()))
		}
		names = append(names, network.GetName())
		return cmp.Or(ValidateName("network", network.GetName()),
			checkEach("network aliases", network.GetAliases(), func(alias string) error { return ValidateName("network alias", alias) }))
	})
}

func checkPublishedPorts(ports []*api.Port) error {
	var used []string
	for _, port := range ports {
		if port.GetIngress() != 0 && port.GetPublished() != 0 {
			return fmt.Errorf("target port %d has both the host port %d and the ingress port %d; list them separately",
				port.GetTarget(), port.GetPublished(), port.GetIngress())
		}
		if number := cmp.Or(port.GetIngress(), port.GetPublished()); number != 0 {
			name := formatPort(number, port)
			if slices.Contains(used, name) {
				return fmt.Errorf("port %s is published twice", name)
			}
			used = append(used, name)
		}
	}
	return nil
}
