package escrow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

const key, text = "kept/job/archive", "the only results"

// A site is some ledgers, and a store that the test can change behind their backs.
type site struct {
	testing.TB
	store    blob.Store
	ledgers  []*ledger
	nodes    atomic.Pointer[[]layout.Node]
	replicas atomic.Int32
	deleted  sync.Map
	ended    atomic.Bool
	// requests counts the ledgers' requests to the store, and puts their writes. beforePut sees each of those.
	requests, puts atomic.Int64
	beforePut      atomic.Pointer[func() error]
}

type ledger struct {
	site    *site
	node    layout.Node
	dir     string
	config  Config // of its last start
	running atomic.Pointer[Store]
	frozen  atomic.Bool
	// slow delays its answers and the copies that it is given, and cutOff fails its requests to the store.
	slow, cutOff atomic.Bool
	stop         func()
}

type counted struct {
	blob.Store
	*ledger
}

var errCutOff = errors.New("the store refuses this host")

func (c counted) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	c.site.requests.Add(1)
	if c.site.puts.Add(1); c.cutOff.Load() {
		return errCutOff
	}
	if before := c.site.beforePut.Load(); before != nil {
		if err := (*before)(); err != nil {
			return err
		}
	}
	return c.Store.Put(ctx, key, r, size)
}

func (c counted) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if c.site.requests.Add(1); c.cutOff.Load() {
		return nil, errCutOff
	}
	return c.Store.Get(ctx, key)
}

func (c counted) Stat(ctx context.Context, key string) (blob.Info, error) {
	if c.site.requests.Add(1); c.cutOff.Load() {
		return blob.Info{}, errCutOff
	}
	return c.Store.Stat(ctx, key)
}

func newSite(t testing.TB, ledgers int) *site {
	s := &site{TB: t, store: must.Get(blob.Open(t.TempDir()))}
	var nodes []layout.Node
	for i := range ledgers {
		nodes = append(nodes, layout.Node{ID: layout.NodeID(i + 1), Addr: strconv.Itoa(i)})
		s.ledgers = append(s.ledgers, &ledger{site: s, node: nodes[i], dir: t.TempDir()})
	}
	s.nodes.Store(&nodes)
	_, isTest := t.(*testing.T)
	if isTest {
		t.Cleanup(synctest.Wait) // An offer that nobody waits for may still be writing into a folder that is about to be removed.
	}
	for _, l := range s.ledgers {
		l.start()
		t.Cleanup(func() { l.stop() })
	}
	if isTest {
		synctest.Wait() // A ledger compares copies as it starts, and would pass on one whose partner is still being written.
	}
	return s
}

// play has the first ledger put the blob before the story begins.
func play(t *testing.T, ledgers int, story func(s *site, writer *Store)) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, ledgers)
		writer := s.ledgers[0].running.Load()
		s.put(writer, key, text)
		story(s, writer)
	})
}

func (l *ledger) start() {
	s := l.site
	store := must.Get(Open(Config{
		Store: counted{s.store, l}, Folders: []string{"kept/"}, Bulk: "kept/bulk/", Dir: l.dir, ReleasesDir: l.dir + "-released", Node: l.node.ID, Client: &http.Client{Transport: s},
		Ledgers: func() []layout.Node { return *s.nodes.Load() }, Replicas: func() int { return max(3, int(s.replicas.Load())) }, Unwanted: s.unwanted, Logger: slog.New(slog.DiscardHandler),
	}))
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	l.config = store.config
	l.running.Store(store)
	running.Go(func() { store.Run(ctx) })
	l.stop = func() {
		l.running.Store(nil)
		cancel()
		running.Wait()
	}
}

func (s *site) unwanted(_ context.Context, keys []string) (unwanted []string, _ error) {
	if s.ended.Load() {
		return nil, errors.New("the directory has a tombstone")
	}
	for _, key := range keys {
		if _, deleted := s.deleted.Load(key); deleted {
			unwanted = append(unwanted, key)
		}
	}
	return unwanted, nil
}

