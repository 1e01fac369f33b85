package workload

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newTaskCopyCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "cp SOURCE TARGET",
		Short: "Copy a file or a directory from or to a task's container",
		Long: "Copy a file or a directory from or to a task's container, whose image must have tar.\n" +
			"One of SOURCE and TARGET is TASK:PATH, and the other is a local path. " + taskArgumentHelp + "\n" +
			"If TARGET is a directory, the copy goes into it. A SOURCE that ends with /. selects the content of a directory.",
		Example: "  quorate task cp web.1:/var/log/app .\n  quorate task cp patch.conf web.1:/tmp/",
		Args:    cobra.ExactArgs(2),
	}
	var options client.CopyOptions
	command.Flags().StringVarP(&options.User, "user", "u", "", "`USER` or USER:GROUP that reads or writes in the container (default: the task's)")
	command.Flags().StringVar(&options.Manager, "manager", "", managerFlagUsage)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) (err error) {
		skippedNames := []string{}
		options.OnSkip = func(name string) {
			if len(skippedNames) < maxListedSkips {
				skippedNames = append(skippedNames, name)
			}
			output.PrintLine(a.Stderr, "Warning: skipped %q, which is a symbolic link or a special file", name)
		}
		options.OnChange = func(name string) { output.PrintLine(a.Stderr, "Warning: %q has changed while it was copied", name) }
		sourceTask, sourcePath := splitCopyArgument(arguments[0])
		targetTask, targetPath := splitCopyArgument(arguments[1])
		switch {
		case (sourceTask == nil) == (targetTask == nil):
			return app.NewUsageError("exactly one of SOURCE and TARGET must be TASK:PATH, such as web.1:/tmp; start a local path with ./ if it has a colon")
		case sourcePath == "" || targetPath == "" || sourcePath == "-" || targetPath == "-":
			return app.NewUsageError("a path is empty or -; to stream a file, use 'quorate task exec' with cat")
		case sourceTask != nil:
			err = conn.Client.CopyFromTask(ctx, sourceTask, sourcePath, targetPath, options)
		default:
			err = conn.Client.CopyToTask(ctx, targetTask, sourcePath, targetPath, options)
		}
		if err != nil {
			return err
		}
		return a.PrintLines(output.Object{"source": arguments[0], "target": arguments[1], "skipped": skippedNames})
	})
	return command
}

// maxListedSkips bounds the names in the JSON document, which the task chooses. Each has its warning.
const maxListedSkips = 1000

// splitCopyArgument returns a nil task for a local path.
func splitCopyArgument(argument string) (task *api.TaskReference, path string) {
	if name, path, hasColon := strings.Cut(argument, ":"); hasColon && !strings.Contains(name, "/") {
		if task, err := api.ParseTaskReference(name); err == nil {
			return task, path
		}
	}
	return nil, argument
}
