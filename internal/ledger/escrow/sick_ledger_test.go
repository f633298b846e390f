package escrow

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
)

func TestASlowHolderIsWaitedForWhileTheOtherIsDown(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		holders := s.holders(2)
		reader := s.ledgers[slices.IndexFunc(s.ledgers, func(l *ledger) bool { return !slices.Contains(holders, l) })].running.Load()
		holders[0].stop()
		holders[1].slow.Store(true)
		s.beforePut.Store(new(func() error { return errors.New("full") }))
		s.lose()
		if err := reader.Create(s.Context(), key, []byte("another")); !errors.Is(err, blob.ErrExists) {
			s.Errorf("creating it again: %v", err)
		}
		s.expect(reader, text)
	})
}

func TestAHolderThatCannotReachTheStoreKeepsNoCopyAlive(t *testing.T) {
	play(t, 3, func(s *site, writer *Store) {
		s.ledgers[0].cutOff.Store(true)
		s.expect(writer, text)
		time.Sleep(Hold + time.Minute)
		s.holders(0)
	})
}

// spoilShelf puts a file where the folder of copies should be.
func (l *ledger) spoilShelf() {
	l.site.check(errors.Join(os.RemoveAll(l.dir), os.WriteFile(l.dir, nil, 0o600)))
}

func TestALedgerWhoseDiskTakesNoCopyHasTwoOthersKeepIt(t *testing.T) {
	for name, write := range map[string]func(*Store, string) error{
		"put":    func(s *Store, key string) error { return s.Put(s.open, key, strings.NewReader(text), blob.UnknownSize) },
		"create": func(s *Store, key string) error { return s.Create(s.open, key, []byte(text)) },
	} {
		for ledgers := 1; ledgers <= 4; ledgers++ {
			t.Run(fmt.Sprint(name, ledgers), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSite(t, ledgers)
					s.ledgers[0].spoilShelf()
					if err := write(s.ledgers[0].running.Load(), key); (err == nil) != (ledgers >= 3) {
						t.Fatalf("the write gives: %v", err)
					} else if err == nil {
						s.holders(2)
						s.lose()
						time.Sleep(time.Minute)
						s.expect(s.store, text)
					}
				})
			})
		}
	}
}

// The folder may be a disk of its own.
func TestALedgerLeavesOtherFilesInItsFolderAlone(t *testing.T) {
	play(t, 1, func(s *site, _ *Store) {
		l := s.ledgers[0]
		l.stop()
		notes := filepath.Join(l.dir, "notes")
		s.check(errors.Join(os.MkdirAll(filepath.Join(l.dir, "lost+found", "#12"), 0o700), os.WriteFile(notes, nil, 0o600)))
		l.start()
		_, err := os.Stat(notes)
		s.check(err)
	})
}

func TestNoCopyTakesTheRoomThatALedgersLogNeeds(t *testing.T) {
	archive := strings.Repeat(text, 1<<16)
	for _, short := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 3)
			l := s.ledgers[short]
			l.running.Load().shelf.freeBytes = func(string) (int64, error) { return int64(len(archive)) / 2, nil }
			for range 8 { // The second holder is drawn by lot.
				s.put(s.ledgers[0].running.Load(), key, archive)
				if s.expect(s.store, archive); slices.Contains(s.holders(2), l) {
					t.Fatal("the ledger that is short of room has a copy")
				}
			}
			s.lose()
			s.expect(l.running.Load(), archive)
		})
	}
}

func TestALedgerThatTakesACopyDropByDropHoldsUpNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		s.ledgers[1].slow.Store(true)
		for range 12 { // The second holder is drawn by lot.
			began := time.Now()
			if s.put(s.ledgers[0].running.Load(), key, strings.Repeat(text, 100)); time.Since(began) > time.Minute {
				t.Fatalf("a write took %v", time.Since(began))
			}
		}
	})
}

// A trickle gives a request's body a byte at a time.
type trickle struct {
	io.ReadCloser
	request *http.Request
}

func (t trickle) Read(p []byte) (int, error) {
	if !sleep.For(t.request.Context(), offerNextAfter/2) {
		return 0, t.request.Context().Err()
	}
	return t.ReadCloser.Read(p[:1])
}

func TestADiskThatRefusesCopiesIsNamedUntilItTakesThemAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		sick, sound := s.ledgers[0].running.Load(), s.ledgers[1].running.Load()
		var free atomic.Int64
		sick.shelf.freeBytes = func(string) (int64, error) { return free.Load(), nil }
		s.put(sick, key, text)
		time.Sleep(5 * refusalStands)
		if said := sick.Troubles(); len(said) != 1 || !strings.Contains(said[0], "ledger 1 ") || sound.Troubles() != nil {
			t.Errorf("the ledgers say %q and %q", said, sound.Troubles())
		}
		free.Store(1 << 30)
		if time.Sleep(2 * refusalStands); sick.Troubles() != nil {
			t.Errorf("with room again it says %q", sick.Troubles())
		}
	})
}

func TestAFloodOfSmallBlobsLeavesRoomForTheLogAndForOtherCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const disk = 20_000
		s, segment := newSite(t, 3), strings.Repeat("x", 1000)
		freeBytes := func(dir string) (int64, error) {
			free := int64(disk)
			files, _ := os.ReadDir(dir)
			for _, file := range files {
				if info, err := file.Info(); err == nil {
					free -= info.Size()
				}
			}
			return free, nil
		}
		for _, l := range s.ledgers {
			l.running.Load().shelf.freeBytes = freeBytes
		}
		leader := s.ledgers[0].running.Load()
		for i := 0; leader.Put(t.Context(), fmt.Sprint("kept/bulk/", i), strings.NewReader(segment), int64(len(segment))) == nil; i++ {
			continue
		}
		for _, l := range s.ledgers {
			if free, _ := freeBytes(l.dir); free < disk/3 {
				t.Errorf("ledger %d has %d bytes left", l.node.ID, free)
			}
		}
		s.put(leader, key, segment+segment)
		time.Sleep(Hold + 2*settleEvery)
		for i := range 8 {
			s.put(leader, fmt.Sprint("kept/bulk/later", i), segment)
		}
	})
}
