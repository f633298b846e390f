//go:build !linux

package freeport

// holdBackForks cannot take the lock on macOS, where package net takes it too. Windows has no fork.
func holdBackForks() (release func()) { return func() {} }
