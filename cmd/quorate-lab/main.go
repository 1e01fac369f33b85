// Command quorate-lab generates workload traces, replays them on a cluster with faults, and checks the promises.
package main

import (
	"os"

	"github.com/quorate/quorate/internal/verify/lab/command"
)

func main() { os.Exit(command.Main()) }
