package app

import (
	"io"
	"time"

	"github.com/quorate/quorate/client"
)

// App holds the global flags and the streams of one invocation.
type App struct {
	configPath       string
	UseJSON          bool
	Template         *Template
	Timeout          time.Duration
	receiptDirectory string
	// Arguments is the command line, without the name of the program.
	Arguments      []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Interrupted, if set, is closed when a signal asks the process to end.
	Interrupted <-chan struct{}
	// ClientOptions apply to each connection. Tests on virtual time replace the network with them.
	ClientOptions []client.Option

	// started is set once the command line has been accepted. Earlier errors are usage errors.
	started bool
	// Printed is set once the JSON document of this invocation has been written.
	Printed        bool
	printedNotices []string
	// Applied is the newest command of this invocation that the cluster has applied.
	Applied *client.Outcome
}
