package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/state"
)

func newVersionCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show the release", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.PrintLines(
				output.Object{"version": buildinfo.GetVersion(), "feature_level": state.FeatureLevel, "go": runtime.Version(), "platform": platform},
				fmt.Sprintf("quorate %s (feature level %d, %s, %s)", buildinfo.GetVersion(), state.FeatureLevel, runtime.Version(), platform))
		},
	}
}
