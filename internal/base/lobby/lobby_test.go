package lobby

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type visitor struct {
	net.Conn
	name   string
	closed *[]string
}

func (v *visitor) Close() error {
	*v.closed = append(*v.closed, v.name)
	return nil
}

func TestWhoeverLosesLeastMakesWayAndANewcomerKeepsItsPlaceForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var closed []string
		l := New(4)
		enter := func(name string, state State) net.Conn {
			l.AwaitPlace(t.Context())
			conn := &visitor{name: name, closed: &closed}
			l.Seat(conn, state)
			return conn
		}
		l.Leave(enter("gone", Silent))
		enter("speaking", Speaking)
		enter("idle", Idle)
		enter("first silent", Silent)
		enter("second silent", Silent)
		time.Sleep(time.Minute)
		for _, name := range []string{"a", "b", "c", "d"} {
			enter(name, Speaking)
		}
		if want := []string{"first silent", "second silent", "idle", "speaking"}; !slices.Equal(closed, want) || l.Dismiss() {
			t.Fatalf("it has closed %q", closed)
		}
		began := time.Now()
		if enter("e", Idle); time.Since(began) != grace[Speaking] || closed[4] != "a" {
			t.Errorf("after %v it has closed %q", time.Since(began), closed)
		}
	})
}
