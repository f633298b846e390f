package placer

import (
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"capline/internal/base/must"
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
	l.board.router.review(l.board.router.routes[1], l.now)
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
	sessions := l.write(0, 5*leastLimit, wire.Letter{})
	sent := l.expect(leastLimit, "at first")
	l.expect(0, "while it is silent")
	l.answer(sent[:10], wire.Answered)
	if next := l.expect(10, "after ten answers"); next[0].Machine != leastLimit {
		t.Errorf("machine %d goes before the one that has waited longest", next[0].Machine)
	}
	l.board.leave(sessions[10])
	l.board.leave(sessions[len(sessions)-1])
	l.expect(1, "after one machine has left the window, and one the line")
	l.elect(7)
	l.expect(0, "during a muster")
	l.elect(0)
	for open := len(sessions) - 12; open > 0; open -= leastLimit {
		l.answer(l.expect(min(open, leastLimit), "under a new leader"), wire.Answered)
	}
	if l.expect(0, "at the end"); len(l.board.router.requests) > 0 {
		t.Errorf("%d requests were never sent", len(l.board.router.requests))
	}
}

func TestRequestsThatAreTurnedBackNeitherMultiplyNorHoldUpOthers(t *testing.T) {
	const rounds = 5
	l, heard := newSlowLeader(t), map[ident.Machine]bool{}
	l.write(0, rounds*leastLimit, wire.Letter{})
	for range rounds {
		sent := l.expect(leastLimit, "while it turns all back")
		for _, f := range sent {
			heard[f.Machine] = true
		}
		l.answer(sent, wire.Retry)
	}
	if len(heard) != rounds*leastLimit {
		t.Errorf("only %d machines had a turn", len(heard))
	}
}

func TestResultsPassGreetingsAndDoNotStarveThem(t *testing.T) {
	const greeters = 10 * leastLimit
	l := newSlowLeader(t)
	l.elect(7)
	l.write(0, greeters, wire.Letter{Greeting: true})
	l.write(greeters, leastLimit, wire.Letter{})
	l.elect(0)
	for _, want := range []int{leastLimit * 3 / 4, leastLimit / 4, 0} {
		sent := l.expect(leastLimit, "after the muster")
		l.answer(sent, wire.Answered)
		if results := len(slices.DeleteFunc(sent, func(f wire.Forward) bool { return f.Machine < greeters })); results != want {
			t.Errorf("a window has %d letters with results, want %d", results, want)
		}
	}
}

func TestNoMixOfElectionsRetriesAndDeparturesLeaksAPlaceInTheThrottle(t *testing.T) {
	for seed := range uint64(20) {
		l, random := newSlowLeader(t), rand.New(rand.NewPCG(seed, 0))
		b, route := l.board, l.board.router.routes[1]
		var sessions []*session
		links := []*link{l.link}
		for range 2000 {
			switch step := random.IntN(100); {
			case step < 30:
				sessions = append(sessions, l.write(ident.Machine(len(sessions)), 1, wire.Letter{Greeting: step%2 == 0})...)
			case step < 33 && len(sessions) > 0:
				b.leave(sessions[random.IntN(len(sessions))])
			case step < 35:
				l.elect(random.Uint64N(2))
				links = append(links, l.link)
			case step < 36:
				b.unplug(l.link, l.now)
			case step < 46:
				l.now, b.router.throttleLimit = l.now+shortestRetry, 1+random.IntN(20)
				b.router.review(route, l.now)
			case len(route.waiting) > 0: // A verdict may be late, and of the last leader.
				verdict := wire.Verdict{ID: route.waiting[random.IntN(len(route.waiting))].id, Status: []wire.Status{wire.Answered, wire.Retry, wire.Retry}[step%3]}
				b.settle(links[max(0, len(links)-1-random.IntN(2))], []delivery{{verdict: verdict}}, l.now)
			}
		}
		b.setPlacers(1000)
		for l.elect(0); len(b.router.requests) > 0; {
			// No retry comes due, since one for a late verdict would send its request twice.
			l.now -= 2 * longestRetry
			l.answer(l.expect(min(len(b.router.requests), leastLimit), "once all is well"), wire.Answered)
		}
		if w := &route.throttle; w.out != 0 || route.retries != 0 || w.line.Len()+w.greetings.Len() != 0 {
			t.Fatalf("seed %d leaves %d out, %d to retry and %d in line", seed, w.out, route.retries, w.line.Len()+w.greetings.Len())
		}
	}
}

func TestStampsPassAllThatWaitsAtAPlacer(t *testing.T) {
	l := newSlowLeader(t)
	l.elect(7)
	s := l.write(0, 2*leastLimit, wire.Letter{})[0]
	s.called = 1
	for _, body := range wire.Batch((&wire.Present{Shard: 1, Sealed: []byte("stamp")}).Append(nil)).All() {
		if err := s.passPresent(body); err != nil {
			t.Fatal(err)
		}
	}
	l.link.sender.Send(wire.KindPing.Append(nil))
	var kinds []wire.Kind
	for kind := range must.Get(l.in.Next()).All() {
		kinds = append(kinds, kind)
	}
	if kinds[0] != wire.KindPresent {
		t.Errorf("the leader first gets a frame of kind %d", kinds[0])
	}
}

// Shards outlast the ledgers that brought them.
func TestLettersForTheShardsOfAShrunkenClusterAreKept(t *testing.T) {
	const shards = 24
	l := newSlowLeader(t)
	p := l.board.placer
	p.links.placer = p
	var request wire.Request
	for shard := range ident.Shard(shards) {
		request.Letters = append(request.Letters, wire.Letter{Shard: 1 + shard, Sealed: []byte("sealed")})
	}
	if l.board.submit(&session{placer: p}, &request, l.now) == nil {
		t.Error("letters are kept for shards that no ledger has told of")
	}
	if err := p.links.receive(l.link, (&wire.Pulse{Shards: 1}).Append((&wire.Pulse{Shards: shards}).Append(nil))); err != nil {
		t.Fatal(err)
	}
	if err := l.board.submit(&session{placer: p}, &request, l.now); err != nil {
		t.Errorf("while only shard 1 has a leader: %v", err)
	}
}

func TestLargeLettersWaitWhileTheLinkIsFullAndSmallOnesPassThem(t *testing.T) {
	l := newSlowLeader(t)
	l.board.placer.pending.limit = pendingBytes
	large := wire.Letter{Shard: 1, Sealed: make([]byte, 1<<20)}
	for machine := range ident.Machine(100) {
		s := &session{placer: l.board.placer, hello: wire.Hello{Machine: machine + 1}}
		if err := l.board.submit(s, &wire.Request{Letters: []wire.Letter{large}}, l.now); err != nil {
			t.Fatal(err)
		}
	}
	small := l.write(1000, 1, wire.Letter{})[0]
	if w := &l.board.router.routes[1].throttle; w.out != 5 || !small.open[0].out {
		t.Errorf("a link that takes nothing has %d requests, the small one too: %t", w.out, small.open[0].out)
	}
}
