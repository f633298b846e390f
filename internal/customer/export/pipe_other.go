//go:build !linux

package export

import "io"

func widenPipe(io.Writer) {}
