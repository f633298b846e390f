package datacache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/base/safefile"
)

// A survey is the folder as some holds would have it.
type survey struct {
	// held is the bytes that they may come to, and lacking is what each file has yet to be given.
	held    int64
	lacking map[string]int64
	// spare are the files that nobody holds, the one used longest ago first.
	spare      []fs.FileInfo
	spareBytes int64
}

func (c *Cache) survey(further ...hold) (s survey, _ error) {
	c.holds = slices.DeleteFunc(c.holds, func(h hold) bool { return h.ctx.Err() != nil })
	s.lacking = map[string]int64{}
	for _, h := range slices.Concat(c.holds, further) {
		more := max(0, int64(h.data.Bytes)-s.lacking[nameOf(h.data)])
		s.lacking[nameOf(h.data)] += more
		s.held += more
	}
	entries, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return s, err
		}
		if size, held := s.lacking[info.Name()]; held {
			s.held += max(0, info.Size()-size) // A placer may understate a size.
			s.lacking[info.Name()] = max(0, size-info.Size())
		} else {
			s.spare, s.spareBytes = append(s.spare, info), s.spareBytes+info.Size()
		}
	}
	slices.SortFunc(s.spare, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return s, nil
}

// makeRoom takes further holds if they fit beside the others, in the limit and on the disk. It deletes spare files as far as that needs.
func (c *Cache) makeRoom(further ...hold) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.survey(further...)
	if err != nil {
		return err
	} else if s.held > c.Limit {
		return Shortfall(s.held - c.Limit)
	}
	over := s.held + s.spareBytes - c.Limit
	if slices.ContainsFunc(further, func(h hold) bool { return s.lacking[nameOf(h.data)] > 0 }) {
		short, err := c.shortOnDisk(s)
		for _, h := range further {
			short += int64(h.data.Bytes) / ownersShare
		}
		if err != nil {
			return err
		} else if short > s.spareBytes {
			return ErrDiskFull
		}
		over = max(over, short)
	}
	if err := c.evict(s.spare, over); err != nil {
		return err
	}
	c.holds = append(c.holds, further...)
	return nil
}

// shortOnDisk is how much more free space the held files need, to become whole.
func (c *Cache) shortOnDisk(s survey) (int64, error) {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return 0, err
	}
	measure := c.freeBytes
	if measure == nil {
		measure = safefile.FreeBytes
	}
	free, err := measure(c.Dir)
	short := keptFree - free
	for _, bytes := range s.lacking {
		short += bytes
	}
	return short, err
}

// evictAll deletes every file that nobody holds.
func (c *Cache) evictAll() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.survey()
	if err != nil {
		return err
	}
	return c.evict(s.spare, s.spareBytes)
}

func (c *Cache) evict(spare []fs.FileInfo, bytes int64) error {
	for ; bytes > 0; bytes, spare = bytes-spare[0].Size(), spare[1:] {
		if data, isLent := c.lent[spare[0].Name()]; isLent && c.Forget != nil {
			c.Forget(data)
		}
		if err := os.Remove(filepath.Join(c.Dir, spare[0].Name())); err != nil {
			return err
		}
		delete(c.checked, spare[0].Name())
		delete(c.lent, spare[0].Name())
	}
	return nil
}
