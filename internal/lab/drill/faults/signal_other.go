//go:build !unix

package faults

import "os"

// This system cannot pause a process.
var stopSignal, continueSignal os.Signal
