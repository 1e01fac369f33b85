// Package buildinfo reports the version of the running program.
package buildinfo

import "runtime/debug"

// develVersion is what the Go toolchain records if it knows neither a module version nor a VCS revision.
const develVersion = "(devel)"

// packageVersion is set by scripts/package, with -ldflags "-X", to the version of the package that holds the program.
var packageVersion string

// GetVersion returns the version of the package, or else the module version that the Go toolchain recorded. In a
// checkout, that is the tag of the commit or a pseudo-version with its revision, and ends in +dirty if files differ.
func GetVersion() string {
	if packageVersion != "" {
		return packageVersion
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return develVersion
}
