// Capline runs split jobs on volunteers' machines while capping how much of a job any one owner can read.
// This one binary is the ledger, the placer, the worker and the customer's and operator's tool.
package main

import (
	"fmt"
	"os"

	"capline/internal/base/crashlog"
	"capline/internal/cli"
	"capline/internal/worker/update"
)

func init() { cli.PrepareProcess() }

func main() {
	stopFilter, err := crashlog.Filter()
	if err != nil {
		fmt.Fprintf(os.Stderr, "capline: if this process crashes it may not say where, since the filter of that report cannot start: %v\n", err)
	}
	code, successor := cli.Main()
	stopFilter() // A deferred call would run before a panic is printed.
	if successor != nil {
		if code, err = update.Restart(successor); err != nil {
			fmt.Fprintf(os.Stderr, "capline: the worker cannot start again after its update: %v\n", err)
		}
	}
	os.Exit(code)
}