func (s *site) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	if r.Body != nil {
		defer func() { _ = r.Body.Close() }()
	}
	l := s.ledgers[must.Get(strconv.Atoi(r.URL.Host))]
	if l.frozen.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if l.slow.Load() && r.Method == http.MethodPut {
		r.Body = trickle{r.Body, r}
	} else if l.slow.Load() {
		sleep.For(r.Context(), 3*stragglerWait)
	}
	store, answer := l.running.Load(), httptest.NewRecorder()
	if store == nil {
		return nil, errors.New("connection refused")
	}
	store.Handler().ServeHTTP(finalOnly{answer}, r)
	return answer.Result(), nil
}

// finalOnly drops interim answers, which a recorder would take for the last.
type finalOnly struct{ http.ResponseWriter }

func (f finalOnly) WriteHeader(status int) {
	if status >= http.StatusOK {
		f.ResponseWriter.WriteHeader(status)
	}
}

func (s *site) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) put(store blob.Store, key, text string) {
	s.Helper()
	s.check(store.Put(s.Context(), key, strings.NewReader(text), blob.UnknownSize))
}

func (s *site) lose() {
	synctest.Wait() // A ledger that woke at the same instant may be writing into the folder.
	s.check(s.store.DeletePrefix(s.Context(), "kept"))
}

// expect takes a blob that is missing for an empty one.
func (s *site) expect(store blob.Store, want string) {
	s.Helper()
	var got []byte
	body, err := store.Get(s.Context(), key)
	if err == nil {
		got, err = io.ReadAll(body)
		s.check(errors.Join(err, body.Close()))
	} else if !errors.Is(err, blob.ErrNotFound) {
		s.Fatal(err)
	}
	if string(got) != want {
		s.Fatalf("the blob is %q, and should be %q", got, want)
	}
}

// holders returns the ledgers whose disks have any file.
func (s *site) holders(want int) (holders []*ledger) {
	s.Helper()
	synctest.Wait()
	for _, l := range s.ledgers {
		if files, _ := os.ReadDir(l.dir); len(files) > 0 {
			holders = append(holders, l)
		}
	}
	if len(holders) != want {
		s.Fatalf("%d ledgers have a copy, and %d should", len(holders), want)
	}
	return holders
}

func TestCopiesStayUntilALaterReadFindsTheBlob(t *testing.T) {
	for ledgers, copies := range map[int]int{1: 1, 3: 2, 7: 2} {
		play(t, ledgers, func(s *site, _ *Store) {
			time.Sleep(Hold - time.Second)
			s.holders(copies)
			time.Sleep(time.Minute)
			s.holders(0)
			if s.expect(s.store, text); s.puts.Load() != 1 {
				s.Errorf("it was written %d times", s.puts.Load())
			}
		})
	}
}

func TestOtherFoldersAreNeverCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		s.put(s.ledgers[0].running.Load(), "keys/a", text)
		s.check(s.ledgers[0].running.Load().Create(t.Context(), "kept-not/b", []byte(text)))
		s.holders(0)
	})
}

func TestEveryLedgerReadsALostBlobWhileTheStoreWillNotTakeItAgain(t *testing.T) {
	play(t, 4, func(s *site, writer *Store) {
		s.beforePut.Store(new(func() error { return errors.New("full") }))
		s.lose()
		for _, l := range s.ledgers {
			store, part := l.running.Load(), make([]byte, 4)
			s.expect(store, text)
			s.check(store.ReadAt(s.Context(), key, part, 4))
			var listed []blob.Info
			for info, err := range store.List(s.Context(), "kept/job") {
				s.check(err)
				listed = append(listed, info)
			}
			if want := (blob.Info{Key: key, Size: int64(len(text))}); string(part) != "only" || must.Get(store.Stat(s.Context(), key)) != want || !slices.Equal(listed, []blob.Info{want}) {
				s.Errorf("it reads %q and lists %v", part, listed)
			}
			if err := store.Create(s.Context(), key, []byte("another")); !errors.Is(err, blob.ErrExists) {
				s.Errorf("creating it again: %v", err)
			}
		}
		time.Sleep(3 * Hold)
		if s.holders(2); !strings.Contains(writer.Problem(), "full") {
			s.Errorf("the problem is %q", writer.Problem())
		}
		s.beforePut.Store(nil)
		time.Sleep(time.Minute)
		if s.expect(s.store, text); writer.Problem() != "" {
			s.Errorf("the problem is still %q", writer.Problem())
		}
	})
}

