//go:build !unix

package placer

import "net"

// An eagerWriter takes nothing on this system, so every write goes through the socket's backlog.
type eagerWriter struct{}

func newEagerWriter(net.Conn) *eagerWriter { return new(eagerWriter) }

func (*eagerWriter) write([]byte) int { return 0 }
