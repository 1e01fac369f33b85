package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/state"
)

// Version is the release. A release build sets it with -ldflags "-X github.com/quorate/quorate/internal/frontend/cli.Version=...".
var Version string

// getVersion returns Version, or else the module version that the Go toolchain recorded.
func getVersion() string {
	recorded := ""
	if info, found := debug.ReadBuildInfo(); found {
		recorded = info.Main.Version
	}
	return cmp.Or(Version, recorded, "(devel)")
}

func (a *app) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show the release", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.printLines(
				object{"version": getVersion(), "feature_level": state.FeatureLevel, "go": runtime.Version(), "platform": platform},
				fmt.Sprintf("quorate %s (feature level %d, %s, %s)", getVersion(), state.FeatureLevel, runtime.Version(), platform))
		},
	}
}
