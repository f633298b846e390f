// Package crashlog keeps a process's memory out of what it prints when it crashes.
//
// Go's stacks show each call's arguments, and in place of a dead argument whatever an earlier call left there. So a secret
// shows however it is passed, also in the frames of the standard library. The runtime has no setting that leaves arguments out,
// and a crashing process runs none of its own code. So the runtime writes to a second process, which takes the values out.
package crashlog

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// filterName is the filter's only argument, in place of the program's name.
const filterName = "crash-log-filter"

// lastLinesPatience is how long a process that ends in order waits for its filter.
const lastLinesPatience = time.Second

func init() {
	if len(os.Args) == 1 && os.Args[0] == filterName {
		// A terminal or a service manager signals the filter along with the process, whose last words it must outlast.
		signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
		filter(os.Stdout, os.Stdin)
		os.Exit(0)
	}
}

// runtimeOutput is the file that was os.Stderr. It is kept, since the collector would close it.
var runtimeOutput *os.File //nolint:unused // It is only kept.

// Filter sends all that the runtime prints through the filter, until stop is called. What goes to os.Stderr takes no detour.
// Call it before anything else keeps or uses os.Stderr. If the filter cannot start, or is killed, a crash prints nothing.
func Filter() (stop func(), _ error) {
	stop = func() {}
	theirs, ours, err := pipe()
	if err != nil {
		return stop, err
	}
	defer func() { _ = theirs.Close() }()
	stderr, restore, err := divert(ours)
	if err != nil {
		return stop, err
	}
	runtimeOutput, os.Stderr = os.Stderr, stderr

	program, err := os.Executable()
	if err != nil {
		return stop, err
	}
	running, end := context.WithCancel(context.Background())
	process := exec.CommandContext(running, program)
	process.Args, process.Env = []string{filterName}, []string{"GOMAXPROCS=1"}
	process.Stdin, process.Stdout = theirs, stderr
	process.Cancel, process.WaitDelay = nil, lastLinesPatience // The end of its input ends it.
	return func() {
		restore()
		end()
		_ = process.Wait() // It may have been killed, or never have started.
	}, process.Start()
}

// filter copies lines, and scrubs them from the first that tells of a crash. Those before it may be a command's output to /dev/stderr.
func filter(out io.Writer, in io.Reader) {
	lines, crashed := bufio.NewReader(in), false
	for {
		line, err := lines.ReadString('\n')
		crashed = crashed || startsCrash(line)
		if crashed {
			line = Scrub(line)
		}
		_, _ = io.WriteString(out, line) // The process must not wait for a log that takes nothing more.
		if err != nil {
			return
		}
	}
}

func startsCrash(line string) bool {
	for _, start := range []string{"panic: ", "fatal error: ", "runtime: ", "runtime stack:", "goroutine ", "SIG", "Exception 0x"} {
		if strings.HasPrefix(line, start) {
			return true
		}
	}
	return false
}

var (
	arguments = regexp.MustCompile(`(?m)\((?:0x[0-9a-f]+|[{}?_, .])+\)$`)
	dump      = regexp.MustCompile(`(?m)^[0-9a-f]{8,16}:.*\n?`)
	// word is any number in hex, but for an offset into a function.
	word = regexp.MustCompile(`(^|[^+])0x[0-9a-f]+`)
)

// Scrub takes arguments, registers and dumps of memory out of Go's account of a crash. Functions, files and lines stay.
func Scrub(text string) string {
	text = arguments.ReplaceAllString(text, "(...)")
	text = dump.ReplaceAllString(text, "")
	return word.ReplaceAllString(text, "${1}_")
}
