package wire

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/ident"
)

type message interface {
	Message
	Decode(body []byte) error
}

var samples = []message{
	&Hello{Machine: 70_000, Enrollment: 3},
	&Notice{Serving: true, Crowded: true, Shards: 6, Quiet: MostQuiet},
	&Request{Letters: []Letter{{Shard: MaxShard, Alone: true, Sealed: []byte("sealed")}, {Shard: 1, Greeting: true, Sealed: []byte("hello")}}, Bid: Bid{Want: 3, Idle: 2, Seen: 1, Sealed: []byte("bid")}},
	&Answer{Shard: 2, Status: Refused, Letter: true, Sealed: []byte("sealed")},
	&Piece{Shard: 1, Job: ident.Job{1}, Item: ModuleItem, Size: 9, Offset: 5, Data: []byte("part")},
	&Ping{Delay: time.Second},
	&Unserved{{1}, {2}},
	&Fetch{Shard: 1, Records: []Rest{{Job: ident.Job{1}, Group: 2, Offset: 3}}},
	&Credit{Bytes: 1 << 40},
	&WantModule{Offset: 7, Job: ident.Job{1}, Module: ident.Hash{2}},
	&Forward{ID: 1 << 40, Shard: 1, Machine: 2, Enrollment: 3, Bid: []byte("bid"), Taken: 2, NoFresh: true, Address: []byte("::1"), Letter: []byte("sealed")},
	&Verdict{ID: 9, Grants: 3, Used: 4, Parts: []VerdictPart{{Job: ident.Job{1}, Input: ident.Job{3}, Manifest: ident.Hash{2}, Groups: []uint32{4, 5}}, {Groups: []uint32{6}}}, Sealed: []byte("sealed")},
	&Verdict{ID: 9, Grants: 1, Again: true, Sealed: []byte("sealed")},
	&Verdict{ID: 9, Dry: Resting, Rest: time.Second, Sealed: []byte("sealed")},
	&Verdict{ID: 9, Status: Retry},
	&Bulletin{Shard: 3, Term: 4, Leading: true, Call: 9, Offer: Offer{Cards: 5, Weight: 1.5, Epoch: 6, Round: 200 * time.Millisecond, Called: []ident.Enrollment{7}}},
	&Muster{Shard: 3, Call: 1 << 63},
	&Present{Shard: 3, Hello: Hello{4, 5}, Sealed: []byte("sealed")},
	&Gone{Shard: 3, Machine: 70_000},
	&Gone{Shard: 3, Machine: 70_000, SilentFor: 25 * time.Second},
	&Summons{Shard: 3, Now: []ident.Machine{7, 70_000}, Soon: []ident.Machine{9}},
	&Speak{Shard: 3, Now: true},
	&Borrow{ID: 7, Job: ident.Job{1}, Manifest: ident.Hash{2}, Groups: []uint32{4, 5}},
	&Loan{ID: 7, Records: []byte("records")},
	&Pulse{Number: 9, Placers: 6, Shards: 24, Ledgers: []string{"a:1", "b:2"}},
}

func blank(like message) message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(message)
}

func bodyOf(m Message) []byte { return m.Append(nil)[lengthSize+1:] }

func TestEveryMessageDecodesToWhatWasSent(t *testing.T) {
	for _, sent := range samples {
		got := blank(sent)
		if err := got.Decode(bodyOf(sent)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
	}
}

func FuzzDecodersAcceptOnlyWhatTheyCanSendAgain(f *testing.F) {
	for i, sample := range samples {
		f.Add(uint8(i), bodyOf(sample))
	}
	f.Fuzz(func(t *testing.T, which uint8, body []byte) {
		first := blank(samples[int(which)%len(samples)])
		if first.Decode(body) != nil {
			return
		}
		if err := blank(first).Decode(bodyOf(first)); err != nil {
			t.Fatalf("%+v was accepted, but its own encoding is not: %v", first, err)
		}
	})
}

// A stutterer gives its bytes in random amounts, with timeouts between.
type stutterer struct {
	rest []byte
	dice *rand.Rand
}

func (s *stutterer) Read(p []byte) (int, error) {
	switch {
	case len(s.rest) == 0:
		return 0, io.EOF
	case s.dice.IntN(3) == 0:
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(p, s.rest[:1+s.dice.IntN(min(len(s.rest), 1<<s.dice.IntN(12)))])
	s.rest = s.rest[n:]
	return n, nil
}

// readAll returns the frames of a stream, put together again, and what ended it.
func readAll(stream []byte, seed uint64, limit int) (frames []byte, _ error) {
	for r := NewReader(&stutterer{stream, rand.New(rand.NewPCG(seed, 0))}, 32, limit); ; {
		batch, err := r.Next()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return frames, err
		}
		for kind, body := range batch.All() {
			frame, start := begin(frames, kind)
			frames = finish(append(frame, body...), start)
		}
	}
}

func TestFramesSurviveAnyCutsAndTimeouts(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var stream []byte
		for i := range 50 {
			stream = (&Answer{Sealed: bytes.Repeat([]byte{byte(i)}, dice.IntN(1<<dice.IntN(14)))}).Append(stream)
		}
		if got, err := readAll(stream, seed, 1<<15); !errors.Is(err, io.EOF) || !bytes.Equal(got, stream) {
			t.Fatalf("seed %d: got %d of %d bytes, and %v", seed, len(got), len(stream), err)
		}
	}
}

