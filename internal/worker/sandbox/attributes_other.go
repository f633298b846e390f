//go:build !windows && !linux

package sandbox

import "syscall"

func processAttributes() *syscall.SysProcAttr { return nil }
