// Command quorate is the command-line client, the manager, the worker and the development cluster.
package main

import (
	"os"

	"github.com/quorate/quorate/internal/frontend/cli"
)

func main() { os.Exit(cli.Main()) }
