package app

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// RunsProgramAnnotation marks a command that exits with the code of another program. Each failure of the command itself then
// exits with ExitProgramFailure, because the usual codes could be the program's.
const RunsProgramAnnotation = "runs-program"

// ExitProgramFailure is the code that Docker uses for the same purpose.
const ExitProgramFailure = 125

// ProgramExitError is the exit code of the program, which has written its own messages.
type ProgramExitError int

func (e ProgramExitError) Error() string { return fmt.Sprintf("the program exited with %d", int(e)) }

// FinishWithError reports the error of command, and returns the exit code.
func (a *App) FinishWithError(command *cobra.Command, err error) int {
	if _, runsProgram := command.Annotations[RunsProgramAnnotation]; !runsProgram {
		a.RecoverFormat(a.Arguments)
		return a.ReportError(command, err)
	}
	// A code outside this range would be truncated, possibly to 0.
	if code, found := errors.AsType[ProgramExitError](err); found && code > 0 && code <= 255 {
		return int(code)
	}
	// Standard output belongs to the program.
	a.Printed = true
	a.ReportError(command, err)
	return ExitProgramFailure
}
