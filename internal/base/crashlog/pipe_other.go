//go:build !linux

package crashlog

import "os"

func pipe() (r, w *os.File, _ error) { return os.Pipe() }
