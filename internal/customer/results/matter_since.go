package results

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
)

// A matter's cursor is matterCursor, and for each batch betweenBatches, its own cursor, a dot and the count of its rows that later batches have taken over.
const matterCursor, betweenBatches = "m", "_"

// IsOfMatter reports whether a cursor is a matter's.
func (c Cursor) IsOfMatter() bool { return strings.HasPrefix(string(c), matterCursor+betweenBatches) }

type batchMark struct {
	cursor   Cursor
	replaced int
}

// SinceInMatter is Since for a matter's batches, oldest first. One that the cursor does not know is read from its start.
// The News is Stale at once, and there are no rows, if a batch has been rerun or deleted, or a new one replaces rows of an earlier one.
// turnTo is told each job's index before its rows.
func (rd *Reader) SinceInMatter(ctx context.Context, jobs []*jobdir.Job, after Cursor, turnTo func(int), visit func(Label) error) (News, error) {
	marks, err := after.batchMarks()
	if err != nil {
		return News{}, err
	}
	batches, err := rd.BatchesOf(ByMattersName(ctx), jobs)
	if err != nil {
		return News{}, err
	}
	for i, mark := range marks {
		if i >= len(jobs) || mark.cursor.Check(jobs[i].ID()) != nil || mark.replaced != batches.all[i].takenOver() {
			return News{Cursor: after, Stale: true}, nil
		}
	}
	all := News{Cursor: matterCursor, Ended: true}
	for i, j := range jobs {
		from := Start
		turnTo(i)
		if i < len(marks) {
			from = marks[i].cursor
		}
		news, err := rd.sinceAmong(ctx, batches, j, from, visit)
		if err != nil {
			return News{}, err
		}
		all.Cursor += Cursor(fmt.Sprint(betweenBatches, string(news.Cursor), ".", batches.all[i].takenOver()))
		all.Ended, all.Cancelled, all.Stale = all.Ended && news.Ended, all.Cancelled || news.Cancelled, all.Stale || news.Stale
	}
	return all, nil
}

// takenOver counts the batch's rows that are replaced or gone.
func (b *batch) takenOver() int {
	count := len(b.replaced)
	for id := range b.outdated {
		if b.present.IsGone(id) && !b.replaced[id] {
			count++
		}
	}
	return count
}

func (c Cursor) batchMarks() (marks []batchMark, _ error) {
	if c == Start {
		return nil, nil
	}
	parts := strings.Split(string(c), betweenBatches)
	for _, part := range parts[1:] {
		cursor, count, _ := strings.Cut(part, ".")
		if replaced, err := strconv.Atoi(count); err == nil {
			marks = append(marks, batchMark{Cursor(cursor), replaced})
		}
	}
	if !c.IsOfMatter() || len(marks) < len(parts)-1 || slices.ContainsFunc(marks, func(m batchMark) bool { return m.cursor == Start }) {
		return nil, api.Errorf(api.Invalid, "%.80q is no cursor of a matter: give the one that the last read ended with, or %q", c, Start)
	}
	return marks, nil
}
