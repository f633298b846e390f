//go:build !linux

package sandbox

import "os"

// own is opened as the program starts, while the path still leads to it.
var own = holdExecutable(os.Executable())

func ownExecutable() (string, error) { return own.locate() }

func yieldMemoryFirst() {}
