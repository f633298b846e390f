//go:build !linux

package freeport

import "net"

var withoutReuse net.ListenConfig

// holdBackForks cannot take the lock on macOS, where package net takes it too. Windows has no fork.
func holdBackForks() (release func()) { return func() {} }
