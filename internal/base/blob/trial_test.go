package blob_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

func startFront(t *testing.T, rules s3front.Rules) *s3front.Store {
	front, err := s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "objects"), Counted: func(string) bool { return false }})
	expect(t, err, nil)
	t.Cleanup(front.Close)
	front.Enforce(rules)
	for _, variable := range s3front.Env {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	return front
}

// passesItsTrials does so twice, since the second finds the first's cell.
func passesItsTrials(t *testing.T, s blob.Store) {
	for range 2 {
		expect(t, errors.Join(blob.TryCells(t.Context(), s, "cell", blob.FewRaces), blob.TryBlobs(t.Context(), s, "blobs")), nil)
	}
}

func TestAStoreThatCannotKeepCellsIsRefusedByName(t *testing.T) {
	for cause, rules := range map[string]s3front.Rules{
		"default retention":       {ObjectLock: true, Retention: true},
		"several writes a second": {OneWriteASecond: true},
	} {
		err := blob.TryCells(t.Context(), open(t, startFront(t, rules).URL()), "cell", blob.FewRaces)
		if !errors.Is(err, blob.ErrUnsuitable) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestSwapsLeaveNoVersionBehind(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	passesItsTrials(t, open(t, front.URL()))
	if left, _ := front.OldVersions(""); left > 0 {
		t.Errorf("%d versions are left", left)
	}
}

func TestASwapRemovesTheVersionsThatLostAnswersLeft(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	var losing atomic.Bool
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if losing.Load() && r.Method == http.MethodPut {
			blobtest.Spoilers["a lost answer"](w, r, store)
		}
		store.ServeHTTP(w, r)
	}))
	swap := func(value int) {
		_, version, _ := s.Load(t.Context(), "cell")
		_, _ = s.Swap(t.Context(), "cell", version, fmt.Append(nil, value))
	}
	for i := range 5 {
		losing.Store(i >= 2)
		swap(i)
	}
	losing.Store(false)
	left, _ := front.OldVersions("")
	for i := 5; left > 0 && i < 100; i++ { // On a busy machine one swap may not have the time.
		swap(i)
		left, _ = front.OldVersions("")
	}
	if left > 0 {
		t.Errorf("%d versions are left", left)
	}
}

func TestSwapsSeldomWaitForAListingThatKeepsFailing(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	var listings atomic.Int32
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.URL.Query().Has("versions") {
			listings.Add(1)
			<-r.Context().Done()
			return
		}
		store.ServeHTTP(w, r)
	}))
	var version blob.Version
	for i := range 20 {
		var err error
		version, err = s.Swap(t.Context(), "cell", version, fmt.Append(nil, i))
		expect(t, err, nil)
	}
	if listings.Load() > 4 {
		t.Errorf("%d of 20 swaps waited for a listing", listings.Load())
	}
}

func TestVersionsThatCouldNotBeDeletedGoSoonAfterTheStoreIsBack(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	var failing atomic.Bool
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if failing.Load() && r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		store.ServeHTTP(w, r)
	}))
	var version blob.Version
	left := 1
	for i := 0; i < 15 || left > 0 && i < 150; i++ { // On a busy machine one swap may not have the time.
		failing.Store(i < 15)
		var err error
		version, err = s.Swap(t.Context(), "cell", version, fmt.Append(nil, i))
		expect(t, err, nil)
		left, _ = front.OldVersions("")
	}
	if left > 0 {
		t.Errorf("%d versions are left", left)
	}
}

// twoSteps checks a write's condition, and writes only once a second writer has checked its own or a moment has passed.
type twoSteps struct {
	blob.Store
	met chan struct{}
}

func (s twoSteps) Swap(ctx context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	if _, present, _ := s.Load(ctx, key); present != old {
		return "", blob.ErrChanged
	}
	select {
	case s.met <- struct{}{}:
	case <-s.met:
	case <-time.After(time.Millisecond):
	}
	for {
		_, present, _ := s.Load(ctx, key)
		if version, err := s.Store.Swap(ctx, key, present, value); !errors.Is(err, blob.ErrChanged) {
			return version, err
		}
	}
}

type unlisted struct{ blob.Store }

func (unlisted) List(context.Context, string) iter.Seq2[blob.Info, error] {
	return func(func(blob.Info, error) bool) {}
}

func TestAStoreWhoseConditionsRaceOrWhoseListingsAreEmptyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for cause, s := range map[string]blob.Store{
			"both succeeded":   twoSteps{open(t, t.TempDir()), make(chan struct{})},
			"listing left out": unlisted{open(t, t.TempDir())},
		} {
			if err := blob.TryCells(t.Context(), s, "marks/trial", blob.FewRaces); !errors.Is(err, blob.ErrUnsuitable) || !strings.Contains(err.Error(), cause) {
				t.Errorf("want %q, got %v", cause, err)
			}
		}
	})
}

// troubled fails its swaps, from the nth on, for a time.
type troubled struct {
	blob.Store
	left    atomic.Int32
	until   atomic.Pointer[time.Time]
	lasts   time.Duration
	trouble func(context.Context) error
}

func (s *troubled) Swap(ctx context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	if s.left.Add(-1) == 0 {
		s.until.Store(new(time.Now().Add(s.lasts)))
	}
	if until := s.until.Load(); until != nil && time.Now().Before(*until) {
		return "", s.trouble(ctx)
	}
	return s.Store.Swap(ctx, key, old, value)
}

func TestPassingTroubleIsNoVerdictAndCostsATrialLittleTime(t *testing.T) {
	for name, trouble := range map[string]func(context.Context) error{
		"throttling":          func(context.Context) error { return blob.ErrThrottled },
		"a broken connection": func(context.Context) error { return syscall.ECONNRESET },
		"silence":             func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		for nth := range int32(8) {
			for _, lasts := range []time.Duration{time.Second, time.Minute} {
				synctest.Test(t, func(t *testing.T) {
					s, began := &troubled{Store: open(t, t.TempDir()), lasts: lasts, trouble: trouble}, time.Now()
					s.left.Store(nth + 1)
					err := blob.TryCells(t.Context(), s, "cell", blob.FewRaces)
					if took := time.Since(began); errors.Is(err, blob.ErrUnsuitable) || (err == nil) != (lasts == time.Second) || took > 10*time.Second {
						t.Errorf("%s for %v from swap %d: %v, after %v", name, lasts, nth, err, took)
					}
				})
			}
		}
	}
}

func TestAConflictDoesNotChangeHowETagsAreWritten(t *testing.T) {
	var conflicted atomic.Bool
	s := open(t, blobtest.Proxy(t, startFront(t, s3front.Rules{}).URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		match := r.Header.Get("If-Match")
		if match != "" && !strings.HasPrefix(match, `"`) {
			t.Errorf("a write had the ETag %s", match)
		}
		if match != "" && !conflicted.Swap(true) {
			blobtest.Refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	expect(t, blob.TryCells(t.Context(), s, "cell", blob.FewRaces), nil)
}
