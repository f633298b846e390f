//go:build !linux || race

package direct

import "net"

// Conn returns conn. The race detector learns only from package net's own calls that a write came before a read.
func Conn(conn net.Conn) net.Conn { return conn }
