// Package cli implements the quorate command.
//
// Each group of commands has a file with one constructor, which NewRootCommand lists. A command that talks to a
// cluster runs through app.withSession, reads with session.read, changes state with session.execute and prints with
// app.print, which together provide the identity, timeouts, output formats and exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

// app holds the global flags and the streams of one invocation.
type app struct {
	configPath       string
	useJSON          bool
	template         *outputTemplate
	timeout          time.Duration
	receiptDirectory string
	stdin            io.Reader
	stdout, stderr   io.Writer

	// started is set once the command line has been accepted. Earlier errors are usage errors.
	started bool
	// printed is set once the JSON document of this invocation has been written.
	printed          bool
	hasPrintedNotice bool
	// applied is the newest command of this invocation that the cluster has applied.
	applied *client.Outcome
}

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
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr}
	root := a.newRootCommand()
	root.SetArgs(append([]string{}, arguments...))
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !a.started {
		err = &exitError{exitUsage, err}
	}
	return a.reportError(command, err)
}

func (a *app) newRootCommand() *cobra.Command {
	root := newGroup("quorate", "A container cluster manager that stays correct while one of its four managers lies")
	root.SilenceErrors, root.SilenceUsage, root.Version = true, true, getVersion()
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		if a.timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected a positive duration", a.timeout)
		}
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), rejectEmptyValues(command, arguments))
		a.started = err == nil
		return err
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", "", "operator configuration `file` (default $"+configVariable+", or the running development cluster's)")
	newChoiceValue(map[string]bool{"table": false, "json": true}).
		bind(flags, "format", "output format (default table)", func(useJSON bool) { a.useJSON = useJSON })
	flags.DurationVar(&a.timeout, "timeout", defaultTimeout, "time limit of each read, and of the wait for each receipt")
	flags.StringVar(&a.receiptDirectory, "receipt-dir", os.Getenv(receiptDirectoryVariable),
		"`directory` in which to save the receipt of each command (default $"+receiptDirectoryVariable+")")

	addSection(root, "Run workloads:",
		a.newServiceCommand(),
		a.newStackCommand(),
		a.newSecretCommand(),
		a.newGatewayCommand(),
	)
	addSection(root, "Observe and audit:",
		a.newStatusCommand(),
		a.newDashboardCommand(),
		a.newEventsCommand(),
		a.newTaskCommand(),
		a.newCommandCommand(),
		a.newReceiptCommand(),
		a.newEvidenceCommand(),
	)
	addSection(root, "Administer a cluster:",
		a.newInitCommand(),
		a.newNodeCommand(),
		a.newJoinTokenCommand(),
		a.newOperatorCommand(),
		a.newProposalCommand(),
		a.newApprovalThresholdCommand(),
		a.newGrantCommand(),
		a.newTrustCommand(),
		a.newBackupCommand(),
		a.newFeatureLevelCommand(),
	)
	addSection(root, "Run a cluster:",
		a.newDevCommand(),
		a.newManagerCommand(),
		a.newWorkerCommand(),
	)
	root.AddCommand(a.newVersionCommand())
	return root
}

// omittedFlagValues has, for the flags that select or restrict something, the value that would act as if the flag were absent.
var omittedFlagValues = map[string]string{
	"config": "", "trust": "", "name": "", "service": "", "node": "", "prefix": "", "token-file": "", "evidence-dir": "",
	"if-version": "0", "to-revision": "0", "task": "0",
}

// rejectEmptyValues keeps an unset shell variable from selecting everything, or another cluster, or from dropping a condition.
func rejectEmptyValues(command *cobra.Command, arguments []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, found := omittedFlagValues[flag.Name]; found && flag.Value.String() == value {
			err = fmt.Errorf("--%s is %q, which names nothing: give a value, or omit the flag", flag.Name, value)
		}
	})
	// The arguments of a task may be empty.
	if index := slices.Index(arguments, ""); index >= 0 && command.CommandPath() != "quorate service create" && command.Name() != cobra.ShellCompRequestCmd {
		err = fmt.Errorf("argument %d is empty", index+1)
	}
	return err
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newGroup returns a command that only holds subcommands. Unlike cobra's default, an unknown one is an error.
func newGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       rejectUnknownSubcommand,
		SuggestionsMinimumDistance: 2,
		RunE:                       func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q; the closest is %q", arguments[0], suggestions[0])
	}
	return fmt.Errorf("unknown command %q", arguments[0])
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// print writes value with --format json, and otherwise calls printText.
func (a *app) print(value any, printText func() error) error {
	if !a.useJSON {
		return printText()
	}
	a.printed = true
	return apijson.Write(a.stdout, value, true)
}

// printLines is print with a text form of whole lines.
func (a *app) printLines(value any, lines ...string) error {
	return a.print(value, func() error {
		for _, line := range lines {
			if _, err := fmt.Fprintln(a.stdout, sanitize(line)); err != nil {
				return err
			}
		}
		return nil
	})
}

// readFile reads a file of at most maxBytes.
func readFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAll(file, path, maxBytes)
}

// readInput is readFile, with "-" for standard input.
func (a *app) readInput(path string, maxBytes int) ([]byte, error) {
	if path == "-" {
		return readAll(a.stdin, "standard input", maxBytes)
	}
	return readFile(path, maxBytes)
}

func readAll(reader io.Reader, name string, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	if err == nil && len(content) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", name, maxBytes)
	}
	return content, err
}
