package ledger

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
)

func TestALedgerAilsOnlyWhileAPeersStoreIsMuchBetter(t *testing.T) {
	for _, c := range []struct {
		own, peers time.Duration
		ails       bool
	}{
		{time.Second, time.Millisecond, true},
		{never, time.Second, true},
		{time.Second, time.Second / 2, false},
		{never, never, false},
		{slowRequest / 2, time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var own, trials atomic.Int64
			own.Store(int64(c.own))
			l := &storeLine{
				try:      func(context.Context, trial) time.Duration { trials.Add(1); return time.Duration(own.Load()) },
				tryPeers: func(context.Context, trial) time.Duration { return c.peers },
			}
			go l.run(t.Context())
			l.suspect("uploads")
			for _, wait := range []time.Duration{5 * time.Second, time.Hour} {
				if time.Sleep(wait); l.ails.Load() != c.ails {
					t.Fatalf("%+v is not so after %v", c, wait)
				}
			}
			own.Store(0)
			time.Sleep(15 * time.Second)
			trials.Store(0)
			if time.Sleep(time.Minute); l.ails.Load() || trials.Load() > 0 {
				t.Errorf("after %+v a sound store ails, or was tried %d times", c, trials.Load())
			}
		})
	}
}

func TestAStoreThatStallsUnevenlyForAllMakesNobodyAil(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dice := rand.New(rand.NewPCG(1, 1))
		try := func(context.Context, trial) time.Duration { return slowRequest << dice.IntN(5) }
		l := &storeLine{try: try, tryPeers: func(ctx context.Context, request trial) time.Duration {
			return min(try(ctx, request), try(ctx, request))
		}}
		l.suspect("marks")
		go l.run(t.Context())
		for range 600 {
			if time.Sleep(time.Second); l.ails.Load() {
				t.Fatal("it ails")
			}
		}
	})
}

func TestTheSlowestOfSlowLinesAils(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &storeLine{
			try:      func(context.Context, trial) time.Duration { return 8 * slowRequest },
			tryPeers: func(context.Context, trial) time.Duration { return slowRequest },
		}
		go l.run(t.Context())
		l.suspect("uploads")
		if time.Sleep(time.Minute); !l.ails.Load() {
			t.Error("a ledger whose requests take eight times its peers' does not give way")
		}
	})
}

func TestALineThatIsSlowOnlyUnderALeadersLoadIsGivenItEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var own atomic.Int64
		l := &storeLine{
			try:      func(context.Context, trial) time.Duration { return time.Duration(own.Load()) },
			tryPeers: func(context.Context, trial) time.Duration { return time.Millisecond },
		}
		go l.run(t.Context())
		leads := 0
		for range 3600 {
			if time.Sleep(time.Second); l.ails.Load() || l.rests.Load() {
				own.Store(0)
			} else if l.suspect("marks"); own.Swap(int64(time.Second)) == 0 {
				leads++
			}
		}
		if time.Sleep(longestRest); leads < 2 || leads > 4 || l.rests.Load() {
			t.Errorf("it led %d times in an hour, and rests for good: %v", leads, l.rests.Load())
		}
	})
}

func TestALedgerWhoseOwnWritesFillItsLineAilsOnlyIfAPeersIsThicker(t *testing.T) {
	for peersBulk, ails := range map[time.Duration]bool{2 * time.Second: false, 20 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			l := &storeLine{load: new(storeLoad), try: func(context.Context, trial) time.Duration { return 2 * slowRequest }}
			l.tryPeers = func(_ context.Context, request trial) time.Duration {
				return time.Millisecond + peersBulk*time.Duration(request.Bytes/bulkTrial.Bytes)
			}
			go l.run(t.Context())
			defer l.load.add(50 * bulkTrial.Bytes)() // which take it 100 s
			ailed := false
			for range 100 {
				l.suspect(reading)
				time.Sleep(time.Second)
				ailed = ailed || l.ails.Load()
			}
			if ailed != ails {
				t.Errorf("beside peers that take %v, it ailed: %v", peersBulk, ailed)
			}
		})
	}
}

func TestALedgerAilsIfOnlyItsWritesInPartsFail(t *testing.T) {
	for fault, hits := range map[string]func(trial) bool{
		"any write in parts": func(request trial) bool { return request.InParts },
		"a second part":      func(request trial) bool { return request.Bytes > blob.MaxWhole },
	} {
		for _, size := range []int64{blob.UnknownSize, blob.MaxWhole, blob.MaxWhole + 1} {
			synctest.Test(t, func(t *testing.T) {
				l := &storeLine{tryPeers: func(context.Context, trial) time.Duration { return time.Millisecond }}
				l.try = func(_ context.Context, request trial) time.Duration {
					if hits(request) {
						return probeTimeout
					}
					return time.Millisecond
				}
				l.suspectSize("archives", size)
				l.suspect("archives")
				go l.run(t.Context())
				if time.Sleep(time.Minute); l.ails.Load() != (size != blob.MaxWhole) {
					t.Errorf("%s stalls, and one of %d bytes has failed. It ails: %v", fault, size, l.ails.Load())
				}
			})
		}
	}
}

func TestALineThatIsOnlyThinDoesNotAilAfterALargeWriteHasFailed(t *testing.T) {
	const piece = 32 << 10
	for _, c := range []struct {
		bytesASecond, stallsAt int64
		ails                   bool
	}{
		{30e6 / 8, largestTrial, false},
		{1e6 / 8, largestTrial, false},
		{30e6 / 8, blob.MaxWhole - piece, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var trials atomic.Int64
			l := &storeLine{tryPeers: func(context.Context, trial) time.Duration { return time.Millisecond }}
			l.try = func(ctx context.Context, request trial) time.Duration {
				trials.Add(1)
				took, _ := request.time(ctx, func(ctx context.Context) error {
					for sent := int64(0); sent < request.Bytes && sleep.For(ctx, piece*time.Second/time.Duration(c.bytesASecond)); sent += piece {
						if headway.Note(ctx); sent == c.stallsAt {
							<-ctx.Done()
						}
					}
					return ctx.Err()
				})
				return min(took, probeTimeout)
			}
			l.suspectSize("archives", 3e6)
			l.suspect("archives")
			go l.run(t.Context())
			time.Sleep(5 * time.Minute)
			trials.Store(0)
			if time.Sleep(time.Minute); l.ails.Load() != c.ails || trials.Load() > 0 != c.ails {
				t.Errorf("with %+v it ails: %v, and made %d more trials", c, l.ails.Load(), trials.Load())
			}
		})
	}
}