func FuzzReaderReturnsOnlyAPrefixOfItsStream(f *testing.F) {
	f.Add(samples[0].Append(samples[2].Append(nil)), uint64(1))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1}, uint64(2))
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		if got, err := readAll(stream, seed, 300); !bytes.HasPrefix(stream, got) || !errors.Is(err, io.EOF) && !errors.Is(err, ErrFrameSize) {
			t.Fatalf("got %x and %v", got, err)
		}
	})
}

func TestAFalseLengthCostsLittleMemory(t *testing.T) {
	r := NewReader(bytes.NewReader(append([]byte{0, 0xff, 0, 0}, make([]byte, 100)...)), 32, MaxReplyFrame)
	if _, err := r.Next(); !errors.Is(err, io.EOF) || len(r.buf) > 1000 {
		t.Fatalf("100 bytes took a buffer of %d, and gave %v", len(r.buf), err)
	}
}

func TestSenderKeepsEachGoroutinesFramesWholeAndInOrder(t *testing.T) {
	const senders, each = 8, 2000
	near, far := net.Pipe()
	s := NewSender(near)
	defer s.Close()
	var all sync.WaitGroup
	for machine := range ident.Machine(senders) {
		all.Go(func() {
			for n := range ident.Enrollment(each) {
				s.Send((&Hello{machine, n}).Append(nil))
			}
		})
	}
	all.Wait() // nothing has been read, so none of them waited for the peer
	next := make([]ident.Enrollment, senders)
	for r := NewReader(far, LinkBuffer, 100); slices.Min(next) < each; {
		batch, err := r.Next()
		if err != nil {
			t.Fatal(err)
		}
		for _, body := range batch.All() {
			var got Hello
			if err := got.Decode(body); err != nil || got.Enrollment != next[got.Machine] {
				t.Fatalf("got %+v, %v", got, err)
			}
			next[got.Machine]++
		}
	}
}

func TestSenderClosesALinkThatIsNotRead(t *testing.T) {
	near, far := net.Pipe()
	s, frame := NewSender(near), (&Answer{Sealed: make([]byte, 4<<20)}).Append(nil)
	for sent := 0; s.Send(frame); sent += len(frame) {
		if sent > 3*sendBacklog {
			t.Fatalf("%d bytes were queued", sent)
		}
	}
	if _, err := io.Copy(io.Discard, far); err != nil {
		t.Fatal(err)
	}
}

func TestAReaderThatShrinksLosesNothingAndKeepsLittle(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 2))
		var stream, got []byte
		for i := range 50 {
			stream = (&Answer{Sealed: bytes.Repeat([]byte{byte(i)}, dice.IntN(1<<dice.IntN(17)))}).Append(stream)
		}
		r := NewReader(&stutterer{stream, dice}, 0, 1<<17)
		for err := error(nil); !errors.Is(err, io.EOF); {
			var batch Batch
			if batch, err = r.Next(); err == nil {
				got = append(got, batch...)
			} else if r.Shrink(); len(r.buf) > 32*(r.end-r.start) {
				t.Fatalf("seed %d: it keeps %d bytes for %d", seed, len(r.buf), r.end-r.start)
			}
		}
		if !bytes.Equal(got, stream) {
			t.Fatalf("seed %d: got %d of %d bytes", seed, len(got), len(stream))
		}
	}
}

func TestFramesLeaveAfterAnUncorkEvenIfACorkFollowsAtOnce(t *testing.T) {
	near, far := net.Pipe()
	sender, frames := NewSender(near), NewReader(far, 64, 64)
	defer sender.Close()
	_ = far.SetDeadline(time.Now().Add(time.Minute))
	sender.Cork()
	for range 100 {
		sender.Send(KindPing.Append(nil))
		sender.Uncork()
		sender.Cork()
		if _, err := frames.Next(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSpacedWritesGatherFramesAndALoneFrameWaitsForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 20 * time.Millisecond
		near, far := net.Pipe()
		sender, ping, began := NewSender(near), KindPing.Append(nil), time.Now()
		defer sender.Close()
		expect := func(frames int, at time.Duration) {
			t.Helper()
			if n, err := far.Read(make([]byte, 1024)); err != nil || n != frames*len(ping) || time.Since(began) != at {
				t.Fatalf("read %d bytes after %v (%v), and not %d frames after %v", n, time.Since(began), err, frames, at)
			}
		}
		sender.Space(gap)
		sender.Send(ping)
		expect(1, 0)
		for range 3 {
			time.Sleep(gap / 4)
			sender.Send(ping)
		}
		expect(3, gap)
		time.Sleep(gap)
		sender.Send(ping)
		expect(1, 2*gap)
	})
}