func TestABlobThatIsWrittenAgainIsHeldAgain(t *testing.T) {
	for _, left := range []string{"", text[:5], strings.Repeat("\x00", len(text))} {
		play(t, 3, func(s *site, _ *Store) {
			for range 3 {
				time.Sleep(Hold - 2*time.Minute)
				synctest.Wait()
				if s.lose(); left != "" {
					s.put(s.store, key, left)
				}
				for before, waited := s.puts.Load(), 0; s.puts.Load() == before && waited < 200; waited++ {
					time.Sleep(time.Second)
				}
				s.holders(2)
				s.expect(s.store, text)
			}
		})
	}
}

func TestCopiesOutlastAPowerCutThatTakesTheBlob(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		for _, l := range s.ledgers {
			l.stop()
		}
		s.put(s.store, key, strings.ToUpper(text))
		time.Sleep(10 * Hold)
		for _, l := range s.ledgers[1:] {
			l.start()
		}
		time.Sleep(time.Minute)
		s.expect(s.store, text)
	})
}

func TestCopiesOutlastTheirHoldersOneAfterAnother(t *testing.T) {
	for name, end := range map[string]func(*site, *ledger){
		"a lost disk": func(s *site, l *ledger) {
			l.stop()
			s.check(os.RemoveAll(l.dir))
			time.Sleep(2 * settleEvery)
		},
		"a removal": func(s *site, l *ledger) {
			s.nodes.Store(new(slices.DeleteFunc(slices.Clone(*s.nodes.Load()), func(n layout.Node) bool { return n == l.node })))
			s.check(l.running.Load().HandOver(s.Context()))
			l.stop() // It must leave nothing on its disk, which no deletion reaches any more.
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 5, func(s *site, _ *Store) {
				for _, l := range s.holders(2) {
					end(s, l)
				}
				s.holders(2)
				s.lose()
				time.Sleep(time.Minute)
				s.expect(s.store, text)
			})
		})
	}
}

func TestADamagedCopyNeverReachesTheStore(t *testing.T) {
	play(t, 3, func(s *site, writer *Store) {
		other := s.holders(2)[1]
		other.stop()
		path := writer.shelf.path(key)
		s.check(os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), "only", "ONLY", 1)), 0o600))
		s.lose()
		time.Sleep(time.Minute)
		s.expect(s.store, "")
		other.start()
		time.Sleep(2 * time.Minute)
		s.expect(s.store, text)
		s.holders(2)
	})
}

func TestADeletionReachesEveryCopy(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		away := s.holders(2)[0]
		away.stop()
		s.deleted.Store(key, true)
		s.check(s.ledgers[1].running.Load().DeletePrefix(s.Context(), "kept/job"))
		s.holders(1)
		time.Sleep(100 * Hold)
		away.start()
		time.Sleep(time.Second)
		if s.holders(0); s.puts.Load() != 1 {
			s.Error("the ledger that was away wrote it again")
		}
	})
}

func TestADeletionThatPassesTheWritingBackStands(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		s.beforePut.Store(new(func() error {
			s.deleted.Store(key, true)
			return nil
		}))
		s.lose()
		time.Sleep(time.Minute)
		s.holders(0)
		s.expect(s.store, "")
	})
}

func TestAnEndedIncarnationWritesNothingBack(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		s.ended.Store(true)
		s.lose()
		time.Sleep(2 * Hold)
		s.expect(s.store, "")
	})
}

func TestHoldersOfAKeyThatWasPutTwiceComeToRest(t *testing.T) {
	play(t, 5, func(s *site, _ *Store) {
		first := s.holders(2)
		for _, l := range first {
			l.stop()
		}
		s.put(s.ledgers[slices.IndexFunc(s.ledgers, func(l *ledger) bool { return !slices.Contains(first, l) })].running.Load(), key, text+" again")
		for _, l := range first {
			l.start()
		}
		time.Sleep(3 * Hold)
		s.holders(0)
	})
}

