package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestALinkThatMovesTakesAnyTimeOverItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		sender := NewSender(near)
		defer sender.Close()
		if sender.Send(make([]byte, fullBacklog)); !sender.IsFull() {
			t.Error("it is not full")
		}
		for read, piece := 0, make([]byte, 8<<10); read < fullBacklog; time.Sleep(time.Second) {
			n, err := far.Read(piece)
			if read += n; err != nil {
				t.Fatalf("after %d bytes: %v", read, err)
			}
		}
		if sender.IsFull() {
			t.Error("it is still full")
		}
	})
}
