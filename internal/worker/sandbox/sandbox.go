// Package sandbox runs a customer's WASI module in processes of its own.
//
// Only a process can be stopped at any point, be it in the compiler or in code that has no checks of the time, and
// those checks would cost most of a module's time. A process serves one module and one call at a time, and goes back
// to the same state after each. It runs the program that imports this package, whose init function takes it over.
//
// A module with a workspace has its arithmetic done in a further process, which it may share with other calls of its job.
//
// journal/sandbox.md has the measurements.
package sandbox

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// The ways in which a module fails. No error quotes its input or its output.
var (
	ErrTrap           = errors.New("the function crashed")
	ErrTimeLimit      = errors.New("the function ran past its time limit")
	ErrMemoryLimit    = errors.New("the function ran past its memory limit")
	ErrOutputTooLarge = errors.New("the function's output is too large")
	ErrBadModule      = errors.New("the module is not a Capline function")
)

// The ways in which the machine fails, which say nothing about the module.
var (
	// ErrBroken means that the sandbox cannot start, or was ended from outside.
	ErrBroken = errors.New("this machine's sandbox failed")
	ErrNoRoom = errors.New("this machine lacks the memory for the function")
)

// An Operation is what a call asks of a module.
type Operation byte

// The operations.
const (
	Describe Operation = iota
	Run
	Combine
	Summarize
	// RunLong and RunLongest are Run for a module that may print one large record, or a group's. They leave room for the third
	// that base64 adds. Each operation between them may print a further MiB.
	RunLong
	RunLongest = RunLong + 94
)

// RunPrinting returns the least of the operations from RunLong on that may print so many bytes, or else RunLongest.
func RunPrinting(bytes int) Operation {
	further := (bytes - RunLong.MostOutput() + maxOutput - 1) / maxOutput
	return RunLong + Operation(min(max(further, 0), int(RunLongest-RunLong)))
}

// MostOutput is how many bytes a call may print.
func (o Operation) MostOutput() int {
	if o < RunLong {
		return maxOutput
	}
	return (2 + int(o-RunLong)) * maxOutput
}

// name is a command's argument, and a reactor's export.
func (o Operation) name() string {
	return [...]string{Describe: "describe", Run: "run", Combine: "combine", Summarize: "summarize", RunLong: "run"}[min(o, RunLong)]
}

// The interfaces that a module may have.
const (
	// Command modules start afresh for every call.
	Command = 1
	// Reactor modules start once, and every call begins from the state in which that left them.
	Reactor = 2
)

// compileTime is how long a machine may spend on starting a process and compiling a module.
const compileTime = 2 * time.Minute

// TimeError is the error for passing a time limit.
func TimeError(limit time.Duration) error {
	return fmt.Errorf("%w of %v s", ErrTimeLimit, limit.Seconds())
}

// firstLine drops wazero's stack trace, and defuses names that the module chose.
func firstLine(reason any) string {
	line, _, _ := strings.Cut(fmt.Sprint(reason), "\n")
	return fmt.Sprintf("%.200q", line)
}
