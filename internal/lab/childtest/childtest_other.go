//go:build !linux

package childtest

import "syscall"

func attributes() *syscall.SysProcAttr { return nil }
