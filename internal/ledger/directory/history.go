package directory

import (
	"sort"
)

// A directory that has gone back in time counts its lost versions again, so a number alone does not show what a shard has applied.
// Each entry therefore begins with its writer's epoch, which is random, and a shard keeps the epoch that made its version.

// An epoch made the versions after After, up to where the next begins.
type epoch struct {
	After uint64 `json:"after"`
	ID    uint64 `json:"id"`
}

func (s *incarnation) enterEpoch(id uint64) Outcome {
	if n := len(s.Epochs); n == 0 || s.Epochs[n-1].ID != id {
		if n > 0 && s.Epochs[n-1].After == s.Latest {
			n-- // It made no version.
		}
		s.Epochs = append(s.Epochs[:n:n], epoch{s.Latest, id})
	}
	return Outcome{}
}

// EpochOf is zero for a version that an earlier release made, or that came before the last restore.
func (s *incarnation) EpochOf(version uint64) uint64 {
	if i := sort.Search(len(s.Epochs), func(i int) bool { return s.Epochs[i].After >= version }); i > 0 {
		return s.Epochs[i-1].ID
	}
	return 0
}

// Before returns the last version before the present run of an epoch's entries.
func (s *incarnation) Before(id uint64) uint64 {
	if n := len(s.Epochs); n > 0 && s.Epochs[n-1].ID == id {
		return s.Epochs[n-1].After
	}
	return s.Latest
}

// Lacks reports whether a shard has applied a version that this history does not have.
func (s *incarnation) Lacks(p Progress) bool {
	return p.Version > s.Latest || p.Epoch != 0 && p.Epoch != s.EpochOf(p.Version)
}
