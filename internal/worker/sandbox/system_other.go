//go:build !linux

package sandbox

import (
	"io"
	"os"
)

// own is opened as the program starts, while the path still leads to it.
var own = holdExecutable(os.Executable())

func ownExecutable() (string, error) { return own.locate() }

func yieldMemoryFirst() {}

// standardStreams returns the pipes to the parent.
func standardStreams() (io.Reader, io.Writer) { return os.Stdin, os.Stdout }