func TestAWriteSucceedsOnlyOnceASecondLedgerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		create := func() error { return s.ledgers[0].running.Load().Create(t.Context(), key, []byte(text)) }
		s.ledgers[1].stop()
		s.ledgers[2].stop()
		for range 2 {
			if err := create(); err == nil || errors.Is(err, blob.ErrExists) {
				t.Fatalf("alone: %v", err)
			}
		}
		s.ledgers[1].frozen.Store(true)
		s.ledgers[2].start()
		began := time.Now()
		if err := create(); !errors.Is(err, blob.ErrExists) || time.Since(began) > time.Second {
			t.Fatalf("beside a frozen ledger, after %v: %v", time.Since(began), err)
		}
		s.holders(2)
	})
}

func TestAWriteWhoseAnswerWasLostIsCopiedWhenItIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		s.put(s.store, key, text)
		if err := s.ledgers[0].running.Load().Create(t.Context(), key, []byte(text)); !errors.Is(err, blob.ErrExists) {
			t.Fatal(err)
		}
		s.holders(2)
	})
}

func TestEachBlobCostsTheStoreAtMostTwoMoreRequests(t *testing.T) {
	const blobs, samples = 200, 3 * 2 * int64((Hold+time.Minute)/sampleEvery)
	play(t, 3, func(s *site, writer *Store) {
		for i := range blobs - 1 {
			s.put(writer, fmt.Sprint("kept/", i), text)
		}
		time.Sleep(5 * Hold)
		if s.holders(0); s.requests.Load() > 3*blobs+samples {
			s.Errorf("they took %d requests", s.requests.Load())
		}
	})
}

func BenchmarkPut(b *testing.B) {
	for _, folder := range []string{"bare", "kept"} {
		for _, size := range []int{4 << 10, 64 << 20} {
			b.Run(fmt.Sprint(folder, "/", size), func(b *testing.B) {
				s, data := newSite(b, 3), strings.Repeat("x", size)
				for b.Loop() {
					s.put(s.ledgers[0].running.Load(), folder+"/blob", data)
				}
			})
		}
	}
}

func TestALossIsFoundAtOnceThoughWritesHaveFollowedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		writer := s.ledgers[0].running.Load()
		for i := range 100 {
			s.put(writer, fmt.Sprint("kept/", i), text)
		}
		time.Sleep(time.Minute + time.Second)
		s.put(writer, key, text)
		time.Sleep(sampleEvery)
		s.check(s.store.Delete(t.Context(), key))
		for i := range 10 { // So every ledger has a later copy.
			s.put(writer, fmt.Sprint("kept/later/", i), text)
		}
		time.Sleep(sampleEvery)
		s.expect(s.store, text)
	})
}

func TestALossIsFoundAtOnceThoughTheNewestBlobHasBeenMended(t *testing.T) {
	const older = 100
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 2)
		writer := s.ledgers[0].running.Load()
		for i := range older {
			s.put(writer, fmt.Sprint("kept/", i), text)
		}
		for range 5 { // A random sample finds one loss by luck, but not all of them.
			time.Sleep(time.Second)
			s.put(writer, key, text)
			time.Sleep(time.Second)
			s.put(writer, "kept/newest", text)
			time.Sleep(time.Minute)
			s.check(errors.Join(s.store.Delete(t.Context(), key), s.store.Delete(t.Context(), "kept/newest")))
			must.Get(writer.Stat(t.Context(), "kept/newest"))
			time.Sleep(2*sampleEvery - 2*time.Second)
			s.expect(s.store, text)
		}
	})
}

func TestABlobThatCannotBeWrittenBackHasTheOthersCheckedOnlyNowAndThen(t *testing.T) {
	const others, span = 100, 5 * time.Minute
	play(t, 1, func(s *site, writer *Store) {
		for i := range others {
			s.put(writer, fmt.Sprint("kept/", i), text)
		}
		before := s.requests.Load()
		for range span / sampleEvery {
			writer.answer(question{Verb: renew, Scope: key}) // As another holder does at each try.
			time.Sleep(sampleEvery)
		}
		if took := s.requests.Load() - before; took > int64(2*(others+1)*(span/settleEvery+1)+3*span/sampleEvery) {
			s.Errorf("they took %d requests", took)
		}
	})
}
