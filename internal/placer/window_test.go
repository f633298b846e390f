package placer

import (
	"net"
	"slices"
	"testing"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A slowLeader is shard 1's, as one placer of a thousand sees it. It answers only when it is told to.
type slowLeader struct {
	*testing.T
	board *switchboard
	link  *link
	in    *wire.Reader
	term  uint64
	now   bids.Moment
}

func newSlowLeader(t *testing.T) *slowLeader {
	p := &placer{links: new(linkSet)}
	p.board = newSwitchboard(p)
	p.board.setPlacers(1000)
	l := &slowLeader{T: t, board: p.board}
	l.elect(0)
	return l
}

func (l *slowLeader) elect(call uint64) {
	near, far := net.Pipe()
	l.link, l.in = &link{sender: wire.NewSender(near)}, wire.NewReader(far, wire.LinkBuffer, wire.MaxRequestFrame)
	l.Cleanup(l.link.sender.Close)
	l.term++
	l.board.post(l.link, &wire.Bulletin{Shard: 1, Term: l.term, Leading: true, Call: call}, l.now)
}

// write has the machines from first on send a letter each.
func (l *slowLeader) write(first ident.Machine, machines int, letter wire.Letter) (sessions []*session) {
	letter.Shard, letter.Sealed = 1, []byte("sealed")
	for i := range ident.Machine(machines) {
		s := &session{placer: l.board.placer, hello: wire.Hello{Machine: first + i}}
		if err := l.board.submit(s, &wire.Request{Letters: []wire.Letter{letter}}, l.now); err != nil {
			l.Fatal(err)
		}
		sessions = append(sessions, s)
	}
	return sessions
}

// expect returns all that has been sent since the last call, once any retry has come due.
func (l *slowLeader) expect(want int, when string) (sent []wire.Forward) {
	l.Helper()
	l.now += longestRetry
	l.board.review(l.board.routes[1], l.now)
	l.link.sender.Send(wire.KindPing.Append(nil))
	for ended := false; !ended; {
		frames, err := l.in.Next()
		if err != nil {
			l.Fatal(err)
		}
		for kind, body := range frames.All() {
			var f wire.Forward
			if ended = kind == wire.KindPing; !ended && f.Decode(body) == nil {
				sent = append(sent, f)
			}
		}
	}
	if len(sent) != want {
		l.Fatalf("%s, the leader is sent %d requests, want %d", when, len(sent), want)
	}
	return sent
}

func (l *slowLeader) answer(sent []wire.Forward, status wire.Status) {
	for _, f := range sent {
		l.board.settle(l.link, []delivery{{verdict: wire.Verdict{ID: f.ID, Status: status}}}, l.now)
	}
}

func TestALeaderIsSentRequestsOnlyAsFastAsItAnswers(t *testing.T) {
	l := newSlowLeader(t)
	sessions := l.write(0, 5*leastWindow, wire.Letter{})
	sent := l.expect(leastWindow, "at first")
	l.expect(0, "while it is silent")
	l.answer(sent[:10], wire.Answered)
	if next := l.expect(10, "after ten answers"); next[0].Machine != leastWindow {
		t.Errorf("machine %d goes before the one that has waited longest", next[0].Machine)
	}
	l.board.leave(sessions[10])
	l.board.leave(sessions[len(sessions)-1])
	l.expect(1, "after one machine has left the window, and one the line")
	l.elect(7)
	l.expect(0, "during a muster")
	l.elect(0)
	for open := len(sessions) - 12; open > 0; open -= leastWindow {
		l.answer(l.expect(min(open, leastWindow), "under a new leader"), wire.Answered)
	}
	if l.expect(0, "at the end"); len(l.board.requests) > 0 {
		t.Errorf("%d requests were never sent", len(l.board.requests))
	}
}

func TestRequestsThatAreTurnedBackNeitherMultiplyNorHoldUpOthers(t *testing.T) {
	const windows = 5
	l, heard := newSlowLeader(t), map[ident.Machine]bool{}
	l.write(0, windows*leastWindow, wire.Letter{})
	for range windows {
		sent := l.expect(leastWindow, "while it turns all back")
		for _, f := range sent {
			heard[f.Machine] = true
		}
		l.answer(sent, wire.Retry)
	}
	if len(heard) != windows*leastWindow {
		t.Errorf("only %d machines had a turn", len(heard))
	}
}

func TestResultsPassGreetingsAndDoNotStarveThem(t *testing.T) {
	const greeters = 10 * leastWindow
	l := newSlowLeader(t)
	l.elect(7)
	l.write(0, greeters, wire.Letter{Greeting: true})
	l.write(greeters, leastWindow, wire.Letter{})
	l.elect(0)
	for _, want := range []int{leastWindow * 3 / 4, leastWindow / 4, 0} {
		sent := l.expect(leastWindow, "after the muster")
		l.answer(sent, wire.Answered)
		if results := len(slices.DeleteFunc(sent, func(f wire.Forward) bool { return f.Machine < greeters })); results != want {
			t.Errorf("a window has %d letters with results, want %d", results, want)
		}
	}
}
