package app

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
)

// omittedFlagValues has, for the flags that select or restrict something, the value that would act as if the flag were absent.
var omittedFlagValues = map[string]string{
	"config": "", "trust": "", "name": "", "service": "", "node": "", "prefix": "", "token-file": "", "evidence-dir": "", "to": "",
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
	hasProgram := slices.Contains([]string{"quorate service create", "quorate task exec"}, command.CommandPath())
	if index := slices.Index(arguments, ""); index >= 0 && !hasProgram && command.Name() != cobra.ShellCompRequestCmd {
		err = fmt.Errorf("argument %d is empty", index+1)
	}
	return err
}

// overridableFlags are those that a wrapper or a shell alias gives every command. A later occurrence overrides the earlier one.
var overridableFlags = []string{"config", "format", "timeout", "log-level"}

// serverCommands take their flags from a systemd unit, followed by the options of an environment file, which override those.
var serverCommands = []string{"quorate manager", "quorate worker"}

// rejectRepeatedFlags fails if a flag that takes one value has two different ones, of which pflag would keep the last.
func (a *App) rejectRepeatedFlags(command *cobra.Command) error {
	if command.DisableFlagParsing || slices.Contains(serverCommands, command.CommandPath()) {
		return nil
	}
	_, arguments, _ := command.Root().Find(a.Arguments)
	valuesByName := map[string]string{}
	return command.Flags().ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		earlier, found := valuesByName[flag.Name]
		if found && earlier != value && !flagvalue.IsRepeatable(flag) && !slices.Contains(overridableFlags, flag.Name) {
			return fmt.Errorf("--%s takes one value, and is given twice with different ones: remove one", flag.Name)
		}
		valuesByName[flag.Name] = value
		return nil
	})
}

// BindGlobalFlags gives root the streams and the global flags, and the checks that precede every command.
func (a *App) BindGlobalFlags(root *cobra.Command) {
	root.SetIn(a.Stdin)
	root.SetOut(a.Stdout)
	root.SetErr(a.Stderr)
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		if a.Timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected a positive duration", a.Timeout)
		}
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), rejectEmptyValues(command, arguments), a.rejectRepeatedFlags(command))
		a.started = err == nil
		return err
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", "", "operator configuration `file` (default $"+ConfigVariable+", or the running development cluster's)")
	flagvalue.NewChoice(map[string]bool{"table": false, "json": true}).
		Bind(flags, "format", "output format (default table)", func(useJSON bool) { a.UseJSON = useJSON })
	flags.DurationVar(&a.Timeout, "timeout", defaultTimeout, "time limit of each read, and of the wait for each receipt")
	flags.StringVar(&a.receiptDirectory, "receipt-dir", os.Getenv(receiptDirectoryVariable),
		"`directory` in which to save the receipt of each command (default $"+receiptDirectoryVariable+")")
}

// RecoverFormat finds --format json in a command line whose parsing has stopped at an earlier, invalid flag.
func (a *App) RecoverFormat(arguments []string) {
	if a.started || a.UseJSON {
		return
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	format := flags.String("format", "", "")
	// The caller reports the first error of the command line.
	_ = flags.Parse(arguments)
	a.UseJSON = strings.EqualFold(*format, "json")
}
