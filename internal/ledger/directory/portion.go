package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// These are at least the bytes that an update's parts take in a log entry.
const mergedBytes, openedBytes, droppedBytes = 10, 2048, 40

// Portion cuts an Update back to an earlier version if its merges and jobs would take over so many bytes.
// The shard asks for the rest when it has applied that. Standings are states and not changes, so they may all go ahead.
func (s *feeder) Portion(update *feed.Update, bytes int) {
	type change struct {
		version uint64
		bytes   int
	}
	var changes []change
	merges := s.MergeLog[update.FirstMerge:]
	for _, record := range merges {
		changes = append(changes, change{record.Version, mergedBytes*len(record.Enrollments) + job.Readers{Require: update.MergeTags.Of(record.Enrollments)}.MostBytes()})
		for _, j := range s.clearedBy(record.Enrollments, onShardsAt(update.From)) {
			changes[len(changes)-1].bytes += job.Readers{Require: j.Order.Terms.Readers.Require}.MostBytes()
		}
	}
	for i := range update.Open {
		changes = append(changes, change{s.job(update.Open[i].ID).Bound, openedBytes + update.Open[i].Terms.Readers.MostBytes()})
	}
	for _, id := range update.Drop {
		changes = append(changes, change{s.job(id).Dropped, droppedBytes})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.version, b.version) })
	last := slices.IndexFunc(changes, func(c change) bool { bytes -= c.bytes; return bytes < 0 })
	if last < 0 {
		return
	}
	update.To = changes[last].version
	if later := slices.IndexFunc(merges, func(record MergeRecord) bool { return record.Version > update.To }); later >= 0 {
		update.Merges = update.Merges[:later]
		update.MergeTags = s.TagsOfMerges(update.Merges, onShardsAt(update.From))
	}
	update.Open = slices.DeleteFunc(update.Open, func(order job.Order) bool { return s.job(order.ID).Bound > update.To })
	update.Drop = slices.DeleteFunc(update.Drop, func(id ident.Job) bool { return s.job(id).Dropped > update.To })
}
