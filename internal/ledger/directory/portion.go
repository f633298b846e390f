package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// These are at least the bytes that an update's parts take in a log entry, or in a reply.
const mergedBytes, openedBytes, droppedBytes, standingBytes, machineBytes = 10, 2048, 40, 10, 60

// mergeWork counts as bytes too, since a shard deals nothing while each of its jobs takes the merges of an entry.
const mergeWork = 8 << 10

// A Cursor is how far a shard has come with standings and tags that fill more than one reply. The zero value is the start.
//
// They are states and not changes, so they go in rounds. Each has, in pages, what changed since the one before began.
// The first round that fits in one page comes with the merges and jobs, and brings the shard to a later version.
type Cursor struct {
	// Since is the version at which the last whole round began, and Began that of the one under way.
	Since, Began uint64 `json:",omitempty"`
	// Owner and Machine are the places from which that goes on.
	Owner, Machine int `json:",omitempty"`
	// Version made the last page, in this Epoch.
	Version, Epoch uint64 `json:",omitempty"`
}

// A Portion is part of an Update.
type Portion struct {
	feed.Update
	// Continues tells that it adds to the pages before it, which are otherwise void.
	Continues bool `json:"continues,omitempty"`
	// Next is zero for the last, which alone has more than standings and tags.
	Next Cursor `json:"next,omitzero"`
}

// Portion returns the next part of a shard's Update, with about so many bytes of standings and tags, and as many of merges and jobs.
// It may end at an earlier version, and the shard then asks for the rest. whole adds what a shard's leader keeps outside its log, and so a new one lacks.
func (s *feeder) Portion(shard ident.Shard, from uint64, whole bool, at Cursor, bytes int) Portion {
	if s.Lacks(Progress{Version: at.Version, Epoch: at.Epoch}) {
		at = Cursor{}
	}
	p := Portion{Update: feed.Update{From: from, To: s.Latest}, Continues: at != Cursor{}}
	began := cmp.Or(at.Began, s.Latest)
	owner, machine, done := s.addStandings(&p.Update, max(from, at.Since), whole && at.Since == 0, at.Owner, at.Machine, bytes)
	switch {
	case !done:
		p.Next = Cursor{Since: at.Since, Began: began, Owner: owner, Machine: machine}
	case at.Began != 0:
		p.Next = Cursor{Since: began}
	default:
		p.Whole = whole
		s.addEvents(&p.Update, shard, bytes)
		return p
	}
	p.To, p.Next.Version, p.Next.Epoch = from, s.Latest, s.EpochOf(s.Latest)
	return p
}

// cutEvents takes an update back to an earlier version if its merges and jobs would take over so many bytes, and gives the merges their tags and the drops their kinds.
func (s *feeder) cutEvents(update *feed.Update, wanted func(*Job) bool, bytes int) {
	type change struct {
		version uint64
		bytes   int
	}
	var changes []change
	merges, room := s.MergeLog[update.FirstMerge:], bytes
	for i := 0; i < len(merges) && room >= 0; i++ {
		merge := merges[i].Enrollments
		size := mergeWork + mergedBytes*len(merge) + len(s.MergeCleared[job.MergeKey(merge)]) + job.Readers{Require: s.MergeTags.Of(merge)}.MostBytes()
		for _, j := range s.clearedBy(merge, wanted) {
			size += job.Readers{Require: j.Order.Terms.Readers.Require}.MostBytes()
		}
		changes, room = append(changes, change{merges[i].Version, size}), room-size
	}
	for i := range update.Open {
		changes = append(changes, change{s.job(update.Open[i].ID).Bound, openedBytes + update.Open[i].Terms.Readers.MostBytes()})
	}
	for _, id := range update.Drop {
		changes = append(changes, change{s.job(id).Dropped, droppedBytes})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.version, b.version) })
	if last := slices.IndexFunc(changes, func(c change) bool { bytes -= c.bytes; return bytes < 0 }); last >= 0 {
		update.To = changes[last].version
		if later := slices.IndexFunc(merges, func(record MergeRecord) bool { return record.Version > update.To }); later >= 0 {
			update.Merges = update.Merges[:later]
		}
		update.Open = slices.DeleteFunc(update.Open, func(order job.Order) bool { return s.job(order.ID).Bound > update.To })
		update.Drop = slices.DeleteFunc(update.Drop, func(id ident.Job) bool { return s.job(id).Dropped > update.To })
	}
	update.Deleted = slices.DeleteFunc(slices.Clone(update.Drop), func(id ident.Job) bool { return s.job(id).Place == Archived })
	update.MergeTags = s.TagsOfMerges(update.Merges, wanted)
}
