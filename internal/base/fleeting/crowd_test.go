package fleeting

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMembersValueGoesInTheLastSecondOfItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crowd Crowd[int]
		var members [50]Member[int]
		var ends [len(members)]time.Time
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			i, lifetime := random.IntN(len(members)), time.Duration(random.IntN(10_000))*time.Millisecond
			crowd.Store(&members[i], &i, lifetime)
			ends[i] = time.Now().Add(lifetime)
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			synctest.Wait()
			for i := range members {
				if left, held := time.Until(ends[i]), members[i].Load() != nil; held && left <= 0 || !held && left >= time.Second {
					t.Fatalf("with %v left, held is %t", left, held)
				}
			}
		}
	})
}

// BenchmarkATimerBesideAMillionValues brings a timer forward and waits for it, as a shard does for each round. Run it with -cpu 1.
func BenchmarkATimerBesideAMillionValues(b *testing.B) {
	beside := func(store func()) func(*testing.B) {
		return func(b *testing.B) {
			for range 1_000_000 {
				store()
			}
			rang := make(chan struct{})
			for b.Loop() {
				time.AfterFunc(time.Minute, func() { rang <- struct{}{} }).Reset(0)
				<-rang
			}
		}
	}
	var crowd Crowd[int]
	b.Run("in a crowd", beside(func() { crowd.Store(new(Member[int]), new(1), time.Hour) }))
	b.Run("each alone", beside(func() { new(Value[int]).Store(new(1), time.Hour) }))
}
