//go:build !windows

package sandbox

import "syscall"

func processAttributes() *syscall.SysProcAttr { return nil }
