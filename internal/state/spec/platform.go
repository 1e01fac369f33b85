package spec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

const architectureAttribute = "node.platform.arch"

// architectures lists the CPU architectures of Linux machines by their names in images.
var architectures = []string{"386", "amd64", "arm", "arm64", "loong64", "mips64le", "ppc64le", "riscv64", "s390x"}

// normalizeArchitecture returns the name in images of an architecture that may have the kernel's name, as in Swarm's constraints.
func normalizeArchitecture(name string) string {
	switch name = stable.ToLower(name); name {
	case "x86_64", "x86-64":
		return "amd64"
	case "aarch64":
		return "arm64"
	case "i386", "i686":
		return "386"
	case "armv6l", "armv7l", "armhf":
		return "arm"
	}
	return name
}

// IsKnownArchitecture reports whether a worker may have the architecture name.
func IsKnownArchitecture(name string) bool { return slices.Contains(architectures, name) }

func checkArchitecture(name string) error {
	if !IsKnownArchitecture(name) {
		return stable.Errorf("unknown architecture %s, expected one of %s", Quote(name), strings.Join(architectures, ", "))
	}
	return nil
}

func checkImagePlatforms(platforms *api.ImagePlatforms) error {
	const maxDigestLength, maxNameLength, maxNameCount = 128, 32, 64
	if platforms == nil {
		return nil
	}
	err := cmp.Or(checkWord("the digest of image_platforms", platforms.GetDigest(), maxDigestLength),
		checkCount("architectures", len(platforms.GetArchitectures()), maxNameCount))
	for _, name := range platforms.GetArchitectures() {
		err = cmp.Or(err, checkWord("an architecture of image_platforms", name, maxNameLength))
	}
	return err
}

// ListImageArchitectures returns the architectures for which the image of service has a build, or nil if they are unknown.
func ListImageArchitectures(service *api.ServiceSpec) []string {
	platforms := service.GetPlacement().GetImagePlatforms()
	if platforms == nil || !service.GetTask().IsContainer() || !strings.HasSuffix(service.GetTask().GetImage(), "@"+platforms.GetDigest()) {
		return nil
	}
	return platforms.GetArchitectures()
}

// ListImageConstraints returns the constraints that keep the tasks of service off the workers that cannot run its image. They
// admit a worker that has not stated its architecture.
func ListImageConstraints(service *api.ServiceSpec) (constraints []Constraint) {
	built := ListImageArchitectures(service)
	for _, name := range architectures {
		if len(built) > 0 && !slices.ContainsFunc(built, func(build string) bool { return runsBuild(name, normalizeArchitecture(build)) }) {
			constraints = append(constraints, Constraint{
				Term: makeTerm(architectureAttribute, name), Negated: true, Expression: "the image has a build for linux/" + name,
			})
		}
	}
	return constraints
}

// runsBuild reports whether a machine runs a build for an architecture. A 64-bit one also runs its 32-bit predecessor's.
func runsBuild(machine, build string) bool {
	return machine == build || machine == "amd64" && build == "386" || machine == "arm64" && build == "arm"
}
