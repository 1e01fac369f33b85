package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/commands/access"
	"github.com/quorate/quorate/internal/frontend/cli/commands/audit"
	"github.com/quorate/quorate/internal/frontend/cli/commands/cluster"
	"github.com/quorate/quorate/internal/frontend/cli/commands/serve"
	"github.com/quorate/quorate/internal/frontend/cli/commands/workload"
)

// Main runs the process's command line and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	// A second SIGINT ends the process at once. A second SIGTERM must not: Linux may send a parent-death signal once
	// for each thread of the parent, and the worker of a killed development cluster has yet to stop its tasks.
	context.AfterFunc(ctx, func() { signal.Reset(syscall.SIGINT) })
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return runApp(ctx, &app.App{Arguments: arguments, Stdin: stdin, Stdout: stdout, Stderr: stderr, Interrupted: ctx.Done()})
}

func runApp(ctx context.Context, a *app.App) int {
	root := newRootCommand(a)
	root.SetArgs(append([]string{}, a.Arguments...))
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	return a.FinishWithError(command, err)
}

func newRootCommand(a *app.App) *cobra.Command {
	root := app.NewGroup("quorate", "A container cluster manager that stays correct while one of its four managers is faulty")
	root.SilenceErrors, root.SilenceUsage, root.Version = true, true, buildinfo.GetVersion()
	a.BindGlobalFlags(root)

	addSection(root, "Run workloads:",
		workload.NewServiceCommand(a),
		workload.NewStackCommand(a),
		workload.NewJobCommand(a),
		workload.NewSecretCommand(a),
		workload.NewVolumeCommand(a),
		serve.NewGatewayCommand(a),
	)
	addSection(root, "Observe and audit:",
		audit.NewStatusCommand(a),
		serve.NewDashboardCommand(a),
		audit.NewEventsCommand(a),
		workload.NewTaskCommand(a),
		audit.NewCommandCommand(a),
		audit.NewReceiptCommand(a),
		audit.NewEvidenceCommand(a),
	)
	addSection(root, "Administer a cluster:",
		cluster.NewInitCommand(a),
		workload.NewNodeCommand(a),
		access.NewJoinTokenCommand(a),
		access.NewOperatorCommand(a),
		access.NewProposalCommand(a),
		access.NewApprovalThresholdCommand(a),
		access.NewGrantCommand(a),
		access.NewTrustCommand(a),
		cluster.NewNetworkCommand(a),
		cluster.NewBackupCommand(a),
		workload.NewRestoreCommand(a),
		cluster.NewOrchestrationCommand(a),
		cluster.NewFeatureLevelCommand(a),
		audit.NewRoundTripsCommand(a),
	)
	addSection(root, "Run a cluster:",
		cluster.NewDevCommand(a),
		cluster.NewManagerCommand(a),
		cluster.NewWorkerCommand(a),
		cluster.NewConcentratorCommand(a),
	)
	root.AddCommand(newVersionCommand(a))
	return root
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
