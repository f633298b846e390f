package peers

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/placer/supply"
	"capline/internal/proto/wire"
)

// A scriptedKeeper answers each frame in order, after the time that its script gives. For never, it passes the frame over.
type scriptedKeeper struct {
	*peer
	// writes counts those of the borrower that asked for records.
	writes atomic.Int64
}

const never = -1

func startKeeper(t *testing.T, script func(wire.Borrow) time.Duration) *scriptedKeeper {
	near, far := net.Pipe()
	k, rounds := &scriptedKeeper{peer: &peer{config: &Config{Log: slog.New(slog.DiscardHandler)}}}, newRounds()
	l, out := newLink(near, rounds), wire.NewSender(far)
	k.seat(l)
	t.Cleanup(out.Close)
	go rounds.run(t.Context())
	go func() {
		_ = l.read(func() {})
		k.link.Store(nil)
	}()
	asks := make(chan wire.Borrow, 2*loansAtOnce)
	go func() {
		defer close(asks)
		in := wire.NewReader(far, 1<<20, maxFrame)
		for batch, err := in.Next(); err == nil; batch, err = in.Next() {
			var asked wire.Borrow
			for _, body := range batch.All() {
				asked = wire.Borrow{}
				_ = asked.Decode(body)
				asks <- asked
			}
			k.writes.Add(int64(len(asked.Groups)))
		}
	}()
	go func() {
		for asked := range asks {
			if takes := script(asked); takes != never && sleep.For(t.Context(), takes) {
				out.Send((&wire.Loan{ID: asked.ID, Records: make([]byte, len(asked.Groups))}).Append(nil))
			}
		}
	}()
	return k
}

func (k *scriptedKeeper) borrow(ctx context.Context, group uint32) error {
	_, err := k.Lend(ctx, nil, supply.Job{}, []uint32{group}, 1)
	return err
}

func TestAKeeperThatIsFarBehindIsNeitherGoneNorSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := startKeeper(t, func(wire.Borrow) time.Duration { return 2 * time.Second })
		var loans sync.WaitGroup
		for group := range uint32(50) {
			loans.Go(func() {
				time.Sleep(time.Duration(group) * time.Second)
				err := k.borrow(t.Context(), group)
				if _, _, withheld := k.Withheld(); err != nil || withheld {
					t.Errorf("loan %d: %v, and withheld is %v", group, err, withheld)
				}
			})
		}
		loans.Wait()
	})
}

func TestAFrozenKeeperIsGoneWithinFourSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes atomic.Int64
		k := startKeeper(t, func(wire.Borrow) time.Duration { return time.Duration(takes.Load()) })
		if time.Sleep(time.Minute); k.borrow(t.Context(), 1) != nil {
			t.Fatal("an idle keeper lost its link")
		}
		takes.Store(int64(time.Hour))
		began := time.Now()
		if err := k.borrow(t.Context(), 1); !errors.Is(err, net.ErrClosed) || time.Since(began) > 4*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestEachAskEndsOnceWhetherItIsAnsweredOrItsLinkCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := startKeeper(t, func(asked wire.Borrow) time.Duration {
			if len(asked.Groups) > 0 && asked.Groups[0]%2 == 1 {
				return never
			}
			return time.Microsecond
		})
		var ends, lent atomic.Int64
		ask := func(group uint32) bool {
			return k.Ask(supply.Job{}, group, 1, func(records []byte) {
				ends.Add(1)
				lent.Add(int64(len(records)))
			})
		}
		asked := uint32(0)
		for ask(asked) {
			asked++
		}
		time.Sleep(time.Second)
		k.Relieve()
		synctest.Wait() // The link's reader may be the one that ends the loans.
		if asked != loansAtOnce || ends.Load() != loansAtOnce || lent.Load() != loansAtOnce/2 || ask(0) {
			t.Errorf("of %d asks, %d ended and %d were lent", asked, ends.Load(), lent.Load())
		}
	})
}

func TestALoanThatIsPassedOverIsNamedThoughItsBorrowerHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := startKeeper(t, func(asked wire.Borrow) time.Duration { return never * time.Duration(len(asked.Groups)) })
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if err := k.borrow(ctx, 7); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the loan did not end with its context: %v", err)
		}
		time.Sleep(passedOverBy + spell)
		if _, group, withheld := k.Withheld(); !withheld || group != 7 {
			t.Errorf("got group %d, %v", group, withheld)
		}
		time.AfterFunc(time.Second, k.Relieve)
		if err := k.borrow(t.Context(), 8); !errors.Is(err, net.ErrClosed) {
			t.Errorf("relieving the keeper did not end a wait for it: %v", err)
		}
	})
}

func TestReliefDoublesAndIsShortAgainOnceTheKeeperHasLongDoneWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &peer{config: &Config{Log: slog.New(slog.DiscardHandler)}}
		for _, step := range [][2]time.Duration{{0, 30}, {0, 60}, {0, 120}, {0, 240}, {0, 480}, {240, 480}, {480, 30}} {
			didWell, want := step[0]*time.Second, step[1]*time.Second
			time.Sleep(didWell)
			p.Relieve()
			time.Sleep(want - time.Nanosecond)
			wasOut := p.isOut()
			if time.Sleep(time.Nanosecond); !wasOut || p.isOut() {
				t.Errorf("after %v of loans the relief is %v, not %v", didWell, p.relief, want)
			}
		}
	})
}

func TestALoneLoanLeavesAtOnceAndManyShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, began := startKeeper(t, func(wire.Borrow) time.Duration { return 0 }), time.Now()
		if err := k.borrow(t.Context(), 0); err != nil || time.Since(began) > 0 {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		const count, apart = 1000, pausePerWrite / 20
		var loans sync.WaitGroup
		for group := range uint32(count) {
			time.Sleep(apart)
			loans.Go(func() {
				began := time.Now()
				if err := k.borrow(t.Context(), group); err != nil || time.Since(began) > pausePerWrite {
					t.Errorf("got %v after %v", err, time.Since(began))
				}
			})
		}
		if loans.Wait(); k.writes.Load() > count/15 {
			t.Errorf("%d loans took %d writes", count, k.writes.Load())
		}
	})
}

// A deafConn is that of a keeper that is too busy to read.
type deafConn struct {
	net.Conn
	ctx context.Context
}

func (c deafConn) Read([]byte) (int, error) {
	<-c.ctx.Done()
	return 0, net.ErrClosed
}

func TestAKeeperThatIsTooBusyToReadItsPingsIsNotGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		busy, stop := context.WithTimeout(t.Context(), 8*time.Second)
		defer stop()
		go Serve(t.Context(), deafConn{far, busy}, nil)
		if err := newLink(near, nil).read(func() {}); busy.Err() == nil {
			t.Errorf("its link was closed: %v", err)
		}
	})
}
