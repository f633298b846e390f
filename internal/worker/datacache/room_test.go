package datacache

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func bytesIn(dir string) (bytes int64) {
	for _, entry := range must(os.ReadDir(dir)) {
		bytes += must(entry.Info()).Size()
	}
	return bytes
}

func TestADiskWithLessRoomThanTheLimitGivesUpOldDataAndIsNeverLeftFull(t *testing.T) {
	const disk = 5 << 20
	for name, shrink := range map[string]func(*Cache){
		"a small disk": func(c *Cache) {
			c.freeBytes = func(dir string) (int64, error) { return disk - bytesIn(dir), nil }
		},
		"a quota": func(*Cache) {},
	} {
		t.Run(name, func(t *testing.T) {
			cache := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}
			cache.writeAt = func(file *os.File, part []byte, offset int64) (int, error) {
				// Parts are written side by side, so a later one may have left a hole that passes the disk.
				if room := max(0, disk-bytesIn(cache.Dir)); room < int64(len(part)) {
					return must(file.WriteAt(part[:room], offset)), syscall.ENOSPC
				}
				return file.WriteAt(part, offset)
			}
			shrink(cache)
			old, next, large := newSource(1, 3<<20), newSource(2, 3<<20), newSource(3, disk+1)
			must(0, use(cache, old.Data, old.get))
			if err := use(cache, next.Data, next.get); err != nil && (cache.freeBytes != nil || use(cache, next.Data, next.get) != nil) {
				t.Fatalf("data that fits without the old got %v", err)
			}
			if err := use(cache, large.Data, large.get); !errors.Is(err, ErrDiskFull) || bytesIn(cache.Dir) > 3<<20 {
				t.Fatalf("data that cannot fit got %v, and left %d bytes", err, bytesIn(cache.Dir))
			}
			if cache.freeBytes != nil && large.sent > 0 {
				t.Errorf("it fetched %d parts of what could not fit", large.sent)
			}
		})
	}
}

func TestDataThatIsWholeIsHeldOnAFullDisk(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, 1000)
	must(0, use(cache, s.Data, s.get))
	cache.freeBytes = func(string) (int64, error) { return 0, nil }
	if err := use(cache, s.Data, s.get); err != nil {
		t.Fatal(err)
	}
}

func TestAHeldFileThatIsWrittenOrDeletedIsNotIntact(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, 1000)
	path := filepath.Join(cache.Dir, nameOf(s.Data))
	for name, harm := range map[string]func() error{
		"written": func() error {
			return errors.Join(os.WriteFile(path, make([]byte, 1000), 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
		},
		"cut":     func() error { return os.Truncate(path, 10) },
		"deleted": func() error { return os.Remove(path) },
	} {
		if must(cache.Hold(t.Context(), s.Data, s.get)); !cache.Intact(s.Data) {
			t.Fatal("a file that was just checked is not intact")
		}
		if must(0, harm()); cache.Intact(s.Data) {
			t.Errorf("a file that was %s is intact", name)
		}
	}
}
