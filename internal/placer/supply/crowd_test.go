package supply

import (
	"bytes"
	"context"
	"io"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/proto/pack"
)

type manifestCounter struct {
	blob.Store
	reads atomic.Int64
}

func (c *manifestCounter) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.Contains(key, string(pack.Manifests)) {
		c.reads.Add(1)
	}
	return c.Store.Get(ctx, key)
}

func TestInACrowdAManifestIsReadFromTheStoreOnlyIfItsKeeperFails(t *testing.T) {
	for _, fault := range []string{"none", "forges", "hangs", "gone"} {
		synctest.Test(t, func(t *testing.T) {
			f, keepers := newBorrower(t, make([]int64, leastCrowd)...)
			store := &manifestCounter{Store: f.remote}
			borrower, j := New(store, Options{Keepers: keepers, Log: quiet}), f.storeJob(1, 8, 1000, 4000)
			defer borrower.Close()
			keepers[0].forges.Store(fault == "forges")
			keepers[0].hangs.Store(fault == "hangs")
			keepers[0].gone.Store(fault == "gone")
			in, err := borrower.open(t.Context(), j.name)
			if err != nil || in.groups != j.Groups || (store.reads.Load() == 0) != (fault == "none") {
				t.Errorf("with the fault %q there were %d reads: %v", fault, store.reads.Load(), err)
			}
		})
	}
}

func TestAWithheldManifestHidesNoWithheldRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 8, 1000, 4000)
		f.deliverShared(j, 0)
		if keepers[0].withheld.Store(NewBatch(j.name, []uint32{manifestGroup})); f.withheldBy(keepers[0]) == nil {
			t.Error("the keeper is not looked into")
		}
	})
}

func TestACrowdThatIsAskedForAllAgainSparesTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const placers, seconds = 50, 10
		f, _ := newBorrower(t, make([]int64, placers-1)...)
		f.auditedAt.Store(math.MaxInt32)
		j := f.storeJob(1, 100*seconds, 100, pack.TargetBytes)
		for group := range j.Groups {
			batch := NewBatch(j.name, []uint32{group})
			f.Borrow(t.Context(), batch, &History{Again: true})
			if got, err := f.Complete(t.Context(), []byte("before"), batch); err != nil || !bytes.Equal(got, j.want(group)) {
				t.Fatalf("group %d: %v", group, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if rate := f.Stats().RangedReads * placers / seconds; rate < crowdsDetours/2 || rate > 2*crowdsDetours {
			t.Errorf("all placers would read %d ranges a second", rate)
		}
	})
}

func TestTheWaitForALentManifestIsNotHeldAgainstTheStore(t *testing.T) {
	for _, takes := range []time.Duration{probeTime * 9 / 10, probeTime * 11 / 10} {
		synctest.Test(t, func(t *testing.T) {
			f, keepers := newBorrower(t, make([]int64, leastCrowd)...)
			j := f.storeJob(1, 8, 1000, 4000)
			f.remote.getTakes, keepers[0].takes = takes, probeTime
			if f.deliverShared(j, 0); f.WasSlow() != (takes > probeTime) {
				t.Errorf("a store that takes %v is misjudged", takes)
			}
		})
	}
}
