package sim

import (
	"strings"
	"sync"
	"testing"
	"time"
)

func TestASweepDuringASubmitLeavesTheKeyOfEverySlice(t *testing.T) {
	playSliced(t, 4, func(s *slicedScene) {
		sweepWaits, lastKeyWaits := make(chan struct{}), make(chan struct{})
		noteSweep, noteLastKey := sync.OnceFunc(func() { close(sweepWaits) }), sync.OnceFunc(func() { close(lastKeyWaits) })
		s.bucket.watch(func(_ *host, a access) {
			switch {
			case !strings.HasPrefix(a.key, "keys/"):
			case !a.writes && strings.Count(a.key, "/") == 3: // It lists the keys of all jobs.
				noteSweep()
				<-lastKeyWaits
			case a.writes && s.keysStored() == sliceCount-1:
				noteLastKey()
				time.Sleep(time.Second)
			}
		})
		<-sweepWaits
		if s.submitSliced(); s.keysStored() != sliceCount {
			s.failf("%d of %d slices have their keys", s.keysStored(), sliceCount)
		}
	})
}
