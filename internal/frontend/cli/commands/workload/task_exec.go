package workload

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

const (
	taskArgumentHelp = "TASK is SERVICE.SLOT, such as web.1, or a task ID."
	managerFlagUsage = "relay through the manager with this `name`, instead of the fastest one"
)

func newTaskExecCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "exec [flags] TASK -- COMMAND [ARGUMENT...]",
		Short: "Run a command in a task's container",
		Long: "Run a command in a task's container. " + taskArgumentHelp + "\n" +
			"An event records the key, the user and the program. No manager can read or change the arguments, the input or the output.\n" +
			"The exit code is that of the command, or 125 if Quorate has failed.",
		Example:     "  quorate task exec -it web.1 -- sh\n  quorate task exec -i db.1 -- psql < dump.sql",
		Args:        cobra.MinimumNArgs(2),
		Annotations: map[string]string{app.RunsProgramAnnotation: ""},
	}
	options, flags := client.ExecOptions{Stdout: a.Stdout, Stderr: a.Stderr}, command.Flags()
	// As with docker exec, the flags end at the task.
	flags.SetInterspersed(false)
	isInteractive := flags.BoolP("interactive", "i", false, "pass standard input to the command")
	hasTerminal := flags.BoolP("tty", "t", false, "give the command a terminal")
	flags.StringVarP(&options.User, "user", "u", "", "`USER` or USER:GROUP of the command (default: the task's)")
	flags.StringVarP(&options.WorkingDirectory, "workdir", "w", "", "working `directory` of the command (default: the task's)")
	environment := flags.StringArrayP("env", "e", nil, "set `KEY=VALUE`, or pass the local variable KEY")
	flags.StringVar(&options.Manager, "manager", "", managerFlagUsage)

	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		task, err := parseTaskArgument(arguments[0])
		if err != nil {
			return err
		}
		if options.Command = arguments[1:]; arguments[1] == "--" {
			options.Command = arguments[2:]
		} else if strings.HasPrefix(arguments[1], "-") {
			return app.NewUsageError("the flag %q must come before the task", arguments[1])
		}
		if options.Environment, err = resolveVariables(*environment); err != nil {
			return err
		}
		if *isInteractive {
			options.Stdin = a.Stdin
		}
		if *hasTerminal {
			restoreTerminal, err := attachTerminal(ctx, &options)
			if err != nil {
				return err
			}
			defer restoreTerminal()
		}
		exitCode, err := conn.Client.Exec(ctx, task, options)
		if err == nil && exitCode != 0 {
			return app.ProgramExitError(exitCode)
		}
		return err
	})
	return command
}

func parseTaskArgument(text string) (*api.TaskReference, error) {
	task, err := api.ParseTaskReference(text)
	if err != nil {
		return nil, &app.ExitError{Code: app.ExitUsage, Err: err}
	}
	return task, nil
}

// resolveVariables gives each entry without a value that of the local variable, which keeps a password out of the process list.
func resolveVariables(entries []string) (resolved []string, _ error) {
	for _, entry := range entries {
		if !strings.Contains(entry, "=") {
			value, isSet := os.LookupEnv(entry)
			if !isSet {
				return nil, app.NewUsageError("--env %s has no value, and the local variable is not set", entry)
			}
			entry += "=" + value
		}
		resolved = append(resolved, entry)
	}
	return resolved, nil
}

// getTerminal returns the descriptor of stream, if that is a terminal.
func getTerminal(stream any) (descriptor int, isTerminal bool) {
	file, isFile := stream.(*os.File)
	if !isFile {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

// attachTerminal makes the terminal of options follow the local one, until the caller runs restore.
func attachTerminal(ctx context.Context, options *client.ExecOptions) (restore func(), _ error) {
	inputDescriptor, isInputTerminal := getTerminal(options.Stdin)
	if options.Stdin != nil && !isInputTerminal {
		return nil, app.NewUsageError("standard input is not a terminal, and a terminal would alter its data: omit --tty")
	}
	sizeDescriptor, isOutputTerminal := getTerminal(options.Stdout)
	if !isOutputTerminal && isInputTerminal {
		sizeDescriptor = inputDescriptor
	}
	getSize := func() client.TerminalSize {
		columns, rows, err := term.GetSize(sizeDescriptor)
		if err != nil || rows == 0 {
			return client.TerminalSize{Rows: 24, Columns: 80}
		}
		return client.TerminalSize{Rows: uint16(rows), Columns: uint16(columns)}
	}
	var previousState *term.State
	if isInputTerminal {
		var err error
		if previousState, err = term.MakeRaw(inputDescriptor); err != nil {
			return nil, errors.Join(errors.New("cannot put the terminal into raw mode"), err)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	signals, sizes := make(chan os.Signal, 1), make(chan client.TerminalSize)
	signal.Notify(signals, syscall.SIGWINCH)
	options.Terminal, options.Resizes = new(getSize()), sizes
	go func() {
		for ctx.Err() == nil {
			select {
			case <-signals:
				select {
				case sizes <- getSize():
				case <-ctx.Done():
				}
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		cancel()
		if signal.Stop(signals); previousState != nil {
			// A terminal that has been closed needs no reset.
			_ = term.Restore(inputDescriptor, previousState)
		}
	}, nil
}
