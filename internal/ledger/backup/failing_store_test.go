package backup

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// A failingStore refuses requests for a while, from one of its reads on.
type failingStore struct {
	blob.Store
	status int
	// sound is how many reads come before that.
	sound  int
	outage time.Duration
	until  time.Time
}

func (s *failingStore) fault() error {
	if s.sound--; s.sound == -1 {
		s.until = time.Now().Add(s.outage)
	}
	if time.Now().Before(s.until) {
		return minio.ErrorResponse{StatusCode: s.status, Message: "not now"}
	}
	return nil
}

func (s *failingStore) Stat(ctx context.Context, key string) (blob.Info, error) {
	if err := s.fault(); err != nil {
		return blob.Info{}, err
	}
	return s.Store.Stat(ctx, key)
}

func (s *failingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := s.fault(); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key)
}

func (s *failingStore) Load(ctx context.Context, key string) ([]byte, blob.Version, error) {
	if err := s.fault(); err != nil {
		return nil, "", err
	}
	return s.Store.Load(ctx, key)
}

func (s *failingStore) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	if err := s.fault(); err != nil {
		return func(yield func(blob.Info, error) bool) { yield(blob.Info{}, err) }
	}
	return s.Store.List(ctx, prefix)
}

// throughEachOutage tries to resume a salvage with an outage that begins at each read in turn.
func throughEachOutage(t *testing.T, disks []setup.LedgerConfig, status int, outage time.Duration, judge func(read int, obstacle error)) {
	config, dir := disks[0], t.TempDir()
	must.Get(Salvage(dir, disks))
	f, bare := must.Get(open(dir, config.Vault())), must.Get(blob.Open(config.Blobs))
	synctest.Test(t, func(t *testing.T) {
		for read := 0; ; read++ {
			store := &failingStore{Store: bare, status: status, sound: read, outage: outage}
			r := newRestorer(f, setup.GuardStore(store, config.Blobs, config.Vault().Root()))
			check(t, f.load(layout.Directory, r.directory.Restore))
			_, obstacle := r.prepareToResume(config, must.Get(nextLayout(r.directory.Layout(), nil, 0)))
			if store.until.IsZero() {
				return
			}
			judge(read, obstacle)
		}
	})
}

func TestASalvageOutwaitsAPassingFaultOfTheStore(t *testing.T) {
	throughEachOutage(t, founded(t, 3, unchanged), http.StatusServiceUnavailable, storePatience-time.Second, func(read int, obstacle error) {
		if obstacle != nil {
			t.Errorf("from read %d: %v", read, obstacle)
		}
	})
}

func TestALastingFaultOfTheStorePassesForNoLoss(t *testing.T) {
	disks := founded(t, 3, unchanged)
	store := must.Get(disks[0].OpenStore())
	for _, markIsMissing := range []bool{false, true} {
		if markIsMissing { // It is then read a second time.
			check(t, store.Create(t.Context(), "clusters/"+restore.Marks(store, disks[0].Vault()).Name+"/marked-3", []byte("receipt")))
		}
		for _, status := range []int{http.StatusServiceUnavailable, http.StatusForbidden} {
			throughEachOutage(t, disks, status, time.Hour, func(read int, obstacle error) {
				if !errors.Is(obstacle, errStoreUnread) || !strings.Contains(obstacle.Error(), "not now") {
					t.Errorf("from read %d, the jobs would end because %v", read, obstacle)
				}
			})
		}
	}
}
