//go:build !linux

package sandbox

import (
	"io"
	"os"
	"time"
)

// own is opened as the program starts, while the path still leads to it.
var own = holdExecutable(os.Executable())

func ownExecutable() (string, error) { return own.locate() }

func yieldMemoryFirst() {}

func confine() error { return nil }

func privateBytes(int) int64 { return 0 }

func (p *process) processorTime() (time.Duration, bool) { return 0, false }

// standardStreams returns the pipes to the parent.
func standardStreams() (io.Reader, io.Writer) { return os.Stdin, os.Stdout }
