package direct_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"capline/internal/base/direct"
	"capline/internal/base/must"
)

func pair(t *testing.T) (near, far net.Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	near, far = must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	t.Cleanup(func() { _, _, _ = listener.Close(), near.Close(), far.Close() })
	return near, far
}

func TestADirectConnectionCarriesBytesAndKeepsDeadlines(t *testing.T) {
	near, far := pair(t)
	near, far = direct.Conn(near), direct.Conn(far)
	_ = near.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
	data := make([]byte, 20<<20)
	rand.Read(data)
	go func() {
		must.Get(near.Write(data))
		_ = near.Close()
	}()
	if !bytes.Equal(must.Get(io.ReadAll(far)), data) {
		t.Error("the bytes differ")
	}
}

func TestAResetIsAnErrorOfTheNetworkThatNamesThePeer(t *testing.T) {
	near, far := pair(t)
	_, _ = far.(*net.TCPConn).SetLinger(0), far.Close()
	_, err := direct.Conn(near).Read(make([]byte, 1))
	if op, is := errors.AsType[*net.OpError](err); !is || op.Op != "read" || op.Addr.String() != far.LocalAddr().String() {
		t.Errorf("a read after a reset gave %#v", err)
	}
}
