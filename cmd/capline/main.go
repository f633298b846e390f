// Capline runs split jobs on volunteers' machines while capping how much of a job any one owner can read.
// This one binary is the ledger, the placer, the worker and the customer's and operator's tool.
package main

import (
	"os"

	"capline/internal/cli"
)

func init() { cli.PrepareProcess() }

func main() { os.Exit(cli.Main()) }
