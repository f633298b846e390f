package poll

import (
	"io"
	"net"
	"testing"

	"capline/internal/base/must"
)

func TestPeekNeitherWaitsNorTakes(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	far := must.Get(net.Dial("tcp", listener.Addr().String()))
	near, space := must.Get(listener.Accept()), make([]byte, 16)
	defer func() { _ = near.Close() }()
	if got := Peek(near, space); len(got) > 0 {
		t.Errorf("a silent connection shows %q", got)
	}
	must.Get(far.Write([]byte("hello")))
	_ = far.Close()
	must.Get(near.Read(space[:1])) // by which the rest has come too
	if peeked, read := Peek(near, space), must.Get(io.ReadAll(near)); string(peeked) != "ello" || string(read) != "ello" {
		t.Errorf("it showed %q, and left %q", peeked, read)
	}
}
